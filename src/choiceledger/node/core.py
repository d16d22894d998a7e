"""All of a data node's protocol logic, without sockets, threads or a clock of its own.

The driver reports events and calls tick() every TICK_INTERVAL_MS. It takes tasks with
start_task(), has a Scorer compute each while needs_result() holds, and then calls finish_task().

Invariant: no mask covers two values. Mask keys live in this process only; a query is answered only
if it was opened after their session started; and each query is answered once, a repeat getting the
same bytes. An answer that fails its checksum is never sent, so the node may compute another.
"""

import logging
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.ledger.cohorts import compute_cohort_checksum, compute_session_checksum
from choiceledger.ledger.entries import JobSubmitted, QueryOpened, decode_entry
from choiceledger.ledger.faults import FaultKind, describe_fault
from choiceledger.ledger.residents.history_copies import HistoryCopy
from choiceledger.node.history_replica import HistoryReplica
from choiceledger.node.presence import PresenceHistory, PresenceRecord
from choiceledger.node.repeats import RepeatCache, Selection
from choiceledger.node.scoring.scorer import ScoringTask
from choiceledger.node.store.diary_store import StoreSnapshot
from choiceledger.node.sync import AcceptedIndices, LedgerSync, Readiness, Signer
from choiceledger.privacy.masked_vectors import CHECK_WORD_COUNT, is_intact, mask_checked_sum
from choiceledger.privacy.masks import create_checked_mask
from choiceledger.privacy.word_packing import pack_words
from choiceledger.protocol.messages import NodeToRelay, RelayToNode
from choiceledger.protocol.presence import (
    HEARTBEAT_INTERVAL_MS,
    QUERY_VERSION,
    FaultNotice,
    FaultReport,
    NodeHeartbeat,
    Ping,
    View,
)
from choiceledger.protocol.queries import (
    CommittedQuery,
    LateNotice,
    NodeAnswer,
    NodeQuery,
    count_residents,
)
from choiceledger.protocol.sync import HistoryPage, SyncReply
from choiceledger.queries.absence import REPLICATE_COUNT, Weighting
from choiceledger.transport.silence import SilenceTimeout

logger = logging.getLogger(__name__)

TICK_INTERVAL_MS = HEARTBEAT_INTERVAL_MS
# These count ticks, so that a node that was itself paused does not blame its relay.
_MIN_RELAY_TIMEOUT_MS, _MAX_RELAY_TIMEOUT_MS = 3 * TICK_INTERVAL_MS, 10 * TICK_INTERVAL_MS
_LEADERLESS_TIMEOUT_TICKS = 40
# A node leaves this many isolated relays at once. Then the majority itself is probably down.
_MAX_ISOLATED_RELAY_COUNT = 3

# Given the number of residents in the store, returns which of them are online.
Presence = Callable[[int], NDArray[np.bool_]]


@dataclass
class _Query:
    """A query that may still be open. answer is None until it has been computed.

    A deferred query is computed only when no other is left, and after the newer deferred ones.
    """

    message: NodeQuery
    entry: QueryOpened
    readiness: Readiness
    included: NDArray[np.bool_] | None = None
    represented_count: float = 0.0
    task: ScoringTask | None = None
    answer: NodeAnswer | None = None
    is_deferred: bool = False
    has_failed_check: bool = False


