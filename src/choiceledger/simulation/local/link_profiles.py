"""Models of the network links between data nodes and relays."""

import bisect
import itertools
import math
import random
from collections.abc import Sequence
from typing import NamedTuple

_SEGMENT_BYTES = 1448
_MIN_RETRANSMISSION_MS = 200
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


class LinkClass(NamedTuple):
    """jitter_ms is the most that is added to a round trip. loss_probability is per TCP segment."""

    node_share: float
    round_trip_ms: float
    jitter_ms: float
    loss_probability: float = 0.0
    megabits_per_second: float = math.inf


LINK_PROFILES: dict[str, tuple[LinkClass, ...]] = {
    "loopback": (),
    "community": (
        LinkClass(0.35, 15, 5),
        LinkClass(0.55, 40, 20, 0.001),
        LinkClass(0.08, 60, 100, 0.005, 2),
        LinkClass(0.02, 150, 250, 0.01, 2),
    ),
}


def choose_link_class(link_classes: Sequence[LinkClass], node_index: int) -> int:
    """Return an index into link_classes. Any range of nodes has nearly the classes' shares."""
    boundaries = list(itertools.accumulate(each.node_share for each in link_classes[:-1]))
    return bisect.bisect(boundaries, node_index * _GOLDEN_RATIO % 1)


class LinkDirection:
    """One direction of a TCP connection: a loss delays its data, and everything behind it."""

    def __init__(self, link_class: LinkClass, generator: random.Random) -> None:
        self._link_class = link_class
        self._generator = generator
        self._transmitted_seconds = self._delivered_seconds = 0.0

    def schedule_delivery(self, byte_count: int, now_seconds: float) -> float:
        """Return when byte_count bytes that are sent at now_seconds arrive."""
        link, draw = self._link_class, self._generator.random
        transmission_seconds = 8 * byte_count / (1e6 * link.megabits_per_second)
        self._transmitted_seconds = (
            max(self._transmitted_seconds, now_seconds) + transmission_seconds
        )
        delay_ms = (link.round_trip_ms + link.jitter_ms * draw()) / 2
        if draw() >= (1 - link.loss_probability) ** math.ceil(byte_count / _SEGMENT_BYTES):
            delay_ms += _MIN_RETRANSMISSION_MS + link.round_trip_ms
        arrival_seconds = self._transmitted_seconds + delay_ms / 1000
        self._delivered_seconds = max(self._delivered_seconds, arrival_seconds)
        return self._delivered_seconds
