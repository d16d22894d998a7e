"""Counts each source's recent connections, which tell a flood's addresses from a person's."""

import collections

_PERIOD_SECONDS = 60.0
# Bounds the memory: a period ends early at this many sources and networks.
_MAX_KEY_COUNT = 2**17
# A network with this many connections weighs as much as one more from each of its addresses.
_NETWORK_DIVISOR = 256


def get_network(source: str) -> str:
    """Return the IPv4 /24 or the IPv6 /48 of a source, since one customer can own either."""
    return source.rpartition(".")[0] or source[:12]


class SourceHistory:
    """Remembers the current period and the one before."""

    def __init__(self) -> None:
        self._counts = collections.Counter[str]()
        self._previous_counts = collections.Counter[str]()
        self._period_end_time = 0.0

    def record_connection(self, source: str, now: float) -> None:
        if now >= self._period_end_time or len(self._counts) >= _MAX_KEY_COUNT:
            self._previous_counts, self._counts = self._counts, collections.Counter()
            self._period_end_time = now + _PERIOD_SECONDS
        self._counts[source] += 1
        self._counts[f"{get_network(source)}/"] += 1

    def count_connections(self, source: str) -> float:
        """Include a fraction of the connections from the network of source."""
        network = f"{get_network(source)}/"
        return sum(
            counts[source] + counts[network] / _NETWORK_DIVISOR
            for counts in (self._counts, self._previous_counts)
        )
