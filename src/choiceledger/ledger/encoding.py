"""MessagePack for the state machine's own records, which hold NumPy columns and bitmaps.

Fields are stored by name, so a later release can add one with a default and still read a cache.
"""

from array import array
from typing import Any, TypeVar

import msgspec
import numpy as np
from pyroaring import BitMap

# The version of snapshots and of the job archive. Raise it when a stored field changes its meaning,
# or when a new field's default is wrong for entries that were applied before it existed. Raise it
# also when an array gains a field, because the earlier release would adopt a cache and then fail.
CACHE_FORMAT_VERSION = 5

# MessagePack writes a byte string of at least this size with this prefix.
_MIN_VIEW_BYTES, _BIN32_PREFIX = 2**16, b"\xc6"

_Record = TypeVar("_Record")


def encode_record(record: object) -> bytes:
    return msgspec.msgpack.encode(record, enc_hook=_encode_value)


def encode_record_parts(record: object, marker: bytes) -> list[bytes | memoryview]:
    """Return the bytes of encode_record in parts. Those of large arrays are views, not copies.

    marker stands for each of those meanwhile. It must be random, so that record cannot contain it.
    """
    views = []

    def encode_value(value: object) -> object:
        encoded = _encode_value(value)
        if not isinstance(encoded, tuple) or len(encoded[1]) < _MIN_VIEW_BYTES:
            return encoded
        views.append(encoded[1])
        return encoded[0], msgspec.Raw(_BIN32_PREFIX + len(encoded[1]).to_bytes(4) + marker)

    content = msgspec.msgpack.encode(record, enc_hook=encode_value)
    parts, start = list[bytes | memoryview](), 0
    for view in views:
        stop = content.index(marker, start)
        parts += memoryview(content)[start:stop], view
        start = stop + len(marker)
    return [*parts, memoryview(content)[start:]]


def decode_record(encoded: bytes | memoryview, record_type: type[_Record]) -> _Record:
    return msgspec.msgpack.decode(encoded, type=record_type, dec_hook=_decode_value)


def _encode_value(value: object) -> object:
    if isinstance(value, BitMap):
        return value.serialize()
    if isinstance(value, np.ndarray):
        return value.dtype.str, np.ascontiguousarray(value).reshape(-1).view(np.uint8).data
    if isinstance(value, array):
        return _encode_value(np.frombuffer(value, np.int64))
    raise NotImplementedError(f"cannot encode a {type(value).__name__}")


def _decode_value(value_type: type, value: Any) -> object:
    if value_type is BitMap:
        return BitMap.deserialize(value)
    dtype, content = value
    values = np.frombuffer(content, dtype)
    return array("q", values.astype(np.int64).tobytes()) if value_type is array else values.copy()
