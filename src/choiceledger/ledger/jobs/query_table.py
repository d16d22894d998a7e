"""The transitions of the active jobs' queries.

    QueryOpened --> CohortSealed --> StepCommitted
         |               |
    QueryAbandoned   QueryVoided

A job may have several queries in flight, but only its oldest can be sealed. So the later ones are
abandoned free of charge whenever the oldest gives no step, or leaves another incumbent than the
next one's candidate 0. See journal/queries-in-flight.md.

Invariants: a query is sealed at most once, and no resident is charged beyond the allowance in force
when the query opened. Every transition validates before it mutates.
"""

import math

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from choiceledger.ledger import entries
from choiceledger.ledger.cohorts import (
    compute_cohort_checksum,
    compute_session_digest,
    decode_indices,
)
from choiceledger.ledger.entries import MINIMUM_COHORT_SIZE
from choiceledger.ledger.jobs.absences import Status, classify_nodes
from choiceledger.ledger.jobs.check_words import CheckWords
from choiceledger.ledger.jobs.job_table import SEAL_GRACE_MS, JobTable
from choiceledger.ledger.jobs.queue import (
    TOO_FEW_RESIDENTS_REASON,
    JobQueue,
    describe_excess_refusals,
)
from choiceledger.ledger.jobs.records import Job, JobState, Query, Seal, Step
from choiceledger.ledger.nodes import NodeRegistry
from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require
from choiceledger.ledger.residents.consent import ConsentTable
from choiceledger.ledger.residents.funding import record_refusals
from choiceledger.privacy.checksums import WORD_MODULUS
from choiceledger.queries.records import (
    MAX_JOINT_ITERATION_COUNT,
    QueryPlan,
    compute_word_limit,
    count_candidates,
)
from choiceledger.queries.step_rule import decide_step

# A job absorbs void queries that leave this part of its remaining budget, for 4.5 times the noise
# in its later queries. A fit needs no more. See journal/void-queries.md.
_MIN_REMAINING_PERCENT = 5


