"""Frames between named processes: lost, delayed, duplicated, reordered or blocked one way."""

from collections import defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass

from tests.deterministic.process import Process
from tests.deterministic.scheduler import Scheduler


@dataclass(frozen=True)
class NetworkConditions:
    """Without delay_probability, the frames from one process to another stay in order."""

    latency_ms: float = 1.0
    loss_probability: float = 0.0
    duplication_probability: float = 0.0
    delay_probability: float = 0.0
    max_delay_ms: float = 0.0


class Network:
    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self.conditions = NetworkConditions()
        self._blocked_pairs: set[tuple[str, str]] = set()
        self._recent_deliveries: dict[str, deque[tuple]] = defaultdict(lambda: deque(maxlen=40))

    def block(self, sender_names: Iterable[str], recipient_names: Iterable[str]) -> None:
        recipient_names = list(recipient_names)
        self._blocked_pairs.update((a, b) for a in sender_names for b in recipient_names)

    def partition(self, *sides: Iterable[str]) -> None:
        for sender_names in sides:
            for recipient_names in sides:
                if sender_names is not recipient_names:
                    self.block(sender_names, recipient_names)

    def heal(self) -> None:
        self._blocked_pairs.clear()

    def is_blocked(self, sender_name: str, recipient_name: str) -> bool:
        return (sender_name, recipient_name) in self._blocked_pairs

    def transmit(self, sender: Process, recipient: Process, frame: bytes) -> None:
        """Deliver frame later: never, once or twice."""
        conditions, draw = self.conditions, self._scheduler.random.random
        if self.is_blocked(sender.name, recipient.name) or draw() < conditions.loss_probability:
            return
        delivery = recipient.handle_event, recipient.receive_frame, sender, frame
        self._recent_deliveries[recipient.name].append(delivery)
        for _ in range(1 + (draw() < conditions.duplication_probability)):
            delay_ms = sender.blocked_ms + conditions.latency_ms
            if draw() < conditions.delay_probability:
                delay_ms += conditions.max_delay_ms * draw() ** 3
            self._scheduler.schedule(delay_ms, *delivery)

    def replay_frames(self, recipient_name: str) -> None:
        """Deliver some of the recent frames to a process again, in random order."""
        draw = self._scheduler.random.random
        probability = draw() ** 2
        for delivery in self._recent_deliveries[recipient_name]:
            if draw() < probability:
                self._scheduler.schedule(20 * draw(), *delivery)
