"""All of a relay's logic, without sockets or a clock of its own. It stores nothing.

The driver reports events and calls tick() every TICK_INTERVAL_MS.
"""

import logging
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from choiceledger.consensus.entries import Member
from choiceledger.consensus.timing import RunningClock
from choiceledger.ledger.faults import FaultKind
from choiceledger.protocol.messages import (
    NodeToRelay,
    OperatorToRelay,
    RelayToNode,
    RelayToOperator,
)
from choiceledger.protocol.presence import (
    QUERY_VERSION,
    FaultNotice,
    FaultReport,
    NodeHeartbeat,
    OperatorList,
    Ping,
    RelayStatus,
    View,
)
from choiceledger.protocol.queries import LateNotice, NodeAnswer, NodeQuery, QueryBatch, QueryCutoff
from choiceledger.protocol.sync import HistoryPage, HistoryRequest, SyncReply, SyncRequest
from choiceledger.relay.aggregation import Aggregation
from choiceledger.relay.deadlines import Deadlines, NodeTimes
from choiceledger.relay.link_timing import LinkTiming
from choiceledger.relay.stragglers import Stragglers
from choiceledger.relay.sync_window import SyncWindow

logger = logging.getLogger(__name__)

TICK_INTERVAL_MS = 25
NODE_TIMEOUT_MS = 3000
_LEADER_TIMEOUT_MS = 2500
_STATUS_INTERVAL_MS = 500
_KEEPALIVE_INTERVAL_MS = 1500
# Below a node's tick, so that during a job it notices a frozen relay within three ticks.
_ACTIVE_KEEPALIVE_INTERVAL_MS = 350
_MAX_DISCONNECTED_NODE_COUNT = 256
_NO_VIEW = View(0, b"", ())
_ISOLATED_VIEW = View(0, b"", (), is_isolated=True)
# Every operator sends an OperatorList at least every 2 s.
_OPERATOR_TIMEOUT_MS = 3000
# Corrupt transfers with two nodes within this time count against the relay.
_COMMON_CAUSE_WINDOW_MS = 3_600_000


@dataclass(slots=True)
class _Node:
    """session_index is 0 unless the node is ready in the current view."""

    last_message_ms: float
    sent_ms: float
    session_index: int = 0
    query_version: int = QUERY_VERSION
    job_hashes: tuple[bytes, ...] = ()
    absence_percent: int = 0
    timing: LinkTiming = field(default_factory=LinkTiming)
    answers: NodeTimes = field(default_factory=NodeTimes)