class QueryTable:
    """Has no state of its own: a query belongs to its job."""

    def __init__(
        self,
        jobs: JobTable,
        queue: JobQueue,
        consent: ConsentTable,
        registry: NodeRegistry,
        check_words: CheckWords,
    ) -> None:
        self._check_words = check_words
        self._jobs = jobs
        self._queue = queue
        self._consent = consent
        self._registry = registry

    def open_query(self, entry: entries.QueryOpened, index: int, entry_hash: bytes) -> None:
        """Fix who is eligible, and record a refusal for each resident who cannot pay."""
        job = self._jobs.get_active_job(entry.job_id)
        require(
            entry.quorum_percent == 100 or (entry.plan.is_search and entry.quorum_percent < 100),
            ErrorCode.INVALID,
            f"quorum_percent={entry.quorum_percent} with is_search={entry.plan.is_search}",
        )
        require(
            len(job.queries) < self._queue.compute_query_limit(job)
            and not (job.is_queued or job.deficit_rho_units)
            and not self._is_held(job)
            and not self._jobs.rate_limit.is_limited(job, entry.time_ms)
            and entry.step == len(job.steps) + len(job.queries) + 1
            and entry.quorum_percent >= self._jobs.limits.search_quorum_percent
            and entry.collusion_bound >= self._registry.collusion_bound,
            ErrorCode.STALE,
            f"the query for step {entry.step} of job {job.job_id!r} is out of date",
        )
        require(entry.minimum_node_count >= 1, ErrorCode.INVALID, "minimum_node_count is below 1")
        validate_plan(entry.plan, job, b"" if job.queries else job.incumbent)
        competitors = self._jobs.list_competitors(job)
        if not self._jobs.budgets.reserve_instalment(job, competitors, entry.plan.rho_units):
            # No query opens. The planner is asked again, with the lowered budget.
            self._jobs.funding.reserve_allowances(job, entry.time_ms, competitors, 0)
            return
        consenting, eligible = self._jobs.funding.reserve_allowances(
            job, entry.time_ms, competitors, entry.plan.rho_units
        )
        eligible_count = int(np.count_nonzero(eligible))
        if eligible_count < job.consenting_count:
            record_refusals(job, consenting > eligible, index)
        if reason := _find_funding_failure(job, eligible_count):
            if self._has_paid_query(job):
                del job.queries[1:]  # The next opening, after the paid step, ends the job.
            else:
                self._jobs.end_job(job, JobState.FAILED, reason, entry.time_ms)
            return
        population = job.population
        population.refused_count = job.consenting_count - eligible_count
        self._record_population(job, eligible, index)
        query = Query(
            index,
            entry_hash,
            entry,
            eligible,
            eligible_count,
            *self._registry.copy_sessions(),
            self._registry.operator_keys,
            job.outage_limits.limit_percent,
            changed_count=population.changed_count,
        )
        job.queries.append(query)
        self._jobs.rate_limit.record_opening(job, entry.time_ms)

    def seal_cohort(self, entry: entries.CohortSealed) -> None:
        """Check the cohort against eligibility at the opening index, and charge exactly it."""
        job, query = self._get_query(entry.query_index, is_sealed=False)
        plan = query.entry.plan
        statuses, node_indices, counts, job.cohort_checksum = self.validate_seal(job, query, entry)
        cohort_size, offline_count, late_count, unreachable_count = counts
        self._jobs.funding.charge_cohort(job, statuses, plan.rho_units)
        self._jobs.rate_limit.record_seal(job)
        job.is_last_query_sealed = True
        if 100 * unreachable_count <= job.outage_tolerance_percent * query.eligible_count:
            job.outage_started_ms = None
        job.missing_nodes = BitMap()
        query.seal = Seal(
            node_indices.tolist(),
            entry.masked_sum,
            cohort_size,
            late_count,
            offline_count,
            unreachable_count,
            entry.imbalance,
        )

    def validate_seal(
        self, job: Job, query: Query, entry: entries.CohortSealed
    ) -> tuple[NDArray[np.int8], NDArray[np.uint32], list[int], int]:
        """Return the statuses, the nodes, the count of each eligible status, and the checksum."""
        plan = query.entry.plan
        require(
            entry.time_ms <= query.entry.time_ms + job.submission.timeout_ms + SEAL_GRACE_MS,
            ErrorCode.STALE,
            f"the seal of query {query.index} is later than its timeout",
        )
        require(
            len(entry.masked_sum) == 8 * (plan.word_count + self._check_words.sealed_count),
            ErrorCode.INVALID,
            f"masked_sum does not hold word_count={plan.word_count} words and the check words",
        )
        cohort = job.cohort
        changed = decode_indices(entry.cohort_delta, len(cohort))
        has_joined = ~cohort[changed]
        cohort[changed] = has_joined
        cohort_size = int(np.count_nonzero(cohort))
        require(
            not (cohort > query.eligible).any(),
            ErrorCode.INVALID,
            f"the cohort of query {query.index} includes an ineligible resident",
        )
        node_indices = _validate_sealed_nodes(query, entry)
        statuses, late_count, unreachable_count = self._validate_absences(
            query, entry, cohort, node_indices
        )
        minimum_size = self._compute_minimum_size(job, query, unreachable_count)
        require(cohort_size >= minimum_size, ErrorCode.INVALID, f"{cohort_size=} < {minimum_size=}")
        checksum = _update_cohort_checksum(job, changed, has_joined)
        self._check_words.validate_seal(entry, checksum, query.session_indices[node_indices])
        offline_count = query.eligible_count - cohort_size - late_count - unreachable_count
        counts = [cohort_size, offline_count, late_count, unreachable_count]
        return statuses, node_indices, counts, checksum

    def abandon_query(self, entry: entries.QueryAbandoned) -> None:
        job, _ = self._get_query(entry.query_index, is_sealed=False)
        self._jobs.discard_queries(job)

    def void_query(self, entry: entries.QueryVoided) -> None:
        job, query = self._get_query(entry.query_index, is_sealed=True)
        self._jobs.discard_queries(job)
        job.void_count += 1
        if job.void_count >= 2:
            reason = f"{job.void_count} consecutive results were void: {entry.reason}"
            job.record_pause(reason, query.entry.time_ms)
        self._record_deficit(job)

    def end_queries(self, job: Job, recovery_index: int) -> None:
        """End the job's queries with their mask keys. A sealed one keeps its charge.

        If recovery_index is that of a forced recovery, and not 0, the sealed one remains until the
        leader unmasks or voids it.
        """
        query = job.query
        job.clear_queries()
        if query and query.seal and recovery_index:
            query.recovery_index = query.recovery_index or recovery_index
            job.queries = [query]
        elif query and query.seal:
            self._record_deficit(job)

    def commit_step(self, entry: entries.StepCommitted, index: int) -> None:
        """Recompute the decision from the released sums, and advance the trajectory."""
        job, query = self._get_query(entry.query_index, is_sealed=True)
        assert query.seal is not None
        plan = query.entry.plan
        require(
            self._check_words.match_sums(job, entry.sums),
            self._check_words.error_code,
            f"the check words of query {query.index} do not match its sums or its cohort",
        )
        accepted_index = decide_job_step(job, entry.sums)
        require(
            entry.accepted_index == accepted_index,
            ErrorCode.INVALID,
            f"accepted_index={entry.accepted_index}, but the step rule gives {accepted_index}",
        )
        job.steps.append(
            Step(
                query.index,
                index,
                entry.time_ms,
                query.seal.cohort_size,
                query.eligible_count,
                len(query.seal.node_indices),
                accepted_index,
                plan.temperature,
                job.spent_rho_units,
                plan.get_candidates()[accepted_index].tobytes(),
                query.seal.late_count,
                query.seal.offline_count,
                query.seal.unreachable_count,
                query.seal.imbalance,
                query.changed_count,
                job.remaining_rho_units,
            )
        )
        absent_counts = (
            query.seal.offline_count,
            query.seal.late_count,
            query.seal.unreachable_count,
        )
        job.coverage.add_step(plan.rho_units, query.eligible_count, absent_counts)
        del job.queries[0]
        job.estimate = entry.estimate.inherit_checkpoint(job.estimate)
        job.void_count, job.paused_at_ms = 0, None
        job.state, job.reason, job.updated_at_ms = JobState.RUNNING, "", entry.time_ms
        if entry.estimate.progress >= 1:
            self._jobs.end_job(job, JobState.FINISHED, "", entry.time_ms)
        elif job.query and not _starts_at_incumbent(job.query.entry.plan, job.incumbent):
            self._jobs.discard_queries(job)

    def _record_deficit(self, job: Job) -> None:
        """Call this when a sealed query ends without a step."""
        planned = job.steps[-1].remaining_rho_units if job.steps else job.context.rho_units
        void_rho_units = job.spent_rho_units - job.coverage.rho_units
        planned = min(planned, job.remaining_rho_units + void_rho_units)
        if 100 * job.remaining_rho_units < _MIN_REMAINING_PERCENT * planned:
            job.deficit_rho_units = planned - job.remaining_rho_units

    def _is_held(self, job: Job) -> bool:
        return job.requires_manual_resume

    def _has_paid_query(self, job: Job) -> bool:
        return bool(job.query and job.query.seal)

    def _record_population(self, job: Job, eligible: NDArray[np.bool_], index: int) -> None:
        """Count those who have left or, until the first charge, select the diaries' version."""
        population, eligible_count = job.population, int(np.count_nonzero(eligible))
        if job.is_population_fixed:
            population.changed_count += population.eligible_count - eligible_count
        else:
            population.version_index, population.retained_counters = index, {}
            population.diary_version = self._registry.diary_version
            population.changed_count = self._jobs.count_inherited_changes(job, eligible)
        population.eligible_count, population.opened_index = eligible_count, index

    def _compute_minimum_size(self, job: Job, query: Query, unreachable_count: int) -> int:
        return job.compute_minimum_cohort_size(query.eligible_count, unreachable_count)

    def _get_query(self, query_index: int, is_sealed: bool) -> tuple[Job, Query]:
        query = self._jobs.find_query(query_index)
        if query is None or (query.seal is not None) != is_sealed:
            expected_state = "sealed" if is_sealed else "open"
            raise RejectedError(ErrorCode.STALE, f"query {query_index} is not {expected_state}")
        job = self._jobs.active[query.entry.job_id]
        require(query is job.query, ErrorCode.STALE, f"query {query_index} is not its job's oldest")
        return job, query

    def _validate_absences(
        self,
        query: Query,
        entry: entries.CohortSealed,
        cohort: NDArray[np.bool_],
        node_indices: NDArray[np.uint32],
    ) -> tuple[NDArray[np.int8], int, int]:
        """Return each resident's status, and the counts of the late and the unreachable."""
        has_answered, is_late = np.zeros((2, len(self._registry.nodes)), np.bool_)
        has_answered[node_indices] = True
        if entry.late_node_indices:
            is_late[decode_indices(entry.late_node_indices, len(query.session_indices))] = True
        node_statuses = classify_nodes(has_answered, is_late)
        statuses = self._consent.get_node_runs().expand_values(node_statuses)[: len(cohort)]
        require(
            has_answered.all() or not (cohort > (statuses == Status.OFFLINE.value)).any(),
            ErrorCode.INVALID,
            "the cohort includes a resident whose node did not answer",
        )
        require(not is_late[node_indices].any(), ErrorCode.INVALID, "a late node is in the sum")
        statuses *= query.eligible.view(np.int8)
        statuses -= cohort.view(np.int8)  # INCLUDED precedes OFFLINE.
        late_count, unreachable_count = (
            int(np.count_nonzero(statuses == status)) if status in node_statuses else 0
            for status in (Status.LATE.value, Status.UNREACHABLE.value)
        )
        for name, count, maximum in (
            ("late_count", late_count, query.entry.compute_max_late_count(query.eligible_count)),
            ("unreachable_count", unreachable_count, query.max_unreachable_count),
        ):
            require(count <= maximum, ErrorCode.INVALID, f"{name}={count} exceeds {maximum=}")
        return statuses, late_count, unreachable_count


