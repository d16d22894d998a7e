"""A fit first finds the units of the attributes, and from them its starting point and basis."""

import math
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from choiceledger.estimation.budget.funding import DECIDING_COUNT_SHARE, compute_budget_deficit
from choiceledger.estimation.budget.usable_count import FirstCount
from choiceledger.estimation.measurement.basis import WhiteningBasis
from choiceledger.estimation.measurement.matrices import estimate_scalar, unpack_triangle
from choiceledger.estimation.measurement.statistics import FitStatistic
from choiceledger.estimation.measurement.stencils import Indices
from choiceledger.estimation.nonlinear.atlas import Atlas
from choiceledger.estimation.search.coordinates import Coordinates
from choiceledger.estimation.search.grids import (
    SHORT_GRID_LENGTH,
    compute_peak_threshold,
    find_integrated_names,
    measure_geometric_grids,
    measure_hidden_units,
)
from choiceledger.estimation.search.reference_groups import TermGroups, group_terms
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.task import FitTask
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.structure import Model
from choiceledger.queries.blocks import Block, Release
from choiceledger.queries.radial_code import FloatArray

Mask = NDArray[np.bool]

# Enough for a positive scalar whose size is known within a factor of 65,000.
SCALAR_LAYER_COUNT = 16
# An attribute that too few residents have is most often an indicator.
_INDICATOR_STDDEV = 1 / 2
# Outside this range of effects on a typical utility, the likelihood is flat in a lognormal's mu.
LOGNORMAL_UTILITY_RANGE = np.array([0.05, 4])
# Scores vanish at a standard deviation of zero, so derivatives are measured no closer to it.
# The estimation has less noise, and goes four times closer.
_MIN_CENTRE_COORDINATE = 0.04
# A larger start would saturate a lognormal coefficient's utilities.
_MAX_START_FACTOR = 3
# Each query lowers the knots by a factor of at least 128, and typically 10,000.
_MAX_WEIGHT_QUERY_COUNT = 6


