"""Gives a private fit of a latent class model its units, and a start near the highest maximum.

The ordinary search fits the model with equal classes. A cheap *screening* search then splits them,
and stops the fit if it cannot separate them. Otherwise the search climbs from there and from random
splits. The rest of the fit treats the model like any other. See journal/latent-classes.md.
"""

import math
from dataclasses import dataclass, fields, replace
from itertools import compress
from typing import Any

import msgspec
import numpy as np

from choiceledger.estimation.inference.convergence import INTERVAL_Z
from choiceledger.estimation.measurement.candidates import derive_candidates, replace_candidates
from choiceledger.estimation.measurement.matrices import pack_triangle, unpack_triangle
from choiceledger.estimation.measurement.resident_statistics import ResidentStatistics
from choiceledger.estimation.measurement.statistics import FitStatistic
from choiceledger.estimation.measurement.stencils import Indices
from choiceledger.estimation.measurement.tails import estimate_mean
from choiceledger.estimation.nonlinear.comparisons import PAIR_COUNT, measure_pairs
from choiceledger.estimation.search.class_separation import (
    ClassGain,
    Heterogeneity,
    measure_class_gain,
    measure_heterogeneity,
)
from choiceledger.estimation.search.grids import create_null_parameters
from choiceledger.estimation.search.optimizer import (
    SearchResult,
    has_spare_iterations,
    search_optimum,
)
from choiceledger.estimation.search.reference_groups import group_terms
from choiceledger.estimation.search.scaling import Scales, measure_scales
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.task import FitTask
from choiceledger.likelihood.mixture import MixtureLikelihood
from choiceledger.model.families.latent_class import INDISTINCT_WARNING, ClassMixture, find_mixture
from choiceledger.model.formulas import compute_softmax
from choiceledger.queries.blocks import Block
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate, QueryPlan
from choiceledger.queries.results import ResultRow, ResultTable, withhold_undefined_rows

# Nearly every diary is impossible in a class with a coefficient of this size.
_EXCLUDING_COEFFICIENT = 1e6
# The screening plans with this part of the budget, which makes its rounds cheaper. Of that part,
# the search with equal classes may spend the first fraction. A last round and its gain may follow
# the second, and still end within a tenth of the whole budget.
_SCREENING_BUDGET_RATIO, _COMMON_FRACTION, _SCREENING_FRACTION = 0.3, 0.06, 0.275
# The fractions of the whole budget for the searches from all starts, and for the last search.
_SPLIT_FRACTION, _LAST_FRACTION = 0.15, 0.06
_MIN_SHARE = 1e-6
# Classes' coefficients and shares form a curved ridge. As for a lognormal coefficient, no other
# parameter cancels the change of the Hessian along it, which takes about this fraction of a unit.
_RIDGE_UNIT_FACTOR = 1 / 3
# The noise that the comparison of two maxima aims for, in log-likelihood per resident.
_GAIN_NOISE = 0.002
# The classes' shares are differentiated over this many units of a membership's coefficient.
_SHARE_STEP = 0.5
_SHARE_BUDGET_LIMITS = 0.002, 0.04
_DEPENDENT_WARNING = (
    "not identified by these data at this epsilon: {} (they move with a class's parameter that is "
    "undetermined; raise epsilon, or fit fewer classes)"
)


@dataclass(frozen=True)
class ClassShares:
    """The residents' mean probability of each class, as a linear function of the parameters.

    Attributes:
        values: at point.
        jacobian: shape (class count, parameter count).
        noise: the standard deviation of the privacy noise in each of values.
    """

    point: FloatArray
    values: FloatArray
    jacobian: FloatArray
    noise: float


class ClassStatistics(ResidentStatistics):
    @property
    def class_shares(self) -> FloatArray:
        """The resident's probability of each class, under each candidate but the incumbent."""
        assert isinstance(self.likelihood, MixtureLikelihood)
        shares = self.likelihood.compute_class_shares(self.candidates[1:], self.rows)
        return self.weight * shares.reshape(len(self.rows), -1)