class NodeCore:
    def __init__(
        self,
        name: str,
        signer: Signer,
        store: StoreSnapshot,
        checkpoint: Checkpoint | None,
        send: Callable[[NodeToRelay], None],
        random_bytes: Callable[[int], bytes],
        presence: Presence | None = None,
        presence_record: PresenceRecord | None = None,
        history_copy: HistoryCopy | None = None,
    ) -> None:
        history_copy = history_copy or HistoryCopy(signer.genesis_hash)
        self.histories = HistoryReplica(history_copy, send, random_bytes)
        self.sync = LedgerSync(name, signer, store, checkpoint, self.histories, send, random_bytes)
        self.active_job_ids: tuple[str, ...] = ()
        self.import_counter = store.import_counter
        # As in NodeHeartbeat. The driver sets it, and it must depend on no diary.
        self.work_size = 0
        self.presence_history = PresenceHistory(presence_record)
        self.presence_history.set_residents(_list_resident_ids(store))
        self._send = send
        self._random_bytes = random_bytes
        self._presence = presence
        # By job identifier, then by log index. Each job here has at least one.
        self._queries: dict[str, dict[int, _Query]] = {}
        self._institutions: dict[str, str] = {}
        self._repeats = RepeatCache()
        # The latest view, and whether the node was not yet ready for its presence tally.
        self._last_view: tuple[View, bool] | None = None
        self._heartbeat = NodeHeartbeat(b"", 0)
        self._leader_version = QUERY_VERSION
        self._silence = SilenceTimeout(_MIN_RELAY_TIMEOUT_MS, _MAX_RELAY_TIMEOUT_MS)
        self._silent_tick_count = self._leaderless_tick_count = 0
        # The isolated relays that the node has left since it last heard of a leader.
        self._isolated_relay_count = 0

    @property
    def _is_relay_isolated(self) -> bool:
        return self._last_view is not None and self._last_view[0].is_isolated

    @property
    def should_change_relay(self) -> bool:
        """A relay's keepalives are frequent only while a job is active."""
        timeout_ms = self._silence.timeout_ms if self.active_job_ids else _MAX_RELAY_TIMEOUT_MS
        return (
            self._silent_tick_count * TICK_INTERVAL_MS >= timeout_ms
            or self._leaderless_tick_count >= _LEADERLESS_TIMEOUT_TICKS
            or (self._is_relay_isolated and self._isolated_relay_count < _MAX_ISOLATED_RELAY_COUNT)
        )

    def connect_relay(self, now_ms: float) -> None:
        """Start afresh on a new link. Queries that another relay delivered are never answered."""
        self._isolated_relay_count += self._is_relay_isolated
        self._silence.timeout_ms = _MAX_RELAY_TIMEOUT_MS
        self._silent_tick_count = self._leaderless_tick_count = 0
        self._queries, self._last_view = {}, None
        self.sync.set_view(b"", now_ms)
        self.histories.set_view(b"", now_ms)
        self._send_heartbeat_if_changed()

    def set_store(self, store: StoreSnapshot, now_ms: float) -> None:
        self._queries, self._repeats, self.import_counter = {}, RepeatCache(), store.import_counter
        self.presence_history.set_residents(_list_resident_ids(store))
        self.sync.set_store(store, now_ms)
        self._send_heartbeat_if_changed()

    def record_activity(self) -> None:
        """Report that part of a long message has arrived, so the relay is not silent."""
        self._silent_tick_count = self._leaderless_tick_count = 0

    def receive(self, message: RelayToNode, now_ms: float) -> bool:
        """Return whether the queries or jobs may have changed. Most messages are keepalives."""
        gap_ms = self._silent_tick_count * TICK_INTERVAL_MS
        self._silence.record_gap(gap_ms, is_scheduled=not self.active_job_ids)
        self._silent_tick_count = 0
        match message:
            case NodeQuery():
                self._accept_query(message)
                self._leaderless_tick_count = 0
            case LateNotice():
                _skip_backlog(self._queries.get(message.job_id, {}), message.query_index)
            case Ping():
                self._send(message)
                return False
            case HistoryPage():
                self.histories.handle_page(message, now_ms)
                return False
            case FaultNotice():
                logger.error("%s", message.text)
                return False
            case SyncReply():
                self.sync.handle_reply(message, now_ms)
            case View() if (message, self.sync.readiness is None) == self._last_view:
                if message.view_id:
                    self._leaderless_tick_count = 0
                return False
            case View():
                self.sync.set_view(message.view_id, now_ms)
                self.histories.set_view(message.view_id * message.serves_histories, now_ms)
                self._last_view = message, self.sync.readiness is None
                if message.view_id:
                    self._leaderless_tick_count = self._isolated_relay_count = 0
                    self._record_leader_version(message.query_version)
                    readiness = self.sync.readiness
                    is_online = self._find_online_residents(readiness.store) if readiness else None
                    self.presence_history.record_tally(
                        message.term, message.presence, is_online, now_ms
                    )
                    self.active_job_ids = message.active_job_ids
                    self.sync.set_active_jobs(self.active_job_ids, now_ms)
                    for job_id in self._queries.keys() - message.active_job_ids:
                        del self._queries[job_id]
                    for job_id in self._institutions.keys() - message.active_job_ids:
                        del self._institutions[job_id]
        self._send_heartbeat_if_changed()
        return True

    def tick(self, now_ms: float) -> None:
        self._silent_tick_count += 1
        self._leaderless_tick_count += 1
        self.sync.tick(now_ms)
        self.histories.tick(now_ms)
        self._repeats.tick(self.active_job_ids)
        self._heartbeat = self._create_heartbeat()
        self._send(self._heartbeat)

    def start_task(self) -> ScoringTask | None:
        """Return the task of the next unanswered query of a job that has no task in progress."""
        query = next(filter(None, map(_find_next_query, self._queries.values())), None)
        if query is None:
            return None
        selection = self._repeats.take_selection(query.message, query.readiness, query.entry)
        query.task, query.included, query.represented_count = selection or self._select_rows(query)
        return query.task

    def _select_rows(self, query: _Query) -> Selection:
        readiness = query.readiness
        # A resident who was enrolled after the query opened may have no bit.
        bits = np.frombuffer(query.message.eligibility.ljust(len(readiness.rows), b"\0"), np.uint8)
        included = np.unpackbits(bits, count=len(readiness.rows)).view(np.bool_)
        eligible_count = int(included.sum())
        version = readiness.get_version(query.message.query.version_index)
        included &= (readiness.rows >= 0) & (version.rows >= 0)
        if included.any():
            included &= self._find_online_residents(readiness.store)[readiness.rows]
        job_payload, rows = query.message.query.job_payload, readiness.rows[included]
        signs = self._random_bytes(REPLICATE_COUNT)
        calibration = query.message.query.calibration
        weighting = self.presence_history.create_weighting(rows, eligible_count, calibration, signs)
        represented_count = self.presence_history.count_represented(rows)
        if version.store is not readiness.store:
            # The presence history is by row of the current store.
            weights = np.ones(len(version.store.residents))
            weights[version.rows[included]] = weighting.weights[rows]
            rows, weighting = (
                version.rows[included],
                Weighting(weights, weighting.replicate_factors),
            )
        task = ScoringTask(query.entry, job_payload, version.store, rows, weighting)
        return Selection(task, included, represented_count)

    def get_institution(self, job_id: str) -> str:
        return self._institutions.get(job_id, "")

    def needs_result(self, task: ScoringTask) -> bool:
        """Return False once the query is answered, superseded or deferred, or its job has ended."""
        return self._find_unanswered_query(task) is not None

    def finish_task(self, task: ScoringTask, noised_sum: NDArray[np.int64] | None) -> None:
        """Mask and send the task's result, a checked vector, or decline the query if it is None."""
        if (query := self._find_unanswered_query(task)) is None:
            return
        if noised_sum is None:
            answer = _create_decline(query.message)
        elif not _is_intact(query, answer := _create_answer(query, noised_sum)):
            self.fail_task(task, FaultKind.ANSWER)
            return
        elif not task.is_repeat:
            assert query.included is not None
            selection = Selection(task, query.included, query.represented_count)
            self._repeats.add_selection(query.message, query.readiness, selection)
        query.answer = answer
        self._send(answer)

    def fail_task(self, task: ScoringTask, kind: FaultKind) -> None:
        """Report a fault. The query gets one more task, and is declined if that fails too."""
        if (query := self._find_unanswered_query(task)) is None:
            return
        self._report_fault(query, kind)
        if query.has_failed_check:
            self.finish_task(task, None)
        else:
            query.has_failed_check, query.task = True, None

    def _repeat_answer(self, query: _Query, answer: NodeAnswer) -> None:
        """An answer that has become corrupt is not computed again, since its mask has been used."""
        if answer.masked_words and not _is_intact(query, answer):
            self._report_fault(query, FaultKind.ANSWER)
            answer = query.answer = _create_decline(query.message)
        self._send(answer)

    def _report_fault(self, query: _Query, kind: FaultKind) -> None:
        index = query.message.query.index
        logger.error("This node has a fault in query %d: %s", index, describe_fault(kind))
        self._send(FaultReport(kind, index))

    def _find_online_residents(self, store: StoreSnapshot) -> NDArray[np.bool_]:
        resident_count = len(store.residents)
        return self._presence(resident_count) if self._presence else np.ones(resident_count, bool)

    def _find_unanswered_query(self, task: ScoringTask) -> _Query | None:
        queries = self._queries.get(task.entry.job_id, {}).values()
        return next((each for each in queries if each.task is task and not each.answer), None)

    def _accept_query(self, message: NodeQuery) -> None:
        committed, readiness = message.query, self.sync.readiness
        entry = message.decode_entry()
        queries = self._queries.get(entry.job_id, {})
        if (known := queries.get(committed.index)) and _is_same_query(known.message, message):
            if known.answer:
                self._repeat_answer(known, known.answer)
            return
        held = _get_newest_query(queries) if queries else None
        if held and held.job_hash == committed.job_hash and not committed.job_payload:
            message = replace(message, query=replace(committed, job_payload=held.job_payload))
        if (
            readiness is None
            or not message.query.job_payload
            or readiness.view_id != committed.view_id
            or not readiness.session_index == message.session_index < committed.index
            or committed.index in readiness.session.accepted_indices.get(entry.job_id, ())
        ):
            self._send(_create_decline(message))
            return
        if committed.checksum not in (None, message.query.compute_checksum(entry)):
            self._send(FaultReport(FaultKind.TRANSFER, committed.index))
            self._send(_create_decline(message))
            return
        if entry.job_id not in self._institutions:
            submission = decode_entry(message.query.job_payload)
            assert isinstance(submission, JobSubmitted)
            self._institutions[entry.job_id] = submission.institution
        accepted = readiness.session.accepted_indices.setdefault(entry.job_id, AcceptedIndices())
        accepted.add_index(committed.index, committed.oldest_open_index)
        queries[committed.index] = _Query(message, entry, readiness)
        self._queries[entry.job_id] = {
            index: query for index, query in queries.items() if index in accepted.indices
        }
        self.sync.record_commit(committed.index, committed.hash)

    def _record_leader_version(self, version: int) -> None:
        if version not in (self._leader_version, QUERY_VERSION):
            outdated = "this node" if version > QUERY_VERSION else "the operators and relays"
            logger.warning(
                "Staying out of queries of version %d, expected %d; upgrade %s",
                version,
                QUERY_VERSION,
                outdated,
            )
        self._leader_version = version

    def _create_heartbeat(self) -> NodeHeartbeat:
        readiness = self.sync.readiness
        if readiness is None or self._leader_version != QUERY_VERSION:
            return NodeHeartbeat(b"", 0, QUERY_VERSION)
        job_hashes = tuple(_get_newest_query(each).job_hash for each in self._queries.values())
        percent = self.presence_history.absence_percent
        return NodeHeartbeat(
            readiness.view_id,
            readiness.session_index,
            QUERY_VERSION,
            job_hashes,
            percent,
            self.work_size,
        )

    def _send_heartbeat_if_changed(self) -> None:
        if (heartbeat := self._create_heartbeat()) != self._heartbeat:
            self._heartbeat = heartbeat
            self._send(heartbeat)


