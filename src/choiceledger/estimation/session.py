"""Issues a fit's queries, and tracks its incumbent and its budget.

The estimator is written as generators that yield a query and are sent its result, so that it reads
as the sequential algorithm that it is.
"""

import copy
import math
from collections.abc import Callable, Generator, Iterable, Sequence
from dataclasses import dataclass, field, replace
from typing import TYPE_CHECKING, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.estimation.budget.precision import Precision, choose_precision
from choiceledger.estimation.measurement.candidates import derive_candidates, replace_candidates
from choiceledger.estimation.measurement.statistics import (
    FitStatistic,
    decode_statistic,
    encode_statistic,
)
from choiceledger.estimation.nonlinear.atlas import Atlas
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.structure import Model
from choiceledger.queries.blocks import Release, compute_sum_noise, count_words, decode_blocks
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import (
    JobContext,
    Move,
    QueryPlan,
    StepResult,
    count_candidates,
    count_filled_iterations,
)

if TYPE_CHECKING:
    from choiceledger.estimation.inference.estimate import Inference
    from choiceledger.estimation.reuse import FitRecord
    from choiceledger.estimation.search.scaling import Scales

_Result = TypeVar("_Result")
Procedure = Generator[QueryPlan, StepResult, _Result]
Outcome = tuple[dict[str, Release], StepResult]