def measure_model_scales(session: FitSession, task: FitTask) -> Procedure[Scales]:
    """As `measure_scales`. With classes, a grid changes a coefficient in all of them at once.

    The grid of a membership's coefficient also excludes one class. A diary's likelihood is then
    the probability of the others, which bends like that of one trip.
    """
    model, mixture = session.model, find_mixture(session.model)
    if not mixture:
        return (yield from measure_scales(session, task))
    is_membership, size = mixture.owners < 0, len(mixture.class_model.parameters)
    others = [x for x in model.coefficients if x.name in mixture.classes.membership_names]
    inner_model = replace(
        mixture.class_model, coefficients=(*mixture.class_model.coefficients, *others)
    )
    inner = session.create_inner(inner_model, create_null_parameters(inner_model), None)
    # The parameters that belong to one class alone.
    excluded = np.flatnonzero(mixture.class_jacobians.any(axis=1).sum(axis=0) == 1)

    def convert_candidates(points: FloatArray) -> FloatArray:
        candidates = mixture.tie_classes(points[:, :size])
        candidates[:, is_membership] = points[:, size:]
        for index in np.flatnonzero(is_membership):
            is_member = mixture.membership_jacobians[..., index].any(axis=1)
            flags = mixture.class_jacobians[is_member][..., excluded].any(axis=(0, 1))
            candidates[
                candidates[:, index] != 0, excluded[flags.argmax()]
            ] = -_EXCLUDING_COEFFICIENT
        return candidates

    task = msgspec.structs.replace(task, start_covariance=b"")
    scales = yield from session.run_converted(
        measure_scales(inner, task),
        inner,
        lambda plan: _replace_candidates(
            session, plan, convert_candidates(derive_candidates(plan))
        ),
        lambda values: values,
    )
    session.mean_weight = inner.mean_weight
    sources = np.where(is_membership, size + np.cumsum(is_membership) - 1, mixture.owners)
    scales = _select_parameters(scales, sources)
    # A diary informs a membership as one trip would, and a coefficient only in its own class.
    variance_factors = np.where(
        is_membership,
        4 * scales.trip_count / scales.active_fraction,
        len(mixture.class_jacobians) / mixture.class_jacobians.any(axis=1).sum(axis=0).clip(1),
    )
    start = np.clip(
        mixture.tie_classes(create_null_parameters(mixture.class_model)),
        model.lower_bounds,
        model.upper_bounds,
    )
    return replace(
        scales,
        lower=model.lower_bounds,
        lowest_centre=model.lower_bounds,
        upper=model.upper_bounds,
        start=start,
        default_start=start,
        is_logarithmic=mixture.is_class_specific,
        basis=scales.basis * np.sqrt(variance_factors),
        term_groups=group_terms(model, task.continuous_columns),
        active=scales.active._replace(grid_indices=np.flatnonzero(~is_membership)),
    )


def search_classes(
    session: FitSession, task: FitTask, scales: Scales
) -> Procedure[tuple[Scales, ClassShares | None] | str]:
    """Return scales that start at the highest maximum found, with its classes in order.

    If the fit cannot separate the classes, return its warning instead.
    """
    model, mixture = session.model, find_mixture(session.model)
    if not mixture:
        return scales, None
    given = np.array(
        [task.start_values.get(x.name, x.value if x.has_start else 0.0) for x in model.parameters]
    )
    points, gain = given[np.newaxis][: mixture.has_different_classes(given)], None
    starts = [replace(scales, start=point) for point in points]
    if not (starts and session.is_resumed):
        budget_units = session.context.rho_units
        session.set_budget(_SCREENING_BUDGET_RATIO * budget_units)
        heterogeneity = yield from _fit_equal_classes(session, mixture, scales)
        screened, gain = yield from _screen_classes(session, mixture, scales, heterogeneity, points)
        session.set_budget(budget_units)
        if gain.is_insufficient and has_spare_iterations(session):
            return gain.describe_requirement(session)
        splits = yield from _draw_splits(session, mixture, scales, heterogeneity.point)
        starts += [screened, *(replace(scales, start=point) for point in splits)]
    searches = list[SearchResult]()
    for start in starts:
        limit = session.spent_fraction + _SPLIT_FRACTION / len(starts)
        searches.append((yield from search_optimum(session, start, limit, True)))
    search = searches[(yield from _find_best_point(session, [item.point for item in searches]))]
    units = scales.units * np.where(mixture.is_class_specific, _RIDGE_UNIT_FACTOR, 1)
    last = replace(scales, start=search.point, basis=search.basis.axes, units=units)
    search = yield from search_optimum(session, last, session.spent_fraction + _LAST_FRACTION, True)
    if gain and not gain.is_sufficient and has_spare_iterations(session):
        gain = yield from _measure_gain(session, mixture, search.point, heterogeneity)
        if gain.is_insufficient:
            return gain.describe_requirement(session)
    point, jacobian = mixture.order_classes(search.point, given, scales.units)
    axes = jacobian @ search.basis.axes
    shares = yield from _measure_shares(session, mixture, scales, session.round_parameters(point))
    return replace(scales, start=point, default_start=point, basis=axes, units=units), shares