@dataclass(frozen=True)
class Scales:
    """The scale of the problem. Arrays are per parameter, in `coordinates`.

    Attributes:
        lowest_centre: the lower bounds of the points at which derivatives are measured.
        rough_lowest: the search lowers a variance beneath this only once it is whitened or at rest.
        default_start: start, without the given values of coefficients that multiply a term.
        units: a change that alters a typical utility by about 1, or a lognormal coefficient or a
            standard deviation by a factor of e.
        is_logarithmic: whether the coordinate is a logarithm.
        is_scale_known: whether the attribute showed through the noise, or the model has a scale.
        is_rare: whether so few residents have the attribute that it would dominate their vectors.
        nonzero_fractions: of the active residents, those who have the attribute.
        term_groups: the parameters whose terms may share a reference group.
        basis: a guess of the axes, as columns, along which the mean negative Hessian is I.
        trip_count: the mean over the cohort.
        active_fraction: the share of the cohort that has a usable trip with a choice, erring high.
        active: what `usable_count` needs of the first query.
        unusable: the release of that block.
        atlas: the session's.
    """

    coordinates: Coordinates
    lower: FloatArray
    lowest_centre: FloatArray
    rough_lowest: FloatArray
    upper: FloatArray
    start: FloatArray
    default_start: FloatArray
    units: FloatArray
    attribute_stddevs: FloatArray
    is_logarithmic: Mask
    is_nest: Mask
    is_scale_known: Mask
    is_rare: Mask
    nonzero_fractions: FloatArray
    term_groups: TermGroups
    basis: FloatArray
    trip_count: float
    active_fraction: float
    active: FirstCount
    unusable: Release
    atlas: Atlas | None = None

    def compute_lowest_move(self, centre: FloatArray, is_rough: bool = False) -> FloatArray:
        """Return the lower bounds of a move from centre. is_rough applies rough_lowest.

        Differences are noisy near a variance of zero, so noise alone must not take one there.
        """
        lowest, indices = self.lowest_centre.copy(), list(self.coordinates.indices)
        floors = np.maximum(centre / 3, is_rough * np.minimum(centre, self.rough_lowest))
        lowest[indices] = np.maximum(lowest, floors)[indices]
        return lowest

    def convert_to_search(
        self, point: FloatArray, basis: WhiteningBasis
    ) -> "tuple[Scales, FloatArray, WhiteningBasis]":
        """Return scales in whose coordinates a mixed logit's ridges are straight around point.

        The logarithm suits the long moves of a search, but would bend them. A ridge is straight in
        the standard deviation if that exceeds one diary's own error, and otherwise in the variance.
        Also returns point and basis in the new coordinates.
        """
        old, indices = self.coordinates, list(self.coordinates.indices)
        parameters = old.convert_to_parameters(np.maximum(point, self.lowest_centre))
        variances = parameters[indices] ** 2
        # A diary has the information 1 / 2 on log(variance + its own error's variance). For a rare
        # choice that error is far above the first guess, which assumes equal shares.
        information = basis.compute_diagonal(np.eye(len(point)))[indices] / self.active_fraction
        own_variances = (variances + old.offsets) / np.sqrt(2 * information) - variances
        # The map has its inflection where the variance equals the offset. A larger offset gives the
        # residents' Hessians a longer tail.
        offsets = np.maximum(old.offsets, np.maximum(own_variances / 2, variances))
        new = Coordinates(old.indices, tuple(offsets.tolist()))
        lowest_centre = self.lowest_centre.copy()
        lowest_centre[indices] = np.maximum(lowest_centre / 4, self.lower)[indices]
        points = np.array([self.lower, lowest_centre, self.upper, self.start, point])
        lower, lowest_centre, upper, start, point = new.convert_to_point(
            old.convert_to_parameters(points)
        )
        # A search that ends far too low must not shrink the units.
        factors, unit_factors = (
            old.compute_derivatives(values) / new.compute_derivatives(values)
            for values in (parameters, np.maximum(parameters, new.convert_to_parameters(start)))
        )
        scales = replace(
            self,
            coordinates=new,
            lower=lower,
            lowest_centre=lowest_centre,
            upper=upper,
            start=start,
            units=self.units * unit_factors,
        )
        return scales, point, replace(basis, axes=basis.axes * factors[:, None])


