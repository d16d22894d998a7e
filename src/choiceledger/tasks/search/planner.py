"""A search from start to end, and its adapter to the operators' `Planner` protocol."""

import logging
import math
from collections.abc import Iterable
from dataclasses import dataclass

import msgspec
import numpy as np

from choiceledger.estimation.inference import diagnostics
from choiceledger.estimation.session import Procedure
from choiceledger.estimation.task import FitTask
from choiceledger.model.specification import parse_model
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate, JobContext, QueryPlan, StepResult
from choiceledger.tasks.search.differences import count_batches, fit_members
from choiceledger.tasks.search.members import MemberSearch
from choiceledger.tasks.search.ranking import FittedPoint, rank_members
from choiceledger.tasks.search.record import SearchTask
from choiceledger.tasks.search.results import MemberResult
from choiceledger.tasks.search.session import SearchSession
from choiceledger.tasks.search.statistics import Subspace
from choiceledger.tasks.search.unions import find_embedding

logger = logging.getLogger(__name__)

# Of what the fits cost.
_RANKING_COST = 0.04
# Of a base fit's cost, for one batch of differences. Several cost the root of their number more.
_BATCH_COST = 0.3
_MAX_PROGRESS = 0.99
_NOT_FITTED = "not converged: {} (the search ended before this model was fitted; raise epsilon)"
_BASE_FAILED = "not converged: {} (the fit of its base model gave no standard errors: "


@dataclass(frozen=True)
class _Group:
    """An ordinary fit, and the members that are restrictions of its model.

    Attributes:
        own_index: the member whose model that is, if there is no other.
    """

    task: FitTask
    subspace: Subspace
    member_indices: list[int]
    own_index: int | None = None

    @property
    def cost(self) -> float:
        """In ordinary fits."""
        size = self.subspace.embedding.shape[1]
        return 1 + _BATCH_COST * math.sqrt(count_batches(len(self.member_indices), size))


class SearchPlanner:
    """Drives the search with the recorded results."""

    def __init__(self, task: SearchTask, context: JobContext, parameter_count: int) -> None:
        self._task, self._members = task, task.list_members()
        self._models = [parse_model(member.model_text) for member in self._members]
        self._session = SearchSession(context, np.zeros(parameter_count))
        self._fits: dict[int, FittedPoint] = {}
        self._results: dict[int, MemberResult] = {}
        self._progress = 0.0
        self._procedure = self._run_search()
        self._plan = next(self._procedure)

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
        # The steps' number is unknown, so each takes a fixed part of the way to the next members.
        done = len(self._fits) / len(self._members)
        self._progress = max(self._progress + (1 - self._progress) / 200, min(done, _MAX_PROGRESS))
        return Estimate(min(self._progress, _MAX_PROGRESS))

    def _run_search(self) -> Procedure[None]:
        session, groups = self._session, []
        for union_index, union in enumerate(self._task.unions):
            indices = [i for i, x in enumerate(self._members) if x.union_index == union_index]
            model = parse_model(union.model_text)
            if len(indices) == 1 or model.nonlinear_names:
                groups += [self._create_own_group(index) for index in indices]
            else:
                subspace = Subspace(union_index, np.eye(len(model.parameters)))
                groups.append(_Group(union, subspace, indices))
        while groups:
            budget = session.remaining_units - _RANKING_COST * session.context.rho_units / 2
            budget = max(budget / (1 + _RANKING_COST / 2), session.remaining_units / 2)
            budget *= groups[0].cost / sum(group.cost for group in groups)
            distant_indices = yield from self._fit_group(groups.pop(0), budget)
            groups += self._regroup_members(distant_indices)
        indices = [index for index, fit in sorted(self._fits.items()) if _is_usable(fit.estimate)]
        if indices:
            cost = min(session.remaining_units, 2 * _RANKING_COST * session.spent_units)
            fits = [self._fits[index] for index in indices]
            estimates, ranks = yield from rank_members(session, fits, cost)
            for index, fit, estimate, rank in zip(indices, fits, estimates, ranks, strict=True):
                self._results[index] = MemberResult(tuple(fit.values.tolist()), estimate, rank)

    def _fit_group(self, group: _Group, rho_units: float) -> Procedure[list[int]]:
        """Return the members that are too distant for the group's base."""
        session, subspace = self._session, group.subspace
        floor_units = session.remaining_units - rho_units
        values, estimate, base, mean_weight = yield from session.run_fit(
            group.task, subspace, rho_units / group.cost
        )
        union_values = subspace.embedding @ values
        root = FittedPoint(values, estimate, subspace.union_index, union_values, mean_weight)
        if group.own_index is not None:
            self._fits[group.own_index] = root
        if base is None:
            template = f"{_BASE_FAILED}{'; '.join(estimate.warnings)})"
            for index in group.member_indices:
                failure = diagnostics.create_failed_estimate(self._models[index], template)
                self._results[index] = MemberResult((), failure)
        if base is None or not group.member_indices:
            return []
        searches = [
            MemberSearch(index, self._models[index], base, self._embed_member(base.model, index))
            for index in group.member_indices
        ]
        rho_units = session.remaining_units - floor_units
        for search in (yield from fit_members(session, searches, rho_units)):
            self._fits[search.index] = FittedPoint(
                search.coordinates.convert_to_parameters(search.incumbent),
                search.create_estimate(session.context.resident_count),
                subspace.union_index,
                subspace.embedding @ search.convert_to_base(search.incumbent),
                mean_weight,
                search,
                root,
            )
        return [index for index in group.member_indices if index not in self._fits]

    def _regroup_members(self, indices: list[int]) -> list[_Group]:
        """Make the largest of the members a base for its restrictions, until none is left."""
        groups = []
        indices = sorted(indices, key=lambda index: -len(self._models[index].parameters))
        while indices:
            first, *indices = indices
            model = self._models[first]
            groups.append(group := self._create_own_group(first))
            group.member_indices.extend(
                index for index in indices if find_embedding(model, self._models[index]) is not None
            )
            indices = [index for index in indices if index not in group.member_indices]
        return groups

    def _create_own_group(self, index: int) -> _Group:
        member = self._members[index]
        union = parse_model(self._task.unions[member.union_index].model_text)
        subspace = Subspace(member.union_index, self._embed_member(union, index))
        return _Group(self._task.create_member_task(member), subspace, [], index)

    def _embed_member(self, model: Model, index: int) -> FloatArray:
        embedding = find_embedding(model, self._models[index])
        assert embedding is not None, f"member {index} is no restriction of its base"
        return embedding

    def _create_estimate(self, *warnings: str) -> Estimate:
        results = []
        for index, model in enumerate(self._models):
            result = MemberResult((), diagnostics.create_failed_estimate(model, _NOT_FITTED))
            if fit := self._fits.get(index):
                result = MemberResult(tuple(fit.values.tolist()), fit.estimate)
            results.append(self._results.get(index, result))
        failed_count = sum(not result.estimate.converged for result in results)
        if failed_count:
            warnings += (f"{failed_count} of {len(results)} models did not converge",)
        return Estimate(
            1.0, not warnings, warnings=warnings, members=msgspec.msgpack.encode(results)
        )


def _is_usable(estimate: Estimate) -> bool:
    return any(estimate.standard_errors)
