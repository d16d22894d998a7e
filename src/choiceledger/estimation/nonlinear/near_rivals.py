"""Other maxima with almost the same contrasts, as a Fréchet curve has for a Weibull curve.

The search is too noisy to tell them apart, so it takes the branch with the conventional signs. The
estimate is then tested against the others, and its intervals hold each one that is not rejected.
"""

import math
from dataclasses import replace

import numpy as np

from choiceledger.estimation.inference.estimate import Inference
from choiceledger.estimation.nonlinear.atlas import Atlas
from choiceledger.estimation.nonlinear.comparisons import PAIR_COUNT, measure_pairs
from choiceledger.estimation.search.optimizer import SearchResult
from choiceledger.estimation.search.scaling import Scales
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.queries.radial_code import FloatArray

# A near rival leaves at most this fraction of the nonlinear terms' variation unexplained.
MAX_NEAR_FRACTION = 0.05
# A squared whitened distance. The search's own error would decide between nearer shapes.
MIN_DISTANCE = 0.01
# In standard deviations of a gain.
CRITICAL_Z = 2.0
_MAX_BRANCH_COUNT = 3
# A squared whitened distance below which two shapes are one function.
_EQUIVALENT_DISTANCE = 1e-9
# The search's own branch is kept against one that is farther away.
_MAX_TIED_DISTANCE = 0.02
# In whitened units, and relative to a correlation of 1.
_PROBE_LENGTH, _PRODUCT_NOISE = 0.005, 0.1


def choose_branch(atlas: Atlas, search: SearchResult) -> SearchResult:
    """Return search on the branch with the fewest reversed signs. Record the others in atlas."""
    chart, covariance = atlas.chart, search.basis.axes @ search.basis.axes.T
    problems = chart.create_distance_problems(len(atlas.shapes))
    values, losses = problems.solve(atlas.shapes, 40)
    # A chain that is still descending has found no other basin.
    is_branch = problems.solve(values, 5)[1] > 0.995 * losses
    variation = chart.measure_nonlinear_variation()
    is_branch &= losses < max(MAX_NEAR_FRACTION * variation, min(MIN_DISTANCE, variation / 2))
    levels = np.log(np.maximum(losses, _EQUIVALENT_DISTANCE)).round(1)
    branches: dict[float, FloatArray] = {}
    for index in np.lexsort(
        (atlas.trips.utilities.count_reversals(values, atlas.shapes[0]), levels)
    ):
        is_new = levels[index] not in branches and len(branches) < _MAX_BRANCH_COUNT
        is_new &= is_branch[index] or losses[index] < _EQUIVALENT_DISTANCE
        if is_new and atlas.is_interior(values[index], covariance):
            branches[levels[index]] = values[index]
    shapes = np.array([chart.anchor, *branches.values()])
    is_distant = [chart.measure_distance(x, chart.anchor) > _MAX_TIED_DISTANCE for x in shapes]
    counts = atlas.trips.utilities.count_reversals(shapes, atlas.shapes[0])
    if index := np.argmin(np.where(is_distant, np.inf, counts)):
        atlas.keep_patch(atlas.create_patch(shapes[index], covariance))
        point = search.point.copy()
        point[atlas.indices] += atlas.chart.origin - chart.origin
        search = replace(search, point=point, hessian=None)
    atlas.near_rivals = [
        item
        for item in shapes
        if chart.measure_distance(item, shapes[index]) > _EQUIVALENT_DISTANCE
    ]
    return search


def reject_near_rivals(
    session: FitSession, atlas: Atlas, scales: Scales, inference: Inference
) -> Procedure[None]:
    """Add to the atlas's unresolved shapes each near rival that may be the maximum.

    The reference trips place a rival only roughly, which would count against it. So a first query
    regresses its gain on the scores, and the rival moves to where they are uncorrelated.
    """
    basis, hessian = inference.derivatives.basis, inference.derivatives.negative_hessian
    covariance = basis.axes @ hessian.compose_matrix(1 / hessian.floor_values()) @ basis.axes.T
    chart, root = atlas.chart, atlas.compute_root(covariance)
    axes = (covariance[:, atlas.indices] @ root).T[1 - PAIR_COUNT :]
    # The scores' variance, over the curvature.
    variance = float(np.mean(basis.score_scales**2))

    def locate_shape(start: FloatArray, point: FloatArray) -> tuple[FloatArray, FloatArray]:
        [values], _ = chart.create_problems(point[None, atlas.indices], root).solve(start[None])
        others = scales.coordinates.convert_to_parameters(point)
        return values, atlas.compose_parameters(others, values)

    for shape in atlas.near_rivals:
        own, reference = locate_shape(chart.anchor, inference.point)
        values, rival = locate_shape(shape, inference.point)
        if (distance := chart.measure_distance(values, own)) < _EQUIVALENT_DISTANCE:
            continue
        if session.remaining_step_count > 2:
            probes = [locate_shape(own, inference.point + _PROBE_LENGTH * x)[1] for x in axes]
            pairs = np.array([[reference] * (1 + len(axes)), [rival, *probes]])
            lengths = np.sqrt(variance * np.array([distance, *[_PROBE_LENGTH**2] * len(axes)]))
            products, _ = yield from measure_pairs(
                session, pairs, math.sqrt(len(lengths)), _PRODUCT_NOISE, (*lengths.tolist(),)
            )
            offsets = products[1:] * math.sqrt(distance)
            values, rival = locate_shape(values, inference.point - offsets @ axes)
            # Whichever shape is the true one leads by half of their squared distance.
            lead = max(products[0] * distance - offsets @ offsets, distance / 8) / 2
            stddev, pairs = math.sqrt(2 * lead * variance), np.array([[reference], [rival]])
            [gain], noise = yield from measure_pairs(session, pairs, stddev, lead / 6)
            noise = math.hypot(noise, stddev / math.sqrt(session.cohort_size))
            if gain < min(lead - CRITICAL_Z * noise, 0):
                continue
        atlas.unresolved_shapes.append(values)
