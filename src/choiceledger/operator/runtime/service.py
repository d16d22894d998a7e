"""Drives an OperatorCore from the event loop of the consensus process."""

import asyncio
import random
import time
from pathlib import Path
from typing import NoReturn

from choiceledger.base.runtime import read_monotonic_ms
from choiceledger.consensus.storage import LogStorage
from choiceledger.consensus.timing import UNKNOWN_OPERATOR_TIMEOUT_MS
from choiceledger.ledger.jobs.archive import ArchiveError
from choiceledger.ledger.state import LedgerState
from choiceledger.operator.core import OperatorCore, OperatorEnvironment
from choiceledger.operator.http.messages import LedgerPosition
from choiceledger.operator.messages import PeerMessage
from choiceledger.operator.runtime.supervisor import ChildSupervisor
from choiceledger.operator.storage.caches import CacheFiles
from choiceledger.operator.storage.files import KeyFile
from choiceledger.operator.workers.messages import WorkerKind, WorkerResult
from choiceledger.protocol.messages import RelayToOperator
from choiceledger.protocol.peer_links import LinkTable, OperatorDialer
from choiceledger.protocol.wire import create_decoder
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role
from choiceledger.transport.links import Link

_decode_peer_message = create_decoder(PeerMessage)
_decode_relay_message = create_decoder(RelayToOperator)


class OperatorService:
    """Everything here runs on one event loop, so a caller must not block it."""

    def __init__(self, directory: Path, credentials: Credentials, storage: LogStorage) -> None:
        self.name = credentials.identity.name
        self._loop = asyncio.get_running_loop()
        self._operator_links, self._relay_links = LinkTable(), LinkTable()
        self._dialer = OperatorDialer(credentials, self)
        self._caches = CacheFiles(directory)
        self._workers = {kind: ChildSupervisor(kind) for kind in WorkerKind}
        self._is_flush_scheduled = False
        self._is_stopped = False
        self._damage: Exception | None = None
        environment = OperatorEnvironment(
            storage,
            KeyFile(directory),
            self._caches.archive,
            self._caches,
            random.SystemRandom(),
            lambda: time.time_ns() // 1_000_000,
            self._workers,
            self._operator_links.send_message,
            self._relay_links.send_message,
            contact_timeout_ms=UNKNOWN_OPERATOR_TIMEOUT_MS,
        )
        self.core = OperatorCore(
            self.name,
            credentials.genesis_hash,
            credentials.operators,
            environment,
            read_monotonic_ms(),
            self._caches.load_state(),
        )

    @property
    def state(self) -> LedgerState:
        return self.core.ledger.state

    def get_position(self) -> LedgerPosition:
        state = self.state
        return LedgerPosition(state.applied_index, state.applied_hash, self._caches.snapshot_index)

    def record_damage(self, error: Exception) -> None:
        """Stop at the next tick, because an HTTP process could not read the log or the archive."""
        self._damage = error
        if isinstance(error, ArchiveError):
            self._caches.archive.error = error

    async def run_worker(self, kind: WorkerKind) -> NoReturn:
        def handle_result(result: WorkerResult) -> None:
            self.core.receive_from_worker(result)
            self.schedule_flush()

        await self._workers[kind].run(handle_result, lambda: self.core.reset_worker(kind))

    def tick(self) -> None:
        self.core.is_code_replaced = any(each.is_code_replaced for each in self._workers.values())
        self.core.tick(read_monotonic_ms())
        self.schedule_flush()
        self._dialer.set_members(self.core.replica.peers)
        if error := self._caches.archive.error or self._damage:
            raise error
        if self.state.applied_index >= self.core.replica.commit_index:
            self._caches.save_if_due(self.state, read_monotonic_ms())

    def stop(self) -> None:
        """Write, send and acknowledge nothing from now on."""
        self._is_stopped = True
        self._caches.remove_damaged_archive()

    def handle_connect(self, link: Link) -> None:
        if link.peer.role is Role.OPERATOR:
            self._operator_links.add_link(link)
        else:
            self._relay_links.add_link(link)
            self.core.connect_relay(link.peer.name)

    def handle_disconnect(self, link: Link) -> None:
        if link.peer.role is Role.OPERATOR:
            if self._operator_links.remove_link(link):
                self.core.disconnect_operator(link.peer.name, read_monotonic_ms())
        elif self._relay_links.remove_link(link):
            self.core.disconnect_relay(link.peer.name)

    def handle_frame(self, link: Link, frame: memoryview | bytes) -> None:
        if self._is_stopped:
            return
        name, now_ms = link.peer.name, read_monotonic_ms()
        if name in self.core.ledger.revoked_names:
            if link.peer.role is Role.OPERATOR:
                self.core.reject_operator(name)
            link.close()
        elif link.peer.role is Role.OPERATOR:
            if message := _decode_peer_message(frame):
                self.core.receive_from_operator(name, message, now_ms)
        elif message := _decode_relay_message(frame):
            self.core.receive_from_relay(name, message, now_ms)
        self.schedule_flush()

    def schedule_flush(self) -> None:
        # Deferring the flush lets all the events of one loop iteration share one fsync.
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush)

    def _flush(self) -> None:
        if self._is_stopped:
            return
        # If this raises, the flag stays set, so nothing is flushed while the process stops.
        has_work = self.core.flush(read_monotonic_ms())
        self._is_flush_scheduled = False
        if has_work:
            self.schedule_flush()
