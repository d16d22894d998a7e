"""Checks each seal against the job's outage rules, and each step's account of its residents."""

from collections import Counter
from dataclasses import dataclass, field

from pyroaring import BitMap

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import Step
from choiceledger.ledger.state import LedgerState
from tests.deterministic.consent_model import ConsentModel
from tests.deterministic.scheduler import require

ABSENCE_CAUSES = ("offline", "late", "unreachable")


@dataclass
class _Job:
    limit_percent: int
    excluded_names: set[str] = field(default_factory=set)


class OutageChecker:
    """No run lasts a week, so only the researcher removes a node from a job."""

    def __init__(self, reference: LedgerState, model: ConsentModel, counts: Counter[str]) -> None:
        self._reference, self._model, self._counts = reference, model, counts
        self._jobs: dict[str, _Job] = {}
        # By query index.
        self._limit_percents: dict[int, int] = {}
        self._cause_counts: dict[int, Counter[str]] = {}

    def record_entry(self, entry: entries.Entry, index: int) -> None:
        match entry:
            case entries.JobSubmitted():
                self._jobs.setdefault(entry.job_id, _Job(entry.outage_limits.limit_percent))
            case entries.OutageLimitsSet():
                job = self._jobs[entry.job_id]
                job.limit_percent = entry.limits.limit_percent
                job.excluded_names |= self._get_names(entry.excluded_node_indices)
            case entries.QueryOpened():
                self._limit_percents[index] = self._jobs[entry.job_id].limit_percent
            case entries.JobPaused() if entry.missing_node_indices:
                self._counts["outage_pauses"] += 1

    def remove_excluded(self, job_id: str, consenting: dict[int, int]) -> dict[int, int]:
        names, residents = self._jobs[job_id].excluded_names, self._model.residents
        return {
            row: each for row, each in consenting.items() if residents[row].node_name not in names
        }

    def check_seal(
        self, seal: entries.CohortSealed, eligible: set[int], cohort: BitMap
    ) -> dict[int, str]:
        """Return the cause of each absent resident."""
        node_causes = dict.fromkeys(self._get_names(seal.node_indices), "offline")
        node_causes |= dict.fromkeys(self._get_names(seal.late_node_indices), "late")
        causes = {
            row: node_causes.get(self._model.residents[row].node_name, "unreachable")
            for row in eligible.difference(cohort)
        }
        counts = self._cause_counts[seal.query_index] = Counter(causes.values())
        require(
            100 * counts["unreachable"] <= self._limit_percents[seal.query_index] * len(eligible),
            "P2: a query was sealed above its outage limit",
        )
        return causes

    def check_step(self, step: Step) -> None:
        expected = [self._cause_counts[step.opened_index][cause] for cause in ABSENCE_CAUSES]
        require(
            [step.offline_count, step.late_count, step.unreachable_count] == expected
            and step.cohort_size + sum(expected) == step.eligible_count,
            "P4: a step does not account for its absent residents",
        )

    def _get_names(self, node_indices: bytes) -> set[str]:
        indices = BitMap.deserialize(node_indices) if node_indices else ()
        return {self._reference.registry.nodes[index].name for index in indices}
