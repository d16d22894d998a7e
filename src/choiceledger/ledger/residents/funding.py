"""Who may take part in a job, and what it reserves from and charges to their allowances.

Invariant: a reservation only ever grows into allowance that is neither spent nor reserved, so
concurrent jobs cannot overspend, and only a lowered allowance ends a resident's funding. It always
covers the unsealed queries for which the resident is eligible, whatever has changed since.
"""

import functools
import weakref
from collections.abc import Callable, Collection
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from choiceledger.ledger.cohorts import create_bitmap
from choiceledger.ledger.entries import MINIMUM_COHORT_SIZE
from choiceledger.ledger.jobs.absences import ABSENT_STATUSES, Status
from choiceledger.ledger.jobs.accounts import Field, Reservations
from choiceledger.ledger.jobs.populations import Exclusions, exclude_residents
from choiceledger.ledger.jobs.records import Job
from choiceledger.ledger.nodes import NodeRegistry
from choiceledger.ledger.residents.consent import ConsentTable, DataUse, extend_column

# A job starts although other jobs hold this share of its residents, which costs it 0.5% in standard
# error. With no tolerance, one resident of a small allowance would make all jobs run in turn.
TOLERATED_LOSS_PERCENT = 1
# Above this share of rows, gathering them for a few forecasts costs more than one pass over all.
_DENSE_ROW_FRACTION = 1 / 8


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
        self._jobs = [job for job in jobs if not job.is_queued]

    @functools.cached_property
    def _unreserved(self) -> NDArray[np.int64]:
        unreserved: NDArray[np.int64] = self._consent["allowance"] - self._consent["spent"]
        for job in self._jobs:
            job.reservations.subtract_amounts(job.accounts, unreserved)
        return unreserved

    def flag_short(self, flags: NDArray[np.bool_], rho_units: int) -> NDArray[np.bool_]:
        """Return those of flags whose unreserved allowance is below rho_units."""
        total = rho_units + sum(x.reservations.compute_maximum(x.accounts) for x in self._jobs)
        is_short = flags & self._consent.flag_low_balances(total)
        if self._jobs and _count(is_short) > _DENSE_ROW_FRACTION * len(flags):
            is_short &= self._unreserved < rho_units
        elif self._jobs:
            rows = np.flatnonzero(is_short)
            is_short[rows] = self.compute_unreserved(rows) < rho_units
        return is_short

    def compute_unreserved(self, rows: NDArray[np.intp]) -> NDArray[np.int64]:
        """Return the allowance of the sorted rows, less spending and the jobs' reservations."""
        if len(rows) > _DENSE_ROW_FRACTION * len(self._consent):
            return self._unreserved[rows]
        unreserved: NDArray[np.int64] = self._consent["allowance"][rows]
        unreserved -= self._consent["spent"][rows]
        for job in self._jobs if len(rows) else ():
            unreserved -= job.gather_reserved(rows)
        return unreserved


