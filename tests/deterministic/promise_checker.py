"""Checks P2 to P4 on every committed entry, and on every frame that could break them.

`reference` is the production state machine, and says which entries took effect. What they may do is
judged by ConsentModel, JobChecker, OutageChecker and NoiseChecker.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from choiceledger.consensus.entries import LogEntry
from choiceledger.ledger import entries
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.ledger.state import LedgerState
from choiceledger.privacy.word_packing import WordFormat, sum_packed_words
from choiceledger.protocol.queries import NodeAnswer
from tests.deterministic.consent_model import ConsentModel
from tests.deterministic.fixtures import SIGNER_COUNT, get_secret, get_weights
from tests.deterministic.job_checker import JobChecker
from tests.deterministic.noise_checker import NoiseChecker
from tests.deterministic.outage_checker import OutageChecker
from tests.deterministic.scheduler import require
from tests.deterministic.version_checker import VersionChecker

_MINIMUM_COHORT_SIZE = 500
_EXPECTED_FAILURE_REASONS = ("fewer than 500 residents", "expired")
# Those that a released operator decodes, and that appear before any job does.
_FORMAT_1_ENTRY = (
    entries.Genesis
    | entries.OperatorKeyPublished
    | entries.CredentialRevoked
    | entries.ResidentSigned
    | entries.NodeRegistered
    | entries.NodeSigned
    | None
)


class Contribution(NamedTuple):
    """What a node computed for one query, before packing."""

    resident_ids: list[str]
    noised_sum: NDArray[np.int64]
    masked_sum: NDArray[np.int64]
    word_format: WordFormat
    import_counter: int


@dataclass
class _Query:
    entry: entries.QueryOpened
    consenting: dict[int, int]
    eligible: set[int]
    session_indices: dict[int, int]
    node_count: int
    contributions: dict[int, Contribution] = field(default_factory=dict)  # By session index.
    noise_shares: dict[int, float] = field(default_factory=dict)  # Likewise.
    expected_sums: list[int] | None = None  # Set by the seal.


@dataclass
class _Job:
    cohort: BitMap = field(default_factory=BitMap)
    step_count: int = 0
    total: float = 0.0
    incumbent: float = 0.0
    members: set[int] = field(default_factory=set)  # Those who consented at the latest opening.


def _wrap_words(words: NDArray[np.int64], word_format: WordFormat) -> NDArray[np.int64]:
    half_range = 2 ** (word_format.shift + 8 * word_format.byte_count - 1)
    return np.array(
        [(each + half_range) % (2 * half_range) - half_range for each in words.tolist()]
    )


class PromiseChecker:
    def __init__(self, read_time_ms: Callable[[], float]) -> None:
        self.reference = LedgerState()
        self._read_time_ms = read_time_ms
        # By hash. A restored entry keeps the time of its first commit.
        self.commit_times_ms: dict[bytes, float] = {}
        self.model = ConsentModel()
        self.noise = NoiseChecker()
        self.counts: Counter[str] = Counter()
        self._job_checker = JobChecker(
            self.reference, self.model, self.counts, lambda: self._time_ms
        )
        self._outages = OutageChecker(self.reference, self.model, self.counts)
        self._versions = VersionChecker(self.counts)
        self.request_indexes: dict[bytes, int] = {}
        # A directed test that corrupts a sum sets this.
        self.expects_wrong_check_words = False
        # The checker of the log from before a loss of commits.
        self.predecessor: PromiseChecker | None = None
        # By process name, the flipped bits that the process may be blamed for.
        self.flip_counts: Counter[str] = Counter()
        self._refused_messages: set[bytes] = set()
        self._queries: dict[int, _Query] = {}
        self._queries_by_hash: dict[bytes, _Query] = {}
        self._jobs: dict[str, _Job] = {}
        self.sums_by_mask: dict[bytes, bytes] = {}

    def check_entry(self, log_entry: LogEntry) -> None:
        self._time_ms = self.commit_times_ms.setdefault(log_entry.hash, self._read_time_ms())
        outcome = self.reference.apply_entry(log_entry)
        require(outcome.error is not ErrorCode.INVALID, f"P2: replay fails: {outcome.message}")
        entry = entries.decode_entry(log_entry.payload) if log_entry.payload else None
        require(
            self.reference.format_version > 1 or isinstance(entry, _FORMAT_1_ENTRY),
            "upgrade: an entry of format 2 precedes the upgrade",
        )
        if isinstance(entry, entries.ResidentSigned):
            require(entry.message not in self._refused_messages, "P3: a refused request committed")
            self.request_indexes.setdefault(entry.message, log_entry.index)
            self.model.apply_request(entry)
        if log_entry.membership:
            self._job_checker.discard_queries()
            if log_entry.membership.recovery_count > self.model.recovery_number:
                self.model.record_forced_recovery(log_entry.membership.recovery_count)
        if outcome.error is ErrorCode.CORRUPT:
            require(self.flip_counts, f"P2: a correct leader proposed this: {outcome.message}")
        if entry is None or outcome.error:
            return
        self.counts[type(entry).__name__] += 1
        self._outages.record_entry(entry, log_entry.index)
        match entry:
            case entries.NodeSigned():
                statement = entries.decode_node_statement(entry.message)
                if isinstance(statement, entries.ResidentsEnrolled):
                    self.model.enrol_residents(entry.node_name, statement)
                elif isinstance(statement, entries.HistoriesReturned):
                    require(self.predecessor, "P1: a node returned what an intact log lacks")
                    for history in statement.histories:
                        self.model.merge_history(history)
                elif isinstance(statement, entries.MoveAccepted):
                    self._check_move(entry.node_name, statement)
                self._versions.record_statement(entry.node_name, statement)
            case entries.CredentialRevoked():
                self.model.revoked_node_names.add(entry.name)
                if self.reference.format_version < 5:
                    self.model.retire_node(entry.name)
            case entries.ResidentsRetired():
                self.model.retired_rows.update(BitMap.deserialize(entry.resident_indices))
            case entries.MoveDeclared():
                rows = BitMap.deserialize(entry.resident_indices)
                self.model.move_targets |= dict.fromkeys(rows, entry.target_name)
            case entries.QueryOpened():
                self._check_opening(entry, log_entry)
            case entries.CohortSealed():
                self._check_seal(entry)
            case entries.StepCommitted():
                self._check_step(entry)
            case entries.QueryVoided():
                is_expected = self.expects_wrong_check_words or "check words" not in entry.reason
                require(is_expected, "P2: a sum does not match its cohort")
            case entries.FaultRecorded():
                require(self.flip_counts[entry.name], f"faults: {entry.name} is blamed without one")
            case entries.JobFailed():
                is_expected = entry.reason.startswith(_EXPECTED_FAILURE_REASONS)
                require(is_expected, f"progress: job failed: {entry.reason}")
        self._job_checker.check_entry(entry)

    def record_flip(self, process_name: str, site_name: str) -> None:
        """A flip on arrival looks like one before sending, so it may count against the sender."""
        self.counts["bit_flips"] += 1
        self.flip_counts[process_name] += 1
        if site_name == "relay: received answer":
            self.flip_counts.update(self.reference.registry.nodes_by_name.keys())
        elif site_name == "mask worker: sent share":
            self.flip_counts.update(self.reference.membership.names)

    def record_refusal(self, message: bytes) -> None:
        require(message not in self.request_indexes, "P3: a committed request was refused")
        self._refused_messages.add(message)

    def check_query_delivery(self, query_hash: bytes) -> None:
        require(query_hash in self._queries_by_hash, "P3: a query was sent before its commit")

    def check_share_release(self, query_hash: bytes) -> None:
        query = self._queries_by_hash.get(query_hash)
        require(query and query.expected_sums, "P4: a mask share left before the seal committed")

    def check_answer(self, answer: NodeAnswer, contribution: Contribution) -> None:
        query, residents = self._queries_by_hash[answer.query_hash], self.model.residents
        require(
            {residents[index].resident_id for index in query.consenting}.issuperset(
                contribution.resident_ids
            ),
            "P3: a node read the diary of a resident without consent",
        )
        noised_sum = contribution.noised_sum
        mask = contribution.masked_sum - noised_sum
        require(mask.all(), "P4: a sum left its node without a mask")
        first_sum = self.sums_by_mask.setdefault(mask.tobytes(), noised_sum.tobytes())
        require(first_sum == noised_sum.tobytes(), "P4: one mask covers two values")
        secret_total = sum(map(get_secret, contribution.resident_ids))
        true_sum = secret_total * np.array(get_weights(query.entry.plan))
        share = self.noise.check_answer(true_sum, noised_sum)
        query.noise_shares[answer.session_index] = share
        word_format = contribution.word_format
        sent = sum_packed_words([answer.masked_words], len(mask) + 4, word_format)[:-4]
        rounding = _wrap_words(sent.view(np.int64) - contribution.masked_sum, word_format)
        is_negligible = np.abs(rounding).max() <= share / 16
        require(is_negligible, "P2: packing changed an answer by over a sixteenth of its noise")
        rounded = contribution._replace(noised_sum=noised_sum + rounding)
        query.contributions[answer.session_index] = rounded

    def check_state(self, state: LedgerState) -> None:
        """Check an operator's state at the end of the log against the model and the replay."""
        residents = self.model.residents
        for column_name in ("spent", "is_revoked", "version"):
            expected = [getattr(resident, column_name) for resident in residents]
            require(state.consent[column_name].tolist() == expected, f"P2: {column_name} differs")
        for job_id in self.reference.jobs.summaries:
            steps = self.reference.jobs.get_job(job_id).steps
            require(state.jobs.get_job(job_id).steps == steps, "P2: trajectories differ")
        is_equal = state.jobs.list_summaries() == self.reference.jobs.list_summaries()
        require(is_equal, "P2: the lists of jobs differ")
        # Each node's signers, the three residents with special rules, and one other.
        positions = (int(resident.resident_id.partition("-")[2]) for resident in residents)
        rows = [row for row, position in enumerate(positions) if position < SIGNER_COUNT + 4]
        self._job_checker.check_histories(state, rows)

    def _check_move(self, node_name: str, statement: entries.MoveAccepted) -> None:
        source_name = self.reference.registry.nodes[statement.source_index].name
        roster = self.reference.consent.get_roster(self.reference.get_node(node_name).index)
        rows = [x for x in roster.values() if self.model.residents[x].node_name != node_name]
        require(len(rows) == statement.resident_count, "moves: a move took other residents")
        self.model.retired_rows.update(self.reference.registry.erased_copy_rows)
        self.model.move_residents(rows, source_name, node_name, bool(statement.move_index))

    def _check_opening(self, entry: entries.QueryOpened, log_entry: LogEntry) -> None:
        job = self.reference.jobs.get_job(entry.job_id)
        consenting = self.model.find_consenting(job.submission.purpose, entry.time_ms)
        consenting = self._outages.remove_excluded(entry.job_id, consenting)
        record = self._jobs.setdefault(entry.job_id, _Job())
        if job.format_version >= 4 and record.cohort:
            consenting = {row: each for row, each in consenting.items() if row in record.members}
        record.members = set(consenting)
        if not record.cohort:
            self._versions.record_unpaid_opening(entry.job_id)
        opened = self.reference.jobs.find_query(log_entry.index)
        eligible = set(np.flatnonzero(opened.eligible).tolist()) if opened else set()
        require(eligible <= consenting.keys(), "P3: a resident without consent is eligible")
        refused = set(job.refused)
        self._job_checker.check_opening(entry, log_entry.index, set(consenting), refused)
        if opened is None:
            return
        require(eligible.isdisjoint(refused), "P4: a refused resident is eligible")
        require(
            consenting.keys() - eligible <= refused, "P4: a resident was dropped without a refusal"
        )
        sessions = {index: session.index for index, session in opened.sessions.items()}
        node_names = self.reference.registry.nodes_by_name.keys() - self.model.revoked_node_names
        query = _Query(entry, consenting, eligible, sessions, len(node_names))
        if earlier := self.predecessor and self.predecessor._queries_by_hash.get(log_entry.hash):
            query.contributions, query.noise_shares = earlier.contributions, earlier.noise_shares
        self._queries[log_entry.index] = self._queries_by_hash[log_entry.hash] = query

    def _check_seal(self, seal: entries.CohortSealed) -> None:
        query = self._queries[seal.query_index]
        require(query.expected_sums is None, "P4: a query was sealed and charged twice")
        plan, job = query.entry.plan, self._jobs.setdefault(query.entry.job_id, _Job())
        job.cohort ^= BitMap.deserialize(seal.cohort_delta)
        require(len(job.cohort) >= _MINIMUM_COHORT_SIZE, "P4: the cohort is too small")
        require(query.consenting.keys() >= set(job.cohort), "P3: the cohort lacks consent")
        self._job_checker.charge_cohort(query.entry, seal.query_index, list(job.cohort))
        self._check_charges(query, job.cohort)

        node_indices = BitMap.deserialize(seal.node_indices)
        parts = [query.contributions[query.session_indices[index]] for index in node_indices]
        resident_ids = [self.model.residents[index].resident_id for index in job.cohort]
        require(
            sorted(resident_ids) == sorted(each for part in parts for each in part.resident_ids),
            "P2: the recorded cohort is not the one that the nodes used",
        )
        if self.reference.jobs.get_job(query.entry.job_id).format_version >= 5:
            for index, part in zip(node_indices, parts, strict=True):
                if part.resident_ids:
                    name = self.reference.registry.nodes[index].name
                    self._versions.check_answer(query.entry.job_id, name, part.import_counter)
        honest_count = max(1, len(parts) - query.node_count // 5)
        sessions = [query.session_indices[index] for index in node_indices]
        self.noise.check_total([query.noise_shares[each] for each in sessions], honest_count, plan)
        # Serial numbers can exceed the range of real noise, and then wrap around.
        total = np.sum([part.noised_sum for part in parts], axis=0)
        query.expected_sums = _wrap_words(total, parts[0].word_format).tolist()
        causes = self._outages.check_seal(seal, query.eligible, job.cohort)
        self._job_checker.record_absences(query.entry.job_id, causes)
        if seal.late_node_indices:
            self._check_late_nodes(query, BitMap.deserialize(seal.late_node_indices), node_indices)

    def _check_late_nodes(self, query: _Query, late_indices: BitMap, node_indices: BitMap) -> None:
        self.counts["quorum_seals"] += 1
        require(query.entry.plan.is_search, "P2: an estimation query did not wait for a live node")
        require(not late_indices & node_indices, "P2: a late node is in the sum")

    def _check_charges(self, query: _Query, cohort: BitMap) -> None:
        residents = self.model.residents
        for index in cohort:
            resident = residents[index]
            # A grant that lowers the allowance applies to the queries opened after it.
            if resident.spent > max(resident.allowances[query.consenting[index] :]):
                require(False, f"P4: resident {resident.resident_id} is over the allowance")
        require(
            self.reference.consent["spent"].tolist() == [resident.spent for resident in residents],
            "P4: the charges are not one per member of each sealed cohort",
        )

    def _check_step(self, step: entries.StepCommitted) -> None:
        query = self._queries[step.query_index]
        job = self._jobs[query.entry.job_id]
        sums = np.frombuffer(step.sums, "<i8", query.entry.plan.word_count).tolist()
        require(sums == query.expected_sums, "P2: the sums are not those of the sealed cohort")
        self._outages.check_step(self.reference.jobs.get_job(query.entry.job_id).steps[-1])
        job.step_count += 1
        job.total += sums[0]
        require(query.entry.step == job.step_count, "P1: a step was skipped or repeated")
        candidates = query.entry.plan.get_candidates()[:, 0]
        require(candidates[0] == job.incumbent, "P2: a step does not start at the incumbent")
        job.incumbent = candidates[step.accepted_index]
        require(step.estimate.statistics["total"][0] == job.total, "P2: the planner diverged")
