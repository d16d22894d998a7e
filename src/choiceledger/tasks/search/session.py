"""Issues a search's queries, and tracks its budget and the ledger's incumbent."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

import msgspec
import numpy as np

from choiceledger.estimation.planner import FitPlanner
from choiceledger.estimation.reuse import name_record
from choiceledger.estimation.session import Procedure
from choiceledger.estimation.task import FitTask
from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.queries.blocks import Release, compute_sum_noise, count_words, decode_blocks
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import (
    JobContext,
    Move,
    QueryPlan,
    StepResult,
    count_filled_iterations,
)
from choiceledger.queries.step_rule import decide_step
from choiceledger.tasks.handlers import create_stationary_plan
from choiceledger.tasks.search.base_fits import BaseFit, create_base_fit
from choiceledger.tasks.search.catalog import MAX_VARIANT_COUNT
from choiceledger.tasks.search.members import FittedPoint
from choiceledger.tasks.search.statistics import (
    AdditionQuery,
    FitQuery,
    MoveQuery,
    RankingQuery,
    SearchStatistic,
    Subspace,
    decode_statistic,
    encode_statistic,
    restore_fit_plan,
)


@dataclass
class SearchSession:
    """Costs are in rho units.

    Attributes:
        incumbent: the ledger's. It holds the parameters of the latest ordinary fit, and zeros.
        follows_member: whether it holds those of the only member instead.
        independent_plans: the queries that will follow the current one, whatever its result.
        record: the latest one of an ordinary fit, from `name_record`.
        changed_count, eligible_count: those of the latest step.
    """

    context: JobContext
    incumbent: FloatArray
    follows_member: bool = False
    independent_plans: Sequence[QueryPlan] = ()
    record: bytes = b""
    step_count: int = 0
    changed_count: int = field(init=False)
    eligible_count: int = field(init=False)
    remaining_units: int = field(init=False)
    cohort_size: int = field(init=False)

    def __post_init__(self) -> None:
        self.remaining_units, self.cohort_size = self.context.rho_units, self.context.resident_count
        self.changed_count, self.eligible_count = self.context.base_changed_count, self.cohort_size

    @property
    def spent_units(self) -> int:
        return self.context.rho_units - self.remaining_units

    def compute_noise(self, rho_units: float) -> float:
        """Return the noise in a mean of vectors with a clip norm of 1."""
        return compute_sum_noise(self.context, rho_units) / self.cohort_size

    def compute_cost(self, clip_norm: float, noise: float) -> float:
        """Return the cost at which a mean of vectors with clip_norm has that noise."""
        return (clip_norm * self.compute_noise(1) / noise) ** 2

    def run_fit(
        self, task: FitTask, subspace: Subspace, rho_units: float, is_followed: bool = True
    ) -> Procedure[tuple[FittedPoint, BaseFit | None]]:
        """Run an ordinary fit within rho_units. With is_followed, the ledger decides its moves."""
        remaining_units = max(int(rho_units), 1)
        planner = FitPlanner(task, self.create_context(remaining_units), keeps_record=True)
        names = planner.session.model.parameter_names
        while True:
            plans = planner.propose_query(remaining_units), *planner.propose_independent_queries()
            result = yield from self.run_fit_query(plans, subspace, is_followed)
            remaining_units = min(remaining_units - result.plan.rho_units, self.remaining_units)
            remaining_units = max(remaining_units, 0)
            estimate = planner.record_result(replace(result, remaining_rho_units=remaining_units))
            values = result.plan.get_candidates()[result.accepted_index].astype(np.float64)
            if outcome := planner.session.outcome:
                # The ranking needs this of a partly converged fit too.
                statistics = {"log_likelihood_shortfall": outcome[1].optimality_gap}
                estimate = msgspec.structs.replace(
                    estimate, statistics=estimate.statistics | statistics
                )
            named_values = dict(zip(names, values.tolist(), strict=True))
            record = name_record(task.model_text, named_values, estimate)
            self.record = record or self.record
            if estimate.progress == 1:
                break
        estimate = msgspec.structs.replace(estimate, record=b"")
        root = FittedPoint(
            values,
            estimate,
            subspace.union_index,
            subspace.embedding @ values,
            planner.session.mean_weight,
            self.changed_count,
            outcome[1].active_fractions if outcome else np.ones(len(values)),
            record,
        )
        return root, create_base_fit(planner.session, estimate, subspace, self.changed_count)

    def create_context(self, rho_units: int) -> JobContext:
        """Return the context of an ordinary fit that begins now."""
        return replace(
            self.context,
            seed=self.context.seed + self.step_count,
            rho_units=rho_units,
            resident_count=self.eligible_count,
            base_changed_count=self.changed_count,
        )

    def run_fit_query(
        self, plans: Sequence[QueryPlan], subspace: Subspace, is_followed: bool
    ) -> Procedure[StepResult]:
        """Run the first of an ordinary fit's plans, and return the result as that fit expects."""
        plan, *others = (self._wrap_plan(item, subspace, is_followed) for item in plans)
        result, query = yield from self._run_plan(plan, others)
        assert isinstance(query, FitQuery)
        plan = restore_fit_plan(result.plan, query)
        if is_followed:
            return replace(result, plan=plan)
        accepted_index = decide_step(
            plan, self._get_sums(result), self.context.seed, self.step_count
        )
        return replace(result, plan=plan, accepted_index=accepted_index)

    @staticmethod
    def _get_sums(result: StepResult) -> list[int]:
        sums: list[int] = np.rint(QUANTIZED_NORM * result.sums).astype(np.int64).tolist()
        return sums

    def run_query(
        self, query: MoveQuery | RankingQuery | AdditionQuery, **fields: object
    ) -> Procedure[tuple[dict[str, Release], StepResult]]:
        """The costs of query's blocks are in rho units. fields replace those of its plan."""
        cost = math.ceil(sum(block.cost for block in query.blocks))
        statistic, word_count = encode_statistic(query), count_words(query.blocks)
        plan = create_stationary_plan(self.incumbent, statistic, word_count, cost)
        fields["iteration_count"] = count_filled_iterations(query.count_candidates())
        result, recorded = yield from self._run_plan(msgspec.structs.replace(plan, **fields))
        assert not isinstance(recorded, FitQuery)
        return decode_blocks(recorded.blocks, result), result

    def run_moves(
        self, query: MoveQuery, temperature: float, first_move: FloatArray
    ) -> Procedure[tuple[dict[str, Release], StepResult, list[bool]]]:
        """Also return whether the step rule accepts each member's move, whose gain is one word.

        first_move has the first member's own parameters.
        """
        if self.follows_member:
            candidates = np.array([self.incumbent, first_move], "<f4").tobytes()
            releases, result = yield from self.run_query(
                query, temperature=temperature, candidates=candidates, moves=(Move(1, 0, 1.0),)
            )
            return releases, result, [bool(result.accepted_index)]
        releases, result = yield from self.run_query(query, temperature=temperature)
        sums, seed = self._get_sums(result), self.context.seed
        return (
            releases,
            result,
            decide_member_moves(result.plan, query.member_indices, sums, seed, self.step_count),
        )

    def _run_plan(
        self, plan: QueryPlan, independent_plans: Sequence[QueryPlan] = ()
    ) -> Procedure[tuple[StepResult, SearchStatistic]]:
        """Ask plan again after any query that this planner would not have asked.

        Another leader may have asked that, if its rounding took another branch.
        """
        expected = decode_statistic(plan.statistic)
        while True:
            self.independent_plans = independent_plans
            result = yield plan
            self.incumbent = result.plan.get_candidates()[result.accepted_index].astype(np.float64)
            self.remaining_units, self.cohort_size = result.remaining_rho_units, result.cohort_size
            self.changed_count, self.step_count = result.changed_count, self.step_count + 1
            self.eligible_count = result.eligible_count
            if _is_same_query(recorded := decode_statistic(result.plan.statistic), expected):
                return result, recorded
            plan, independent_plans = self._replace_incumbent(plan), ()

    def _wrap_plan(self, plan: QueryPlan, subspace: Subspace, is_followed: bool) -> QueryPlan:
        if not is_followed:
            query = FitQuery(subspace, plan.candidates, plan.statistic, plan.moves)
            return msgspec.structs.replace(
                plan,
                candidates=self.incumbent.astype("<f4").tobytes(),
                parameter_count=len(self.incumbent),
                moves=(),
                statistic=encode_statistic(query),
            )
        candidates = plan.get_candidates()
        statistic = encode_statistic(FitQuery(subspace, candidates[0].tobytes(), plan.statistic))
        padded = np.pad(candidates, [(0, 0), (0, len(self.incumbent) - plan.parameter_count)])
        plan = msgspec.structs.replace(
            plan, candidates=padded.tobytes(), parameter_count=padded.shape[1], statistic=statistic
        )
        return self._replace_incumbent(plan)

    def _replace_incumbent(self, plan: QueryPlan) -> QueryPlan:
        incumbent = self.incumbent.astype("<f4").tobytes()
        candidates = incumbent + plan.candidates[len(incumbent) :]
        return msgspec.structs.replace(plan, candidates=candidates)