class Funding:
    """A resident's record counts the queries missed with one of counted_statuses."""

    counted_statuses: tuple[Status, ...] = ABSENT_STATUSES

    def __init__(self, consent: ConsentTable, registry: NodeRegistry) -> None:
        self._consent = consent
        self._registry = registry
        # By job, the consent table's lowering_count when it last reserved.
        self._lowering_counts = weakref.WeakKeyDictionary[Job, int]()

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
            consenting &= base_job.population.unpack_last_members(len(consenting))
        funded, is_short = consenting, balances.flag_short(consenting, rho_units)
        if is_short.any():
            funded = consenting & ~self._consent.flag_low_balances(rho_units)
        node_count, unreachable_count = self._registry.counted_node_count, 0
        if is_node_ready is not None:
            node_count = _count(is_node_ready)
            unreachable_count = _count(
                funded & self._consent.get_node_runs().expand_values(~is_node_ready)
            )
        return CohortForecast(
            _count(consenting),
            _count(funded),
            _count(funded & is_short),
            unreachable_count,
            exclusions.missing_column_count,
            max(1, node_count) / max(1, node_count - self._registry.collusion_bound),
            lambda: np.maximum(balances.compute_unreserved(np.flatnonzero(consenting)), 0),
        )

    def reserve_allowances(
        self, job: Job, time_ms: int, other_jobs: list[Job], query_rho_units: int
    ) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
        """Reserve job.reserved_rho_units. Return who consents, and who of them is funded.

        Recomputing this at every query follows consent and other jobs' releases. A resident must
        fund the job's unsealed queries as well as query_rho_units. Do not modify the results.
        """
        consenting = self._update_members(job, time_ms)
        job.extend_columns(len(consenting))
        accounts, balances = job.accounts, Balances(self._consent, other_jobs)
        is_full = self._exclude_refused(job, consenting)
        funded, rows = is_full, self._list_unchecked_rows(job, is_full, balances)
        amounts = np.zeros(0, np.int64)
        if len(rows):
            codes, unreserved = accounts.codes[rows], balances.compute_unreserved(rows)
            costs = accounts.compute_costs(job.reserved_rho_units)[codes]
            needed_rho_units = job.unsealed_rho_units + query_rho_units
            is_funded, unreserved = self._fund_residents(job, codes, unreserved, needed_rho_units)
            amounts, funded, is_full = np.clip(unreserved, 0, costs), is_full.copy(), is_full.copy()
            funded[rows], is_full[rows] = is_funded, is_funded & (amounts == costs)
            is_partial = ~is_full[rows] & (amounts > 0)
            rows, amounts = rows[is_partial], amounts[is_partial]
        rows, amounts = _cover_unsealed_queries(job, funded, rows, amounts)
        job.reservations = Reservations(job.reserved_rho_units, is_full, rows, amounts)
        self._lowering_counts[job] = self._consent.lowering_count
        return consenting, funded

    def charge_cohort(self, job: Job, statuses: NDArray[np.int8], rho_units: int) -> None:
        """Charge the included residents for one query, and count the others' absences."""
        accounts = job.accounts
        accounts.set_statuses(statuses)
        costs, cohort = accounts.compute_costs(rho_units), job.cohort
        is_full, rows = self._list_reservations(job)
        amounts = job.gather_reserved(rows) - cohort[rows] * costs[accounts.codes[rows]]
        # Giving the other codes an included one's cost spares corrections when all those agree.
        is_included = accounts.table[Field.STATUS] == Status.INCLUDED
        costs[~is_included] = costs[is_included.argmax()]
        spent = self._consent["spent"][: len(cohort)]
        accounts.add_values(spent, cohort, costs)
        accounts.record_query(rho_units, self.counted_statuses)
        job.spent_rho_units += rho_units
        amounts = self._limit_amounts(job, rows, amounts)
        job.reservations = Reservations(job.reserved_rho_units, is_full, rows, amounts)

    def limit_cost(self, job: Job, other_jobs: list[Job], cost: int, percent: int) -> int:
        """Return the part of cost that percent of the job's funded members can still pay."""
        row_count, balances = len(self._consent), Balances(self._consent, other_jobs)
        members = self._flag_funded(job) & extend_column(job.population.members, row_count)
        rank, is_short = (
            _count(members) * (100 - percent) // 100,
            balances.flag_short(members, cost),
        )
        if _count(is_short) <= rank:
            return cost * bool(members.any())
        unreserved = balances.compute_unreserved(np.flatnonzero(is_short))
        unreserved.partition(rank)
        return int(unreserved[rank])

    def count_eligible_by_node(self, job: Job, time_ms: int | None = None) -> NDArray[np.intp]:
        """Count those who consent at time_ms and were funded at the last reservation, or may join.

        time_ms defaults to that of the job's latest step.
        """
        time_ms = job.updated_at_ms if time_ms is None else time_ms
        consenting, _ = self._compute_job_consent(job, time_ms)
        eligible = consenting & self._flag_funded(job)
        if job.admits_residents:
            eligible |= self._flag_joiners(job, consenting)
        else:
            eligible &= extend_column(job.population.members, len(consenting))
        if job.refused:
            eligible &= ~extend_column(job.accounts.is_refused, len(eligible))
        return self._consent.get_node_runs().count_flags(eligible, len(self._registry.nodes))

    def count_changes_since(self, base_job: Job, time_ms: int) -> int:
        """Return the changed_count of a job on base_job, if all its members could still pay."""
        excluded_nodes = self._registry.find_unexpected_nodes(time_ms)
        eligible, _ = self._compute_consent(base_job.use, time_ms, excluded_nodes)
        population, nodes = base_job.population, self._consent.get_node_runs()
        eligible &= population.unpack_last_members(len(eligible))
        return population.count_later_changes(eligible, nodes, self._registry)

    def is_displaceable(self, job: Job) -> bool:
        """Return whether a new job may count on the allowance that job has reserved."""
        return job.is_idle

    def record_last_members(self, job: Job) -> None:
        """Keep the population of an ended job, for later jobs that name it as their base."""
        if job.steps:
            members = job.population.members & ~job.accounts.is_refused
            job.population.last_members = np.packbits(members).tobytes()

    def _update_members(self, job: Job, time_ms: int) -> NDArray[np.bool_]:
        """Return who consents and may take part, and count the others."""
        consenting, exclusions = self._compute_job_consent(job, time_ms)
        exclusions = self._count_nonmembers(job, consenting, exclusions)
        if not job.admits_residents:
            consenting &= extend_column(job.population.members, len(consenting))
        _, _, job.missing_column_count, job.unexpected_count = exclusions
        self._record_members(job, consenting)
        job.consenting_count = _count(consenting)
        return consenting

    def _record_members(self, job: Job, members: NDArray[np.bool_]) -> None:
        job.population.members = members

    def _exclude_refused(self, job: Job, consenting: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """A refusal is final."""
        return consenting > job.accounts.is_refused if job.refused else consenting

    def _fund_residents(
        self, job: Job, codes: NDArray[np.integer], unreserved: NDArray[np.int64], rho_units: int
    ) -> tuple[NDArray[np.bool_], NDArray[np.int64]]:
        """Return who can pay rho_units, and the allowance that the job may reserve from each."""
        accounts = job.accounts
        is_funded = unreserved >= accounts.compute_costs(rho_units)[codes]
        # The first charge needs the whole job to be funded.
        is_funded &= (accounts.table[Field.USED, codes] > 0) | (
            unreserved >= accounts.compute_costs(job.reserved_rho_units)[codes]
        )
        return is_funded, unreserved * is_funded

    def _list_reservations(self, job: Job) -> tuple[NDArray[np.bool_], NDArray[np.intp]]:
        """Return whose reservation is full after a charge, and the rows of the partial ones."""
        return job.reservations.is_full, job.reservations.partial_rows

    def _limit_amounts(
        self, job: Job, rows: NDArray[np.intp], amounts: NDArray[np.int64]
    ) -> NDArray[np.int64]:
        """What a query reserved from absent residents could make another job refuse them."""
        remaining_costs = job.accounts.compute_costs(job.reserved_rho_units)
        return np.minimum(amounts, remaining_costs.take(job.accounts.codes[rows]))

    def _flag_joiners(self, job: Job, consenting: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Return those who consent and are not members, but whose allowance would fund the job."""
        is_joiner: NDArray[np.bool_] = consenting & ~extend_column(
            job.population.members, len(consenting)
        )
        rows = np.flatnonzero(is_joiner)
        unspent = Balances(self._consent, []).compute_unreserved(rows)
        is_joiner[rows] = unspent >= _compute_remaining_cost(job)
        return is_joiner

    def _list_unchecked_rows(
        self, job: Job, flags: NDArray[np.bool_], balances: Balances
    ) -> NDArray[np.intp]:
        """Return those of flags who may be unable to reserve all of job.reserved_rho_units.

        By the invariant, a full reservation stays funded until it grows or an allowance drops.
        """
        earlier = job.reservations
        if (
            self._lowering_counts.get(job) == self._consent.lowering_count
            and 0 < job.reserved_rho_units <= earlier.rho_units
        ):
            return np.flatnonzero(flags > extend_column(earlier.is_full, len(flags)))
        return np.flatnonzero(balances.flag_short(flags, _compute_remaining_cost(job)))

    def _flag_funded(self, job: Job) -> NDArray[np.bool_]:
        """Return who has a reservation, and is not refused."""
        reservations, is_funded = job.reservations, np.zeros(len(self._consent), np.bool_)
        is_funded[: len(reservations.is_full)] = reservations.is_full
        is_funded[reservations.partial_rows] = True
        if job.refused:
            is_funded[: len(job.accounts.is_refused)] &= ~job.accounts.is_refused
        return is_funded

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
        rows = np.flatnonzero(consenting > extend_column(population.members, len(consenting)))
        nodes = self._consent["node_index"][rows]
        count = _count(np.isin(nodes, list(population.columnless_nodes))) if len(rows) else 0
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
        consenting, nodes = (
            self._consent.compute_consent(use, time_ms),
            self._consent.get_node_runs(),
        )
        return consenting, exclude_residents(
            consenting, nodes, self._registry, use.column_names, excluded_nodes, retaining_nodes
        )


def record_refusals(job: Job, is_refused: NDArray[np.bool_], index: int) -> None:
    if len(rows := np.flatnonzero(is_refused > job.accounts.is_refused)):
        job.refused |= create_bitmap(rows)
        job.accounts.record_refusals(rows, index, _compute_remaining_cost(job))


def _cover_unsealed_queries(
    job: Job, funded: NDArray[np.bool_], rows: NDArray[np.intp], amounts: NDArray[np.int64]
) -> tuple[NDArray[np.intp], NDArray[np.int64]]:
    """Add to partial reservations what unsealed queries may charge those no longer funded."""
    if not job.unsealed_queries:
        return rows, amounts
    is_eligible = functools.reduce(np.logical_or, (x.eligible for x in job.unsealed_queries))
    lost_rows = np.flatnonzero(is_eligible > funded)
    costs = job.accounts.compute_costs(job.unsealed_rho_units)[job.accounts.codes[lost_rows]]
    kept_amounts = np.minimum(job.gather_reserved(lost_rows), costs)
    rows, positions = np.unique(np.concatenate([lost_rows, rows]), return_index=True)
    return rows, np.concatenate([kept_amounts, amounts])[positions]


def _compute_remaining_cost(job: Job) -> int:
    """Return the most that the job may still charge any resident."""
    return max(job.reserved_rho_units, job.minimum_charge_rho_units)


def _count(mask: NDArray[np.bool_]) -> int:
    return int(np.count_nonzero(mask))
