"""Recomputes the Metropolis decisions that a search or a variant makes outside the ledger's rules.

The ledger has one incumbent for a job. The other members' incumbents, moves and gains are in the
recorded queries, so an auditor can follow each member from its start to its reported estimate.
"""

from collections.abc import Sequence

import msgspec
import numpy as np

from choiceledger.model.specification import parse_model
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate, QueryPlan
from choiceledger.queries.step_rule import decide_step
from choiceledger.tasks.search.record import SearchTask
from choiceledger.tasks.search.results import decode_results
from choiceledger.tasks.search.session import decide_member_moves
from choiceledger.tasks.search.statistics import (
    FitQuery,
    MoveQuery,
    decode_statistic,
    restore_fit_plan,
)
from choiceledger.tasks.search.unions import find_embedding


class MemberAudit:
    """Follows one job. A *deviation* is an incumbent or an estimate that no accepted move explains.

    A planner ignores a query that another leader rounded differently, so any earlier incumbent of a
    member is valid. A member starts anew after each ordinary fit.
    """

    def __init__(self, seed: int) -> None:
        self.decision_count = self.deviation_count = 0
        self._seed, self._step_count = seed, 0
        self._points: dict[int, list[FloatArray]] = {}
        self._started_indices: set[int] = set()
        self._fit_points: list[FloatArray] = []

    def check_step(self, plan: QueryPlan, sums: Sequence[int], step: int) -> None:
        try:
            query = decode_statistic(plan.statistic)
        except msgspec.DecodeError:
            return  # It is the query of an ordinary fit or an analysis.
        # The planner numbers only its own queries, without those that count usable residents.
        self._step_count += 1
        step = step if plan.moves else self._step_count
        if isinstance(query, FitQuery):
            self._started_indices.clear()
            plan = restore_fit_plan(plan, query)
            candidate = plan.get_candidates()[decide_step(plan, sums, self._seed, step)]
            self._fit_points.append(query.subspace.embedding @ candidate)
            self.decision_count += bool(query.moves)
        elif isinstance(query, MoveQuery) and not plan.moves:
            decisions = decide_member_moves(plan, query.member_indices, sums, self._seed, step)
            incumbents, moves = (
                x @ query.subspace.embedding.T for x in (query.incumbents, query.moves)
            )
            for index, incumbent, move, is_accepted in zip(
                query.member_indices, incumbents, moves, decisions, strict=True
            ):
                points = self._points.setdefault(index, [])
                self.deviation_count += index in self._started_indices and not _contains(
                    points, incumbent
                )
                points.append(move if is_accepted else incumbent)
                self._started_indices.add(index)
            self.decision_count += len(decisions)

    def check_result(self, task: SearchTask, estimate: Estimate) -> None:
        """A member without moves is at its start, which no decision has changed."""
        pairs = zip(task.list_members(), decode_results(estimate.members), strict=False)
        for index, (member, result) in enumerate(pairs):
            if result.values and index in self._points:
                union = parse_model(task.unions[member.union_index].model_text)
                embedding = find_embedding(union, parse_model(member.model_text))
                assert embedding is not None, f"member {index} is no restriction of its union"
                points = self._points[index] + self._fit_points
                self.deviation_count += not _contains(points, embedding @ result.values)


def _contains(points: Sequence[FloatArray], point: FloatArray) -> bool:
    """Leaders may differ by rounding."""
    return any(x.shape == point.shape and np.allclose(x, point, 1e-6, 1e-12) for x in points)