def decide_member_moves(
    plan: QueryPlan, member_indices: Sequence[int], sums: Sequence[int], seed: int, step: int
) -> list[bool]:
    """The first words of sums are the members' gains."""
    return [
        bool(
            decide_step(
                msgspec.structs.replace(plan, moves=(Move(1, word_index, 1.0),)),
                sums,
                seed,
                step * MAX_VARIANT_COUNT + member_index,
            )
        )
        for word_index, member_index in enumerate(member_indices)
    ]


def _is_same_query(recorded: object, expected: object) -> bool:
    """Return whether the two differ only by rounding. A fit checks its own statistic."""
    match expected:
        case _ if type(recorded) is not type(expected):
            return False
        case FitQuery(subspace):
            return isinstance(recorded, FitQuery) and _is_same_query(recorded.subspace, subspace)
        case msgspec.Struct() if isinstance(recorded, msgspec.Struct):
            return _is_same_query(*map(msgspec.structs.astuple, (recorded, expected)))
        case dict() if isinstance(recorded, dict):
            return _is_same_query(tuple(recorded.items()), tuple(expected.items()))
        case tuple() if isinstance(recorded, tuple):
            return len(recorded) == len(expected) and all(map(_is_same_query, recorded, expected))
        case np.ndarray() | float() if isinstance(recorded, np.ndarray | float):
            tolerance = 1e-6 * np.abs(expected).max(initial=0)
            is_same_shape = np.shape(recorded) == np.shape(expected)
            return is_same_shape and bool(np.all(np.abs(recorded - expected) <= tolerance))
    return recorded == expected
