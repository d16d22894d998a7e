"""A search from start to end, and its adapter to the operators' `Planner` protocol."""

import logging
import math
from abc import ABC, abstractmethod
from collections.abc import Iterable
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from choiceledger.estimation.budget.forecast import forecast_cost
from choiceledger.estimation.inference import diagnostics
from choiceledger.estimation.reuse import MAX_RECORD_BYTES, get_record_source
from choiceledger.estimation.session import Procedure
from choiceledger.estimation.task import FitTask
from choiceledger.model.specification import parse_model
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate, JobContext, QueryPlan, StepResult
from choiceledger.tasks.search.continuation import (
    continue_task,
    has_omitted_trips,
    is_worth_refitting,
    widen_for_changes,
)
from choiceledger.tasks.search.differences import choose_target_variance, count_batches, fit_members
from choiceledger.tasks.search.members import FittedPoint, MemberSearch
from choiceledger.tasks.search.ranking import rank_members
from choiceledger.tasks.search.record import SearchTask
from choiceledger.tasks.search.results import MemberRank, MemberResult
from choiceledger.tasks.search.session import SearchSession
from choiceledger.tasks.search.statistics import Subspace
from choiceledger.tasks.search.unions import find_embedding

logger = logging.getLogger(__name__)

# Of a base fit's cost, for one batch of differences. Several cost the root of their number more.
_BATCH_COST = 0.3
# The least, so that a batch detects about as few extreme residents as its base does.
MIN_BATCH_COST = 0.15
# A batch of fewer members spans fewer directions, and costs less.
_FULL_BATCH_SIZE = 8
# Of the fits' cost: what is reserved for the ranking, and the most that it spends.
_MIN_RANKING_COST, MAX_RANKING_COST = 0.04, 0.08
_MAX_PROGRESS = 0.99
# A checkpoint can have megabytes, so the spending grows by this factor before the next.
_CHECKPOINT_GROWTH = 1.2
_ESTIMAND = (
    "the differences between the models' maximum log-likelihoods on one cohort, with the influence "
    "of the most extreme residents capped"
)
_NOT_FITTED = "not converged: {} (the search ended before this model was fitted)"
_BASE_FAILED = "not converged: {} (the fit of its base model gave no standard errors: "


@dataclass(frozen=True)
class _Group:
    """An ordinary fit, and the members that are restrictions of its model.

    Attributes:
        own_index: the member whose model that is, if there is one.
        record: what the fit continues from, after a change of the population.
    """

    task: FitTask
    union_index: int
    member_indices: list[int]
    own_index: int | None = None
    record: bytes = b""

    @property
    def cost(self) -> float:
        """That of the whole group, over that of its ordinary fit."""
        size, count = len(parse_model(self.task.model_text).parameters), len(self.member_indices)
        batch_count = min(count_batches(count, size), count / _FULL_BATCH_SIZE)
        return 1 + _BATCH_COST * math.sqrt(batch_count)

    def create_task(self, precision: float | None) -> FitTask:
        """The ordinary fit gets its part of the noise that precision allows."""
        precision = precision and math.sqrt(1 + (precision**2 - 1) / self.cost)
        return continue_task(msgspec.structs.replace(self.task, precision=precision), self.record)


def _list_groups(task: SearchTask) -> list[_Group]:
    groups, members = [], task.list_members()
    for union_index, union in enumerate(task.unions):
        indices = [index for index, x in enumerate(members) if x.union_index == union_index]
        model = parse_model(union.model_text)
        if len(indices) > 1 and not (model.nonlinear_names or model.mixing == "discrete"):
            groups.append(_Group(union, union_index, indices))
        else:
            tasks = (task.create_member_task(members[index]) for index in indices)
            groups += [_Group(x, union_index, [], i) for i, x in zip(indices, tasks, strict=True)]
    return groups


def forecast_search_cost(task: SearchTask, context: JobContext) -> int:
    groups = _list_groups(task)
    units = sum(x.cost * forecast_cost(x.create_task(task.precision), context) for x in groups)
    return math.ceil(units * (1 + _MIN_RANKING_COST)) if task.precision else context.rho_units


