"""The first exchange of a query: collecting the relays' sums. `unmasking` has the second."""

import itertools
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from choiceledger.ledger.cohorts import (
    compute_cohort_checksum,
    compute_session_checksum,
    compute_session_digest,
    encode_indices,
)
from choiceledger.ledger.entries import CohortSealed
from choiceledger.ledger.faults import FaultKind
from choiceledger.ledger.jobs.absences import Absences, classify_absences
from choiceledger.ledger.jobs.job_table import SEAL_GRACE_MS
from choiceledger.ledger.jobs.records import Job, Query
from choiceledger.ledger.residents.consent import extend_column
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.operator.queries.faults import FaultRecorder
from choiceledger.operator.queries.node_directory import NodeDirectory
from choiceledger.operator.queries.quorum import Quorum
from choiceledger.privacy.masked_vectors import (
    CHECK_WORD_COUNT,
    COHORT_INDEX,
    is_intact,
    read_check_word,
)
from choiceledger.privacy.noise import compute_node_noise_scale
from choiceledger.privacy.word_packing import WordFormat, choose_word_format, sum_packed_words
from choiceledger.protocol.messages import OperatorToRelay
from choiceledger.protocol.queries import (
    AnswerCounts,
    CommittedQuery,
    NodeQuery,
    PartialSum,
    QueryBatch,
    QueryCutoff,
    QueryProgress,
    compute_repeat_delay_ms,
    count_residents,
)
from choiceledger.queries.node_weights import WeightCalibration
from choiceledger.queries.records import NodeImbalance

_BATCH_RETRY_INTERVAL_MS = 2000


def derive_word_format(query: Query) -> WordFormat:
    """It follows from the ledger alone, so a new leader can unmask its predecessor's seal."""
    entry, plan = query.entry, query.entry.plan
    scale = compute_node_noise_scale(
        plan.rho_units, entry.minimum_node_count, entry.collusion_bound
    )
    return choose_word_format(plan.word_count, query.eligible_count, len(query.sessions), scale)


