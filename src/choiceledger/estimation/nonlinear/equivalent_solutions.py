"""Selects one of several sets of values that give the same choice probabilities on every trip.

Examples are a logistic curve and its mirror image with other constants, either sign of a bell
curve's width, and two terms of one form in either order. Both `fit` and `pooled` report the
*canonical* one, the first in the order of `_compute_sort_key`. That order depends only on the model
file. Equivalence is tested numerically on reference trips, so no formula needs a rule of its own.
See journal/equivalent-solutions.md.
"""

from collections.abc import Iterator
from dataclasses import replace
from itertools import combinations, islice, product

import numpy as np

from choiceledger.estimation.nonlinear.atlas import Atlas
from choiceledger.estimation.nonlinear.least_squares import LeastSquares, create_problems
from choiceledger.estimation.nonlinear.reference_trips import ReferenceTrips
from choiceledger.estimation.nonlinear.shapes import draw_shapes
from choiceledger.estimation.nonlinear.utilities import MemberUtilities
from choiceledger.model.expressions import iterate_references
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray

# The largest residual of equivalent contrasts, relative to the norm of their nonlinear part.
_MAX_RELATIVE_RESIDUAL = 1e-7
# Values that differ by a smaller factor than 1 + this count as equal in a sort key.
_VALUE_TOLERANCE = 1e-2
# Of the normalized tangents. Below it, a whole ridge passes the test of equivalence.
_MIN_SINGULAR_VALUE = 1e-4
_MAX_SIGN_PATTERN_COUNT, _RANDOM_START_COUNT = 16, 8
_ITERATION_COUNT = 20
# The change in a random coefficient, relative to its value, at which equivalence must still hold.
_RANDOM_DEVIATION = 0.5


def reanchor_atlas(atlas: Atlas) -> None:
    """Make every later conversion give canonical values. No position changes its meaning."""
    model, chart = atlas.reported_model, atlas.chart
    anchor = select_canonical_values(model, chart.trips, chart.anchor)
    if anchor is not chart.anchor:
        atlas.keep_patch(replace(atlas.patch, chart=replace(chart, anchor=anchor)))
    atlas.unresolved_shapes = [
        select_canonical_values(model, chart.trips, item) for item in atlas.unresolved_shapes
    ]


@np.errstate(all="ignore")
def select_canonical_values(model: Model, trips: ReferenceTrips, values: FloatArray) -> FloatArray:
    """Return the canonical equivalent of the members' values, or values itself if it is that."""
    is_defined = np.isfinite(trips.compute_contrasts(values))
    if trips.utilities.is_outer.all() or not is_defined.any():
        return values
    trips = trips.select_rows(is_defined)
    # Each pass can correct one term, or exchange two.
    for _ in range(len(values) ** 2):
        if (preferred := _find_preferred_values(model, trips, values)) is None:
            break
        values = preferred
    return values


def _find_preferred_values(
    model: Model, trips: ReferenceTrips, values: FloatArray
) -> FloatArray | None:
    """Return equivalent values with a lower sort key, if any start leads to such values."""
    utilities, is_isolated = trips.utilities, _is_isolated(trips, values)

    def is_preferred(item: FloatArray) -> bool:
        differences = _compute_sort_key(utilities, item) - _compute_sort_key(utilities, values)
        # Along a ridge, only the signs distinguish two solutions.
        differences = differences if is_isolated else differences[:2]
        differences = differences[np.abs(differences) > _VALUE_TOLERANCE]
        return bool(len(differences) and differences[0] < 0)

    starts = np.array([*_iterate_starts(trips, values)])
    problem, max_loss = _create_problem(trips, values)
    starts = problem.select_problems(np.zeros(len(starts), int)).solve_outer(starts)[0]
    if not len(starts := starts[[*map(is_preferred, starts)]]):
        return None
    problems = problem.select_problems(np.zeros(len(starts), int))
    solutions, losses = problems.solve(starts, _ITERATION_COUNT)
    for index in np.argsort(losses)[: np.sum(losses < max_loss)]:
        item: FloatArray = solutions[index]
        if is_preferred(item) and _has_same_distribution(model, trips, values, item):
            return item
    return None