class ProcedurePlanner(ABC):
    """Drives a procedure of a SearchSession with the recorded results."""

    def __init__(self, session: SearchSession, procedure: Procedure[None]) -> None:
        self._session, self._procedure = session, procedure
        self._plan, self._progress, self._checkpoint_units = next(procedure), 0.0, 0

    def propose_query(self, remaining_rho_units: int) -> QueryPlan:
        rho_units = min(self._plan.rho_units, remaining_rho_units)
        return msgspec.structs.replace(self._plan, rho_units=rho_units)

    def propose_independent_queries(self) -> Iterable[QueryPlan]:
        return self._session.independent_plans

    def record_result(self, result: StepResult) -> Estimate:
        try:
            with np.errstate(all="raise", under="ignore"):
                self._plan = self._procedure.send(result)
        except StopIteration:
            return self._create_estimate()
        except (ArithmeticError, np.linalg.LinAlgError) as error:
            # The members that are already fitted are paid for, so they are still reported.
            logger.exception(
                "The search met a numerical error at step %d", self._session.step_count
            )
            warning = f"stopped by a numerical error, which the operators' logs show: {error}"
            return self._create_estimate(warning)
        if result.remaining_rho_units == 0:
            return self._create_estimate("the budget ran out before the ranking; raise epsilon")
        self._progress = min(self._advance_progress(self._progress), _MAX_PROGRESS)
        session = self._session
        if not session.record or session.spent_units < _CHECKPOINT_GROWTH * self._checkpoint_units:
            return Estimate(self._progress)
        self._checkpoint_units = session.spent_units
        return self._create_checkpoint(self._progress)

    @abstractmethod
    def _create_checkpoint(self, progress: float) -> Estimate:
        """Return an estimate with what the job should keep if it is cancelled or fails."""

    @abstractmethod
    def _advance_progress(self, progress: float) -> float: ...

    @abstractmethod
    def _create_estimate(self, *warnings: str) -> Estimate:
        """Return the last estimate. warnings say why the procedure was cut short, if it was."""


