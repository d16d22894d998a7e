"""Who may take part in a job, and what it reserves from and charges to their allowances.

Invariant: a reservation only ever grows into allowance that is neither spent nor reserved, so
concurrent jobs cannot overspend, and only a lowered allowance ends a resident's funding. It always
covers the unsealed queries for which the resident is eligible, whatever has changed since.
"""

import functools
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from choiceledger.ledger.cohorts import create_bitmap, create_flags
from choiceledger.ledger.entries import MINIMUM_COHORT_SIZE
from choiceledger.ledger.jobs.populations import Exclusions, exclude_residents
from choiceledger.ledger.jobs.records import Job, Refusal
from choiceledger.ledger.nodes import NodeRegistry
from choiceledger.ledger.residents.consent import ConsentTable, DataUse, extend_column

# A job starts although other jobs hold this share of its residents, which costs it 0.5% in standard
# error. With no tolerance, one resident of a small allowance would make all jobs run in turn.
TOLERATED_LOSS_PERCENT = 1
# Several passes over one block of the columns find it in the CPU cache.
_BLOCK_ROW_COUNT = 2**14
# Above this share of rows, gathering them for a few forecasts costs more than one pass over all.
_DENSE_ROW_FRACTION = 1 / 32


@dataclass(frozen=True)
class CohortForecast:
    """The residents that a job would have. It reads no diary data.

    Attributes:
        consenting_count: those who consent, on nodes that hold the job's columns.
        funded_count: those of them whose unspent allowance covers the whole job.
        reserved_count: the funded residents whom other jobs' reservations make unavailable.
        unreachable_count: the funded residents whose node is not ready.
        missing_column_count: those who consent, but whose node lacks one of the job's columns.
    """

    consenting_count: int
    funded_count: int
    reserved_count: int
    unreachable_count: int
    missing_column_count: int
    noise_inflation: float
    compute_remaining: Callable[[], NDArray[np.int64]]

    @property
    def remaining_rho_units(self) -> NDArray[np.int64]:
        """Each consenting resident's unreserved allowance. Read it before the next entry."""
        return self.compute_remaining()

    @property
    def available_count(self) -> int:
        return self.funded_count - self.reserved_count

    @property
    def must_queue(self) -> bool:
        """Whether the job would lose too many residents to other jobs' reservations."""
        return (
            100 * self.reserved_count > TOLERATED_LOSS_PERCENT * self.funded_count
            or self.available_count < MINIMUM_COHORT_SIZE <= self.funded_count
        )


class Balances:
    """What jobs leave of each resident's allowance. It is valid until one of those changes."""

    def __init__(self, consent: ConsentTable, jobs: list[Job]) -> None:
        self._consent = consent
        self._jobs = jobs

    @functools.cached_property
    def unspent(self) -> NDArray[np.int64]:
        unspent: NDArray[np.int64] = self._consent["allowance"] - self._consent["spent"]
        return unspent

    @functools.cached_property
    def _unreserved(self) -> NDArray[np.int64]:
        unreserved = self.unspent.copy()
        for job in self._jobs:
            unreserved[: len(job.reserved)] -= job.reserved
        return unreserved

    def count_reserved(self, funded: NDArray[np.bool_], rho_units: int) -> int:
        """Count the funded residents whose unreserved allowance is below rho_units."""
        total_cost = rho_units + sum(map(_compute_max_reservation, self._jobs))
        is_scarce = funded & (self.unspent < total_cost)
        if _count(is_scarce) > _DENSE_ROW_FRACTION * len(funded):
            return _count(is_scarce & (self._unreserved < rho_units))
        return _count(self.compute_unreserved(np.flatnonzero(is_scarce)) < rho_units)

    def compute_unreserved(self, rows: NDArray[np.intp]) -> NDArray[np.int64]:
        """Return the allowance of the sorted rows, less spending and the jobs' reservations."""
        unreserved: NDArray[np.int64] = self._consent["allowance"][rows]
        unreserved -= self._consent["spent"][rows]
        for job in self._jobs:
            job_rows = rows[: np.searchsorted(rows, len(job.reserved))]
            unreserved[: len(job_rows)] -= job.reserved[job_rows]
        return unreserved


