"""Drives one job's queries from their opening to their steps. It runs on the leader, for one term.

Every query in flight collects its sums at once. Only the oldest is sealed, unmasked or abandoned.

What happens next follows from the applied state, so a new leader continues where the ledger is: it
finishes a sealed query, and sends the open search queries again. Nodes that have answered them
repeat their answers, so their computation overlaps with the election.
"""

import logging
import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from choiceledger.ledger import entries
from choiceledger.ledger.faults import FaultKind
from choiceledger.ledger.jobs.query_table import validate_plan
from choiceledger.ledger.jobs.records import Job, JobState, Query, Seal
from choiceledger.ledger.outcomes import ErrorCode, Outcome, RejectedError
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.operator.messages import PeerMessage, ShareReply
from choiceledger.operator.peers import PeerMonitor
from choiceledger.operator.queries.faults import FaultRecorder
from choiceledger.operator.queries.node_directory import NodeDirectory
from choiceledger.operator.queries.outages import OutageGate, Silences
from choiceledger.operator.queries.planners import PlannerCache
from choiceledger.operator.queries.rounds import SumCollection
from choiceledger.operator.queries.unmasking import ShareCollection
from choiceledger.protocol.messages import OperatorToRelay
from choiceledger.protocol.queries import PartialSum, QueryProgress
from choiceledger.queries.node_weights import WeightCalibration, add_offline_imbalance
from choiceledger.queries.records import NodeImbalance, QueryPlan

logger = logging.getLogger(__name__)

_MIN_BACKOFF_MS = 500
_MAX_BACKOFF_MS = 30_000
_VOID_BACKOFF_MS = 15_000
# After 20 s without a leader, nodes change relays and then decline the queries that they had.
_MAX_RESUMED_QUERY_AGE_MS = 15_000
# A node computes a job's queries in turn, so depth adds latency once the node is always busy.
_TARGET_LATENCY_MS = 4000
_TARGET_LATENCY_TIMEOUT_FRACTION = 0.25
_MAX_DEPTH_GROWTH_FACTOR = 4
# After a query of this length, a job keeps its margin of nodes: losing the next would cost more.
_LONG_QUERY_MS = 10_000
# A job is reported as paused once a query has waited for an overdue node for this long.
_OVERDUE_REPORT_MS = 5000
# A seal records the error that its weights leave, so older ones cost only a little width.
_MAX_PRESENT_SHARE_CHANGE = 0.005


@dataclass(frozen=True)
class LeaderContext:
    """recovered_index is this operator's last log index at the end of its recovery."""

    ledger: LocalLedger
    node_directory: NodeDirectory
    peers: PeerMonitor
    planners: PlannerCache
    send_to_peer: Callable[[str, PeerMessage], None]
    send_to_relay: Callable[[str, OperatorToRelay], None]
    recovered_index: int
    faults: FaultRecorder


@dataclass
class _QueryRun:
    """A query that this leader has opened or taken over.

    Attributes:
        depth: how many of the job's queries were in flight once it had opened.
        is_sealing: whether a seal has been proposed.
    """

    depth: int
    is_sealing: bool = False
    sums: SumCollection | None = None
    shares: ShareCollection | None = None


