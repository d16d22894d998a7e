"""What the routes of an HTTP process use: its read replica, and calls to the consensus process."""

import asyncio
import contextlib
import functools
import itertools
from collections.abc import AsyncIterator, Callable, Collection, Sequence
from typing import Any, NoReturn, TypeVar

import msgspec
import numpy as np
from prometheus_client.core import Metric
from pyroaring import BitMap

from choiceledger.base.runtime import raise_task_exception, read_monotonic_ms
from choiceledger.consensus.entries import Member
from choiceledger.consensus.membership import MembershipError
from choiceledger.consensus.sqlite_storage import SqliteLogStorage
from choiceledger.consensus.storage import StorageError
from choiceledger.consortium import LEDGER_FILE_NAME
from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.ledger.jobs.archive import ArchiveError, JobArchive
from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require
from choiceledger.ledger.residents.consent import DataUse
from choiceledger.ledger.residents.funding import CohortForecast
from choiceledger.ledger.state import LedgerState
from choiceledger.operator import local_ledger
from choiceledger.operator.commands import COMMAND_TIMEOUT_MS
from choiceledger.operator.http.messages import HttpSettings, OperatorView, RemoteCall, RemoteReply
from choiceledger.operator.http.read_replica import ReadReplica
from choiceledger.operator.http.read_rounds import ReadCallback, ReadRounds
from choiceledger.operator.messages import Command, MembershipChange
from choiceledger.operator.queries.node_presence import NodePresence
from choiceledger.operator.storage.caches import ARCHIVE_FILE_NAME, read_snapshot_file
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role
from choiceledger.transport.source_history import SourceHistory

# The consensus process's own timeouts expire first, because its answer is more specific.
_TIMEOUT_MARGIN_MS = 250
_LAG_ENTRY_COUNT = 256

_Result = TypeVar("_Result")