def measure_scales(session: FitSession, task: FitTask) -> Procedure[Scales]:
    model = session.model
    stddevs, fractions, is_rare, releases, probed = yield from _measure_attributes(session)
    relative_fractions, nonzero_fractions = fractions
    active_fraction = min(sum(map(abs, estimate_scalar(releases["is_active"]))), 1.0)
    trip_count = max(*estimate_scalar(releases["trip_count"]), active_fraction)
    if model.weight_column:
        yield from _measure_mean_weight(session, releases, active_fraction)
    given = np.array([item.scale or np.nan for item in model.parameters])
    given[_find_position_parameters(model)] = _INDICATOR_STDDEV
    is_scale_known = ~np.isnan(np.fmax(stddevs, given))
    stddevs = np.where(np.isnan(stddevs), _INDICATOR_STDDEV / np.nan_to_num(given, nan=1), stddevs)

    kinds = np.array([item.kind for item in model.parameters])
    is_lognormal, is_stddev = np.isin(kinds, ("mu", "sigma")), np.isin(kinds, ("sd", "sigma"))
    # The variance with which one diary alone would estimate each coefficient.
    own_variances = np.where(is_lognormal, TUNING.start_utility, stddevs) ** -2.0
    own_variances *= active_fraction / trip_count
    coordinates = Coordinates(
        tuple(np.flatnonzero(is_stddev).tolist()),
        tuple(own_variances[is_stddev].tolist()),
    )
    length_ratio = min(TUNING.skewed_trip_count * active_fraction / trip_count, 1)
    start_sizes = TUNING.start_utility * length_ratio**TUNING.long_diary_power / stddevs
    start_stddevs = np.where(is_lognormal, TUNING.start_utility, start_sizes)
    # The fewer the trips, the more skewed the scores of a small sigma, which clipping biases.
    factor = np.clip(TUNING.skewed_trip_count * active_fraction / trip_count, 1, _MAX_START_FACTOR)
    factor = np.where(is_lognormal, factor, 1)
    start = np.select([is_stddev, is_lognormal], [factor * start_stddevs, np.log(start_sizes)])
    default_start = start.copy()
    for index, item in enumerate(model.parameters):
        value = task.start_values.get(item.name, item.value if item.has_start else start[index])
        if item.kind == "mu" and is_scale_known[index]:
            value = np.clip(value, *np.log(LOGNORMAL_UTILITY_RANGE / stddevs[index]))
        start[index] = value
        if item.kind == "position":
            default_start[index] = item.value
        elif item.is_dimensionless or item.kind == "mu":
            default_start[index] = value
    random_names = [item.location.name for item in model.random_coefficients]
    variances = own_variances + np.isin(model.parameter_names, random_names) * start_stddevs**2
    # One normal observation estimates the logarithm of its variance with a variance of 2.
    variances = np.where(is_stddev, 2, variances) / (active_fraction * relative_fractions)
    # At the start all alternatives are equally likely, so the Hessian is at its largest.
    variances /= 2
    lower, upper = coordinates.convert_to_point(np.array([model.lower_bounds, model.upper_bounds]))
    lowest_centre = np.where(is_stddev, np.clip(_MIN_CENTRE_COORDINATE, lower, upper), lower)
    return Scales(
        coordinates=coordinates,
        lower=lower,
        lowest_centre=lowest_centre,
        rough_lowest=coordinates.convert_to_point(start_stddevs * np.sqrt(factor**2 - 1)),
        upper=upper,
        start=np.clip(coordinates.convert_to_point(start), lowest_centre, upper),
        default_start=np.clip(coordinates.convert_to_point(default_start), lowest_centre, upper),
        units=np.select([is_stddev, is_lognormal], [2, 1], 1 / stddevs),
        attribute_stddevs=stddevs,
        is_logarithmic=is_lognormal | is_stddev,
        is_nest=kinds == "nest",
        is_scale_known=is_scale_known,
        is_rare=is_rare,
        nonzero_fractions=nonzero_fractions,
        term_groups=group_terms(model, task.continuous_columns),
        basis=np.sqrt(variances)[:, None] * _decorrelate_parameters(model.parameter_names, task),
        trip_count=trip_count,
        active_fraction=active_fraction,
        active=FirstCount(releases["is_active"], probed),
        unusable=releases["unusable"],
        atlas=session.atlas,
    )


def create_unusable_block(share: float) -> Block:
    return Block("unusable", 2, math.sqrt(1 / 2), share)


def _create_weight_block(first_knot: float) -> Block:
    return Block("weight", 1, first_knot, TUNING.min_round_fraction, SCALAR_LAYER_COUNT)


