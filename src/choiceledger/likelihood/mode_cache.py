"""Keeps residents' posterior modes between queries, so that Newton's method can resume from one.

Which modes are usable depends on the anchors and the rows of the calls, never on a diary.
"""

import numpy as np
from numpy.typing import NDArray

# Modes are kept for this many anchors of a call: the incumbent and a move.
_MAX_ANCHOR_COUNT = 2


class ModeCache:
    """Holds each resident's modes under the first anchors of that resident's latest call."""

    def __init__(self, resident_count: int, random_count: int) -> None:
        self._modes = np.zeros((resident_count, _MAX_ANCHOR_COUNT, random_count), np.float32)
        self._digests = np.zeros((resident_count, _MAX_ANCHOR_COUNT), np.int64)

    def find_starts(
        self, anchors: NDArray[np.floating], rows: NDArray[np.int64]
    ) -> tuple[NDArray[np.float32], NDArray[np.bool]]:
        """Return z by row and anchor, and whether it is a kept mode. If not, it is 0."""
        is_equal = self._digests[rows, np.newaxis] == _hash_anchors(anchors)[:, np.newaxis]
        is_kept: NDArray[np.bool] = np.logical_or.reduce(is_equal, axis=2)
        modes = self._modes[rows[:, np.newaxis], is_equal.argmax(axis=2)]
        modes[~is_kept] = 0
        return modes, is_kept

    def store_modes(
        self, anchors: NDArray[np.floating], rows: NDArray[np.int64], modes: NDArray[np.float32]
    ) -> None:
        count = min(len(anchors), _MAX_ANCHOR_COUNT)
        self._digests[rows, :count] = _hash_anchors(anchors[:count])
        self._modes[rows, :count] = modes[:, :count]


def _hash_anchors(anchors: NDArray[np.floating]) -> NDArray[np.int64]:
    return np.array([hash(anchor.tobytes()) for anchor in anchors], np.int64)