class HttpService:
    """Everything here runs on one event loop, so a caller must not block it.

    Attributes:
        view: as of the latest refresh_view(), which must precede the first request.
    """

    view: OperatorView

    def __init__(self, settings: HttpSettings, send_call: Callable[[RemoteCall], None]) -> None:
        directory, loop = settings.directory, asyncio.get_running_loop()
        storage = SqliteLogStorage(directory / LEDGER_FILE_NAME, is_read_only=True)
        self.credentials = Credentials.load(directory, Role.OPERATOR)
        self.name = self.credentials.identity.name
        self.read_entries = storage.read_entries
        self._replica = ReadReplica(
            storage,
            JobArchive(directory / ARCHIVE_FILE_NAME, is_read_only=True),
            functools.partial(read_snapshot_file, directory),
        )
        self.source_history = SourceHistory()
        self._send_call = send_call
        self._call_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[RemoteReply]] = {}
        self._clock_offset_ms = 0.0
        self._reply_received, self._batch_applied = asyncio.Event(), asyncio.Event()
        self._round_tasks: set[asyncio.Task[None]] = set()
        self._rounds = ReadRounds(
            self._start_round, lambda delay_ms, function: loop.call_later(delay_ms / 1000, function)
        )

    @property
    def state(self) -> LedgerState:
        return self._replica.state

    def is_lagging(self) -> bool:
        """Return whether a request would wait for a replay, and not just for the latest entries."""
        return self._replica.position.applied_index - self.state.applied_index > _LAG_ENTRY_COUNT

    async def confirm_read(self) -> None:
        """Wait until state includes everything that was committed before this call."""
        future: asyncio.Future[bool] = asyncio.Future()
        self._rounds.add_read(functools.partial(_resolve_future, future))
        require(await future, ErrorCode.REFUSED, "no majority of operators is reachable")

    async def synchronize_state(self) -> None:
        """Wait until state includes all that this operator has applied. It needs no majority."""
        async with self._limit_time():
            self.view = await self._call("get_view")
            await self._wait_for_replica()

    async def submit(self, command: Command, action: str = "") -> int:
        """Commit command and return its index once state includes it, or raise RejectedError.

        action labels a change of consent in the metrics.
        """
        async with self._limit_time(COMMAND_TIMEOUT_MS, ErrorCode.UNCONFIRMED):
            outcome = await self._call("submit", msgspec.msgpack.encode(command), action)
            if outcome.error is not ErrorCode.REFUSED:
                await self._wait_for_replica()
        if outcome.error:
            raise RejectedError(outcome.error, outcome.message)
        return int(outcome.index)

    async def change_membership(
        self, members: Sequence[Member], is_forced: bool, successor_name: str
    ) -> int:
        """Replace the membership of state, which the caller has confirmed and just read."""
        epoch = self.state.membership.epoch
        change = MembershipChange(epoch, tuple(members), is_forced, successor_name)
        return await self.submit(change)

    async def force_recovery(self, names: Collection[str], minimum_number: int) -> None:
        async with self._limit_time(code=ErrorCode.UNCONFIRMED):
            if message := await self._call("force_recovery", names, minimum_number):
                raise MembershipError(message)

    async def found_ledger(self, known_index: int) -> None:
        async with self._limit_time():
            result = await self._call("found_ledger", known_index)
        if isinstance(result, MembershipError):
            raise result
        if not result:
            message = f"founding needs every operator, and {self.name} does not hear them all"
            raise RejectedError(ErrorCode.REFUSED, message)

    async def refresh_view(self) -> None:
        """Update view. state follows as far as it can within a short time."""
        async with self._limit_time():
            self.view = await self._call("get_view")
        with contextlib.suppress(RejectedError):
            async with self._limit_time(0):
                await self._wait_for_replica()

    async def list_node_presences(self) -> list[NodePresence] | None:
        async with self._limit_time():
            presences: list[NodePresence] | None = await self._call("list_node_presences")
        return presences

    async def collect_metrics(self) -> list[Metric]:
        async with self._limit_time():
            return list(await self._call("collect_metrics"))

    def announce_state(self, state: str) -> None:
        self._send_call(RemoteCall(next(self._call_ids), "announce_state", (state,)))

    def forecast_cohort(
        self, use: DataUse, rho_units: int, base_job_id: str = ""
    ) -> CohortForecast:
        """Forecast with the nodes that are ready, or with all while the leader cannot say."""
        state, is_node_ready = self.state, None
        if self.view.ready_nodes is not None:
            ready_indices = BitMap.deserialize(self.view.ready_nodes).to_array()
            is_node_ready = np.isin(np.arange(len(state.registry.nodes)), ready_indices)
        return state.jobs.forecast_cohort(
            use, rho_units, self.get_time_ms(), is_node_ready, base_job_id
        )

    def get_time_ms(self) -> int:
        return round(read_monotonic_ms() + self._clock_offset_ms)

    def get_checkpoint(self) -> Checkpoint:
        return local_ledger.create_checkpoint(self.state)

    def require_checkpoint(self, checkpoint: Checkpoint) -> None:
        local_ledger.require_checkpoint(self.state, self.get_hash, checkpoint)

    def get_hash(self, index: int) -> bytes | None:
        return self._replica.get_hash(index) if 0 < index <= self.state.applied_index else None

    def handle_reply(self, reply: RemoteReply) -> None:
        self._replica.position, self._clock_offset_ms = reply.position, reply.clock_offset_ms
        self._reply_received.set()
        if future := self._replies.get(reply.call_id):
            _resolve_future(future, reply)

    async def follow_ledger(self) -> NoReturn:
        """Apply what replies report as applied."""
        try:
            while True:
                await self._reply_received.wait()
                self._reply_received.clear()
                while self._replica.is_behind:
                    self._replica.apply_batch()
                    self._batch_applied.set()
                    self._batch_applied.clear()
                    await asyncio.sleep(0)
        except (StorageError, ArchiveError) as error:
            await self.report_damage(error)
            raise

    async def poll_position(self) -> NoReturn:
        """Keep the replica current, so that a revocation does not wait for a backlog of entries."""
        while True:
            await self._call("wait_for_entries", self._replica.position.applied_index)

    async def report_damage(self, error: StorageError | ArchiveError) -> None:
        """Have the consensus process stop the whole operator, and wait for that."""
        await self._call("report_damage", error)

    def _start_round(self, callback: ReadCallback) -> None:
        async def run_round() -> None:
            try:
                async with self._limit_time():
                    is_confirmed = await self._call("confirm_read")
                    await self._wait_for_replica()
            except RejectedError:
                is_confirmed = False
            callback(is_confirmed)

        task = asyncio.create_task(run_round())
        self._round_tasks.add(task)
        task.add_done_callback(self._round_tasks.remove)
        task.add_done_callback(raise_task_exception)

    async def _wait_for_replica(self) -> None:
        """Wait until state has reached the position in the latest reply."""
        index = self._replica.position.applied_index
        while self.state.applied_index < index:
            await self._batch_applied.wait()

    async def _call(self, method_name: str, *arguments: object) -> Any:
        call_id = next(self._call_ids)
        self._replies[call_id] = asyncio.Future()
        try:
            self._send_call(RemoteCall(call_id, method_name, arguments))
            return (await self._replies[call_id]).result
        finally:
            del self._replies[call_id]

    @contextlib.asynccontextmanager
    async def _limit_time(
        self, timeout_ms: float = local_ledger.READ_TIMEOUT_MS, code: ErrorCode = ErrorCode.REFUSED
    ) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout((timeout_ms + _TIMEOUT_MARGIN_MS) / 1000):
                yield
        except TimeoutError:
            message = f"operator {self.name} is stalled or catching up"
            if code is ErrorCode.UNCONFIRMED:
                message += "; the request may still take effect"
            raise RejectedError(code, message) from None


def _resolve_future(future: asyncio.Future[_Result], result: _Result) -> None:
    if not future.cancelled():
        future.set_result(result)