def report_classes(session: FitSession, shares: ClassShares | None, estimate: Estimate) -> Estimate:
    """Add the classes' shares, or withhold the errors that an uncertain class affects."""
    mixture, values = find_mixture(session.model), session.incumbent
    if not (mixture and shares and estimate.covariance):
        return estimate
    covariance = unpack_triangle(np.frombuffer(estimate.covariance, "<f8"))
    is_unknown = np.array([error is None for error in estimate.standard_errors])
    flags, template = mixture.is_class_specific & ~is_unknown, _DEPENDENT_WARNING
    if not (is_unknown & mixture.is_class_specific).any():
        flags = mixture.find_indistinct_parameters(values, covariance)
        template = INDISTINCT_WARNING
    if flags.any():
        names = ", ".join(compress(session.model.parameter_names, flags))
        covariance[flags] = covariance[:, flags] = np.nan
        errors = (None if y else x for x, y in zip(estimate.standard_errors, flags, strict=True))
        return msgspec.structs.replace(
            estimate,
            converged=False,
            standard_errors=tuple(errors),
            covariance=pack_triangle(covariance),
            warnings=(*estimate.warnings, template.format(names)),
        )
    if not estimate.converged:
        return estimate
    if not shares.noise:
        shares = _compute_constant_shares(mixture, values)
    is_used = shares.jacobian.any(axis=0)
    covariance = covariance[is_used][:, is_used]
    means, rows = shares.values + shares.jacobian @ (values - shares.point), []
    for name, mean, row in zip(mixture.classes.class_names, means, shares.jacobian, strict=True):
        error = math.sqrt(abs(row[is_used] @ covariance @ row[is_used]) + shares.noise**2)
        value, lower, upper = np.clip(
            mean + INTERVAL_Z * error * np.array([0, -1, 1]), 0, 1
        ).tolist()
        rows.append(
            ResultRow(f"class_share.{name}", (name,), value, shares.noise, error, lower, upper)
        )
    table = withhold_undefined_rows(ResultTable("Class shares", ("class",), tuple(rows)))
    return msgspec.structs.replace(estimate, tables=(*estimate.tables, table))


def _fit_equal_classes(
    session: FitSession, mixture: ClassMixture, scales: Scales
) -> Procedure[Heterogeneity]:
    class_model, sources = mixture.class_model, mixture.owned_indices
    inner_scales = replace(
        _select_parameters(scales, sources),
        lower=class_model.lower_bounds,
        lowest_centre=class_model.lower_bounds,
        upper=class_model.upper_bounds,
    )
    inner = session.create_inner(
        class_model, session.incumbent[sources] + inner_scales.units / 100, None
    )

    def fit_class_model() -> Procedure[Heterogeneity]:
        limit = inner.spent_fraction + _COMMON_FRACTION
        search = yield from search_optimum(inner, inner_scales, limit, True)
        return (yield from measure_heterogeneity(inner, inner_scales, search, mixture.is_discrete))

    return (
        yield from session.run_converted(
            fit_class_model(),
            inner,
            lambda plan: _replace_candidates(
                session, plan, mixture.tie_classes(derive_candidates(plan))
            ),
            lambda values: values[sources],
        )
    )


def _screen_classes(
    session: FitSession,
    mixture: ClassMixture,
    scales: Scales,
    heterogeneity: Heterogeneity,
    given_starts: FloatArray,
) -> Procedure[tuple[Scales, ClassGain]]:
    """Search until the class gain is sufficient, or the screening's budget is spent.

    The scales in the result start where that search ended.
    """
    splits = heterogeneity.create_splits(mixture)
    is_exchangeable = mixture.list_relabelings(splits[0])[1].all()
    starts = [*splits[: 1 if is_exchangeable else 2], *given_starts]
    scales = replace(scales, start=starts[(yield from _find_best_point(session, starts))])
    while True:
        search = yield from search_optimum(session, scales, _SCREENING_FRACTION, True)
        gain = yield from _measure_gain(session, mixture, search.point, heterogeneity)
        is_exhausted = session.spent_fraction > _SCREENING_FRACTION
        scales = replace(scales, start=search.point, basis=search.basis.axes)
        if gain.is_sufficient or is_exhausted or not has_spare_iterations(session):
            return scales, gain