class RelayCore:
    """members holds the operators to keep links to.

    set_mirrored is told whether the link to a node should have a mirror connection.
    """

    def __init__(
        self,
        members: Iterable[Member],
        send_to_operator: Callable[[str, RelayToOperator], None],
        send_to_node: Callable[[str, RelayToNode], None],
        now_ms: float,
        set_mirrored: Callable[[str, bool], None] = lambda _name, _is_mirrored: None,
    ) -> None:
        self.members = dict.fromkeys(members)
        self._send_to_operator = send_to_operator
        self._send = send_to_node
        self._set_mirrored = set_mirrored
        self._clock = RunningClock(now_ms)
        self._nodes: dict[str, _Node] = {}
        self._disconnected_message_ms: dict[str, float] = {}
        self._view = _NO_VIEW
        # The nodes that were ready in an earlier view, and have yet to become ready in this one.
        self._returning_names: set[str] = set()
        self._has_regained_nodes = False
        self._leader_name: str | None = None
        self._leader_message_ms = 0.0
        self._operator_message_ms: dict[str, float] = {}
        self._status_due_ms = 0.0
        self._sync_window = SyncWindow()
        # The open queries by hash. A finished one stays, to answer a repeated batch.
        self._aggregations: dict[bytes, Aggregation] = {}
        self._oldest_open_indices: dict[str, int] = {}
        self._stragglers: dict[str, Stragglers] = {}
        self._deadlines = Deadlines()
        # The node and the time of the latest corrupt transfer.
        self._last_corruption = "", -math.inf

    def advance_clock(self, now_ms: float) -> None:
        self._clock.advance(now_ms)

    def connect_node(self, name: str) -> None:
        self.disconnect_node(name)
        self._disconnected_message_ms.pop(name, None)
        self._nodes[name] = _Node(self._clock.elapsed_ms, self._clock.elapsed_ms)
        self._send(name, self._view)

    def disconnect_node(self, name: str) -> None:
        if name in self._nodes:
            self._set_session(name, 0)
            for aggregation in self._aggregations.values():
                aggregation.suspended.pop(name, None)
                self._report_if(aggregation.drop_nodes([name]), aggregation)
            self._disconnected_message_ms[name] = self._nodes.pop(name).last_message_ms
            if len(self._disconnected_message_ms) > _MAX_DISCONNECTED_NODE_COUNT:
                del self._disconnected_message_ms[next(iter(self._disconnected_message_ms))]

    def disconnect_operator(self, name: str) -> None:
        if name == self._leader_name:
            self._follow_leader(None, _NO_VIEW)

    def record_activity(self, name: str) -> None:
        """Report that part of a long message has arrived, so the node is not silent."""
        if node := self._nodes.get(name):
            node.last_message_ms = self._clock.elapsed_ms

    def receive_from_node(self, name: str, message: NodeToRelay) -> None:
        node = self._nodes.get(name)
        if node is None:
            return
        node.last_message_ms = self._clock.elapsed_ms
        match message:
            case NodeAnswer():
                self._handle_answer(name, message)
                self._ping_if_due(name, node)
            case NodeHeartbeat():
                node.timing.record_heartbeat(node.last_message_ms)
                node.query_version, node.job_hashes = message.query_version, message.job_hashes
                node.absence_percent = message.absence_percent
                node.answers.work_size = message.work_size
                is_current = (
                    message.view_id == self._view.view_id
                    and message.query_version == self._view.query_version
                )
                self._set_session(name, message.session_index if is_current else 0)
                self._ping_if_due(name, node)
            case Ping():
                node.timing.record_round_trip(node.last_message_ms - message.sent_ms)
                self._set_mirrored(name, node.timing.needs_mirror)
            case HistoryRequest():
                self._send_to_leader(replace(message, node_name=name))
            case FaultReport(FaultKind.TRANSFER):
                self._report_corrupt_transfer(name, message.query_index)
            case FaultReport() if message.kind in (FaultKind.ANSWER, FaultKind.KNOWN_ANSWER):
                self._send_to_leader(replace(message, node_name=name))
            case SyncRequest():
                self._sync_window.add_request(name, message)
                self._forward_sync_requests()

    def receive_from_operator(self, name: str, message: OperatorToRelay) -> None:
        self._operator_message_ms[name] = self._clock.elapsed_ms
        if isinstance(message, OperatorList) and message.expects_ping:
            self._send_to_operator(name, Ping(self._clock.elapsed_ms))
        match message:
            case QueryBatch() if message.query.view_id == self._view.view_id:
                self._handle_batch(message)
            case QueryCutoff() if message.view_id == self._view.view_id:
                self._handle_cutoff(message)
            case View() if self._leader_name in (None, name) or message.term > self._view.term:
                self._follow_leader(name, message)
            case HistoryPage() if message.node_name in self._nodes:
                self._send(message.node_name, message)
            case SyncReply():
                self._sync_window.release_request(message.node_name)
                self._forward_sync_requests()
                if message.node_name in self._nodes:
                    self._send(message.node_name, message)
            case FaultNotice(node_name=""):
                logger.error("%s", message.text)
            case FaultNotice() if message.node_name in self._nodes:
                self._send(message.node_name, message)
            case OperatorList() if name == self._leader_name:
                self.members = dict.fromkeys(message.members)
            case OperatorList() if self._leader_name is None:
                # An operator that is catching up reports an old membership, so it can only add.
                self.members.update(dict.fromkeys(message.members))

    def tick(self, now_ms: float) -> None:
        self.advance_clock(now_ms)
        elapsed_ms = self._clock.elapsed_ms
        if not self._leader_name or elapsed_ms > self._leader_message_ms + _LEADER_TIMEOUT_MS:
            self._follow_leader(None, _NO_VIEW if self._reaches_majority() else _ISOLATED_VIEW)
        # Without a leader, nodes keep the jobs of the last view.
        is_active = self._view.active_job_ids or not self._leader_name
        keepalive_ms = _ACTIVE_KEEPALIVE_INTERVAL_MS if is_active else _KEEPALIVE_INTERVAL_MS
        for name, node in self._nodes.items():
            if node.session_index and elapsed_ms > node.last_message_ms + NODE_TIMEOUT_MS:
                self._set_session(name, 0, is_silent=True)
            if elapsed_ms > node.sent_ms + keepalive_ms:
                self._send_to_node(name, self._view)
        for aggregation in self._aggregations.values():
            if aggregation.awaited and elapsed_ms >= aggregation.deadline_ms:
                self._stragglers[aggregation.batch.job_id].add_nodes(aggregation.awaited)
                self._status_due_ms = 0
                self._report_if(aggregation.drop_nodes(list(aggregation.pending)), aggregation)
            elif aggregation.suspended and elapsed_ms >= aggregation.suspension_end_ms:
                names, aggregation.suspended = aggregation.suspended, {}
                self._report_if(aggregation.drop_nodes(names), aggregation)
            elif aggregation.awaited:
                self._check_deadlines(aggregation)
                if aggregation.awaited:
                    self._report_progress(aggregation)
        self._sync_window.expire_requests(elapsed_ms)
        self._forward_sync_requests()
        if self._returning_names:
            self._update_returning_nodes()
        if elapsed_ms >= self._status_due_ms:
            self._send_status()

    def _check_deadlines(self, aggregation: Aggregation) -> None:
        now_ms, peers = self._clock.elapsed_ms, aggregation.peer_times
        if not peers.is_known:
            peers.elapsed_ms = now_ms - peers.sent_ms
        for name in aggregation.awaited if peers.is_known else ():
            if self._deadlines.check_node(self._nodes[name].answers, peers, now_ms):
                logger.warning("Node %s sends heartbeats, but has missed its deadlines", name)
                self._status_due_ms = 0
        self._report_if(self._release_omitted_nodes(aggregation), aggregation)

    def _release_omitted_nodes(self, aggregation: Aggregation) -> bool:
        """Return whether they were the last awaited ones."""
        peers, now_ms = aggregation.peer_times, self._clock.elapsed_ms
        return aggregation.release_nodes(
            [
                name
                for name in aggregation.batch.omitted_nodes
                if name in aggregation.awaited
                and (node := self._nodes[name].answers).is_overdue
                and self._deadlines.end_wait(node, peers, now_ms)
            ]
        )

    def _update_returning_nodes(self) -> None:
        self._returning_names = {
            name
            for name in self._returning_names & self._nodes.keys()
            if not self._nodes[name].session_index and not self._is_silent(name)
        }
        if not self._returning_names:
            self._has_regained_nodes, self._status_due_ms = True, 0

    def _reaches_majority(self) -> bool:
        names = {member.name for member in self.members}
        oldest_ms = self._clock.elapsed_ms - _OPERATOR_TIMEOUT_MS
        reachable_count = sum(self._operator_message_ms.get(name, 0) > oldest_ms for name in names)
        return 2 * reachable_count > len(names)

    def _follow_leader(self, leader_name: str | None, view: View) -> None:
        self._leader_name, self._leader_message_ms = leader_name, self._clock.elapsed_ms
        if view == self._view:
            return
        if view.view_id != self._view.view_id:
            self._aggregations, self._sync_window, self._status_due_ms = {}, SyncWindow(), 0
            self._oldest_open_indices = {}
            self._has_regained_nodes = False
            for name, node in self._nodes.items():
                if node.session_index:
                    self._returning_names.add(name)
                node.session_index = 0
        if view.view_id:
            for job_id in self._stragglers.keys() - view.active_job_ids:
                del self._stragglers[job_id]
                self._oldest_open_indices.pop(job_id, None)
            self._discard_ended_queries()
            self._deadlines.discard_jobs(view.active_job_ids)
        self._view = view
        for name in self._nodes:
            self._send_to_node(name, view)

    def _handle_batch(self, batch: QueryBatch) -> None:
        oldest_open_index = self._oldest_open_indices.get(batch.job_id, 0)
        is_known = batch.query.hash in self._aggregations
        if batch.query.index < oldest_open_index or (batch.is_reminder and not is_known):
            return
        if batch.query.oldest_open_index > oldest_open_index:
            self._oldest_open_indices[batch.job_id] = batch.query.oldest_open_index
            self._discard_ended_queries()
        now_ms, aggregation = self._clock.elapsed_ms, self._aggregations.get(batch.query.hash)
        stragglers = self._stragglers.setdefault(batch.job_id, Stragglers())
        # A node that has yet to answer an earlier query probably has this one in its queue.
        busy_names = self._find_busy_nodes(batch) if aggregation else set()
        if aggregation is None:
            sessions = {name: node.session_index for name, node in self._nodes.items()}
            aggregation = Aggregation(batch, sessions, stragglers.probes, now_ms)
            self._aggregations[batch.query.hash] = aggregation
            self._deadlines.add_query(aggregation.peer_times)
        aggregation.batch = replace(aggregation.batch, omitted_nodes=batch.omitted_nodes)
        if batch.peer_times:
            aggregation.peer_times.adopt_times(*batch.peer_times)
        for name, part in aggregation.pending.items():
            if (
                name not in busy_names
                and stragglers.admit_query(name, batch.query.hash, aggregation.deadline_ms, now_ms)
                and aggregation.admit_transfer(name, now_ms)
            ):
                self._send_query(name, part.query)
        aggregation.reported_progress = None
        self._release_omitted_nodes(aggregation)
        self._report_if(not aggregation.awaited, aggregation)

    def _find_busy_nodes(self, batch: QueryBatch) -> set[str]:
        return {
            name
            for each in self._aggregations.values()
            if each.batch.job_id == batch.job_id and each.batch.query.index < batch.query.index
            for name in each.awaited
        }

    def _ping_if_due(self, name: str, node: _Node) -> None:
        if not node.session_index or not node.timing.is_ping_due(node.last_message_ms):
            return
        # During a query, the reply's delay could show whether the node computes or pads.
        if not any(name in each.pending for each in self._aggregations.values()):
            node.timing.pinged_ms = node.last_message_ms
            self._send(name, Ping(node.last_message_ms))

    def _discard_ended_queries(self) -> None:
        self._aggregations = {
            query_hash: each
            for query_hash, each in self._aggregations.items()
            if each.batch.query.index >= self._oldest_open_indices.get(each.batch.job_id, math.inf)
        }

    def _send_query(self, name: str, message: NodeQuery) -> None:
        if message.query.job_hash in self._nodes[name].job_hashes:
            message = replace(message, query=replace(message.query, job_payload=b""))
        self._send_to_node(name, message)

    def _handle_cutoff(self, cutoff: QueryCutoff) -> None:
        if aggregation := self._aggregations.get(cutoff.query_hash):
            late_names = aggregation.stop_waiting(self._is_silent, cutoff.max_late_count)
            self._report_if(not aggregation.awaited, aggregation)
            batch = aggregation.batch
            for name in late_names:
                self._send_to_node(name, LateNotice(batch.job_id, batch.query.index))

    def _is_silent(self, name: str) -> bool:
        """A silent node stays ready until NODE_TIMEOUT_MS, so a mistake abandons no query."""
        node = self._nodes[name]
        return self._clock.elapsed_ms > node.last_message_ms + min(
            node.timing.silence_timeout_ms, NODE_TIMEOUT_MS
        )

    def _report_progress(self, aggregation: Aggregation) -> None:
        if progress := aggregation.take_progress(self._is_silent):
            self._send_to_leader(progress)

    def _handle_answer(self, name: str, answer: NodeAnswer) -> None:
        aggregation = self._aggregations.get(answer.query_hash)
        if aggregation:  # The answer of a node that returns may precede its heartbeat.
            aggregation.resume_node(name, answer.session_index)
        if aggregation and aggregation.is_corrupt(name, answer):
            self._report_corrupt_transfer(name, aggregation.batch.query.index)
            if aggregation.admit_repeat(name):
                self._send_query(name, aggregation.pending[name].query)
                return
            answer = replace(answer, masked_words=b"")
        if answer.masked_words:
            self._record_answer_time(name, aggregation)
        for job_id, stragglers in self._stragglers.items():
            is_open = aggregation is not None and aggregation.batch.job_id == job_id
            if aggregation and aggregation.batch.query.open_predecessor_index:
                # One reconnection makes a node decline all queries in flight, which counts once.
                is_open &= bool(answer.masked_words)
            is_for_job = is_open or stragglers.is_probe(name, answer.query_hash)
            if is_for_job and stragglers.record_answer(name, answer, self._clock.elapsed_ms):
                self._status_due_ms = 0
        if aggregation:
            self._report_if(aggregation.add_answer(name, answer), aggregation)
            if aggregation.is_nearly_complete:
                self._report_progress(aggregation)

    def _record_answer_time(self, name: str, aggregation: Aggregation | None) -> None:
        node, now_ms = self._nodes[name].answers, self._clock.elapsed_ms
        was_overdue = node.is_overdue
        if aggregation and (part := aggregation.pending.get(name)):
            peers = aggregation.peer_times
            self._deadlines.record_answer(node, peers, part.eligible_count > 0, now_ms)
        node.answered_ms = now_ms
        if node.is_overdue != was_overdue:
            self._status_due_ms = 0

    def _report_corrupt_transfer(self, name: str, query_index: int) -> None:
        """A corrupt query or answer may be due to the node's memory or to the relay's.

        A faulty relay would otherwise have its nodes quarantined one by one.
        """
        logger.warning("Query %d, or its answer, is corrupt at node %s", query_index, name)
        (last_name, last_ms), now_ms = self._last_corruption, self._clock.elapsed_ms
        is_own_fault = name != last_name and now_ms < last_ms + _COMMON_CAUSE_WINDOW_MS
        self._last_corruption = name, now_ms
        node_name = "" if is_own_fault else name
        self._send_to_leader(FaultReport(FaultKind.TRANSFER, query_index, node_name))

    def _set_session(self, name: str, session_index: int, is_silent: bool = False) -> None:
        """A node that was only silent still has its queries, and resumes those that are open."""
        node = self._nodes[name]
        if node.session_index != session_index:
            node.session_index, self._status_due_ms = session_index, 0
            for stragglers in self._stragglers.values():
                stragglers.cancel_probe(name)
            for aggregation in self._aggregations.values():
                if is_silent:
                    aggregation.suspend_node(name)
                elif aggregation.resume_node(name, session_index):
                    node.answers.answered_ms = self._clock.elapsed_ms  # Its deadline restarts.
                    continue
                self._report_if(aggregation.drop_nodes([name]), aggregation)

    def _report_if(self, is_complete: bool, aggregation: Aggregation) -> None:
        if is_complete and not aggregation.await_suspended_nodes(self._clock.elapsed_ms):
            # The leader must learn of lost and slow nodes before it sizes the next query.
            if not self._status_due_ms:
                self._send_status()
            self._send_to_leader(aggregation.create_partial_sum())

    def _forward_sync_requests(self) -> None:
        for request in self._sync_window.take_requests(self._clock.elapsed_ms):
            self._send_to_leader(request)

    def _send_status(self) -> None:
        now_ms, nodes = self._clock.elapsed_ms, self._nodes.items()
        self._status_due_ms = now_ms + _STATUS_INTERVAL_MS
        unready_message_ms = self._disconnected_message_ms | {
            name: node.last_message_ms for name, node in nodes if not node.session_index
        }
        aggregations = self._aggregations.values()
        status = RelayStatus(
            self._view.view_id,
            tuple((name, node.session_index) for name, node in nodes if node.session_index),
            QUERY_VERSION,
            tuple(
                (name, int(now_ms - last_message_ms))
                for name, last_message_ms in unready_message_ms.items()
            ),
            tuple(name for name, node in nodes if node.query_version < self._view.query_version),
            {job_id: (*each.probes,) for job_id, each in self._stragglers.items() if each.probes},
            tuple(name for each in aggregations for name in each.list_lagging_nodes(now_ms)),
            self._has_regained_nodes,
            bytes(node.absence_percent for _, node in nodes if node.session_index),
            tuple(name for name, node in nodes if node.session_index and node.answers.is_overdue),
        )
        self._send_to_leader(status)

    def _send_to_node(self, name: str, message: RelayToNode) -> None:
        self._nodes[name].sent_ms = self._clock.elapsed_ms
        self._send(name, message)

    def _send_to_leader(self, message: RelayToOperator) -> None:
        if self._leader_name:
            self._send_to_operator(self._leader_name, message)
