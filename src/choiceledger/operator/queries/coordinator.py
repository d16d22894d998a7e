"""Runs a query pipeline for each active job, and fails the jobs that cannot continue.

It runs on the leader, for one term.
"""

import logging
from collections import deque
from dataclasses import dataclass

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import Job, Query, get_chosen_id
from choiceledger.ledger.legacy.results import describe_upgrade_pause
from choiceledger.ledger.outcomes import RejectedError
from choiceledger.operator.local_ledger import MAX_FLUSH_ROW_COUNT
from choiceledger.operator.messages import ShareReply
from choiceledger.operator.queries.outages import AbsenceRecorder
from choiceledger.operator.queries.pipeline import LeaderContext, QueryPipeline
from choiceledger.operator.queries.planners import PlannerError
from choiceledger.privacy.accounting import (
    convert_epsilon_to_rho_units,
    convert_rho_units_to_epsilon,
)
from choiceledger.protocol.queries import PartialSum, QueryProgress

logger = logging.getLogger(__name__)

# A leader tries a paused job for this long, on its monotonic clock, before the job can expire.
_EXPIRY_GRACE_MS = 600_000
_CLOCK_REPORT_INTERVAL_MS = 30_000
_MAX_REASON_LENGTH = 10_000
_FORCED_RECOVERY_REASON = "a vouch has ended the query's mask keys"


@dataclass
class _JobRun:
    """unpaused_ms is when this leader first saw the job, or last saw it running."""

    pipeline: QueryPipeline
    unpaused_ms: float