class SearchPlanner(ProcedurePlanner):
    def __init__(self, task: SearchTask, context: JobContext, parameter_count: int) -> None:
        self._task, self._members = task, task.list_members()
        self._models = [parse_model(member.model_text) for member in self._members]
        self._fits: dict[int, FittedPoint] = {}
        self._failures: dict[int, Estimate] = {}
        self._ranks: dict[int, tuple[Estimate, MemberRank]] = {}
        self._records: dict[int, bytes] = {}
        self._group_indices: list[int] = []
        self._fitted_groups: list[tuple[_Group, FittedPoint, int]] = []
        super().__init__(SearchSession(context, np.zeros(parameter_count)), self._run_search())

    def _advance_progress(self, progress: float) -> float:
        """The number of steps is unknown, so each goes a fixed part of the way to the end."""
        return max(progress + (1 - progress) / 200, len(self._fits) / len(self._members))

    def _run_search(self) -> Procedure[None]:
        """Fit all groups, and once more those that a change of the population has outdated."""
        yield from self._fit_groups(_list_groups(self._task))
        session, total_units = self._session, sum(units for _, _, units in self._fitted_groups)
        if groups := [
            replace(group, record=root.record)
            for group, root, _ in self._fitted_groups
            if is_worth_refitting(session, root, session.remaining_units / total_units)
        ]:
            yield from self._fit_groups(groups)

    def _fit_groups(self, groups: list[_Group]) -> Procedure[None]:
        """Then rank all members."""
        session = self._session
        reserved_units = _MIN_RANKING_COST / (1 + _MIN_RANKING_COST) * session.remaining_units
        while groups:
            budget = max(session.remaining_units - reserved_units, session.remaining_units / 2)
            budget *= groups[0].cost / sum(group.cost for group in groups)
            groups += yield from self._fit_group(groups.pop(0), budget)
        indices = [index for index, fit in sorted(self._fits.items()) if _is_usable(fit.estimate)]
        if indices:
            cost = min(session.remaining_units, MAX_RANKING_COST * session.spent_units)
            fits = [self._fits[index] for index in indices]
            estimates, ranks = yield from rank_members(session, fits, cost)
            self._ranks = dict(zip(indices, zip(estimates, ranks, strict=True), strict=True))

    def _store_fit(self, index: int, fit: FittedPoint) -> None:
        """A second fit that fails leaves the first one."""
        earlier = self._fits.get(index)
        if not (earlier and earlier.estimate.converged > fit.estimate.converged):
            self._fits[index], self._ranks = fit, {}

    def _fit_group(self, group: _Group, rho_units: float) -> Procedure[list[_Group]]:
        """Return the groups of the members that are too distant for this one's base."""
        session, precision = self._session, self._task.precision
        first_units, floor_units = session.remaining_units, session.remaining_units - rho_units
        union = parse_model(self._task.unions[group.union_index].model_text)
        embedding = np.eye(len(union.parameters))
        if group.own_index is not None:
            embedding = self._embed_member(union, group.own_index)
        task, session.record = group.create_task(precision), group.record
        self._group_indices = [x for x in (*group.member_indices, group.own_index) if x is not None]
        root, base = yield from session.run_fit(
            task,
            Subspace(group.union_index, embedding),
            rho_units / group.cost,
        )
        base_units = first_units - session.remaining_units
        self._records |= dict.fromkeys(self._group_indices, root.record)
        self._fitted_groups.append((group, root, base_units))
        if group.own_index is not None:
            self._store_fit(group.own_index, root)
        if base is None:
            template = f"{_BASE_FAILED}{'; '.join(root.estimate.warnings)})"
            for index in group.member_indices:
                self._failures[index] = diagnostics.create_failed_estimate(
                    self._models[index], template
                )
        if base is None or not group.member_indices:
            return []
        searches = [
            MemberSearch(index, self._models[index], base, self._embed_member(base.model, index))
            for index in group.member_indices
        ]
        planned_fraction = ((precision or 1) / (task.precision or 1)) ** 2 - 1
        target_variance = choose_target_variance(base, precision, 2 / 3 * planned_fraction)
        yield from fit_members(
            session,
            searches,
            target_variance,
            MIN_BATCH_COST * base_units,
            session.remaining_units - floor_units,
            precision,
        )
        distant_indices = [x.index for x in searches if x.is_distant or not x.is_converged]
        groups = self._regroup_members(distant_indices, group.union_index)
        # A fit of its own must not be much noisier than the member is now.
        noise_fraction = np.trace(base.noise_covariance) / np.trace(base.covariance)
        needed_units = noise_fraction * base_units * sum(item.cost for item in groups)
        is_affordable = needed_units < session.remaining_units - floor_units
        for search in searches:
            if not (is_affordable and search.index in distant_indices):
                self._store_fit(search.index, search.create_point(root, precision))
        return groups if is_affordable else []

    def _regroup_members(self, indices: list[int], union_index: int) -> list[_Group]:
        """Make the largest of the members a base for its restrictions, until none is left."""
        groups, models = [], self._models
        indices = sorted(indices, key=lambda index: -len(models[index].parameters))
        while indices:
            first, *indices = indices
            others = [x for x in indices if find_embedding(models[first], models[x]) is not None]
            task = self._task.create_member_task(self._members[first])
            groups.append(_Group(task, union_index, others, first))
            indices = [index for index in indices if index not in others]
        return groups

    def _embed_member(self, model: Model, index: int) -> FloatArray:
        embedding = find_embedding(model, self._models[index])
        assert embedding is not None, f"member {index} is no restriction of its base"
        return embedding

    def _list_results(self) -> list[MemberResult]:
        """Each record is stored once, and all together within MAX_RECORD_BYTES."""
        results, record_indices = [], dict[bytes, int]()
        records = self._records | dict.fromkeys(self._group_indices, self._session.record)
        for index, model in enumerate(self._models):
            failure = diagnostics.create_failed_estimate(model, _NOT_FITTED)
            values: tuple[float, ...] = ()
            estimate, rank = self._failures.get(index, failure), None
            record = records.get(index, b"")
            if fit := self._fits.get(index):
                estimate, rank = self._ranks.get(index, (fit.estimate, None))
                estimate = widen_for_changes(self._session, fit, estimate)
                values, record = tuple(fit.values.tolist()), fit.record
            is_new = record not in record_indices and self._is_reusable(record)
            if is_new and sum(map(len, record_indices)) + len(record) <= MAX_RECORD_BYTES:
                estimate, record_indices[record] = (
                    msgspec.structs.replace(estimate, record=record),
                    index,
                )
            results.append(MemberResult(values, estimate, rank, record_indices.get(record, -1)))
        return results

    def _is_reusable(self, record: bytes) -> bool:
        """A later job reads only the base's columns, so it must be able to use the same trips."""
        if not record:
            return False
        source, unions = get_record_source(record), self._task.unions
        is_only_union = [source.model_text] == [union.model_text for union in unions]
        is_complete = source.estimate.progress == 1 and not has_omitted_trips(source.estimate)
        return is_only_union or is_complete or not any(union.can_omit_trips for union in unions)

    def _create_checkpoint(self, progress: float) -> Estimate:
        return Estimate(progress, members=msgspec.msgpack.encode(self._list_results()))

    def _create_estimate(self, *warnings: str) -> Estimate:
        results = self._list_results()
        failed_count = sum(not result.estimate.converged for result in results)
        if failed_count:
            warnings += (f"{failed_count} of {len(results)} models did not converge",)
        is_converged, precision = not warnings, self._task.precision
        is_imprecise = [any("not reached" in x for x in y.estimate.warnings) for y in results]
        if precision and any(is_imprecise):
            warnings += (
                f"{sum(is_imprecise)} of {len(results)} models missed the precision {precision:g}",
            )
        return Estimate(
            1.0,
            is_converged,
            warnings=warnings,
            members=msgspec.msgpack.encode(results),
            estimand=_ESTIMAND,
        )


def _is_usable(estimate: Estimate) -> bool:
    return any(estimate.standard_errors)