def _measure_mean_weight(
    session: FitSession, releases: dict[str, Release], active_fraction: float
) -> Procedure[None]:
    """Set the session's mean_weight. Lower the knots until the weights exceed the first one."""
    release = releases["weight"]
    for _ in range(_MAX_WEIGHT_QUERY_COUNT):
        if (mean := max(estimate_scalar(release))) > release.knots[0]:
            break
        block = _create_weight_block(mean / 2 ** (SCALAR_LAYER_COUNT // 2 - 1))
        outcome, _ = yield from session.run_query(FitStatistic((block,)))
        release = outcome["weight"]
    mean, noise = estimate_scalar(release)
    session.mean_weight = max(mean, noise) / active_fraction


def _measure_attributes(
    session: FitSession,
) -> Procedure[tuple[FloatArray, FloatArray, Mask, dict[str, Release], Indices]]:
    """Climb short grids, and then long ones for the attributes that those did not find.

    Returns:
        Per parameter, its attribute's standard deviation; the fraction of residents who have it,
        in one row relative to the median attribute and in one relative to the common attributes;
        and whether it is rare. Also the releases that describe the diaries' lengths, and the
        parameters that had a grid.
    """
    model, names = session.model, session.model.parameter_names
    # A standard deviation has the attribute of its coefficient's location, if that is free.
    owners = np.arange(len(names))
    for item in model.random_coefficients:
        indices = [names.index(each.name) for each in item.parameters if not each.is_fixed]
        owners[indices] = indices[:1]
    has_attribute = np.array([not item.is_dimensionless for item in model.parameters])
    has_attribute &= ~_find_position_parameters(model)
    owners[~has_attribute] = has_attribute.argmax()
    probed, positions = np.unique(owners, return_inverse=True)
    size = len(probed)
    # This is enough to find every attribute that is not rare.
    share = session.compute_budget_fraction(
        math.sqrt(size), 1 / (size * compute_peak_threshold(1.0))
    )
    share = min(max(share, TUNING.min_round_fraction / 2), TUNING.scale_fraction)
    is_deciding = compute_budget_deficit(session, trip_count=1) > 1
    count_fraction = DECIDING_COUNT_SHARE if is_deciding else share * TUNING.scalar_fraction
    blocks = [
        Block("trip_count", 1, 1.0, count_fraction, SCALAR_LAYER_COUNT),
        Block("is_active", 1, 1.0, share * TUNING.scalar_fraction),
        create_unusable_block(share * TUNING.scalar_fraction),
    ]
    if model.weight_column:
        first_knot = model.max_weight / 2 ** (SCALAR_LAYER_COUNT - 1)
        blocks.append(_create_weight_block(first_knot))
    stddevs, masses, releases = yield from measure_geometric_grids(
        session, probed, SHORT_GRID_LENGTH, share, blocks
    )
    # Most attributes may be dummies of small groups.
    medians = np.median(masses), np.median(masses[2 * masses >= masses.max()])
    fractions = np.minimum([masses / median for median in medians], 1)
    if (is_hidden := np.isnan(stddevs)).any():
        stddevs[is_hidden], masses = yield from measure_hidden_units(session, probed[is_hidden])
        # Three grids share a resident's vector, so each has about half of a unit mass.
        fractions[:, is_hidden] = np.minimum(2 * masses, 1)
    is_rare = np.isnan(stddevs) | (fractions[0] * len(names) < 1)
    # All trips of a diary share a draw, so they bend a random coefficient's grid together.
    is_integrated = np.isin(names, find_integrated_names(model))[probed]
    stddevs /= max(*estimate_scalar(releases["trip_count"]), 1) ** (is_integrated / 2)
    return (
        np.where(has_attribute, stddevs[positions], np.nan),
        np.where(has_attribute, fractions[:, positions], 1.0),
        has_attribute & is_rare[positions],
        releases,
        probed,
    )


def _find_position_parameters(model: Model) -> Mask:
    """Flag the coordinates of a chart, whose unit is 1, and their standard deviations."""
    names = [
        parameter.name
        for item in model.coefficients
        if any(x.kind == "position" for x in item.parameters)
        for parameter in item.parameters
        if parameter.kind != "correlation"
    ]
    return np.isin(model.parameter_names, names)


def _decorrelate_parameters(names: tuple[str, ...], task: FitTask) -> FloatArray:
    """Return the inverse root of the precision of an earlier fit, scaled to a unit diagonal."""
    transform = np.eye(len(names))
    covariance = unpack_triangle(np.frombuffer(task.start_covariance, "<f8"))
    earlier = {
        names.index(name): index
        for index, name in enumerate(list(task.start_values)[: len(covariance)])
        if name in names and 0 < covariance[index, index] < math.inf
    }
    covariance = covariance[np.ix_(*2 * [list(earlier.values())])]
    stddevs = np.sqrt(np.diag(covariance))
    correlations = np.nan_to_num(covariance / np.outer(stddevs, stddevs), nan=2, posinf=2, neginf=2)
    if not earlier or np.linalg.eigvalsh(correlations)[0] < np.finfo(np.float32).eps:
        return transform
    precision = np.linalg.inv(correlations)
    roots = np.sqrt(np.diag(precision))
    values, vectors = np.linalg.eigh(precision / np.outer(roots, roots))
    transform[np.ix_(*2 * [list(earlier)])] = vectors / np.sqrt(values) @ vectors.T
    return transform