@dataclass
class FitSession:
    """The state that every stage of a fit shares. Shares are fractions of context.rho_units.

    That is the fit's *budget*. It includes what a continued fit had spent. With target_precision it
    lies below the job's cap, and `set_budget` changes it.

    Attributes:
        incumbent: in reported units.
        remaining_step_count: how many more queries the job must make, if the researcher chose.
        has_derivatives: whether nodes differentiate, instead of evaluating the probes.
        is_first_start: whether the job had no steps yet, so that it began at the null model.
        is_resumed: whether the starts are the job's own earlier incumbent.
        is_searching: whether queries only steer, and so need not wait for slow nodes.
        atlas: maps model's parameters to the reported ones, if those have nonlinear terms.
        standard_errors: the latest that are known, for reads of a running job.
        independent_plans: the queries that will follow the current one, whatever its result.
        changed_share: the sum, over the steps, of the share of the residents who had changed.
        target_precision: the requested one, or None to spend the whole budget.
        spent_units: the cost of the steps so far, with those of a continued fit.
        available_units: what the ledger still lets the job spend.
        changed_count: that of the latest step.
        record: what a later job can continue from, once the estimation has begun.
        own_fraction: the part of the budget to which final_fraction refers, in a small extension.
        replicated_state: the budget and changed_share of the latest round with replicates.
        keeps_record: whether the result will hold record.
        outcome: what the committed estimate came from, for the members of a search.
    """

    model: Model
    context: JobContext
    incumbent: FloatArray
    remaining_step_count: float = math.inf
    has_derivatives: bool = False
    is_first_start: bool = True
    is_resumed: bool = False
    mean_weight: float = 1.0
    is_searching: bool = True
    atlas: Atlas | None = None
    standard_errors: tuple[float | None, ...] = ()
    independent_plans: Sequence[QueryPlan] = ()
    changed_share: float = 0.0
    outcome: "tuple[Scales, Inference] | None" = None
    record: "FitRecord | None" = None
    keeps_record: bool = False
    own_fraction: float = 1.0
    replicated_state: tuple[int, float] = 0, 0.0
    cohort_size: int = field(init=False)
    generator: np.random.Generator = field(init=False)
    target_precision: float | None = field(init=False, default=None)
    spent_units: int = field(init=False, default=0)
    available_units: int = field(init=False)
    changed_count: int = field(init=False)
    _sum_noise: float = field(init=False)

    def __post_init__(self) -> None:
        self.incumbent = self.round_parameters(self.incumbent)
        self.cohort_size = self.context.resident_count
        self.generator = np.random.default_rng(self.context.seed % 2**64)
        self.available_units = self.context.rho_units
        self.changed_count = self.context.base_changed_count
        # That of a query of one rho unit.
        self._sum_noise = compute_sum_noise(self.context, 1)

    def set_budget(self, rho_units: float) -> None:
        """Make rho_units the budget, as far as the cap allows. Shares then refer to it."""
        units = min(max(math.ceil(rho_units), self.spent_units + 1), self.cap_units)
        self.context = replace(self.context, rho_units=max(units, 1))

    def create_inner(
        self, model: Model, incumbent: FloatArray, atlas: Atlas | None
    ) -> "FitSession":
        """Return a session in other parameters that goes on from this one, for `run_converted`."""
        inner = copy.copy(self)
        inner.model, inner.atlas, inner.is_first_start = model, atlas, False
        inner.record, inner.keeps_record = None, False
        inner.incumbent = inner.round_parameters(incumbent)
        return inner

    @property
    def precision(self) -> Precision:
        return choose_precision(self.context.rho_units)

    @property
    def final_fraction(self) -> float:
        """The cost of the log-likelihood, which must also detect residents with large weights."""
        weighted_share = TUNING.weighted_final_fraction if self.model.weight_column else 0.0
        return self.own_fraction * max(self.precision.final_fraction, weighted_share)

    @property
    def cap_units(self) -> int:
        return self.spent_units + self.available_units

    @property
    def remaining_units(self) -> int:
        return max(min(self.context.rho_units, self.cap_units) - self.spent_units, 0)

    @property
    def remaining_fraction(self) -> float:
        return self.remaining_units / self.context.rho_units

    @property
    def spare_fraction(self) -> float:
        """What new measurements may cost. With a cap, that is as much again as was spent."""
        if not self.target_precision:
            return self.remaining_fraction
        units = min(self.spent_units, self.available_units)
        return max(units / self.context.rho_units, self.remaining_fraction)

    def claim_spare_fraction(self) -> None:
        if self.target_precision:
            self.set_budget(self.spent_units + self.spare_fraction * self.context.rho_units)

    @property
    def spent_fraction(self) -> float:
        return 1 - self.remaining_fraction

    @property
    def unit_noise(self) -> float:
        """The noise in a mean of vectors with a clip norm of 1, if it had the whole budget."""
        return self._sum_noise / math.sqrt(self.context.rho_units) / self.cohort_size

    def compute_budget_fraction(self, clip_norm: float, noise: float) -> float:
        """Return the share at which a mean of vectors with that clip_norm has that noise."""
        return (clip_norm * self.unit_noise / noise) ** 2

    def round_parameters(self, parameters: FloatArray) -> FloatArray:
        """Return the nearest values that a candidate can hold within the model's bounds."""
        lower, upper = self.model.lower_bounds, self.model.upper_bounds
        rounded = np.clip(parameters, lower, upper).astype(np.float32)
        rounded = np.where(rounded < lower, np.nextafter(rounded, np.float32(np.inf)), rounded)
        rounded = np.where(rounded > upper, np.nextafter(rounded, np.float32(-np.inf)), rounded)
        return rounded.astype(np.float64)

    def create_plan(
        self,
        statistic: FitStatistic,
        candidates: Iterable[FloatArray],
        moves: tuple[Move, ...] = (),
        temperature: float = 0.0,
    ) -> QueryPlan:
        """The costs of statistic's blocks are shares. candidates begin with the incumbent."""
        statistic = msgspec.structs.replace(statistic, mean_weight=self.mean_weight)
        share = sum(block.cost for block in statistic.blocks)
        rows = np.array(candidates, "<f4")
        count, probes = len(rows), statistic.probes
        listed_count = count
        if probes and probes.kind == "second_differences":
            listed_count = count_candidates(count_filled_iterations(2 + probes.size))
        return QueryPlan(
            candidates=rows[:listed_count].tobytes(),
            parameter_count=len(self.incumbent),
            moves=moves,
            temperature=float(temperature),
            statistic=encode_statistic(statistic),
            word_count=count_words(statistic.blocks),
            clip_norm=1.0,
            is_search=self.is_searching,
            iteration_count=count_filled_iterations(count),
            rho_units=max(1, int(share * self.context.rho_units)),
        )

    def run_query(
        self,
        statistic: FitStatistic,
        candidates: Iterable[FloatArray] = (),
        moves: tuple[Move, ...] = (),
        temperature: float = 0.0,
    ) -> Procedure[Outcome]:
        """Run one query, in which candidates follow the incumbent."""
        plan = self.create_plan(statistic, [self.incumbent, *candidates], moves, temperature)
        return (yield from self.run_plan(plan))

    def run_plans(self, plans: Sequence[QueryPlan]) -> Procedure[list[Outcome]]:
        """Run queries without moves, which may be in flight together."""
        outcomes = []
        for index, plan in enumerate(plans):
            outcomes.append((yield from self.run_plan(plan, plans[index + 1 :])))
        return outcomes

    def run_plan(
        self, plan: QueryPlan, independent_plans: Sequence[QueryPlan] = ()
    ) -> Procedure[Outcome]:
        self.independent_plans = independent_plans
        result = yield plan
        self.incumbent = result.plan.get_candidates()[result.accepted_index].astype(np.float64)
        self.cohort_size = result.cohort_size
        self.changed_share += (result.changed_count - self.changed_count) / result.eligible_count
        self.changed_count = result.changed_count
        self.spent_units += result.plan.rho_units
        self.available_units = result.remaining_rho_units
        self._sum_noise = result.noise_stddev * math.sqrt(result.plan.rho_units)
        self.remaining_step_count -= 1
        return decode_blocks(decode_statistic(result.plan.statistic).blocks, result), result

    def run_subspace(
        self,
        procedure: Procedure[_Result],
        inner: "FitSession",
        is_free: NDArray[np.bool],
        held_values: FloatArray,
    ) -> Procedure[_Result]:
        """Run a procedure of inner, which has only the parameters that is_free flags."""

        def expand_plan(plan: QueryPlan) -> QueryPlan:
            points, statistic = derive_candidates(plan), decode_statistic(plan.statistic)
            candidates = np.tile(held_values, (len(points), 1))
            candidates[:, is_free], candidates[0] = points, self.incumbent
            indices = np.flatnonzero(is_free)[list(statistic.coordinates.indices)]
            coordinates = replace(statistic.coordinates, indices=tuple(indices.tolist()))
            statistic = msgspec.structs.replace(statistic, coordinates=coordinates)
            return replace_candidates(plan, candidates, statistic)

        return self.run_converted(procedure, inner, expand_plan, lambda values: values[is_free])

    def run_converted(
        self,
        procedure: Procedure[_Result],
        inner: "FitSession",
        convert_plan: Callable[[QueryPlan], QueryPlan],
        restore_candidate: Callable[[FloatArray], FloatArray],
    ) -> Procedure[_Result]:
        """Run a procedure of inner, whose parameters convert_plan maps to this session's."""
        plan = next(procedure)
        while True:
            self.context = inner.context
            converted = convert_plan(plan)
            others = [*map(convert_plan, inner.independent_plans)]
            _, result = yield from self.run_plan(converted, others)
            candidates = plan.get_candidates().copy()
            if plan.moves and result.plan.candidates != converted.candidates:
                # Another leader rounded the move differently.
                candidates[1] = restore_candidate(result.plan.get_candidates()[1].astype(float))
            plan = msgspec.structs.replace(
                plan, candidates=candidates.tobytes(), rho_units=result.plan.rho_units
            )
            try:
                plan = procedure.send(replace(result, plan=plan))
            except StopIteration as stop:
                outcome: _Result = stop.value
                return outcome
