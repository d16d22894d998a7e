"""Compresses a query's candidates without loss, for the links to nodes. See journal/query-size.md.

Most candidates are probes, which lie on a lattice around candidate 0 or 1. Each is predicted as
`first + second - origin` from earlier candidates, and stored as the difference between its bit
pattern and the prediction's. IEEE 754 makes a prediction the same on every machine, provided that
the candidates are finite, which the ledger requires.
"""

import zlib

import numpy as np
from numpy.typing import NDArray

from choiceledger.queries.records import CANDIDATE_COUNT

_ORIGIN_COUNT = 2
_REFERENCE_COUNT = 3
_VALUE_BYTES = 4


def pack_candidates(candidates: NDArray[np.float32]) -> bytes:
    """The search for references is cubic, so each iteration's rows are packed on their own."""
    starts = range(0, len(candidates), CANDIDATE_COUNT)
    return b"".join(_pack_rows(candidates[start : start + CANDIDATE_COUNT]) for start in starts)


def unpack_candidates(packed: bytes, parameter_count: int) -> bytes:
    """Return the candidates as in a QueryPlan."""
    parts = []
    while packed:
        decoder = zlib.decompressobj()
        content = decoder.decompress(packed)
        if not decoder.eof:
            raise zlib.error(f"the last {len(packed)} bytes of the candidates are incomplete")
        parts.append(_unpack_rows(np.frombuffer(content, np.uint8), parameter_count))
        packed = decoder.unused_data
    return b"".join(parts)


def _pack_rows(candidates: NDArray[np.float32]) -> bytes:
    references = _choose_references(candidates)
    residuals = candidates.view("<u4") - _predict_bits(candidates, references.T)
    residuals[0] = candidates[0].view("<u4")
    byte_planes = residuals.astype("<u4").view(np.uint8).reshape(-1, _VALUE_BYTES).T
    # Each plane gets its own block, and with it its own Huffman code.
    encoder, parts = zlib.compressobj(), [references, *byte_planes]
    blocks = [encoder.compress(part.tobytes()) + encoder.flush(zlib.Z_BLOCK) for part in parts]
    return b"".join(blocks) + encoder.flush()


def _unpack_rows(content: NDArray[np.uint8], parameter_count: int) -> bytes:
    row_count = len(content) // (_REFERENCE_COUNT + _VALUE_BYTES * parameter_count)
    references, byte_planes = np.split(content, [_REFERENCE_COUNT * row_count])
    bits = byte_planes.reshape(_VALUE_BYTES, -1).T.copy().view("<u4").reshape(row_count, -1)
    candidates = bits.view("<f4")
    for row, row_references in zip(bits[1:], references.reshape(row_count, -1)[1:], strict=True):
        row += _predict_bits(candidates, row_references)
    return candidates.tobytes()


def _predict_bits(
    candidates: NDArray[np.float32], references: NDArray[np.uint8]
) -> NDArray[np.uint32]:
    first, second, origin = candidates[references].astype(np.float64)
    with np.errstate(over="ignore"):
        bits: NDArray[np.uint32] = (first + (second - origin)).astype("<f4").view("<u4")
    return bits


def _choose_references(candidates: NDArray[np.float32]) -> NDArray[np.uint8]:
    """Return (first, second, origin) for each row. One projection stands in for a whole row."""
    offsets = candidates.astype(np.float64) - candidates[0]
    projections = offsets @ np.cos(np.arange(candidates.shape[1]))
    origins = projections[:_ORIGIN_COUNT]
    sums = np.subtract.outer(np.add.outer(projections, projections), origins)
    reflections = np.subtract.outer(2 * origins, projections)
    options = np.zeros((len(candidates), 3, _REFERENCE_COUNT), np.uint8)
    for index, projection in enumerate(projections[1:], 1):
        centre, reflected = _find_nearest(reflections[:index, :index], projection)
        options[index] = (
            _find_nearest(origins[:index], projection) * _REFERENCE_COUNT,
            (centre, centre, reflected),
            _find_nearest(sums[:index, :index, :index], projection),
        )
    # A row off the lattice matches a projection only by chance, so whole rows decide.
    first, second, origin = offsets[options.T]
    distances = np.abs(first + second - origin - offsets).sum(axis=2)
    references: NDArray[np.uint8] = options[np.arange(len(options)), distances.argmin(axis=0)]
    return references


def _find_nearest(values: NDArray[np.floating], target: float) -> tuple[np.intp, ...]:
    return np.unravel_index(np.abs(values - target).argmin(), values.shape)