class SumCollection:
    """Sends a committed query to the relays and adds their partial sums.

    Each node is in one relay's batch, and each relay's sum is added once. A relay whose sum is
    corrupt is asked once more, and then counts as lost.
    """

    def __init__(
        self,
        ledger: LocalLedger,
        node_directory: NodeDirectory,
        faults: FaultRecorder,
        send: Callable[[str, OperatorToRelay], None],
        job: Job,
        query: Query,
        open_predecessor_index: int,
        spare_count: int,
        calibration: WeightCalibration,
        omitted_names: frozenset[str],
    ) -> None:
        """spare_count is how many eligible residents the seal may leave unreachable."""
        self.view_id, self.calibration = node_directory.view.view_id, calibration
        self.has_answered = np.zeros(len(ledger.state.registry.nodes), np.bool_)
        self.represented_count = 0.0
        self._is_late = np.zeros_like(self.has_answered)
        self._sent_cutoffs: dict[str, QueryCutoff] = {}
        self._ledger, self._node_directory, self._send, self._query = (
            ledger,
            node_directory,
            send,
            query,
        )
        self._assignments, self._faults = node_directory.get_assignments(), faults
        self._repeated_names: set[str] = set()
        self._cohort_checksums: dict[str, tuple[bytes, int]] = {}
        self._started_ms, self._max_work_size = ledger.now_ms, 0
        self._retry_ms = ledger.now_ms + _BATCH_RETRY_INTERVAL_MS
        self._deadline_ms = ledger.now_ms + job.submission.timeout_ms + SEAL_GRACE_MS / 2
        word_count = query.entry.plan.word_count + CHECK_WORD_COUNT
        self._masked_sum = np.zeros(word_count, np.uint64)
        # The last element is for the padding index. Later enrolments are not eligible.
        self._included = np.zeros(len(ledger.state.consent) + 1, np.bool_)
        eligible = np.zeros_like(self._included)
        eligible[: len(query.eligible)] = query.eligible
        job_entry = ledger.read_entry(job.submitted_index)
        self._word_format = derive_word_format(query)
        committed = CommittedQuery(
            self.view_id,
            query.index,
            query.hash,
            ledger.read_entry(query.index).payload,
            job_entry.payload,
            job_entry.hash,
            open_predecessor_index,
            self._word_format,
            calibration,
            version_index=job.population.version_index,
        )
        checksum = committed.compute_checksum(NodeQuery(committed, 0, b"").decode_entry())
        committed = replace(committed, checksum=checksum)
        self._repeat_delay_ms = compute_repeat_delay_ms(len(committed.payload + job_entry.payload))
        self._repeat_times_ms: dict[str, float] = {}
        self._unanswered: dict[str, QueryBatch] = {}
        for relay_name, assignment in self._assignments.items():
            self._unanswered[relay_name] = QueryBatch(
                committed,
                job.job_id,
                word_count,
                job.submission.timeout_ms,
                assignment.nodes,
                np.packbits(eligible.take(assignment.resident_indices)).tobytes(),
                allows_late_nodes=query.entry.quorum_percent < 100,
                omitted_nodes=tuple(sorted(omitted_names)),
            )
            self._send_batch(relay_name)
        counts = {
            name: count_residents(each.eligibility) for name, each in self._unanswered.items()
        }
        unqueried_count = query.eligible_count - sum(counts.values())
        # How many more nodes and residents may be lost with their relays.
        node_count = sum(len(each.nodes) for each in self._assignments.values())
        self._spare_node_count = max(0, node_count - query.entry.minimum_node_count)
        self._spare_resident_count = max(0, spare_count - unqueried_count)
        self._quorum = Quorum(
            query.entry,
            job.compute_minimum_cohort_size(query.eligible_count, unqueried_count),
            self._spare_resident_count,
            counts,
        )

    @property
    def is_complete(self) -> bool:
        return not self._unanswered

    @property
    def needs_lost_relay(self) -> bool:
        return min(self._spare_node_count, self._spare_resident_count) < 0

    @property
    def node_count(self) -> int:
        return int(np.count_nonzero(self.has_answered))

    @property
    def cohort_size(self) -> int:
        return int(np.count_nonzero(self._included))

    def classify_absences(self) -> Absences:
        eligible = self._query.eligible
        included = extend_column(self._included[:-1][: len(eligible)], len(eligible))
        resident_nodes = self._ledger.state.consent["node_index"]
        return classify_absences(
            eligible & ~included, resident_nodes, self.has_answered, self._is_late
        )

    def list_silent_nodes(self) -> NDArray[np.intp]:
        """Return the indices of the nodes that were queried, and neither answered nor were late."""
        queried = [each.node_indices for each in self._assignments.values()]
        indices = np.concatenate([np.zeros(0, np.intp), *queried])
        return indices.compress(~(self.has_answered | self._is_late)[indices])

    def tick(self) -> None:
        now_ms = self._ledger.now_ms
        for relay_name in list(self._unanswered):
            if not self._node_directory.is_relay_alive(relay_name) or now_ms >= self._deadline_ms:
                self._drop_relay(relay_name)
        if now_ms >= self._retry_ms:
            self._retry_ms, self._sent_cutoffs = now_ms + _BATCH_RETRY_INTERVAL_MS, {}
            for relay_name in self._unanswered:
                self._send_batch(relay_name)

    def omit_nodes(self, names: frozenset[str]) -> None:
        """Tell the relays of a change in the overdue nodes that the job can spare."""
        for relay_name, batch in self._unanswered.items():
            self._unanswered[relay_name] = replace(batch, omitted_nodes=tuple(sorted(names)))
            self._send_batch(relay_name)

    def is_waiting_for(self, names: frozenset[str]) -> bool:
        """Return whether a relay with one of the nodes in names has yet to answer."""
        return any(node[0] in names for batch in self._unanswered.values() for node in batch.nodes)

    def send_cutoff_if_due(self) -> None:
        if not self._quorum.is_reached:
            return
        for relay_name in self._unanswered:
            awaited_count = self._quorum.counts[relay_name].awaited_count
            cutoff = QueryCutoff(self.view_id, self._query.hash, awaited_count)
            if self._sent_cutoffs.get(relay_name) != cutoff:
                self._sent_cutoffs[relay_name] = cutoff
                self._send(relay_name, cutoff)

    def record_reply(self, relay_name: str, reply: QueryProgress | PartialSum) -> None:
        is_current = (reply.view_id, reply.query_hash) == (self.view_id, self._query.hash)
        if not is_current or relay_name not in self._unanswered:
            return
        if isinstance(reply, PartialSum) and not self._is_intact(relay_name, reply):
            self._faults.record_fault(relay_name, FaultKind.PARTIAL_SUM, self._query.index)
            if relay_name in self._repeated_names:
                self._drop_relay(relay_name)
            else:
                self._repeated_names.add(relay_name)
                self._send_batch(relay_name)
        elif isinstance(reply, PartialSum):
            self._add_partial_sum(relay_name, reply)
            self._share_peer_times(reply.work_size)
            counts = AnswerCounts(sum(reply.has_answered), count_residents(reply.included), 0)
            self._quorum.record_counts(relay_name, counts)
        else:
            self._quorum.record_counts(relay_name, reply.counts, reply.silent_count)

    def find_wrong_cohort(self) -> str:
        """Return a relay whose residents do not match its nodes' checksums, or an empty string.

        That takes time for each resident, so only a seal that has failed its check asks for it.
        """
        for relay_name, (included, checksum) in self._cohort_checksums.items():
            is_included = np.unpackbits(np.frombuffer(included, np.uint8)).view(np.bool_)
            indices = self._assignments[relay_name].resident_indices[is_included]
            if compute_cohort_checksum(indices) != checksum:
                return relay_name
        return ""

    def _send_batch(self, relay_name: str) -> None:
        """Most repeats of a long batch are only reminders."""
        batch, now_ms = self._unanswered[relay_name], self._ledger.now_ms
        if now_ms < self._repeat_times_ms.get(relay_name, now_ms):
            batch = batch.create_reminder()
        else:
            self._repeat_times_ms[relay_name] = now_ms + self._repeat_delay_ms
        self._send(relay_name, batch)

    def _share_peer_times(self, work_size: int) -> None:
        """A relay with few nodes needs the others' times for its deadlines."""
        self._max_work_size = max(self._max_work_size, work_size)
        if self.node_count >= sum(len(each.nodes) for each in self._unanswered.values()):
            times = self._ledger.now_ms - self._started_ms, self._max_work_size
            for relay_name, batch in self._unanswered.items():
                self._unanswered[relay_name] = replace(batch, peer_times=times)
                # Any other relay can wait for the next retry.
                if not batch.peer_times and len(batch.nodes) < 2 * len(batch.omitted_nodes):
                    self._send_batch(relay_name)

    def _drop_relay(self, relay_name: str) -> None:
        batch = self._unanswered.pop(relay_name)
        self._spare_node_count -= len(batch.nodes)
        self._spare_resident_count -= count_residents(batch.eligibility)
        self._quorum.record_counts(relay_name, AnswerCounts(0, 0, 0))

    def _is_intact(self, relay_name: str, partial: PartialSum) -> bool:
        batch = self._unanswered[relay_name]
        sizes = len(partial.has_answered), len(partial.included)
        if sizes != (len(batch.nodes), len(batch.eligibility)) or max(partial.has_answered) > 1:
            return False
        nodes = itertools.compress(batch.nodes, partial.has_answered)
        checksum = compute_session_checksum([session_index for _, session_index, _ in nodes])
        return is_intact(partial.masked_sum, checksum, batch.masked_word_count, self._word_format)

    def _add_partial_sum(self, relay_name: str, partial: PartialSum) -> None:
        batch, assignment = self._unanswered.pop(relay_name), self._assignments[relay_name]
        word_count, word_format = batch.masked_word_count, self._word_format
        cohort_checksum = read_check_word(partial.masked_sum, COHORT_INDEX)
        self._cohort_checksums[relay_name] = partial.included, cohort_checksum
        self._masked_sum += sum_packed_words([partial.masked_sum], word_count, word_format)
        self.represented_count += partial.represented_count
        included = np.unpackbits(np.frombuffer(partial.included, np.uint8))
        self._included[assignment.resident_indices] = included.view(np.bool_)
        self.has_answered[assignment.node_indices] = np.frombuffer(partial.has_answered, np.bool_)
        if partial.late_positions:
            is_late = np.isin(np.arange(len(batch.nodes)), partial.late_positions)
            self._is_late[assignment.node_indices] = is_late

    def create_seal(self, job: Job, imbalance: NodeImbalance, time_ms: int) -> CohortSealed:
        node_indices = np.flatnonzero(self.has_answered)
        # A later query may have extended the job's columns.
        included = extend_column(self._included[:-1][: len(job.cohort)], len(job.cohort))
        return CohortSealed(
            self._query.index,
            encode_indices(np.flatnonzero(included != job.cohort)),
            encode_indices(node_indices),
            compute_session_digest(self._query.session_indices[node_indices]),
            self._masked_sum.tobytes(),
            time_ms,
            encode_indices(np.flatnonzero(self._is_late)) if self._is_late.any() else b"",
            imbalance,
        )
