"""Residents' public keys and identifiers by row, in a third of the memory of Python objects."""

from array import array
from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np

from choiceledger.ledger.entries import PUBLIC_KEY_SIZE

# New keys wait in a dictionary, since each merge copies the whole index.
_MAX_RECENT_COUNT = 2**15
_decode_id = msgspec.msgpack.Decoder(str).decode


@dataclass(eq=False, repr=False)
class KeyTable:
    """content is the concatenated keys.

    The index is sorted by Python's keyed hash, so that nobody can enrol keys that collide. It
    differs between processes, and no result depends on its order.
    """

    content: bytearray = field(default_factory=bytearray)

    def __post_init__(self) -> None:
        self._recent: dict[bytes, int] = {}
        keys = np.frombuffer(self.content, f"V{PUBLIC_KEY_SIZE}")
        hashes = np.empty(len(keys), np.int64)
        for start in range(0, len(keys), _MAX_RECENT_COUNT):
            block = slice(start, start + _MAX_RECENT_COUNT)
            hashes[block] = np.fromiter(map(hash, keys[block].tolist()), np.int64)
        self._rows = hashes.argsort().astype(np.uint32)
        self._hashes = hashes[self._rows]

    def __getitem__(self, row: int) -> bytes:
        start = range(0, len(self.content), PUBLIC_KEY_SIZE)[row]
        return bytes(self.content[start : start + PUBLIC_KEY_SIZE])

    def find_row(self, public_key: bytes) -> int | None:
        key_hash = hash(public_key)
        for rank in range(self._hashes.searchsorted(key_hash), len(self._hashes)):
            if self._hashes.item(rank) != key_hash:
                break
            if self[row := int(self._rows[rank])] == public_key:
                return row
        return self._recent.get(public_key)

    def select_known_keys(self, public_keys: Sequence[bytes]) -> set[bytes]:
        known = self._recent.keys() & public_keys
        if len(self._hashes):
            hashes = np.fromiter(map(hash, public_keys), np.int64)
            is_match = self._hashes.take(self._hashes.searchsorted(hashes), mode="clip") == hashes
            matches = map(public_keys.__getitem__, np.flatnonzero(is_match).tolist())
            known.update(key for key in matches if self.find_row(key) is not None)
        return known

    def append_keys(self, public_keys: Sequence[bytes]) -> None:
        """public_keys must be distinct, new and PUBLIC_KEY_SIZE bytes long."""
        start = len(self.content) // PUBLIC_KEY_SIZE
        self._recent.update(zip(public_keys, range(start, start + len(public_keys)), strict=True))
        self.content += b"".join(public_keys)
        if len(self._recent) >= _MAX_RECENT_COUNT:
            hashes = np.fromiter(map(hash, self._recent), np.int64)
            order = hashes.argsort()
            ranks = self._hashes.searchsorted(hashes[order])
            self._rows = np.insert(self._rows, ranks, len(self._rows) + order)
            self._hashes, self._recent = np.insert(self._hashes, ranks, hashes[order]), {}


@dataclass(eq=False, repr=False)
class IdTable:
    """content is the concatenated MessagePack strings, and offsets has their bounds."""

    content: bytearray = field(default_factory=bytearray)
    offsets: array = field(default_factory=lambda: array("q", [0]))  # type: ignore[type-arg]

    def __len__(self) -> int:
        return len(self.offsets) - 1

    def __getitem__(self, row: int) -> str:
        return _decode_id(self.content[self.offsets[row] : self.offsets[row + 1]])

    def append_ids(self, resident_ids: Sequence[str]) -> None:
        encodings = list(map(msgspec.msgpack.encode, resident_ids))
        ends = len(self.content) + np.fromiter(map(len, encodings), np.int64).cumsum()
        self.offsets.frombytes(ends.tobytes())
        self.content += b"".join(encodings)

    def encode_list(self) -> msgspec.Raw:
        """Return the MessagePack of the list of all identifiers."""
        count = len(self)
        if count < 16:
            header = bytes([0x90 | count])
        else:
            header = b"\xdc" + count.to_bytes(2) if count < 2**16 else b"\xdd" + count.to_bytes(4)
        return msgspec.Raw(header + self.content)
