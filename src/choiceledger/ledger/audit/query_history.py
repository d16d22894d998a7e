"""One job's sealed queries, read from the replay of an export."""

import msgspec

from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger import entries
from choiceledger.ledger.audit.verifier import ProgressCallback, Replay, get_incumbent
from choiceledger.ledger.jobs.records import Job
from choiceledger.ledger.state import LedgerState
from choiceledger.queries.records import CANDIDATE_COUNT


class QueryRecord(msgspec.Struct):
    """A sealed query. The fields from step to parameters are None if it gave no step.

    Attributes:
        offline_count: the eligible residents who are absent from a node that answered.
        late_count: the eligible residents on nodes that the seal did not wait for.
        unreachable_count: those on the remaining nodes.
        rho_units: the cost to each member of the cohort.
        minimum_charge_rho_units: the least that a member of any of the job's cohorts pays in all.
        iteration_count: the iterations that shared the query, and its incumbent.
        candidate_count: those of each iteration.
        move_count: the candidates that the step rule may accept. The others are probes.
        accepted: whether a candidate replaced the incumbent.
        parameters: the incumbent after the step.
        diary_version: as in the job's status, when the query was sealed.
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
    iteration_count: int
    candidate_count: int
    move_count: int
    temperature: float
    step: int | None = None
    committed_index: int | None = None
    accepted: bool | None = None
    accepted_index: int | None = None
    parameters: dict[str, float] | None = None
    diary_version: int | None = None
    included: bool | msgspec.UnsetType = msgspec.UNSET


class _ResidentFinder:
    """Finds the rows with one identifier. Two nodes may use the same one for different people."""

    def __init__(self, state: LedgerState, resident_id: str, node_name: str | None) -> None:
        self._state = state
        self._resident_id = resident_id
        self._node_name = node_name
        self._searched_row_count = 0
        # By row, every node that has held the resident. The last one is the present node.
        self.node_names: dict[int, list[str]] = {}

    def update_rows(self) -> None:
        """Call this after every entry that can enrol or move a resident."""
        consent = self._state.consent
        for row in (*self.node_names, *range(self._searched_row_count, len(consent))):
            if consent.resident_ids[row] == self._resident_id:
                names = self.node_names.setdefault(row, [])
                name = self._state.registry.nodes[consent["node_index"][row]].name
                if name not in names:
                    names.append(name)
        self._searched_row_count = len(consent)

    def select_row(self) -> int:
        """Return the one row that matches, or raise ChoiceLedgerError."""
        rows = [row for row, names in self.node_names.items() if self._node_name in (None, *names)]
        if not rows:
            location = f" on node {self._node_name!r}" if self._node_name else ""
            raise ChoiceLedgerError(f"unknown resident {self._resident_id!r}{location}")
        if len(rows) > 1:
            node_names = ", ".join(self.node_names[row][-1] for row in rows)
            raise ChoiceLedgerError(
                f"resident {self._resident_id!r} is enrolled on nodes {node_names}; "
                "name one of them"
            )
        return rows[0]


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
    included_rows: dict[int, set[int]] = {}
    for entry in replay.apply_entries(report_progress):
        if finder and isinstance(entry, entries.NodeSigned):
            finder.update_rows()
        job = state.jobs.find_job(job_id)
        if job is None:
            continue
        match entry:
            case entries.CohortSealed() if job.query and job.query.index == entry.query_index:
                records[entry.query_index] = _describe_seal(job, state.applied_index)
                if finder:
                    included_rows[entry.query_index] = {
                        row
                        for row in finder.node_names
                        if row < len(job.cohort) and job.cohort[row]
                    }
            case entries.StepCommitted() if entry.query_index in records:
                record = records[entry.query_index]
                record.step, record.committed_index = len(job.steps), state.applied_index
                record.accepted_index = entry.accepted_index
                record.accepted = entry.accepted_index != 0
                record.parameters = get_incumbent(job)
    state.jobs.get_job(job_id)
    if finder:
        row = finder.select_row()
        for query_index, record in records.items():
            record.included = row in included_rows[query_index]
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
        iteration_count=plan.iteration_count,
        candidate_count=min(len(plan.get_candidates()), CANDIDATE_COUNT),
        move_count=len(plan.moves),
        temperature=plan.temperature,
        diary_version=job.population.diary_version or None,
    )
