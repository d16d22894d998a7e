"""Counts each source's recent connections, which tell a flood's addresses from a person's."""

_PERIOD_SECONDS = 60.0
# Bounds the memory: a period ends early at this many sources and networks.
_MAX_KEY_COUNT = 2**17
# A network with this many connections weighs as much as one more from each of its addresses.
_NETWORK_DIVISOR = 256
# A person completes each handshake, and a cheap flood none, so completed ones only break ties.
_COMPLETED_WEIGHT = 2**-10


def get_network(source: str) -> str:
    """Return the IPv4 /24 or the IPv6 /48 of a source, since one customer can own either."""
    return source.rpartition(".")[0] or source[:12]


class SourceHistory:
    """Remembers the current period and the one before."""

    def __init__(self) -> None:
        self._counts: dict[str, float] = {}
        self._previous_counts: dict[str, float] = {}
        self._period_end_time = 0.0

    def record_connection(self, source: str, now: float) -> None:
        if now >= self._period_end_time or len(self._counts) >= _MAX_KEY_COUNT:
            self._previous_counts, self._counts = self._counts, {}
            self._period_end_time = now + _PERIOD_SECONDS
        for key in (source, f"{get_network(source)}/"):
            self._counts[key] = self._counts.get(key, 0) + 1

    def record_completed_handshake(self, source: str) -> None:
        for key in (source, f"{get_network(source)}/"):
            for counts in (self._previous_counts, self._counts):
                if counts.get(key, 0) >= 1:
                    counts[key] -= 1 - _COMPLETED_WEIGHT
                    break

    def count_connections(self, source: str) -> float:
        """Include a fraction of the connections from the network of source."""
        network = f"{get_network(source)}/"
        return sum(
            counts.get(source, 0) + counts.get(network, 0) / _NETWORK_DIVISOR
            for counts in (self._counts, self._previous_counts)
        )