def _validate_sealed_nodes(query: Query, entry: entries.CohortSealed) -> NDArray[np.uint32]:
    node_indices = decode_indices(entry.node_indices, len(query.session_indices))
    require(
        len(node_indices) >= query.entry.minimum_node_count,
        ErrorCode.INVALID,
        f"{len(node_indices)} nodes are fewer than {query.entry.minimum_node_count}",
    )
    session_indices = query.session_indices[node_indices]
    require(
        session_indices.all() and entry.session_digest == compute_session_digest(session_indices),
        ErrorCode.INVALID,
        f"the seal names sessions other than those at index {query.index}",
    )
    return node_indices


def _update_cohort_checksum(
    job: Job, changed: NDArray[np.uint32], has_joined: NDArray[np.bool_]
) -> int:
    """Return the checksum of the cohort that differs from the job's by the residents in changed."""
    checksum = job.cohort_checksum + compute_cohort_checksum(changed)
    return (checksum - 2 * compute_cohort_checksum(changed[~has_joined])) % WORD_MODULUS


def _find_funding_failure(job: Job, eligible_count: int) -> str:
    if eligible_count < MINIMUM_COHORT_SIZE:
        return TOO_FEW_RESIDENTS_REASON
    if job.spent_rho_units:
        return ""
    # Other jobs may have spent the allowances while this one was queued.
    return describe_excess_refusals(job.submission, eligible_count, job.consenting_count)