class Coordinator:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._ledger = context.ledger
        self._peers = context.peers
        self._runs: dict[str, _JobRun] = {}
        self._upgrade_index = self._increase_index = self._first_job_offset = 0
        self._clock_report_ms = context.ledger.now_ms + _CLOCK_REPORT_INTERVAL_MS
        self._absences = AbsenceRecorder(context.ledger, context.node_directory)

    def record_reply(self, relay_name: str, reply: QueryProgress | PartialSum) -> None:
        for run in self._runs.values():
            run.pipeline.record_reply(relay_name, reply)

    def add_shares(self, sender_name: str, reply: ShareReply) -> None:
        for run in self._runs.values():
            run.pipeline.add_shares(sender_name, reply)

    def tick(self) -> None:
        self._upgrade_format_if_ready()
        self._absences.tick(self._peers.compute_time_ms)
        self._report_disagreeing_clocks()
        self._increase_allowances()
        for job_id, run in list(self._runs.items()):
            if job_id in self._ledger.state.jobs.active:
                run.pipeline.tick()
            else:
                del self._runs[job_id]

    def advance(self, may_open_queries: bool, may_seal: bool) -> None:
        state = self._ledger.state
        if not (state.jobs.active and self._peers.has_stable_readings()):
            return
        if (time_ms := self._peers.compute_time_ms()) is None:
            return
        jobs, scanned_row_count = deque(state.jobs.active.values()), 0
        jobs.rotate(-self._first_job_offset)
        for job_count, job in enumerate(jobs):
            if scanned_row_count >= MAX_FLUSH_ROW_COUNT:
                # A proposal causes another flush, which starts at this job.
                self._first_job_offset = (self._first_job_offset + job_count) % len(jobs)
                return
            if job.job_id not in self._runs:
                self._runs[job.job_id] = _JobRun(QueryPipeline(self._context), self._ledger.now_ms)
            run = self._runs[job.job_id]
            if run.pipeline.proposed_index > state.applied_index:
                continue
            if job.query and job.query.recovery_index and not self._can_unmask(job, job.query):
                run.pipeline.propose_entry(
                    entries.QueryVoided(job.query.index, _FORCED_RECOVERY_REASON)
                )
                continue
            if job.is_legacy:
                self._pause_earlier_job(job, run, time_ms)
                continue
            if (job.requires_manual_resume or job.deficit_rho_units) and not job.query:
                self._pause_held_job(job, run, time_ms)
                continue
            try:
                if not (reason := self._find_failure(job, run)):
                    may_open = may_open_queries and not job.requires_manual_resume
                    run.pipeline.advance(job, time_ms, may_open, may_seal)
            except PlannerError as error:
                reason = str(error) or "the search failed"
            except RejectedError as error:
                reason = f"the ledger cannot accept the search's entry: {error}"
            scanned_row_count += len(state.consent) * (
                run.pipeline.proposed_index > state.applied_index
            )
            # A seal that was just proposed is paid for, so its step precedes the failure.
            if reason and run.pipeline.proposed_index <= state.applied_index:
                reason = reason[:_MAX_REASON_LENGTH]
                run.pipeline.propose_entry(entries.JobFailed(job.job_id, reason, time_ms))

    def _can_unmask(self, job: Job, query: Query) -> bool:
        """Decide query after a forced recovery. Jobs wait for it, so it awaits no absent operator.

        An operator publishes a new key only if it lacks that of query.
        """
        new_keys = self._ledger.state.registry.operator_keys
        names = [self._ledger.replica.name, *self._peers.list_reachable_peers()]
        holder_count = sum(
            bool(query.operator_keys.get(name)) and not new_keys[name]
            for name in names
            if name in new_keys
        )
        return 2 * holder_count > len(query.operator_keys) and not job.has_ambiguous_seal

    def _report_disagreeing_clocks(self) -> None:
        now_ms = self._ledger.now_ms
        if not self._ledger.state.jobs.active or self._peers.compute_time_ms() is not None:
            self._clock_report_ms = now_ms + _CLOCK_REPORT_INTERVAL_MS
        elif now_ms >= self._clock_report_ms:
            self._clock_report_ms = now_ms + _CLOCK_REPORT_INTERVAL_MS
            logger.error(
                "Jobs wait, because no majority of the operators' clocks agrees on the time; "
                "synchronize the clocks, or start or remove the absent operators"
            )

    def _pause_held_job(self, job: Job, run: _JobRun, time_ms: int) -> None:
        """A held job does not expire, because its researcher may not know of the fault."""
        run.unpaused_ms = self._ledger.now_ms
        reason = _describe_hold(job)
        if not job.is_queued and job.reason != reason:
            run.pipeline.propose_entry(entries.JobPaused(job.job_id, reason, time_ms))

    def _increase_allowances(self) -> None:
        state = self._ledger.state
        if state.consent.increases.increases and state.applied_index >= self._increase_index:
            time_ms = self._peers.compute_time_ms(prefers_earlier=True)
            if time_ms and (epsilons := state.consent.increases.list_due_epsilons(time_ms)):
                delta = state.genesis.delta
                conversions = tuple((x, convert_epsilon_to_rho_units(x, delta)) for x in epsilons)
                entry = entries.AllowancesIncreased(time_ms, conversions)
                self._increase_index = self._ledger.propose(entry)

    def _upgrade_format_if_ready(self) -> None:
        if self._upgrade_index or not self._ledger.state.is_legacy:
            return
        time_ms = self._peers.compute_time_ms()
        # The upgrade fails the active jobs, which is free only for those that have spent nothing.
        is_free = not any(job.spent_rho_units for job in self._ledger.state.jobs.active.values())
        if time_ms is not None and is_free and not self._peers.list_outdated_operators():
            logger.info("Upgrading the ledger to format %d", entries.FORMAT_VERSION)
            entry = entries.FormatUpgraded(entries.FORMAT_VERSION, time_ms)
            self._upgrade_index = self._ledger.propose(entry)

    def _pause_earlier_job(self, job: Job, run: _JobRun, time_ms: int) -> None:
        """Planners and nodes differ between releases, so only the job's own can continue it."""
        if self._upgrade_index or self._peers.list_running_outdated_operators():
            return
        if reason := self._find_failure(job, run):
            run.pipeline.propose_entry(entries.JobFailed(job.job_id, reason, time_ms))
        elif job.spent_rho_units and job.reason != (reason := describe_upgrade_pause(job)):
            run.pipeline.propose_entry(entries.JobPaused(job.job_id, reason, time_ms))

    def _find_failure(self, job: Job, run: _JobRun) -> str:
        """Return why the job cannot continue, or an empty string."""
        state = self._ledger.state
        if run.pipeline.invalid_message:
            return f"the ledger rejected the search's entry: {run.pipeline.invalid_message}"
        timeout_ms = state.jobs.limits.pause_timeout_ms
        if self._has_pause_expired(job, run, timeout_ms):
            return f"expired after waiting for {timeout_ms / 3_600_000:.3g} h: {job.reason}"
        return ""

    def _has_pause_expired(self, job: Job, run: _JobRun, timeout_ms: int) -> bool:
        """Expiry loses what a job has spent, so neither one clock nor an outage may cause it."""
        now_ms = self._ledger.now_ms
        if job.paused_at_ms is None:
            run.unpaused_ms = now_ms
            return False
        is_in_flight = job.query and not job.is_legacy
        if is_in_flight or now_ms < run.unpaused_ms + min(timeout_ms, _EXPIRY_GRACE_MS):
            return False
        time_ms = self._peers.compute_time_ms(prefers_earlier=True)
        if time_ms is not None and time_ms < job.paused_at_ms:
            return now_ms > run.unpaused_ms + timeout_ms  # The clocks were ahead at the pause.
        return time_ms is not None and time_ms > job.paused_at_ms + timeout_ms


def _describe_hold(job: Job) -> str:
    reason = f"run `choiceledger job continue {get_chosen_id(job.job_id)}`"
    if job.requires_manual_resume:
        reason = (
            "the ledger was restored from a backup or an old disk, which may lack later "
            f"revocations and charges; once the administrator has checked that, {reason}"
        )
    if job.deficit_rho_units:
        rho_units = job.spent_rho_units + job.remaining_rho_units + job.deficit_rho_units
        epsilon = convert_rho_units_to_epsilon(rho_units, job.submission.delta)
        reason += (
            " to repeat a paid query that a fault has made void, which raises the job's epsilon "
            f"to at most {epsilon:.3g}"
        )
    return reason
