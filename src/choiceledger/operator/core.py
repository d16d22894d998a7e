"""All of an operator's logic, without sockets, threads or a clock of its own.

The driver reports events, calls tick() every TICK_INTERVAL_MS, and calls flush() after each batch
of events and for as long as flush() returns True. A StorageError or a StateDivergedError must
stop the process.
"""

import logging
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from random import Random

import numpy as np

from choiceledger.consensus.entries import Member
from choiceledger.consensus.leases import WallClocks
from choiceledger.consensus.messages import Message
from choiceledger.consensus.replica import Replica
from choiceledger.consensus.storage import LogStorage
from choiceledger.ledger.cohorts import encode_indices
from choiceledger.ledger.entries import FORMAT_VERSION
from choiceledger.ledger.jobs.archive import JobArchive
from choiceledger.ledger.state import LedgerState
from choiceledger.operator.commands import CommandRouter
from choiceledger.operator.divergence import DivergenceMonitor
from choiceledger.operator.handover import Handover, TimedStorage
from choiceledger.operator.keys import KeyManager, KeyStore
from choiceledger.operator.local_ledger import LocalLedger, OutcomeCallback
from choiceledger.operator.messages import (
    ArchiveReply,
    ArchiveRequest,
    Command,
    CommandReply,
    ForwardedCommand,
    NodeSummary,
    PeerHeartbeat,
    PeerMessage,
    RevocationNotice,
    ShareReply,
    ShareRequest,
    SnapshotReply,
    SnapshotRequest,
)
from choiceledger.operator.peers import PEER_HEARTBEAT_INTERVAL_MS, PeerMonitor
from choiceledger.operator.queries.coordinator import Coordinator
from choiceledger.operator.queries.faults import FaultRecorder, OwnFaultLog
from choiceledger.operator.queries.history_server import HistoryServer
from choiceledger.operator.queries.node_directory import NodeDirectory
from choiceledger.operator.queries.node_presence import NodePresence
from choiceledger.operator.queries.node_sync import NodeSyncServer
from choiceledger.operator.queries.pipeline import LeaderContext
from choiceledger.operator.queries.planners import PlannerCache
from choiceledger.operator.queries.shares import ShareHolder
from choiceledger.operator.status import OperatorStatus
from choiceledger.operator.storage.snapshot_transfer import (
    TRANSFER_LAG_ENTRY_COUNT,
    SnapshotFetcher,
    SnapshotServer,
    SnapshotStore,
)
from choiceledger.operator.workers.client import WorkerLink
from choiceledger.operator.workers.messages import PlanResult, WorkerKind, WorkerResult
from choiceledger.protocol.messages import OperatorToRelay, RelayToOperator
from choiceledger.protocol.presence import FaultReport, OperatorList, Ping, RelayStatus
from choiceledger.protocol.queries import PartialSum, QueryProgress
from choiceledger.protocol.sync import HistoryRequest, RelayedSyncRequest

logger = logging.getLogger(__name__)

TICK_INTERVAL_MS = 20
_OPERATOR_LIST_INTERVAL_MS = 500


@dataclass(frozen=True)
class OperatorEnvironment:
    """Everything outside the core. Sending never blocks, and may lose the message."""

    storage: LogStorage
    key_store: KeyStore
    archive: JobArchive
    snapshot_store: SnapshotStore
    random: Random
    read_wall_clock_ms: Callable[[], int]
    workers: Mapping[WorkerKind, WorkerLink]
    send_to_operator: Callable[[str, PeerMessage], None]
    send_to_relay: Callable[[str, OperatorToRelay], None]
    transfer_lag_entry_count: int = TRANSFER_LAG_ENTRY_COUNT
    contact_timeout_ms: float = 0


@dataclass(frozen=True)
class _LeaderTasks:
    term: int
    node_directory: NodeDirectory
    node_sync: NodeSyncServer
    coordinator: Coordinator
    faults: FaultRecorder
    histories: HistoryServer