def _compute_sort_key(utilities: MemberUtilities, values: FloatArray) -> FloatArray:
    """Return, in order of priority: the count of signs that differ from the model file's starts,
    the count of inner members without their usual sign, the distance from those starts, and each
    nonlinear member's sign and magnitude, by name, with the arguments of functions first."""
    parameters = utilities.parameters
    starts = utilities.convert_to_values(np.array([item.value for item in parameters]))
    is_given = np.array([x.has_start and not x.is_default_start for x in parameters])
    is_given &= starts != 0
    logarithms = np.log(np.abs(values).clip(np.finfo(float).tiny))
    order = np.lexsort((np.array(utilities.names), ~utilities.conflicts.diagonal()))
    order = order[order >= utilities.linear_count]
    return np.hstack(
        [
            np.sum(is_given & (values * starts < 0)),
            utilities.count_reversals(values),
            np.sum((logarithms[is_given] - np.log(np.abs(starts[is_given]))) ** 2),
            np.column_stack([values < 0, logarithms])[order].ravel(),
        ]
    )


def _iterate_starts(trips: ReferenceTrips, values: FloatArray) -> Iterator[FloatArray]:
    """Yield values with one term's inner members negated, exchanged or redrawn, and with those of
    two terms exchanged."""
    utilities = trips.utilities
    terms = dict.fromkeys(
        tuple(map(utilities.names.index, dict.fromkeys(iterate_references(term))))
        for term in utilities.terms
    )
    groups = [group for term in terms if (group := [x for x in term if not utilities.is_outer[x]])]
    shapes = draw_shapes(trips, np.random.default_rng(0), _RANDOM_START_COUNT)

    def replace_values(indices: list[int], new_values: FloatArray) -> FloatArray:
        result = values.copy()
        result[indices] = new_values
        return result

    for group in groups:
        for signs in islice(product((1, -1), repeat=len(group)), _MAX_SIGN_PATTERN_COUNT):
            yield replace_values(group, values[group] * signs)
        yield from (replace_values(group, shape[group]) for shape in shapes)
    for first, second in dict.fromkeys(pair for term in terms for pair in combinations(term, 2)):
        yield replace_values([first, second], values[[second, first]])
    # Terms that share members may have to change together.
    inner = np.flatnonzero(~utilities.is_outer).tolist()
    yield replace_values(inner, -values[inner])
    for left, right in combinations(groups, 2):
        if len(left) == len(right):
            yield replace_values(left + right, values[right + left])


def _create_problem(trips: ReferenceTrips, values: FloatArray) -> tuple[LeastSquares, float]:
    """Return the problem of matching the contrasts of values, and the largest loss of a match."""
    contrasts = trips.compute_contrasts(values)
    problem = create_problems(trips, contrasts[None], row_factors=np.ones(trips.row_count))
    norm = np.linalg.norm(trips.remove_linear_part(contrasts))
    return problem, float(_MAX_RELATIVE_RESIDUAL * norm) ** 2


def _is_isolated(trips: ReferenceTrips, values: FloatArray) -> bool:
    tangents = trips.differentiate_contrasts(values)[1]
    tangents /= np.linalg.norm(tangents, axis=1, keepdims=True).clip(np.finfo(float).tiny)
    return bool(np.linalg.svdvals(tangents)[-1] > _MIN_SINGULAR_VALUE)


def _has_same_distribution(
    model: Model, trips: ReferenceTrips, values: FloatArray, other: FloatArray
) -> bool:
    """Return whether the two stay equivalent when each random coefficient leaves its location.

    An uncorrelated normal deviation is symmetric, so it may have the opposite sign in other.
    """
    names = trips.utilities.names
    for item in (x for x in model.random_coefficients if x.name in names):
        axis = _RANDOM_DEVIATION * np.eye(len(names))[names.index(item.name)]
        if item.exponential_sign:
            deviated, matches = values * (1 + axis), (other * (1 + axis))[None]
        else:
            signs = [1] if item.name in model.correlated_names else [1, -1]
            deviated, matches = values * (1 + axis), other + np.outer(signs, values * axis)
        problem, max_loss = _create_problem(trips, deviated)
        residuals = trips.compute_contrasts(matches) - problem.targets
        # The residuals of other itself change with the deviation, by a factor near 1.
        if not (np.vecdot(residuals, residuals) < max_loss / _RANDOM_DEVIATION**4).any():
            return False
    return True
