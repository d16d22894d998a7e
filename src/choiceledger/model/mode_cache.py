"""Keeps residents' posterior modes between queries, so that Newton's method can resume from one.

Which modes are usable depends on the candidates and the rows of the calls, never on a diary.
"""

import contextlib

import numpy as np
from numpy.typing import NDArray

# A mode serves candidates up to this whitened distance. At 0.2 to 0.5, that of a wide lognormal
# coefficient can be a worse start than z = 0 (journal/node-cpu.md).
_MAX_DISTANCE = 0.05
# Modes are kept for this many candidates of a call, and for this many different calls' candidates.
_MAX_CANDIDATE_COUNT = 8
_MAX_CANDIDATE_SET_COUNT = 16


class ModeCache:
    """Holds each resident's modes under the candidates of that resident's latest call."""

    def __init__(self, resident_count: int, random_count: int, parameter_count: int) -> None:
        self._axes: NDArray[np.floating] = np.zeros((0, parameter_count))
        self._modes = np.zeros((resident_count, _MAX_CANDIDATE_COUNT, random_count), np.float32)
        self._candidate_sets: dict[int, NDArray[np.floating]] = {}
        # Each resident's key in _candidate_sets.
        self._digests = np.zeros(resident_count, np.int64)

    def set_axes(self, axes: NDArray[np.floating]) -> None:
        """Measure distances in units of these rows, which whiten the residents' mean Hessian."""
        self._axes = axes

    def find_starts(
        self, candidates: NDArray[np.floating], rows: NDArray[np.int64]
    ) -> tuple[NDArray[np.float32], NDArray[np.bool]]:
        """Return z by row and candidate, and whether it is a kept mode. If not, it is 0."""
        modes = np.zeros((len(rows), len(candidates), self._modes.shape[2]), np.float32)
        is_kept, digests = np.zeros(modes.shape[:2], np.bool), self._digests[rows]
        for digest in self._candidate_sets.keys() & digests.tolist():
            changes = candidates[:, np.newaxis] - self._candidate_sets[digest]
            lengths = self._measure_lengths(np.concatenate(changes)).reshape(changes.shape[:2])
            is_member = digests == digest
            is_kept[is_member] = lengths.min(axis=1) <= _MAX_DISTANCE
            modes[is_member] = self._modes[rows[is_member]][:, lengths.argmin(axis=1)]
        modes[~is_kept] = 0
        return modes, is_kept

    def store_modes(
        self, candidates: NDArray[np.floating], rows: NDArray[np.int64], modes: NDArray[np.float32]
    ) -> None:
        candidates = candidates[:_MAX_CANDIDATE_COUNT].copy()
        self._digests[rows] = digest = hash(candidates.tobytes())
        self._modes[rows, : len(candidates)] = modes[:, : len(candidates)]
        self._candidate_sets[digest] = self._candidate_sets.pop(digest, candidates)
        if len(self._candidate_sets) > _MAX_CANDIDATE_SET_COUNT:
            del self._candidate_sets[next(iter(self._candidate_sets))]

    def _measure_lengths(self, changes: NDArray[np.floating]) -> NDArray[np.float64]:
        """Without axes that span the parameters, any change is infinitely long."""
        lengths = np.where(changes.any(axis=1), np.inf, 0)
        with contextlib.suppress(np.linalg.LinAlgError), np.errstate(all="ignore"):
            components = np.linalg.solve(self._axes.T, changes.T)
            lengths = np.fmin(lengths, np.linalg.norm(components, axis=0))
        return lengths
