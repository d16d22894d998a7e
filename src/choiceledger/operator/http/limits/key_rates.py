"""A request rate for each of many keys."""

import time
from collections import OrderedDict


class KeyRates:
    """The generic cell rate algorithm, storing only the keys that were recently active."""

    def __init__(self, requests_per_second: float, burst_count: int) -> None:
        self._interval_seconds = 1 / requests_per_second
        self._burst_seconds = burst_count / requests_per_second
        # When each key's burst is fully restored, in order of the latest accepted request.
        self._restore_times: OrderedDict[bytes, float] = OrderedDict()

    def is_within_rate(self, key: bytes, weight: float = 1) -> bool:
        backlog_seconds = max(self._restore_times.get(key, 0) - time.monotonic(), 0)
        return backlog_seconds + weight * self._interval_seconds <= self._burst_seconds

    def record_request(self, key: bytes, weight: float = 1) -> bool:
        """Return whether weight requests are within the rate. If not, they leave no trace."""
        now, restore_times = time.monotonic(), self._restore_times
        while restore_times and next(iter(restore_times.values())) <= now:
            restore_times.popitem(last=False)
        if not self.is_within_rate(key, weight):
            return False
        restore_times[key] = max(now, restore_times.get(key, now)) + weight * self._interval_seconds
        restore_times.move_to_end(key)
        return True