class QueryPipeline:
    """The leader's volatile state for one job.

    Attributes:
        proposed_index: advance() may be called only once this index is applied.
        invalid_message: why the state machine called one of this leader's entries invalid.
    """

    def __init__(self, context: LeaderContext) -> None:
        self.proposed_index = 0
        self.invalid_message = ""
        self._context = context
        self._ledger = context.ledger
        self._node_directory = context.node_directory
        self._runs: dict[int, _QueryRun] = {}
        self._target_depth = 1
        # Consecutive queries that had too few nodes or residents, and those that lacked only nodes.
        self._undersized_query_count = self._node_shortage_count = 0
        self._outage = OutageGate(context.ledger, context.node_directory, self.propose_entry)
        # Those of the last seal. A frozen node stays ready for seconds, which can be a whole fit.
        self._silent_indices = np.zeros(0, np.intp)
        self._calibrations: dict[int, WeightCalibration] = {}  # By step.
        self._opened_ms = 0.0
        # When the next query may open, unless more nodes become ready before.
        self._resume_ms = 0.0
        # When a step may be proposed again after a corrupt one, so that those cannot fill the log.
        self._unmask_ms = 0.0

    def record_reply(self, relay_name: str, reply: QueryProgress | PartialSum) -> None:
        for run in self._runs.values():
            if run.sums:
                run.sums.record_reply(relay_name, reply)

    def add_shares(self, sender_name: str, reply: ShareReply) -> None:
        for run in self._runs.values():
            if run.shares and run.shares.query_hash == reply.query_hash:
                run.shares.add_shares(sender_name, reply)

    def tick(self) -> None:
        for run in self._runs.values():
            if run.sums:
                run.sums.tick()
            if run.shares:
                run.shares.tick(self._context.peers.list_reachable_peers)

    def advance(self, job: Job, time_ms: int, may_open_queries: bool, may_seal: bool) -> None:
        """Propose the entries that are due. A step shares its batch with those that follow it.

        Raise RejectedError instead of proposing an entry that is invalid or too large.
        """
        if not job.is_queued:
            self._omit_overdue_nodes(job, time_ms)
        self._collect_sums(job, time_ms)
        queries, incumbent = job.queries, job.incumbent
        if job.query and job.query.seal:
            step = self._unmask_query(job, job.query, job.query.seal, time_ms)
            if step is None or step.estimate.progress >= 1:
                return
            queries = queries[1:]
            incumbent = job.query.entry.plan.get_candidates()[step.accepted_index].tobytes()
        elif job.is_queued or not (queries or self._prepare_first_query(job, time_ms)):
            return
        if queries and not (may_seal and self._advance_oldest_query(job, queries[0], time_ms)):
            return
        if may_open_queries and all(query.index in self._runs for query in queries):
            self._open_query(job, len(queries), incumbent, time_ms)

    def propose_entry(self, entry: entries.Entry) -> int:
        def record_outcome(outcome: Outcome) -> None:
            if outcome.error is ErrorCode.INVALID:
                logger.error("Entry %d is invalid: %s", outcome.index, outcome.message)
                self.invalid_message = outcome.message
            elif outcome.error is ErrorCode.CORRUPT:
                self._context.faults.record_own_fault()
                self._unmask_ms = self._ledger.now_ms + _MIN_BACKOFF_MS

        self.proposed_index = self._ledger.propose(entry, record_outcome)
        return self.proposed_index

    def _omit_overdue_nodes(self, job: Job, time_ms: int) -> None:
        def is_waiting_for(names: frozenset[str]) -> bool:
            run = job.query and self._runs.get(job.query.index)
            if not (job.query and run and run.sums):
                return False
            is_old = time_ms >= job.query.entry.time_ms + _OVERDUE_REPORT_MS
            return is_old and run.sums.is_waiting_for(names)

        if self._outage.update_omissions(job, time_ms, is_waiting_for):
            for run in self._runs.values():
                if run.sums:
                    run.sums.omit_nodes(self._outage.omitted_names)

    def _collect_sums(self, job: Job, time_ms: int) -> None:
        """Forget the queries that have ended, and start or continue the exchanges of the others."""
        context, earlier_runs, predecessor_index = self._context, self._runs, 0
        self._runs = {}
        for query in job.queries:
            if run := earlier_runs.get(query.index) or self._take_over_query(job, query, time_ms):
                self._runs[query.index] = run
                if run.sums:
                    run.sums.send_cutoff_if_due()
                elif not run.is_sealing:
                    arguments = context.send_to_relay, job, query, predecessor_index
                    count = self._outage.count_spare_residents(job, query.eligible_count, time_ms)
                    calibration = self._choose_calibration(job, query)
                    run.sums = SumCollection(
                        self._ledger,
                        self._node_directory,
                        context.faults,
                        *arguments,
                        count,
                        calibration,
                        self._outage.omitted_names,
                    )
                run.shares = run.shares or ShareCollection(
                    self._ledger,
                    context.faults,
                    context.send_to_peer,
                    query,
                    context.peers.list_reachable_peers(),
                )
            if not query.seal:
                predecessor_index = predecessor_index or query.index

    def _choose_calibration(self, job: Job, query: Query) -> WeightCalibration:
        """A repeated query keeps weights that are still about right, so nodes reuse their sums."""
        self._calibrations = {k: v for k, v in self._calibrations.items() if k > len(job.steps)}
        new = self._outage.compute_calibration(job, self._silent_indices)
        old = self._calibrations.setdefault(query.entry.step, new)
        if (
            abs(new.present_share - old.present_share) > _MAX_PRESENT_SHARE_CHANGE
            or new.min_replicate_count != old.min_replicate_count
        ):
            self._calibrations[query.entry.step] = new
        return self._calibrations[query.entry.step]

    def _take_over_query(self, job: Job, query: Query, time_ms: int) -> _QueryRun | None:
        if query.seal:
            return _QueryRun(len(job.queries), is_sealing=True)
        if not self._node_directory.is_roster_stable or self._find_resumption_failure(
            job, query, time_ms
        ):
            return None
        self._opened_ms = self._ledger.now_ms
        return _QueryRun(len(job.queries))

    def _find_resumption_failure(self, job: Job, query: Query, time_ms: int) -> str:
        """Return why an earlier leader's open query cannot be sent again, or an empty string."""
        if not query.entry.plan.is_search:
            # With one sealing leader, a recovered log cannot lack another seal of the query.
            return "the leader changed during a query that feeds the result"
        max_age_ms = min(_MAX_RESUMED_QUERY_AGE_MS, job.submission.timeout_ms)
        if time_ms - query.entry.time_ms > max_age_ms:
            return f"the leader changed after more than {max_age_ms} ms"
        if query.index <= self._context.recovered_index:
            # If every disk was rolled back past the query's seal, nodes cannot detect it, and a
            # second seal would unmask the query for another cohort.
            return "the leader has restarted since the query opened"
        if (
            self._node_directory.is_roster_stable
            and self._node_directory.count_nodes_ready_since(query.index)
            < query.entry.minimum_node_count
        ):
            return "the leader changed and too few of its nodes are ready"
        return ""

    def _prepare_first_query(self, job: Job, time_ms: int) -> bool:
        """Return whether a job without queries may open one. Otherwise it may be paused."""
        if not (self._node_directory.is_roster_stable and self._outage.admit_query(job, time_ms)):
            return False
        changed_ms = max(self._node_directory.arrival_ms, self._outage.ended_ms)
        if self._ledger.now_ms < self._resume_ms and changed_ms <= self._opened_ms:
            return False
        if not self._node_directory.summary.ready_node_count:
            self._pause_job(job, "cohort too small: no data node is reachable", time_ms)
            return False
        is_rate_limited = self._ledger.state.jobs.rate_limit.is_limited(job, time_ms)
        if is_rate_limited and job.state is not JobState.PAUSED:
            reason = "rate limited: too many of this researcher's queries were abandoned"
            self._pause_job(job, reason, time_ms)
        return not is_rate_limited

    def _open_query(self, job: Job, depth: int, incumbent: bytes, time_ms: int) -> None:
        """depth, the queries in flight, and incumbent are as of the entries proposed so far.

        A batch opens one query, because a revocation waits while earlier entries are applied.
        """
        max_depth = min(self._target_depth, self._ledger.state.queue.compute_query_limit(job))
        if depth >= max_depth or not self._node_directory.is_roster_stable:
            return
        plan = self._context.planners.propose_query(job)
        if plan is None or not self._node_directory.get_assignments():
            return
        # Only the next step's plan allows for void results, so a later one may exceed the budget.
        if depth and plan.rho_units > job.remaining_rho_units - job.unsealed_rho_units:
            return
        validate_plan(plan, job, b"" if depth else incumbent)
        index = self.propose_entry(self._create_opening(job, plan, time_ms))
        self._runs[index] = _QueryRun(depth + 1)
        self._opened_ms, self._resume_ms = self._ledger.now_ms, 0

    def _create_opening(self, job: Job, plan: QueryPlan, time_ms: int) -> entries.QueryOpened:
        state = self._ledger.state
        awaited_count = max(1, int(self._outage.find_awaited_nodes(job).sum()))
        # A margin for nodes that fail in mid-query costs noise, so it grows only when needed.
        margin_percent = min(32, 2 * 4 ** min(self._node_shortage_count, 2))
        quorum_percent = state.jobs.limits.search_quorum_percent if plan.is_search else 100
        margin_percent += 100 - quorum_percent
        return entries.QueryOpened(
            job.job_id,
            len(job.steps) + len(job.queries) + 1,
            plan,
            awaited_count - awaited_count * margin_percent // 100,
            state.registry.collusion_bound,
            time_ms,
            quorum_percent,
        )

    def _advance_oldest_query(self, job: Job, query: Query, time_ms: int) -> bool:
        """Seal the open query, leave it open, or abandon it and return False."""
        run = self._runs.get(query.index)
        if run is None:
            reason = self._find_resumption_failure(job, query, time_ms)
        elif run.sums is None:
            reason = "the ledger rejected its seal"
        elif run.sums.view_id != self._node_directory.view.view_id:
            reason = "the operators' keys changed"
        elif run.sums.needs_lost_relay and not run.sums.is_complete:
            reason = "a relay was lost with too many of the nodes or residents"
        else:
            return not run.sums.is_complete or self._seal_query(job, query, run.sums, time_ms)
        if reason:
            self._abandon_queries(query, reason)
        return not reason

    def _seal_query(self, job: Job, query: Query, sums: SumCollection, time_ms: int) -> bool:
        """Return False if sums are too few for a seal, and the query is abandoned instead."""
        offline_rows, late_rows, unreachable_rows = sums.classify_absences()
        eligible_count, state = query.eligible_count, self._ledger.state
        missing_counts = np.bincount(
            state.consent["node_index"][unreachable_rows], minlength=len(state.registry.nodes)
        )
        silent_indices, silences = sums.list_silent_nodes(), Silences()
        if not query.entry.plan.is_search:
            silences = self._outage.assess_silences(job, missing_counts, time_ms, silent_indices)
        is_outage = self._outage.require_wait(
            job, missing_counts, eligible_count, time_ms, silences
        )
        minimum_size = job.compute_minimum_cohort_size(eligible_count, len(unreachable_rows))
        if is_outage or len(unreachable_rows) > query.max_unreachable_count:
            reason = f"too many residents were unreachable: {len(unreachable_rows)}"
        elif sums.cohort_size < minimum_size:
            reason = f"cohort too small: fewer than {minimum_size} eligible residents answered"
        elif sums.node_count < query.entry.minimum_node_count:
            reason = f"fewer than {query.entry.minimum_node_count} nodes answered"
            self._node_shortage_count += 1
        elif len(late_rows) > query.entry.compute_max_late_count(eligible_count):
            reason = f"too many residents were late: {len(late_rows)}"
        else:
            imbalance = NodeImbalance()
            if not query.entry.plan.is_search:
                imbalance = self._outage.compute_imbalance(
                    job, sums.has_answered, sums.calibration, silences
                )
                imbalance = add_offline_imbalance(
                    imbalance, len(offline_rows), sums.represented_count, eligible_count
                )
            run, seal = self._runs[query.index], sums.create_seal(job, imbalance, time_ms)
            assert run.shares is not None
            try:
                state.validate_seal(job, query, seal)
            except RejectedError as error:
                if error.code is ErrorCode.CORRUPT:
                    self._record_corrupt_seal(query, sums)
                self._abandon_queries(query, str(error))
                self._back_off(_MIN_BACKOFF_MS)
                return False
            self.propose_entry(seal)
            run.shares.announce_seal(seal)
            run.is_sealing, run.sums = True, None
            self._silent_indices = silent_indices
            self._undersized_query_count, latency_ms = 0, time_ms - query.entry.time_ms
            if latency_ms < _LONG_QUERY_MS:
                self._node_shortage_count = 0
            self._target_depth = choose_depth(run.depth, latency_ms, job.submission.timeout_ms)
            return True
        self._abandon_queries(query, reason)
        self._undersized_query_count += 1
        # The first is usually a failure in mid-query, which the next query no longer waits for.
        if self._undersized_query_count > 1:
            if is_outage:
                self._outage.report_outage(job, missing_counts, eligible_count, time_ms)
            else:
                self._pause_job(job, reason, time_ms)
            self._back_off(_MIN_BACKOFF_MS * 2 ** min(self._undersized_query_count - 2, 16))
        return False

    def _record_corrupt_seal(self, query: Query, sums: SumCollection) -> None:
        """Each partial sum was intact on arrival, but its residents were not checked then."""
        if relay_name := sums.find_wrong_cohort():
            self._context.faults.record_fault(relay_name, FaultKind.PARTIAL_SUM, query.index)
        else:
            self._context.faults.record_own_fault(query.index)

    def _unmask_query(
        self, job: Job, query: Query, seal: Seal, time_ms: int
    ) -> entries.StepCommitted | None:
        """Propose and return the query's step, once its shares and its planner's result are in."""
        shares, planners = self._runs[query.index].shares, self._context.planners
        assert shares is not None
        is_planning = shares.is_complete and planners.is_computing(job)
        if is_planning or self._ledger.now_ms < self._unmask_ms:
            return None
        if sums := shares.unmask_sum(job, seal):
            if step := planners.create_step(job, sums, time_ms):
                self.propose_entry(step)
            return step
        if reason := shares.find_failure():
            self._void_query(job, query, reason)
        else:
            shares.retry_requests()
        return None

    def _abandon_queries(self, oldest_query: Query, reason: str) -> None:
        logger.info("Abandoning query %d: %s", oldest_query.index, reason)
        self.propose_entry(entries.QueryAbandoned(oldest_query.index, reason))
        self._runs, self._silent_indices = {}, np.zeros(0, np.intp)

    def _void_query(self, job: Job, query: Query, reason: str) -> None:
        logger.warning("Voiding query %d: %s", query.index, reason)
        self.propose_entry(entries.QueryVoided(query.index, reason))
        self._back_off(_VOID_BACKOFF_MS * job.void_count)

    def _pause_job(self, job: Job, reason: str, time_ms: int) -> None:
        if job.state is not JobState.PAUSED or job.reason.split(":")[0] != reason.split(":")[0]:
            self.propose_entry(entries.JobPaused(job.job_id, reason, time_ms))

    def _back_off(self, backoff_ms: float) -> None:
        self._resume_ms = self._ledger.now_ms + min(backoff_ms, _MAX_BACKOFF_MS)


def choose_depth(depth: int, latency_ms: float, timeout_ms: float) -> int:
    """Return how many queries to keep in flight, after one took latency_ms at that depth.

    By Little's law, the latency at a fixed throughput is proportional to the depth.
    """
    target_ms = min(_TARGET_LATENCY_MS, _TARGET_LATENCY_TIMEOUT_FRACTION * timeout_ms)
    return math.ceil(depth * min(_MAX_DEPTH_GROWTH_FACTOR, target_ms / max(latency_ms, 1)))
