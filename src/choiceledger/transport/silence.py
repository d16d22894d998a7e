"""How long a link may be silent before its peer counts as lost. See journal/failover.md."""

_GAP_FACTOR = 2.5
_DECAY_MS_PER_MS = 0.1


class SilenceTimeout:
    """Stays above the link's recent gaps between messages. A new link starts at max_ms."""

    def __init__(self, min_ms: float, max_ms: float) -> None:
        self.timeout_ms = max_ms
        self._min_ms, self._max_ms = min_ms, max_ms

    def record_gap(self, gap_ms: float, is_scheduled: bool = False) -> None:
        """A scheduled gap, in which the peer had nothing to send, says nothing about the link."""
        lower_ms = self._min_ms if is_scheduled else max(self._min_ms, _GAP_FACTOR * gap_ms)
        decayed_ms = self.timeout_ms - _DECAY_MS_PER_MS * gap_ms
        self.timeout_ms = min(max(lower_ms, decayed_ms), self._max_ms)