def _list_resident_ids(store: StoreSnapshot) -> list[str]:
    """An erased resident's identifier is empty, so that no history is kept."""
    return ["" if resident.is_erased else resident.resident_id for resident in store.residents]


def _get_newest_query(queries: dict[int, _Query]) -> CommittedQuery:
    return queries[max(queries)].message.query


def _find_next_query(queries: dict[int, _Query]) -> _Query | None:
    unanswered = [queries[index] for index in sorted(queries) if not queries[index].answer]
    if not unanswered or any(each.task for each in unanswered):
        return None
    return next((each for each in unanswered if not each.is_deferred), unanswered[-1])


def _skip_backlog(queries: dict[int, _Query], late_index: int) -> None:
    """Continue with the newest search query: a node that kept the order would be late for all."""
    late = queries.get(late_index)
    if late is None or late.answer or late.is_deferred:
        return
    backlog = [queries[index] for index in sorted(queries) if not queries[index].answer]
    for query in backlog[:-1]:
        if query.entry.quorum_percent < 100:
            query.is_deferred, query.task = True, None


def _is_same_query(first: NodeQuery, second: NodeQuery) -> bool:
    """Ignore the view, since a new leader sends its predecessor's open query again."""
    return (
        first.query.hash == second.query.hash
        and first.session_index == second.session_index
        and first.eligibility == second.eligibility
    )


def _create_answer(query: _Query, noised_sum: NDArray[np.int64]) -> NodeAnswer:
    assert query.included is not None
    message, readiness, size = query.message, query.readiness, len(query.message.eligibility)
    included = np.packbits(query.included).tobytes()[:size].ljust(size, b"\0")
    cohort = readiness.resident_indices[query.included]
    words = mask_checked_sum(
        noised_sum,
        create_checked_mask(readiness.session.keystreams, message.query.hash, len(noised_sum)),
        count_residents(included),
        (compute_cohort_checksum(cohort), compute_session_checksum([message.session_index])),
        message.query.word_format,
    )
    packed = pack_words(words, message.query.word_format)
    return NodeAnswer(
        message.query.hash, message.session_index, included, packed, query.represented_count
    )


def _is_intact(query: _Query, answer: NodeAnswer) -> bool:
    return is_intact(
        answer.masked_words,
        compute_session_checksum([answer.session_index]),
        query.entry.plan.word_count + CHECK_WORD_COUNT,
        query.message.query.word_format,
    )


def _create_decline(message: NodeQuery) -> NodeAnswer:
    return NodeAnswer(message.query.hash, message.session_index, b"", b"")