class Funding:
    def __init__(self, consent: ConsentTable, registry: NodeRegistry) -> None:
        self._consent = consent
        self._registry = registry

    def forecast_cohort(
        self,
        use: DataUse,
        rho_units: int,
        time_ms: int,
        balances: Balances,
        is_node_ready: NDArray[np.bool_] | None = None,
        base_job: Job | None = None,
    ) -> CohortForecast:
        """Without is_node_ready, every node is taken to be ready."""
        excluded_nodes = self._registry.find_unexpected_nodes(time_ms)
        consenting, exclusions = self._compute_consent(use, time_ms, excluded_nodes)
        if base_job:
            consenting &= create_flags(base_job.population.last_members, len(consenting))
        funded = consenting & (balances.unspent >= rho_units)
        node_count, unreachable_count = self._registry.counted_node_count, 0
        if is_node_ready is not None:
            node_count = _count(is_node_ready)
            unreachable_count = _count(funded & ~is_node_ready.take(self._consent["node_index"]))
        return CohortForecast(
            _count(consenting),
            _count(funded),
            balances.count_reserved(funded, rho_units),
            unreachable_count,
            exclusions.missing_column_count,
            max(1, node_count) / max(1, node_count - self._registry.collusion_bound),
            lambda: np.maximum(balances.compute_unreserved(np.flatnonzero(consenting)), 0),
        )

    def reserve_allowances(
        self, job: Job, time_ms: int, other_jobs: list[Job], query_rho_units: int
    ) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
        """Reserve job.reserved_rho_units. Return who consents, and who of them is funded.

        Recomputing this at every query follows consent and other jobs' releases. A
        resident must fund the job's unsealed queries as well as query_rho_units.
        """
        consenting, exclusions = self._compute_job_consent(job, time_ms)
        if job.rules.declares_moves:
            exclusions = self._count_nonmembers(job, consenting, exclusions)
        elif job.is_population_fixed:
            # Residents whose node has since gained the columns, or returned, are still left out.
            exclusions = exclusions._replace(
                missing_column_count=max(exclusions.missing_column_count, job.missing_column_count),
                unexpected_count=max(exclusions.unexpected_count, job.unexpected_count),
            )
        if not job.admits_residents:
            consenting &= extend_column(job.population.members, len(consenting))
        _, _, job.missing_column_count, job.unexpected_count = exclusions
        if job.rules.fixes_population:
            job.population.members = consenting
        job.consenting_count = _count(consenting)
        job.extend_columns(len(consenting))
        funded = consenting.copy()
        if job.rules.funds_whole_job:
            funded[np.asarray(job.refused.to_array(), np.intp)] = False  # A refusal is final.
        allowance, spent = self._consent["allowance"], self._consent["spent"]
        total_cost = sum(map(_compute_max_reservation, [job, *other_jobs]))
        reserved, is_scarce = np.empty_like(spent), np.empty_like(funded)
        for block in _iterate_blocks(len(funded)):
            charge = _compute_charge(job, job.reserved_rho_units, block)
            np.multiply(funded[block], charge, out=reserved[block])
            is_scarce[block] = allowance[block] - spent[block] < total_cost
        # Other jobs' columns are read only for the residents who cannot fund total_cost.
        rows = np.flatnonzero(funded & is_scarce)
        unreserved = Balances(self._consent, other_jobs).compute_unreserved(rows)
        needed_charge = _compute_charge(job, job.unsealed_rho_units + query_rho_units, rows)
        funded[rows] = unreserved >= needed_charge
        if job.rules.funds_whole_job:
            # The first charge needs the whole job to be funded.
            funded[rows] &= (job.charged[rows] > 0) | (unreserved >= reserved[rows])
            unreserved *= funded[rows]
        reserved[rows] = np.clip(unreserved, 0, reserved[rows])
        _cover_unsealed_queries(job, funded, reserved)
        job.reserved = reserved
        return consenting, funded

    def charge_cohort(self, job: Job, rho_units: int) -> None:
        """Charge the members of job.cohort for one query."""
        job.has_prepayments |= rho_units < job.minimum_charge_rho_units
        job.spent_rho_units += rho_units
        spent = self._consent["spent"][: len(job.cohort)]
        for block in _iterate_blocks(len(job.cohort)):
            cohort, reserved = job.cohort[block].astype(np.int64), job.reserved[block]
            charge = cohort * _compute_charge(job, rho_units, block)
            spent[block] += charge
            job.charged[block] += charge
            job.used[block] += cohort * rho_units if job.has_prepayments else charge
            reserved -= charge
            if job.rules.funds_whole_job:
                # What this query reserved from absent residents could make another job refuse them.
                remaining_charge = _compute_charge(job, job.reserved_rho_units, block)
                np.minimum(reserved, remaining_charge, out=reserved)

    def compute_affordable_budget(self, job: Job, other_jobs: list[Job], percent: int) -> int:
        """Return the most that job can still charge percent of its members who are not refused."""
        is_funded = (job.reserved > 0) | (job.charged > 0)
        members = create_bitmap(np.flatnonzero(job.population.members & is_funded)) - job.refused
        rows = np.asarray(members.to_array(), np.intp)
        unreserved = Balances(self._consent, other_jobs).compute_unreserved(rows)
        rank = len(rows) * (100 - percent) // 100
        return int(np.partition(unreserved, rank)[rank]) if len(rows) else 0

    def count_changes_since(self, base_job: Job, time_ms: int) -> int:
        """Return the changed_count of a job on base_job, if all its members could still pay."""
        excluded_nodes = self._registry.find_unexpected_nodes(time_ms)
        eligible, _ = self._compute_consent(base_job.use, time_ms, excluded_nodes)
        population, nodes = base_job.population, self._consent["node_index"]
        eligible &= create_flags(population.last_members, len(eligible))
        return population.count_later_changes(eligible, nodes, self._registry)

    def count_eligible_by_node(self, job: Job, time_ms: int | None = None) -> NDArray[np.intp]:
        """Count those who consent at time_ms and were funded at the last reservation, or may join.

        time_ms defaults to that of the job's latest step.
        """
        time_ms = job.updated_at_ms if time_ms is None else time_ms
        consenting, _ = self._compute_job_consent(job, time_ms)
        is_funded = (job.reserved > 0) | (job.charged[: len(job.reserved)] > 0)
        eligible = consenting & extend_column(is_funded, len(consenting))
        is_member = extend_column(job.population.members, len(consenting))
        if not job.admits_residents:
            eligible &= is_member
        elif job.rules.fixes_population:
            can_pay = Balances(self._consent, []).unspent >= _compute_remaining_cost(job)
            eligible |= consenting & ~is_member & can_pay
        eligible[np.asarray(job.refused.to_array(), np.intp)] = False
        resident_nodes = self._consent["node_index"]
        return np.bincount(resident_nodes[eligible], minlength=len(self._registry.nodes))

    def _count_nonmembers(
        self, job: Job, consenting: NDArray[np.bool_], exclusions: Exclusions
    ) -> Exclusions:
        """Add those who could be asked by now to the counts, so that everyone is in exactly one."""
        population = job.population
        population.erased_count, population.retired_count, _, _ = exclusions
        if not job.is_population_fixed:
            availability = self._registry.get_node_availability(job.use.column_names)
            population.columnless_nodes = create_bitmap(np.flatnonzero(availability))
        if job.admits_residents:
            return exclusions
        rows = np.flatnonzero(consenting & ~extend_column(population.members, len(consenting)))
        count = _count(
            np.isin(self._consent["node_index"][rows], list(population.columnless_nodes))
        )
        population.joined_count = len(rows) - count
        return exclusions._replace(missing_column_count=exclusions.missing_column_count + count)

    def _compute_job_consent(self, job: Job, time_ms: int) -> tuple[NDArray[np.bool_], Exclusions]:
        retaining_nodes = job.population.retained_counters if job.is_population_fixed else ()
        return self._compute_consent(job.use, time_ms, job.excluded_nodes, retaining_nodes)

    def _compute_consent(
        self,
        use: DataUse,
        time_ms: int,
        excluded_nodes: BitMap,
        retaining_nodes: Collection[int] = (),
    ) -> tuple[NDArray[np.bool_], Exclusions]:
        """Return who consents and can be asked, and counts of the others who consent."""
        consenting, nodes = self._consent.compute_consent(use, time_ms), self._consent["node_index"]
        return consenting, exclude_residents(
            consenting, nodes, self._registry, use.column_names, excluded_nodes, retaining_nodes
        )


