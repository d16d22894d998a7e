"""Runs a `MemberAudit` for each search and variant of a ledger that is being replayed."""

from collections import Counter

import numpy as np

from choiceledger.ledger import entries
from choiceledger.ledger.state import LedgerState
from choiceledger.queries.records import get_task_kind
from choiceledger.tasks.registry import decode_task
from choiceledger.tasks.search.audit import MemberAudit
from choiceledger.tasks.search.record import SearchTask


class MemberAudits:
    """deviation_counts has the jobs in which a member left the path of its accepted moves."""

    def __init__(self) -> None:
        self.decision_count, self.deviation_counts = 0, Counter[str]()
        self._queries: dict[int, entries.QueryOpened] = {}
        self._audits: dict[str, MemberAudit] = {}

    def check_entry(self, state: LedgerState, entry: entries.Entry) -> None:
        if isinstance(entry, entries.QueryOpened):
            if get_task_kind(state.jobs.get_job(entry.job_id).submission.task) in ("fit", "search"):
                self._queries[state.applied_index] = entry
        elif isinstance(entry, entries.StepCommitted) and (
            query := self._queries.pop(entry.query_index, None)
        ):
            submission = state.jobs.get_job(query.job_id).submission
            audit = self._audits.setdefault(query.job_id, MemberAudit(submission.seed))
            sums = np.frombuffer(entry.sums, "<i8", query.plan.word_count).tolist()
            self.decision_count -= audit.decision_count
            audit.check_step(query.plan, sums, query.step)
            self.decision_count += audit.decision_count
            if entry.estimate.members and isinstance(
                task := decode_task(submission.task), SearchTask
            ):
                audit.check_result(task, entry.estimate)
            if audit.deviation_count:
                self.deviation_counts[query.job_id] = audit.deviation_count
            if entry.estimate.progress >= 1:
                del self._audits[query.job_id]
