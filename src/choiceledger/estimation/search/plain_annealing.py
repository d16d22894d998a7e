"""Plain annealing: random moves and no quadratic model.

It is the textbook method and assumes nothing about the likelihood's shape, but it ends several
standard errors from the optimum and gives no standard errors, so it is not the default. Select it
only to compare; journal/search.md has the measurements.
"""

import math

import numpy as np

from choiceledger.estimation.inference.diagnostics import create_failed_estimate
from choiceledger.estimation.measurement.statistics import FitStatistic
from choiceledger.estimation.search.scaling import Scales
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.queries.blocks import Block
from choiceledger.queries.records import CANDIDATE_COUNT, Estimate, Move

_DEFAULT_STEP_COUNT = 400
_MOVE_COUNT = CANDIDATE_COUNT - 1
# In units from the start. If noise dominates, the search is a random walk that would overflow.
_MAX_DISTANCE = 30
_WARNING = "convergence is unknown for every parameter: the plain proposer measures no errors"


def run_plain_annealing(session: FitSession, scales: Scales) -> Procedure[Estimate]:
    step_count = int(np.nan_to_num(session.remaining_step_count, posinf=_DEFAULT_STEP_COUNT))
    point, size = scales.start, len(scales.start)
    limits = scales.start + np.outer([-1, 1], _MAX_DISTANCE * scales.units)
    for step in range(step_count):
        # Moves shrink geometrically from one resident's standard error to the cohort's.
        radius = session.context.resident_count ** (-step / step_count / 2)
        offsets = session.generator.normal(0, radius / math.sqrt(size), (_MOVE_COUNT, size))
        points = np.clip(point + offsets @ scales.basis.T, *limits)
        moves = scales.coordinates.convert_to_parameters(points)
        share = session.remaining_fraction / (step_count - step)
        block = Block("gains", _MOVE_COUNT, 2 * radius * math.sqrt(_MOVE_COUNT), share)
        _, result = yield from session.run_query(
            FitStatistic((block,)),
            session.round_parameters(moves),
            tuple(Move(index + 1, index, block.first_knot) for index in range(_MOVE_COUNT)),
            block.first_knot * session.unit_noise * session.cohort_size / math.sqrt(share),
        )
        if result.accepted_index:
            point = scales.coordinates.convert_to_point(session.incumbent)
    return create_failed_estimate(session.model, _WARNING)
