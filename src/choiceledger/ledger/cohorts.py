"""Encodings and check values of the sets of residents and nodes that a seal names."""

import hashlib
from array import array
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray
from pyroaring import BitMap

from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require

# The temporary arrays of one block stay in the CPU cache.
_HASH_BLOCK_SIZE = 2**14


def create_bitmap(indices: NDArray[Any]) -> BitMap:
    return BitMap(array("I", indices.astype(np.uint32).tobytes()), optimize=True)


def encode_indices(indices: NDArray[Any]) -> bytes:
    """Serialize non-negative indices as a portable Roaring bitmap."""
    return create_bitmap(indices).serialize()


def decode_indices(encoded: bytes, index_limit: int) -> NDArray[np.uint32]:
    """Return the sorted indices of a Roaring bitmap, all of which must be below index_limit."""
    try:
        bitmap = BitMap.deserialize(encoded)
    except (ValueError, IndexError) as error:
        raise RejectedError(ErrorCode.INVALID, f"malformed bitmap: {error}") from error
    require(
        not bitmap or bitmap.max() < index_limit,
        ErrorCode.INVALID,
        f"a bitmap names an index at or above {index_limit=}",
    )
    return np.asarray(bitmap.to_array(), np.uint32)


def compute_cohort_checksum(resident_indices: NDArray[Any]) -> int:
    """Return a sum of hashes modulo 2**64, so that disjoint cohorts' checksums add up."""
    starts = range(0, len(resident_indices), _HASH_BLOCK_SIZE)
    blocks = (resident_indices[start : start + _HASH_BLOCK_SIZE] for start in starts)
    return sum(int(hash_indices(block).sum()) for block in blocks) % 2**64


def compute_session_checksum(session_indices: ArrayLike) -> int:
    """Unlike the digest, it adds up over disjoint sets of sessions."""
    return int(hash_indices(session_indices).sum())


def hash_indices(indices: ArrayLike) -> NDArray[np.uint64]:
    hashes = (np.asarray(indices).astype(np.uint64) + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
    hashes ^= hashes >> np.uint64(32)
    hashes *= np.uint64(0xD6E8FEB86659FD93)
    return hashes


def compute_session_digest(session_indices: ArrayLike) -> bytes:
    """Identify the sessions of a seal, given in order of node index."""
    return hashlib.sha256(np.asarray(session_indices, "<u8").tobytes()).digest()
