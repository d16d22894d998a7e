"""Which simulated residents of one data node are online."""

import time
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

_PERIOD_SECONDS = 60.0


class PresenceModel:
    """Redraws each resident's presence once a minute, at a phase of the resident's own."""

    def __init__(
        self,
        offline_fraction: float,
        seed: int | None = None,
        get_time: Callable[[], float] = time.monotonic,
    ) -> None:
        self._offline_fraction = offline_fraction
        self._generator = np.random.default_rng(seed)
        self._get_time = get_time
        self._phases = np.empty(0)
        self._periods = np.empty(0)
        self._is_online = np.empty(0, np.bool_)

    def sample_presence(self, resident_count: int) -> NDArray[np.bool_]:
        """Return whether each resident is online now, shape (resident_count,)."""
        if resident_count != len(self._phases):
            self._phases = self._generator.random(resident_count)
            self._periods = np.full(resident_count, np.nan)
            self._is_online = np.ones(resident_count, np.bool_)
        periods = np.floor(self._get_time() / _PERIOD_SECONDS + self._phases)
        rows = np.flatnonzero(periods != self._periods)
        self._is_online[rows] = self._generator.random(len(rows)) >= self._offline_fraction
        self._periods = periods
        return self._is_online.copy()