def _measure_gain(
    session: FitSession, mixture: ClassMixture, point: FloatArray, heterogeneity: Heterogeneity
) -> Procedure[ClassGain]:
    if len(mixture.classes.expressions) == 1:
        shares = _compute_constant_shares(mixture, point).values
    else:
        block = Block("class_shares", len(mixture.class_jacobians), 1.0, _SHARE_BUDGET_LIMITS[0])
        releases, _ = yield from session.run_query(FitStatistic((block,)), [point])
        shares = np.maximum(*releases[block.name].sum_layers())
    shares, hessian = shares.clip(_MIN_SHARE) / shares.sum(), heterogeneity.negative_hessian
    return (yield from measure_class_gain(session, mixture, point, shares, hessian))


def _find_best_point(session: FitSession, points: list[FloatArray]) -> Procedure[int]:
    """Return the index of the highest log-likelihood."""
    gains, (first, *others) = np.zeros(len(points)), map(session.round_parameters, points)
    if others:
        pairs = np.array([[first] * len(others), others])
        gains[1:], _ = yield from measure_pairs(session, pairs, 1.0, _GAIN_NOISE)
    return int(gains.argmax())


def _draw_splits(
    session: FitSession, mixture: ClassMixture, scales: Scales, common: FloatArray
) -> Procedure[FloatArray]:
    """Return the random splits of common that gain most: one fewer than there are classes."""
    units = scales.units[mixture.owned_indices]
    starts = mixture.draw_starts(common, units, session.generator, PAIR_COUNT)
    pairs = np.array([np.tile(mixture.tie_classes(common), (PAIR_COUNT, 1)), starts])
    gains, _ = yield from measure_pairs(session, pairs, math.sqrt(PAIR_COUNT), 10 * _GAIN_NOISE)
    return starts[np.argsort(-gains)[: len(mixture.class_jacobians) - 1]]


def _measure_shares(
    session: FitSession, mixture: ClassMixture, scales: Scales, point: FloatArray
) -> Procedure[ClassShares]:
    """Memberships that read no column need no query."""
    if len(mixture.classes.expressions) == 1:
        return _compute_constant_shares(mixture, point)
    steps = np.diag(_SHARE_STEP * scales.units)[mixture.owners < 0]
    offsets, count = np.vstack([0 * point, steps, -steps]), len(mixture.class_jacobians)
    norm, target = math.sqrt(len(offsets)), 1 / math.sqrt(session.context.resident_count)
    fraction = float(
        np.clip(session.compute_budget_fraction(norm, target / 2), *_SHARE_BUDGET_LIMITS)
    )
    layer_count = 8 if session.model.weight_column else 1
    block = Block("class_shares", len(offsets) * count, norm, fraction, layer_count)
    releases, _ = yield from session.run_query(FitStatistic((block,)), point + offsets)
    values, noise = releases[block.name].sum_layers()
    if layer_count > 1:
        mean = estimate_mean(releases[block.name])
        values, noise = mean.values, math.sqrt(mean.variance)
    table = values.reshape(len(offsets), count)
    # A resident's shares sum to their weight, which is 0 without a usable trip.
    total = max(table.sum(axis=1).mean(), noise)
    table = (table - table.mean(axis=1, keepdims=True)) / total + 1 / count
    above, below = np.split(table[1:], 2)
    jacobian = (np.linalg.pinv(steps) @ (above - below)).T / 2
    return ClassShares(point, table[0], jacobian, float(noise * math.sqrt(1 - 1 / count) / total))


def _compute_constant_shares(mixture: ClassMixture, point: FloatArray) -> ClassShares:
    values = compute_softmax(mixture.compute_log_shares(point[None], np.ones((1, 1))))[0][:, 0, 0]
    jacobian = (np.diag(values) - np.outer(values, values)) @ mixture.membership_jacobians[:, 0]
    return ClassShares(point, values, jacobian, 0.0)


def _select_parameters(scales: Scales, sources: Indices) -> Scales:
    """Return scales with the entries at sources, and a diagonal basis."""
    arrays: dict[str, Any] = {
        item.name: values[sources]
        for item in fields(scales)
        if isinstance(values := getattr(scales, item.name), np.ndarray)
    }
    arrays["basis"] = np.diag(np.linalg.norm(arrays["basis"], axis=1))
    return replace(scales, **arrays)


def _replace_candidates(session: FitSession, plan: QueryPlan, candidates: FloatArray) -> QueryPlan:
    """The incumbent is the session's, and a move stays within the bounds."""
    candidates[0] = session.incumbent
    for move in plan.moves:
        candidates[move.candidate_index] = session.round_parameters(
            candidates[move.candidate_index]
        )
    return replace_candidates(plan, candidates)
