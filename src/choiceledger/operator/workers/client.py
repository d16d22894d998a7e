"""The core's side of one worker: its unanswered requests, and their timeout."""

import logging
from typing import Protocol

from choiceledger.operator.workers.messages import (
    MaskKey,
    MaskRequest,
    PlanKey,
    PlanRequest,
    WorkerMessage,
    WorkerResult,
)

logger = logging.getLogger(__name__)

# 10 s. It counts ticks, so that a pause of the whole operator does not expire it.
_INITIAL_TIMEOUT_TICK_COUNT = 500
# A doubled timeout is halved again after this many times its length without a kill.
_RECOVERY_FACTOR = 30


class WorkerLink(Protocol):
    """Sending never blocks. When the worker is lost, the driver calls `OperatorCore.reset_worker`,
    and the messages sent after that call reach a new worker.
    """

    def send_message(self, message: WorkerMessage) -> None: ...

    def kill_process(self) -> None: ...


class WorkerClient:
    def __init__(self, link: WorkerLink) -> None:
        self.send_message = link.send_message
        self._link = link
        self._unanswered_keys: list[PlanKey | MaskKey] = []
        # How long the first unanswered request has been the first.
        self._tick_count = 0
        self._timeout_tick_count = _INITIAL_TIMEOUT_TICK_COUNT
        self._ticks_since_change = 0

    def send_request(self, request: PlanRequest | MaskRequest) -> None:
        self._unanswered_keys.append(request.key)
        self.send_message(request)

    def record_result(self, result: WorkerResult) -> None:
        if result.key in self._unanswered_keys:
            if result.key == self._unanswered_keys[0]:
                self._tick_count = 0
            self._unanswered_keys.remove(result.key)

    def discard_requests(self) -> None:
        self._unanswered_keys, self._tick_count = [], 0

    def tick(self) -> None:
        self._tick_count += bool(self._unanswered_keys)
        if self._tick_count >= self._timeout_tick_count:
            logger.warning("Killing a worker that gave no result in %d ticks", self._tick_count)
            # Doubling lets a computation that is slow, and not stuck, finish on a later attempt.
            self._timeout_tick_count *= 2
            self._ticks_since_change = 0
            self._link.kill_process()
        self._ticks_since_change += 1
        has_recovered = self._ticks_since_change >= _RECOVERY_FACTOR * self._timeout_tick_count
        if has_recovered and not self._unanswered_keys:
            halved_count = max(self._timeout_tick_count // 2, _INITIAL_TIMEOUT_TICK_COUNT)
            self._timeout_tick_count, self._ticks_since_change = halved_count, 0
