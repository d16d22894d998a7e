"""Judges from a link's own history whether its node is silent, and whether it needs a mirror."""

import math
from collections import deque

from choiceledger.protocol.presence import HEARTBEAT_INTERVAL_MS

_INTERVAL_COUNT = 32
_MIN_INTERVAL_COUNT = 4
_ROUND_TRIP_COUNT = 8
_MIN_PING_INTERVAL_MS = 1000
_MAX_PING_INTERVAL_MS = 10_000
# Linux retransmits a segment no sooner than this after its acknowledgement was due.
_MIN_RETRANSMISSION_MS = 200
# A shorter link repairs a loss before the longest links of a consortium answer without one.
_MIN_MIRRORED_ROUND_TRIP_MS = 60


class LinkTiming:
    """silence_timeout_ms allows for twice the worst recent lateness, and one retransmission."""

    def __init__(self) -> None:
        self.silence_timeout_ms = math.inf
        self.pinged_ms = -math.inf
        self._intervals_ms: deque[float] = deque(maxlen=_INTERVAL_COUNT)
        self._round_trips_ms: deque[float] = deque(maxlen=_ROUND_TRIP_COUNT)
        self._last_heartbeat_ms: float | None = None

    @property
    def needs_mirror(self) -> bool:
        """The minimum tells a long link from a busy host, which a mirror would only burden."""
        return (
            len(self._round_trips_ms) == _ROUND_TRIP_COUNT
            and min(self._round_trips_ms) >= _MIN_MIRRORED_ROUND_TRIP_MS
        )

    def record_heartbeat(self, now_ms: float) -> None:
        if self._last_heartbeat_ms is not None:
            self._intervals_ms.append(now_ms - self._last_heartbeat_ms)
        self._last_heartbeat_ms = now_ms
        if len(self._intervals_ms) >= _MIN_INTERVAL_COUNT:
            lateness_ms = max(0, max(self._intervals_ms) - HEARTBEAT_INTERVAL_MS)
            round_trip_ms = max(self._round_trips_ms, default=HEARTBEAT_INTERVAL_MS)
            self.silence_timeout_ms = (
                HEARTBEAT_INTERVAL_MS + 2 * lateness_ms + round_trip_ms + _MIN_RETRANSMISSION_MS
            )

    def is_ping_due(self, now_ms: float) -> bool:
        """Pings are frequent until the history is full, and while the link seems to grow long."""
        is_known = len(self._round_trips_ms) == _ROUND_TRIP_COUNT and (
            self._round_trips_ms[-1] < _MIN_MIRRORED_ROUND_TRIP_MS or self.needs_mirror
        )
        interval_ms = _MAX_PING_INTERVAL_MS if is_known else _MIN_PING_INTERVAL_MS
        return now_ms >= self.pinged_ms + interval_ms

    def record_round_trip(self, round_trip_ms: float) -> None:
        self._round_trips_ms.append(round_trip_ms)