def record_refusals(job: Job, is_refused: NDArray[np.bool_], index: int) -> None:
    if newly_refused := create_bitmap(np.flatnonzero(is_refused)) - job.refused:
        job.refused |= newly_refused
        job.refusals.append((Refusal(index, _compute_remaining_cost(job)), newly_refused))


def _compute_remaining_cost(job: Job) -> int:
    """Return the most that the job may still charge any resident."""
    return max(job.reserved_rho_units, job.minimum_charge_rho_units)


def _compute_max_reservation(job: Job) -> int:
    """In format 1, a seal does not lower the reservations of absent residents."""
    return _compute_remaining_cost(job) if job.rules.funds_whole_job else job.submission.rho_units


def _cover_unsealed_queries(
    job: Job, funded: NDArray[np.bool_], reserved: NDArray[np.int64]
) -> None:
    """Keep in reserved what unsealed queries may charge the residents who are no longer funded."""
    if not job.unsealed_queries:
        return
    is_eligible = np.zeros_like(funded)
    for query in job.unsealed_queries:
        is_eligible[: len(query.eligible)] |= query.eligible
    if len(rows := np.flatnonzero(is_eligible & ~funded)):
        unsealed_charge = _compute_charge(job, job.unsealed_rho_units, rows)
        reserved[rows] = np.minimum(job.reserved[rows], unsealed_charge)


def _compute_charge(
    job: Job, rho_units: int, rows: NDArray[np.intp] | slice
) -> NDArray[np.int64] | np.int64:
    """Return what further queries of rho_units cost each resident, given the minimum charge."""
    if rho_units >= job.minimum_charge_rho_units and not job.has_prepayments:
        return np.int64(rho_units)
    charge = job.used[rows] + rho_units
    np.maximum(charge, job.minimum_charge_rho_units, out=charge)
    charge -= job.charged[rows]
    return charge


def _iterate_blocks(row_count: int) -> Iterator[slice]:
    for start in range(0, row_count, _BLOCK_ROW_COUNT):
        yield slice(start, start + _BLOCK_ROW_COUNT)


def _count(mask: NDArray[np.bool_]) -> int:
    return int(np.count_nonzero(mask))