class OperatorCore:
    def __init__(
        self,
        name: str,
        genesis_hash: bytes,
        bootstrap_members: Sequence[Member],
        environment: OperatorEnvironment,
        now_ms: float,
        snapshot: LedgerState | None = None,
    ) -> None:
        random = environment.random
        self.name = name
        self.announced_state = ""
        self.is_code_replaced = False
        storage = TimedStorage(environment.storage, environment.read_wall_clock_ms)
        self.replica = Replica(
            name,
            genesis_hash,
            bootstrap_members,
            storage,
            random,
            now_ms,
            WallClocks(environment.read_wall_clock_ms, self._read_agreed_time_ms),
            environment.contact_timeout_ms,
        )
        self.ledger = LocalLedger(self.replica, environment.archive, now_ms, snapshot)
        self._environment = environment
        self.peers = PeerMonitor(self.ledger, environment.read_wall_clock_ms)
        self._commands = CommandRouter(
            self.ledger, self.peers, self._send_to_operator, random.randbytes
        )
        self._keys = KeyManager(
            self.ledger, self._commands, environment.key_store, random.randbytes
        )
        self._shares = ShareHolder(
            self.ledger, self._keys, environment.workers[WorkerKind.MASK], self._send_to_operator
        )
        self._planners = PlannerCache(
            self.ledger, environment.workers[WorkerKind.PLANNER], self._report_own_fault
        )
        self._fault_log = OwnFaultLog(self.ledger, environment.read_wall_clock_ms)
        self._snapshot_server = SnapshotServer(
            self.ledger, environment.snapshot_store, environment.send_to_operator
        )
        self._snapshot_fetcher = SnapshotFetcher(
            self.ledger,
            self.peers,
            environment.send_to_operator,
            environment.transfer_lag_entry_count,
        )
        self._divergence = DivergenceMonitor(self.ledger)
        self._handover = Handover(self.ledger, self.peers, storage)
        self._relay_names: set[str] = set()
        self._tasks: _LeaderTasks | None = None
        # The term that this operator has won, and the index that it must apply before it acts.
        self._election = (0, 0)
        self._recovered_index: int | None = None
        self._has_local_messages = self._has_logged_revocation = False
        self._heartbeat_due_ms = self._operator_list_due_ms = now_ms

    def submit(self, command: Command, callback: OutcomeCallback, now_ms: float) -> None:
        self.ledger.now_ms = now_ms
        self._commands.submit(command, callback)

    def confirm_read(self, callback: Callable[[bool], None], now_ms: float) -> None:
        self.ledger.now_ms = now_ms
        self.ledger.confirm_read(callback)

    def get_time_ms(self) -> int:
        return self.peers.compute_time_ms() or self._environment.read_wall_clock_ms()

    def get_status(self) -> OperatorStatus:
        state, membership = self.ledger.state, self.replica.membership
        heartbeat = self.get_leader_heartbeat()
        summary = (heartbeat and heartbeat.node_summary) or NodeSummary()
        return OperatorStatus(
            self.name,
            self.replica.get_status(),
            state.applied_index,
            membership.members if membership else self.replica.peers,
            tuple(sorted([self.name, *self.peers.list_reachable_peers()])),
            len(state.registry.nodes),
            len(state.consent),
            summary.relay_count,
            summary.ready_node_count,
            summary.ready_resident_count,
            tuple(self.peers.list_outdated_operators()),
            summary.slow_node_count,
            summary.outdated_node_count,
            summary.outdated_relays,
            heartbeat is not None and heartbeat.are_nodes_known,
            self.peers.has_clock_disagreement(),
            summary.overdue_node_count,
            self._handover.get_impairments(),
        )

    def list_node_presences(self) -> list[NodePresence] | None:
        """Return None unless this operator leads."""
        return (
            self._tasks.node_directory.list_node_presences(self.get_time_ms())
            if self._tasks
            else None
        )

    def disconnect_operator(self, name: str, now_ms: float) -> None:
        """Report that the last link to an operator has closed. This affects only timing."""
        self.replica.handle_disconnect(name, now_ms)
        self.peers.discard_reading(name)

    def connect_relay(self, relay_name: str) -> None:
        self._relay_names.add(relay_name)
        self._operator_list_due_ms = self.ledger.now_ms

    def disconnect_relay(self, relay_name: str) -> None:
        self._relay_names.discard(relay_name)
        if self._tasks:
            self._tasks.node_directory.remove_relay(relay_name)

    def receive_from_operator(self, sender_name: str, message: PeerMessage, now_ms: float) -> None:
        self.ledger.now_ms = now_ms
        if sender_name in self.ledger.revoked_names:
            if not isinstance(message, RevocationNotice):
                self.reject_operator(sender_name)
            return
        match message:
            case Message():
                self.replica.receive(sender_name, message, now_ms)
            case PeerHeartbeat():
                self.peers.record_heartbeat(sender_name, message)
                if message.resigned_term == self.replica.term:
                    self.replica.handle_disconnect(sender_name, now_ms)
                self.replica.lease.discard_late_upgrade(message.epoch_times_ms)
                if message.decisions:
                    self._divergence.compare_digest(sender_name, *message.decisions)
                    if message.decisions[0] == self.ledger.get_checkpoint():
                        self._merge_epoch_times(message.epoch_times_ms)
            case RevocationNotice():
                self._handle_revocation_notice(sender_name, message)
            case ForwardedCommand():
                self._commands.handle_forwarded_command(sender_name, message)
            case CommandReply():
                self._commands.record_outcome(message.request_id, message.outcome)
            case ShareRequest():
                self._shares.handle_request(sender_name, message)
            case SnapshotRequest() | ArchiveRequest():
                self._snapshot_server.handle_request(sender_name, message)
            case SnapshotReply() | ArchiveReply():
                self._snapshot_fetcher.handle_reply(sender_name, message)
            case ShareReply() if self._tasks:
                self._tasks.coordinator.add_shares(sender_name, message)

    def reject_operator(self, name: str) -> None:
        """Tell a revoked operator so, because it may have been down at its removal."""
        self.peers.discard_reading(name)
        if membership := self.replica.membership:
            notice = RevocationNotice(membership.recovery_count, membership.epoch)
            self._environment.send_to_operator(name, notice)

    def receive_from_relay(self, relay_name: str, message: RelayToOperator, now_ms: float) -> None:
        self.ledger.now_ms = now_ms
        if relay_name in self.ledger.revoked_names:
            return
        if isinstance(message, Ping):
            self._handover.record_relay(relay_name)
        if self._tasks is None:
            return
        match message:
            case QueryProgress() | PartialSum():
                self._tasks.coordinator.record_reply(relay_name, message)
            case FaultReport():
                self._tasks.faults.handle_report(relay_name, message)
            case RelayStatus():
                self._tasks.node_directory.record_status(relay_name, message)
            case HistoryRequest():
                self._tasks.histories.enqueue_request(relay_name, message)
            case RelayedSyncRequest():
                self._tasks.node_sync.enqueue_request(relay_name, message)

    def receive_from_worker(self, result: WorkerResult) -> None:
        if isinstance(result, PlanResult):
            self._planners.handle_result(result)
        else:
            self._shares.handle_result(result)

    def reset_worker(self, kind: WorkerKind) -> None:
        """Report that a worker was replaced by one that has no state."""
        (self._planners if kind is WorkerKind.PLANNER else self._shares).reset_worker()

    def tick(self, now_ms: float) -> None:
        self.ledger.now_ms = now_ms
        self._divergence.require_agreement()
        self.peers.detect_clock_jump()
        self.replica.tick(now_ms)
        self._commands.tick()
        self._keys.tick()
        self._snapshot_server.tick()
        self._snapshot_fetcher.tick()
        self._shares.tick()
        self._planners.tick()
        self._fault_log.tick()
        if self._handover.tick(self.is_code_replaced):
            self._heartbeat_due_ms = now_ms
        if tasks := self._update_tasks():
            tasks.node_directory.tick(self.peers.compute_time_ms)
            tasks.coordinator.tick()
            tasks.faults.tick()
            tasks.histories.tick()
        self._send_heartbeats(now_ms)

    def flush(self, now_ms: float) -> bool:
        """Write, send, apply and react. Return whether another flush has work to do."""
        self.ledger.now_ms = now_ms
        self._has_local_messages = False
        self.ledger.flush(self._environment.send_to_operator)
        self._commands.advance()
        self._shares.advance()
        if tasks := self._update_tasks():
            tasks.node_directory.update_view()
            tasks.node_sync.advance()
            commands = self._commands
            tasks.coordinator.advance(not commands.is_changing_membership, commands.permits_seals)
        return self.ledger.needs_flush or self._has_local_messages

    def _report_own_fault(self, query_index: int) -> None:
        logger.error("The sums of query %d reached this operator's planner corrupt", query_index)
        if self._tasks:
            self._tasks.faults.record_own_fault()

    def _read_agreed_time_ms(self) -> int | None:
        """During a replay, the state's members are not those whose clocks count."""
        is_current = self.ledger.state.membership == self.replica.membership
        return self.peers.compute_time_ms() if is_current else None

    def _merge_epoch_times(self, times_ms: dict[int, int]) -> None:
        """The sender has applied the same entries. Its later epochs may be of an abandoned log."""
        last_epoch = self.ledger.state.membership.epoch
        self.replica.lease.merge_epoch_times({k: v for k, v in times_ms.items() if k <= last_epoch})

    def _handle_revocation_notice(self, sender_name: str, notice: RevocationNotice) -> None:
        # A sender that is not ahead may hold a ledger that a forced recovery has abandoned.
        membership = self.replica.membership
        if (
            membership is None
            or sender_name not in membership.names
            or (notice.recovery_number, notice.epoch)
            <= (membership.recovery_count, membership.epoch)
        ):
            return
        self._keys.erase_key()
        self.replica.mark_stale()
        if not self._has_logged_revocation:
            self._has_logged_revocation = True
            logger.error(
                "%s reports that operator %s is removed and revoked; stop this process",
                sender_name,
                self.name,
            )

    def _send_to_operator(self, name: str, message: PeerMessage) -> None:
        if name == self.name:
            self._has_local_messages = True
            self.receive_from_operator(name, message, self.ledger.now_ms)
        else:
            self._environment.send_to_operator(name, message)

    def get_leader_heartbeat(self) -> PeerHeartbeat | None:
        return self._create_heartbeat() if self._tasks else self.peers.get_leader_heartbeat()

    def _create_heartbeat(self) -> PeerHeartbeat:
        node_directory, ready_nodes = self._tasks.node_directory if self._tasks else None, None
        if node_directory and node_directory.is_roster_stable:
            node_indices = [each.node_indices for each in node_directory.get_assignments().values()]
            ready_nodes = encode_indices(np.concatenate(node_indices or [np.zeros(0, np.intp)]))
        return PeerHeartbeat(
            self._environment.read_wall_clock_ms(),
            node_directory.summary if node_directory else None,
            FORMAT_VERSION,
            self.announced_state,
            self._environment.snapshot_store.snapshot_index,
            ready_nodes,
            tuple(self.peers.list_reachable_peers()),
            (self.ledger.get_checkpoint(), self.ledger.state.decision_digest),
            self.replica.lease.epoch_times_ms,
            self._handover.condition if self.replica.is_recovered else None,
            self._handover.resigned_term,
        )

    def _send_heartbeats(self, now_ms: float) -> None:
        environment = self._environment
        if now_ms >= self._heartbeat_due_ms:
            self._heartbeat_due_ms = now_ms + PEER_HEARTBEAT_INTERVAL_MS
            heartbeat = self._create_heartbeat()
            for member in self.replica.peers:
                environment.send_to_operator(member.name, heartbeat)
        if now_ms >= self._operator_list_due_ms and (membership := self.replica.membership):
            self._operator_list_due_ms = now_ms + _OPERATOR_LIST_INTERVAL_MS
            for relay_name in sorted(self._relay_names - self.ledger.revoked_names):
                environment.send_to_relay(relay_name, OperatorList(membership.members, True))

    def _update_tasks(self) -> _LeaderTasks | None:
        """Lead the search once every entry of earlier terms has been applied."""
        replica = self.replica
        if not replica.is_recovered:
            self._recovered_index = None
        elif self._recovered_index is None:
            self._recovered_index = replica.last_index
        if self._tasks and not (replica.is_leader and replica.term == self._tasks.term):
            logger.info("No longer the leader of term %d", self._tasks.term)
            self._tasks = None
        if self._tasks or not replica.is_leader:
            return self._tasks
        if self._election[0] != replica.term:
            self._election = (replica.term, replica.last_index)
        if self.ledger.state.applied_index >= self._election[1]:
            logger.info("Leading term %d from index %d", *self._election)
            self._tasks = self._create_tasks()
        return self._tasks

    def _create_tasks(self) -> _LeaderTasks:
        ledger, send_to_relay = self.ledger, self._environment.send_to_relay
        leadership_id = self._environment.random.randbytes(8)
        node_directory = NodeDirectory(ledger, send_to_relay, self._relay_names, leadership_id)
        assert self._recovered_index is not None, "a leader has recovered"
        context = LeaderContext(
            ledger,
            node_directory,
            self.peers,
            self._planners,
            self._send_to_operator,
            send_to_relay,
            self._recovered_index,
            FaultRecorder(ledger, self.peers.compute_time_ms, send_to_relay, self._relay_names),
        )
        node_sync = NodeSyncServer(ledger, node_directory, send_to_relay)
        histories = HistoryServer(ledger, send_to_relay)
        return _LeaderTasks(
            self.replica.term,
            node_directory,
            node_sync,
            Coordinator(context),
            context.faults,
            histories,
        )
