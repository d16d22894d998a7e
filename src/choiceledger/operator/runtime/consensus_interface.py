"""The consensus process's side of one HTTP process: its supervision, and the calls it may make."""

import functools
import logging
import time
from collections.abc import Callable, Collection
from typing import NoReturn

import msgspec
import prometheus_client

from choiceledger.api.health import OperatorState
from choiceledger.base.runtime import read_monotonic_ms
from choiceledger.consensus.membership import MembershipError
from choiceledger.ledger.outcomes import ErrorCode, Outcome
from choiceledger.operator.http.messages import HttpSettings, OperatorView, RemoteCall, RemoteReply
from choiceledger.operator.messages import Command
from choiceledger.operator.runtime.service import OperatorService
from choiceledger.operator.runtime.supervisor import ChildSupervisor
from choiceledger.transport.decoding import DECODE_ERRORS

logger = logging.getLogger(__name__)

# 60 s. An HTTP process calls several times a second, except while it starts or loads a snapshot.
_TIMEOUT_TICK_COUNT = 3000

_CONSENT_CHANGE_SECONDS = prometheus_client.Histogram(
    "choiceledger_consent_change_seconds",
    "Time from admitting a revocation or grant to its outcome.",
    ["action", "outcome"],
    buckets=(0.01, 0.025, 0.1, 0.25, 1, 2.5, 10),
    registry=None,
)

_Reply = Callable[[object], None]
_decode_command = msgspec.msgpack.Decoder(Command).decode


class ConsensusInterface:
    """Each method that a RemoteCall names passes its result to reply, at most once."""

    def __init__(self, service: OperatorService) -> None:
        self._service = service
        self._core = service.core
        self._entry_waiter: tuple[_Reply, int] | None = None

    def tick(self) -> None:
        if self._entry_waiter:
            reply, known_index = self._entry_waiter
            if self._service.state.applied_index > known_index:
                self._entry_waiter = None
                reply(None)

    def wait_for_entries(self, reply: _Reply, known_index: int) -> None:
        """Reply at a tick after an entry beyond known_index is applied. Only one call may wait."""
        self._entry_waiter = reply, known_index

    def confirm_read(self, reply: _Reply) -> None:
        self._core.confirm_read(reply, read_monotonic_ms())
        self._service.schedule_flush()

    def submit(self, reply: _Reply, encoded_command: bytes, action: str) -> None:
        """A pickled command would gain its omitted defaults, and so change its log entry."""
        try:
            command = _decode_command(encoded_command)
        except DECODE_ERRORS as error:
            reply(Outcome(0, ErrorCode.INVALID, f"invalid request: {error}"))
            return
        start_time = time.monotonic()

        def report_outcome(outcome: Outcome) -> None:
            if action:
                histogram = _CONSENT_CHANGE_SECONDS.labels(action, outcome.error or "committed")
                histogram.observe(time.monotonic() - start_time)
            reply(outcome)

        self._core.submit(command, report_outcome, read_monotonic_ms())
        self._service.schedule_flush()

    def force_recovery(self, reply: _Reply, names: Collection[str], minimum_number: int) -> None:
        """The result is why the forced recovery is rejected, or an empty string."""
        try:
            self._core.replica.force_recovery(names, minimum_number)
        except MembershipError as error:
            reply(str(error))
        else:
            reply("")

    def found_ledger(self, reply: _Reply, known_index: int) -> None:
        """The result is that of `Replica.found_ledger`, or its error."""
        try:
            reply(self._core.replica.found_ledger(known_index))
        except MembershipError as error:
            reply(error)

    def get_view(self, reply: _Reply) -> None:
        core, heartbeat = self._core, self._core.get_leader_heartbeat()
        ready_nodes = heartbeat.ready_nodes if heartbeat else None
        status, states = core.get_status(), core.peers.get_peer_states()
        revoked_names = frozenset(core.ledger.revoked_names)
        reply(OperatorView(status, states, ready_nodes, revoked_names, core.peers.get_links()))

    def list_node_presences(self, reply: _Reply) -> None:
        reply(self._core.list_node_presences())

    def collect_metrics(self, reply: _Reply) -> None:
        reply([*_CONSENT_CHANGE_SECONDS.collect(), *prometheus_client.PROCESS_COLLECTOR.collect()])

    def announce_state(self, reply: _Reply, state: str) -> None:
        self._core.announced_state = state
        reply(None)

    def report_damage(self, _: _Reply, error: Exception) -> None:
        """The operator stops instead of replying."""
        self._service.record_damage(error)


class HttpSupervisor:
    def __init__(self, service: OperatorService, settings: HttpSettings) -> None:
        self._service = service
        self._settings = settings
        self._interface = ConsensusInterface(service)
        self._child = ChildSupervisor("http", settings.descriptors)
        self._start_count = self._silent_tick_count = 0
        self._prepare_start(OperatorState.RECOVERING)

    async def run(self) -> NoReturn:
        await self._child.run(
            self._handle_call, lambda: self._prepare_start(OperatorState.CATCHING_UP)
        )

    def tick(self) -> None:
        self._interface.tick()
        self._silent_tick_count += 1
        if self._silent_tick_count == _TIMEOUT_TICK_COUNT:
            logger.warning("Killing an HTTP process after %d silent ticks", _TIMEOUT_TICK_COUNT)
            self._child.kill_process()

    def _prepare_start(self, state: OperatorState) -> None:
        self._start_count += 1
        self._silent_tick_count = 0
        self._child.send_message(self._settings)
        if self._settings.process_index == 0:
            self._service.core.announced_state = state

    def _handle_call(self, call: RemoteCall) -> None:
        self._silent_tick_count = 0
        reply = functools.partial(self._send_reply, self._start_count, call.call_id)
        getattr(self._interface, call.method_name)(reply, *call.arguments)

    def _send_reply(self, start_count: int, call_id: int, result: object) -> None:
        # A new process uses the same call identifiers again.
        if start_count == self._start_count:
            service = self._service
            offset_ms = service.core.get_time_ms() - read_monotonic_ms()
            self._child.send_message(
                RemoteReply(call_id, result, service.get_position(), offset_ms)
            )
