"""One job's sealed queries, read from the replay of an export."""

import msgspec

from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger import entries
from choiceledger.ledger.audit import ProgressCallback, Replay, get_incumbent
from choiceledger.ledger.jobs import Job
from choiceledger.ledger.state import LedgerState


class QueryRecord(msgspec.Struct):
    """A sealed query. The fields from step to parameters are None if it gave no step.

    Attributes:
        offline_count: the eligible residents who are absent from a node that answered.
        late_count: the eligible residents on nodes that the seal did not wait for.
        unreachable_count: those on the remaining nodes.
        rho_units: the cost to each member of the cohort.
        minimum_charge_rho_units: the least that a member of any of the job's cohorts pays in all.
        move_count: the candidates that the step rule may accept. The others are probes.
        accepted: whether a candidate replaced the incumbent.
        parameters: the incumbent after the step.
        included: whether the cohort includes the resident, if one was named.
    """

    opened_index: int
    sealed_index: int
    cohort_size: int
    eligible_count: int
    node_count: int
    offline_count: int
    late_count: int
    unreachable_count: int
    rho_units: int
    minimum_charge_rho_units: int
    candidate_count: int
    move_count: int
    temperature: float
    step: int | None = None
    committed_index: int | None = None
    accepted: bool | None = None
    accepted_index: int | None = None
    parameters: dict[str, float] | None = None
    included: bool | msgspec.UnsetType = msgspec.UNSET


class _ResidentFinder:
    """Finds the rows with one identifier. Two nodes may use the same one for different people."""

    def __init__(self, state: LedgerState, resident_id: str, node_name: str | None) -> None:
        self._state = state
        self._resident_id = resident_id
        self._node_name = node_name
        self._searched_row_count = 0
        self._rows_by_node: dict[str, int] = {}

    def find_rows(self) -> dict[str, int]:
        """Return the row of each match enrolled so far, by node name."""
        consent = self._state.consent
        for row in (*consent.moved_rows, *range(self._searched_row_count, len(consent))):
            is_known = row in self._rows_by_node.values()
            if consent.resident_ids[row] == self._resident_id and not is_known:
                node_name = self._state.registry.nodes[consent["node_index"][row]].name
                if self._node_name in (None, node_name):
                    self._rows_by_node[node_name] = row
        self._searched_row_count = len(consent)
        return self._rows_by_node

    def require_one_match(self) -> None:
        node_names = list(self.find_rows())
        if not node_names:
            location = f" on node {self._node_name!r}" if self._node_name else ""
            raise ChoiceLedgerError(f"unknown resident {self._resident_id!r}{location}")
        if len(node_names) > 1:
            raise ChoiceLedgerError(
                f"resident {self._resident_id!r} is enrolled on nodes {', '.join(node_names)}; "
                "name one of them"
            )


def list_queries(
    replay: Replay,
    job_id: str,
    resident_id: str | None = None,
    node_name: str | None = None,
    report_progress: ProgressCallback | None = None,
) -> list[QueryRecord]:
    """Replay the whole export, and return the job's sealed queries in order."""
    state = replay.state
    finder = None if resident_id is None else _ResidentFinder(state, resident_id, node_name)
    records: dict[int, QueryRecord] = {}
    for entry in replay.apply_entries(report_progress):
        job = state.jobs.find_job(job_id)
        if job is None:
            continue
        match entry:
            case entries.CohortSealed() if job.query and job.query.index == entry.query_index:
                record = records[entry.query_index] = _describe_seal(job, state.applied_index)
                if finder:
                    rows = finder.find_rows().values()
                    record.included = any(row < len(job.cohort) and job.cohort[row] for row in rows)
            case entries.StepCommitted() if entry.query_index in records:
                record = records[entry.query_index]
                record.step, record.committed_index = len(job.steps), state.applied_index
                record.accepted_index = entry.accepted_index
                record.accepted = entry.accepted_index != 0
                record.parameters = get_incumbent(job)
    state.jobs.get_job(job_id)
    if finder:
        finder.require_one_match()
    return list(records.values())


def _describe_seal(job: Job, sealed_index: int) -> QueryRecord:
    query = job.query
    assert query is not None and query.seal is not None
    plan = query.entry.plan
    return QueryRecord(
        opened_index=query.index,
        sealed_index=sealed_index,
        cohort_size=query.seal.cohort_size,
        eligible_count=query.eligible_count,
        node_count=len(query.seal.node_indices),
        offline_count=query.seal.offline_count,
        late_count=query.seal.late_count,
        unreachable_count=query.seal.unreachable_count,
        rho_units=plan.rho_units,
        minimum_charge_rho_units=job.minimum_charge_rho_units,
        candidate_count=len(plan.get_candidates()),
        move_count=len(plan.moves),
        temperature=plan.temperature,
    )
