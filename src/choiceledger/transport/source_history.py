"""Counts each source's recent handshakes, which tell a flood's addresses from people's."""

import collections
import enum

_PERIOD_SECONDS = 60.0
# Bounds the memory: a period ends early at this many counters.
_MAX_KEY_COUNT = 2**18
# A network with this many connections weighs as much as one more from each of its addresses.
_NETWORK_DIVISOR = 256
# Many people can share an address, so connections that are waiting or completed only break ties.
_CONNECTION_WEIGHT = 2**-10
# With this cap, they weigh less than one unfinished handshake beside a completed one.
_MAX_WEIGHTED_CONNECTION_COUNT = 16
# Each completed handshake offsets this many in progress, so that a burst needs few round trips.
_COMPLETED_FACTOR = 16
# Each resident who has signed a request accounts for this many connections of the address.
_CONNECTIONS_PER_RESIDENT = 16


class _Event(enum.IntEnum):
    ACCEPTED = enum.auto()
    STARTED = enum.auto()
    COMPLETED = enum.auto()
    SIGNED = enum.auto()


def get_network(source: str) -> str:
    """Return the IPv4 /24 or the IPv6 /48 of a source, since one customer can own either."""
    return source.rpartition(".")[0] or source[:12]


class SourceHistory:
    """Remembers the current period and the one before."""

    def __init__(self) -> None:
        self._counts = collections.Counter[tuple[_Event, str]]()
        self._previous_counts = collections.Counter[tuple[_Event, str]]()
        self._resident_keys: set[bytes] = set()
        self._period_end_time = 0.0

    def record_connection(self, source: str, now: float) -> None:
        if now >= self._period_end_time or len(self._counts) >= _MAX_KEY_COUNT:
            self._previous_counts, self._counts = self._counts, collections.Counter()
            self._resident_keys = set()
            self._period_end_time = now + _PERIOD_SECONDS
        self._record_event(_Event.ACCEPTED, source)

    def record_started_handshake(self, source: str) -> None:
        self._record_event(_Event.STARTED, source)

    def record_completed_handshake(self, source: str) -> None:
        self._record_event(_Event.COMPLETED, source)

    def record_resident(self, source: str, public_key: bytes) -> None:
        """Credit a request that an enrolled key has signed. A key counts once in a period."""
        if public_key not in self._resident_keys and len(self._resident_keys) < _MAX_KEY_COUNT:
            self._resident_keys.add(public_key)
            self._record_event(_Event.SIGNED, source)

    def count_connections(self, source: str) -> float:
        """Return the weighted number of connections, which is mostly the unfinished handshakes.

        A person completes each handshake, and a cheap flood none. Those of a busy address that are
        still in progress are few for each completed one, so the count is relative to these.
        A flood may complete its handshakes too, but it cannot sign as many different residents.
        """
        accepted, started, completed, signed = (self._count_events(x, source) for x in _Event)
        divisor = 1 + _CONNECTIONS_PER_RESIDENT * signed
        unfinished = max(started - completed, 0) / (1 + _COMPLETED_FACTOR * completed)
        weighted_count = min(accepted / divisor, _MAX_WEIGHTED_CONNECTION_COUNT)
        return unfinished / (1 + signed) + _CONNECTION_WEIGHT * weighted_count

    def _record_event(self, event: _Event, source: str) -> None:
        for key in (source, f"{get_network(source)}/"):
            self._counts[event, key] += 1

    def _count_events(self, event: _Event, source: str) -> float:
        """Include a fraction of those from the network of source."""
        key, network_key = (event, source), (event, f"{get_network(source)}/")
        return sum(
            counts.get(key, 0) + counts.get(network_key, 0) / _NETWORK_DIVISOR
            for counts in (self._counts, self._previous_counts)
        )
