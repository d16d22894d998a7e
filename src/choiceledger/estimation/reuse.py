"""Stores what a fit has measured in its result, so that a later job need not pay for it again.

A record holds only released sums and functions of them, so reading one costs no privacy. The
operators decide who may (`operator/http/documents/job_reuse.py`). See journal/reuse.md.
"""

import zlib
from dataclasses import dataclass, replace
from typing import Any

import msgspec
import numpy as np

from choiceledger.estimation.measurement.measurements import Measurement
from choiceledger.estimation.search.classes import ClassShares
from choiceledger.estimation.search.scaling import Scales
from choiceledger.queries.records import Estimate

# Raise it when a stored field changes its meaning. A record of another version is not reused.
RECORD_VERSION = 1
# A record goes into two ledger entries and to every node. Larger ones lose their oldest rounds.
MAX_RECORD_BYTES = 4 * 2**20


@dataclass(frozen=True)
class FitRecord:
    """The state of a fit after its last step.

    Attributes:
        measurements: the estimation's rounds. A running fit appends to this list.
        spent_units, mean_weight, changed_share, changed_count: the session's.
    """

    scales: Scales
    measurements: list[Measurement]
    class_shares: ClassShares | None
    spent_units: int = 0
    mean_weight: float = 1.0
    changed_share: float = 0.0
    changed_count: int = 0


class RecordSource(msgspec.Struct, frozen=True, array_like=True):
    """The ordinary fit that made a record. A member of a search has the record of its base."""

    model_text: str
    values: dict[str, float]
    estimate: Estimate


class _Envelope(msgspec.Struct, array_like=True):
    version: int
    content: bytes
    source: RecordSource | None = None


def encode_record(record: FitRecord) -> bytes:
    """Return no bytes if no Hessian is left, without which the scores are useless."""
    while any(x.search_hessian or "hessian" in x.releases for x in record.measurements[:1]):
        content = zlib.compress(msgspec.msgpack.encode(record, enc_hook=_encode_array), 1)
        if len(content) <= MAX_RECORD_BYTES:
            return msgspec.msgpack.encode(_Envelope(RECORD_VERSION, content))
        later = record.measurements[1:]
        count = next((i for i, x in enumerate(later) if "hessian" in x.releases), len(later))
        record = replace(record, measurements=later[count:])
    return b""


def is_record_readable(data: bytes) -> bool:
    return bool(data) and msgspec.msgpack.decode(data, type=_Envelope).version == RECORD_VERSION


def name_record(model_text: str, values: dict[str, float], estimate: Estimate) -> bytes:
    """Return estimate.record with its source, which is this fit unless it already names another."""
    if not is_record_readable(estimate.record):
        return b""
    envelope = msgspec.msgpack.decode(estimate.record, type=_Envelope)
    summary = msgspec.structs.replace(estimate, covariance=b"", outage_covariance=b"", record=b"")
    envelope.source = envelope.source or RecordSource(model_text, values, summary)
    return msgspec.msgpack.encode(envelope)


def get_record_source(data: bytes) -> RecordSource:
    """data is a result of `name_record`."""
    source = msgspec.msgpack.decode(data, type=_Envelope).source
    assert source, "the record has not passed through name_record"
    return source


def decode_record(data: bytes) -> FitRecord | None:
    """Return None if data is empty, or was written by a release with another version."""
    if not is_record_readable(data):
        return None
    content = zlib.decompress(msgspec.msgpack.decode(data, type=_Envelope).content)
    return msgspec.msgpack.decode(content, type=FitRecord, dec_hook=_decode_array)


def _encode_array(value: Any) -> object:
    if isinstance(value, np.generic):
        return value.item()
    return value.dtype.str, value.shape, value.tobytes()


def _decode_array(_: type, value: Any) -> object:
    dtype, shape, content = value
    return np.frombuffer(content, dtype).reshape(shape).copy()