def validate_plan(plan: QueryPlan, job: Job, incumbent: bytes) -> None:
    """Check that plan is affordable and well formed, and starts at incumbent if there is one."""
    available_rho_units = job.remaining_rho_units - job.unsealed_rho_units
    require(
        0 < plan.rho_units <= available_rho_units,
        ErrorCode.INVALID,
        f"rho_units={plan.rho_units} is outside (0, {available_rho_units}]",
    )
    require(
        is_well_formed(plan, job),
        ErrorCode.INVALID,
        "the query's candidates, moves, word_count, clip_norm or temperature are malformed",
    )
    require(
        _starts_at_incumbent(plan, incumbent), ErrorCode.INVALID, "candidate 0 is not the incumbent"
    )


def _starts_at_incumbent(plan: QueryPlan, incumbent: bytes) -> bool:
    return plan.candidates.startswith(incumbent)


def is_well_formed(plan: QueryPlan, job: Job) -> bool:
    candidate_size = 4 * plan.parameter_count
    candidate_count, remainder = divmod(len(plan.candidates), max(1, candidate_size))
    return bool(
        plan.parameter_count == len(job.submission.parameter_names) > 0
        and 1 <= plan.iteration_count <= MAX_JOINT_ITERATION_COUNT
        and 1 <= candidate_count <= count_candidates(plan.iteration_count)
        and remainder == 0
        and np.isfinite(plan.get_candidates()).all()
        and 1 <= plan.word_count <= compute_word_limit(plan.iteration_count)
        and 0 < plan.clip_norm < math.inf
        and 0 <= plan.temperature < math.inf
        and all(
            0 < move.candidate_index < candidate_count
            and 0 <= move.word_index < plan.word_count
            and math.isfinite(move.gain_scale)
            for move in plan.moves
        )
    )


def decide_job_step(job: Job, sums: bytes) -> int:
    """Apply the step rule to the unmasked result of the job's sealed query."""
    assert job.query is not None
    entry = job.query.entry
    integer_sums = np.frombuffer(sums, "<i8", entry.plan.word_count).tolist()
    return decide_step(entry.plan, integer_sums, job.submission.seed, entry.step)
