"""Which simulated residents of one data node are online, and were in the past."""

import time
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from choiceledger.node.presence import PresenceRecord
from choiceledger.protocol.presence import PRESENCE_INTERVAL_MS
from choiceledger.simulation.local.churn import MEAN_FROZEN_MS

_PERIOD_SECONDS = 60.0
_MEAN_OFFLINE_SECONDS = 90.0
_HISTORY_SECONDS = 7 * 86_400.0


class PresenceModel:
    """Redraws each resident's presence periodically, at a phase of the resident's own.

    offline_probabilities, by store row, are imposed in episodes of 90 s on average. A resident who
    has none, or NaN, is offline with the probability offline_fraction in each minute.
    """

    def __init__(
        self,
        offline_fraction: float,
        seed: int | None = None,
        get_time: Callable[[], float] = time.monotonic,
        offline_probabilities: ArrayLike = (),
    ) -> None:
        self._offline_fraction = offline_fraction
        self._given_probabilities = np.asarray(offline_probabilities, np.float64)
        self._generator = np.random.default_rng(seed)
        self._get_time = get_time
        self._set_resident_count(len(self._given_probabilities))

    def sample_presence(self, resident_count: int) -> NDArray[np.bool_]:
        """Return whether each resident is online now, shape (resident_count,)."""
        if resident_count != len(self._phases):
            self._set_resident_count(resident_count)
        periods = np.floor(self._get_time() / self._period_seconds + self._phases)
        rows = np.flatnonzero(periods != self._periods)
        self._is_online[rows] = self._generator.random(len(rows)) >= self._probabilities[rows]
        self._periods[:] = periods
        return self._is_online.copy()

    def simulate_history(
        self,
        resident_ids: Sequence[str],
        frozen_probability: float,
        seconds: float = _HISTORY_SECONDS,
    ) -> PresenceRecord:
        """Return what the node would have recorded in one random run of the model for seconds."""
        self._set_resident_count(len(resident_ids))
        period = _compute_periods(np.array(frozen_probability), MEAN_FROZEN_MS / 1000)
        frozen_fraction = float(self._draw_fractions(frozen_probability, seconds / period))
        period_counts = (1 - frozen_fraction) * seconds / self._period_seconds
        sample_count = 1000 * seconds / PRESENCE_INTERVAL_MS
        present_count = (1 - frozen_fraction) * sample_count
        offline_counts = present_count * self._draw_fractions(self._probabilities, period_counts)
        return PresenceRecord(
            1,
            present_count,
            frozen_fraction * sample_count,
            dict(zip(resident_ids, offline_counts.tolist(), strict=True)),
        )

    def _draw_fractions(
        self, probabilities: ArrayLike, period_counts: NDArray[np.float64]
    ) -> NDArray[np.float64]:
        counts = np.ceil(period_counts).astype(np.int64).clip(1)
        absent_counts = self._generator.binomial(counts, np.asarray(probabilities, np.float64))
        return np.asarray(absent_counts / counts, np.float64)

    def _set_resident_count(self, resident_count: int) -> None:
        given = np.r_[self._given_probabilities, np.full(resident_count, np.nan)][:resident_count]
        self._probabilities = np.nan_to_num(given, nan=self._offline_fraction)
        periods = _compute_periods(given, _MEAN_OFFLINE_SECONDS)
        self._period_seconds = np.nan_to_num(periods, nan=_PERIOD_SECONDS)
        self._phases = self._generator.random(resident_count)
        self._periods: NDArray[np.float64] = np.full(resident_count, np.nan)
        self._is_online = np.ones(resident_count, np.bool_)


def _compute_periods(
    probabilities: NDArray[np.float64], episode_seconds: float
) -> NDArray[np.float64]:
    """An episode of absence lasts 1 / (1 - probability) periods on average."""
    return np.maximum(episode_seconds * (1 - probabilities), 0.1)
