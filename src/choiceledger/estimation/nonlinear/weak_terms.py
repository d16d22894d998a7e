"""Terms that have almost no effect at the shape from which a fit starts.

The inner members of such a term cannot be searched, and probes along them would spoil the Hessian
of every other parameter. Either another shape has an effect, or the fit holds the shape.
"""

import math
from collections.abc import Iterator
from dataclasses import replace
from itertools import compress

import msgspec
import numpy as np

from choiceledger.estimation.measurement.basis import create_score_block
from choiceledger.estimation.measurement.matrices import unpack_triangle
from choiceledger.estimation.nonlinear.atlas import Atlas
from choiceledger.estimation.nonlinear.comparisons import (
    STEP_LENGTH,
    compute_term_steps,
    measure_pairs,
)
from choiceledger.estimation.nonlinear.scans import MAX_TERM_COUNT, scan_shapes
from choiceledger.estimation.search.optimizer import SearchResult, has_spare_iterations
from choiceledger.estimation.search.scaling import Mask, Scales
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.queries.intervals import replace_intervals
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate

_UNDETECTED = (
    "not identified by these data at this epsilon: {} (the term has too small an effect to show "
    "its shape; the other intervals allow for any shape that the data hide)"
)
# A term of a smaller whitened size may have the wrong shape, or no effect at all.
MAX_WEAK_SIZE = 0.25
# The least size of a term over the estimate's expected error, with one inner member and with more.
# Noise would turn a smaller term's tangent plane so far that the rounds could not be pooled.
_MIN_SIZE_RATIOS = 6.0, 16.0
# In whitened units, the noise that the scan and the test of its best shape aim for.
_SCAN_NOISE, _TEST_NOISE = 0.03, 0.008
# The test looks up to that many times, so a single look needs more than 3 standard errors.
_CRITICAL_Z, _MAX_TEST_COUNT = 3.5, 4
# An undetected shape's size may be anywhere within that many errors of 0. If a parameter takes up
# half of it, its bias has the variance _CRITICAL_Z**2 / 12 times the square of such an error.
_HELD_ERROR_FACTOR = math.sqrt(1 + _CRITICAL_Z**2 / 12)


def strengthen_weak_terms(
    session: FitSession, atlas: Atlas, scales: Scales, search: SearchResult, optimum: FloatArray
) -> Procedure[SearchResult]:
    """Give each weak term its best shape. Record in atlas the members that have none.

    optimum is the anchor before its smallest terms were enlarged to make a chart.
    """
    utilities, axes = atlas.trips.utilities, search.basis.axes
    for is_term, is_inner in _iterate_terms(atlas):
        chart = atlas.chart
        size = chart.measure_nonlinear_variation(chart.anchor * ~is_term) ** 0.5
        if size > MAX_WEAK_SIZE or not has_spare_iterations(session):
            continue
        terms = np.flatnonzero(is_term)[:MAX_TERM_COUNT].tolist()
        scan = yield from scan_shapes(session, atlas, search, terms, _SCAN_NOISE, optimum)
        is_allowed = (np.clip(scan.optima, *utilities.bounds) == scan.optima).all(axis=1)
        is_own = np.arange(len(scan.gradients)) < len(terms)
        best = np.argmax(is_allowed * (np.abs(scan.gradients) + is_own * scan.noise))
        # Noise has chosen that shape, so its slope is measured again.
        values = scan.bases[best] + np.outer([-1 / 2, 1 / 2], STEP_LENGTH * scan.steps[best])
        parameters = scales.coordinates.convert_to_parameters(search.point)
        pairs = atlas.compose_parameters(parameters, values[:, None])
        stddev = math.sqrt(np.mean(search.basis.score_scales**2))
        gradient = yield from _measure_significant_gradient(session, pairs, stddev)
        values = scan.bases[best] + gradient * scan.steps[best]
        if not gradient or (np.clip(values, *utilities.bounds) != values).any():
            atlas.is_undetected |= is_inner | is_term
        elif np.isfinite(chart.compute_positions(values)).all():
            base = atlas.compose_parameters(parameters, scan.bases[scan.owners[best]])
            atlas.null_terms.append((is_inner | is_term, base))
            # The other terms keep the sizes that a chart needs.
            is_kept = ~is_term & (np.arange(len(values)) >= utilities.linear_count) & ~is_inner
            optimum, values = values, np.where(is_kept, chart.anchor, values)
            atlas.keep_patch(atlas.create_patch(values, axes @ axes.T))
            point = search.point.copy()
            point[atlas.indices] = atlas.chart.origin
            search = replace(search, point=point)
    return search


def flag_undetermined_shapes(
    session: FitSession, atlas: Atlas, scales: Scales, search: SearchResult
) -> Procedure[None]:
    """Record in atlas the members of each term that is still too small to be charted.

    A search can take a term without an effect to a shape that only the reference trips show. So a
    term that began as a weak one must also gain what its least size would.
    """
    chart, basis = atlas.chart, search.basis
    clip_norm = 2 * create_score_block(len(search.point), 1.0, scales.active_fraction).first_knot
    noise = clip_norm * session.unit_noise / math.sqrt(session.remaining_fraction)
    error = math.hypot(noise, session.cohort_size**-0.5) * math.sqrt(np.mean(basis.score_scales**2))
    for is_term, is_inner in _iterate_terms(atlas):
        size = chart.measure_nonlinear_variation(chart.anchor * ~is_term) ** 0.5
        min_size = _MIN_SIZE_RATIOS[int(is_inner.sum() > 1)] * error
        bases = [base for members, base in atlas.null_terms if (members & is_term).any()]
        if size < min_size:
            atlas.is_undetected |= is_inner | is_term
        elif bases and has_spare_iterations(session):
            point = scales.coordinates.convert_to_parameters(search.point)
            pairs = np.array([bases, [atlas.compose_parameters(point, chart.anchor)]])
            [gain], noise = yield from measure_pairs(session, pairs, min_size, min_size**2 / 32)
            if gain + noise < min_size**2 / 4:
                atlas.is_undetected |= is_inner | is_term
                atlas.restart_parameters = bases[0]
    atlas.has_searched_shapes = True


def _iterate_terms(atlas: Atlas) -> Iterator[tuple[Mask, Mask]]:
    """Yield fixed outer members, and the inner ones that have an effect only through those."""
    utilities, model = atlas.trips.utilities, atlas.reported_model
    is_random = np.isin(utilities.names, [x.name for x in model.random_coefficients])
    is_listed = utilities.is_outer.copy()
    for member in np.flatnonzero(~utilities.is_outer):
        is_term = utilities.conflicts[member] & utilities.is_outer
        if is_listed[member] or not is_term.any() or (is_random & is_term).any():
            continue
        is_inner = ~(utilities.conflicts @ (utilities.is_outer & ~is_term)) & ~utilities.is_outer
        is_inner &= utilities.conflicts @ is_term
        is_listed |= is_inner
        yield is_term, is_inner


def _measure_significant_gradient(
    session: FitSession, pairs: FloatArray, stddev: float
) -> Procedure[float]:
    """Return the slope along one pair, or 0 if it is still insignificant after a few queries."""
    total = precision = 0.0
    for _ in range(_MAX_TEST_COUNT):
        [gain], noise = yield from measure_pairs(
            session, pairs, STEP_LENGTH * stddev, STEP_LENGTH * _TEST_NOISE
        )
        weight = (STEP_LENGTH / noise) ** 2
        total, precision = total + weight * gain / STEP_LENGTH, precision + weight
        error = math.sqrt(1 / precision + stddev**2 / session.cohort_size)
        if abs(total / precision) > _CRITICAL_Z * error:
            return float(total / precision)
        if precision > (2 * _TEST_NOISE) ** -2 or not has_spare_iterations(session):
            break
    return 0.0


def report_held_shapes(atlas: Atlas, estimate: Estimate, is_free: Mask) -> Estimate:
    """Return estimate, which is of the parameters that is_free flags, for all parameters.

    An undetected term's members have no limits. Nor has a linear member that can replace most of
    some shape of that term, as a constant can for a wide bell curve.
    """
    model, utilities, chart = atlas.reported_model, atlas.trips.utilities, atlas.chart
    is_open, count = atlas.is_undetected.copy(), utilities.linear_count
    norms = np.sqrt(chart.trips.compute_linear_terms() ** 2 @ chart.weights)
    for member in np.flatnonzero(atlas.is_undetected & utilities.is_outer).tolist():
        steps = compute_term_steps(
            chart.trips, chart.weights, atlas.shapes, [member] * len(atlas.shapes)
        )
        is_open[:count] |= (np.abs(steps[:, :count]) * norms > 1).any(axis=0)
    is_known = is_free & ~np.isin(range(len(is_free)), np.array(atlas.indices)[is_open])
    errors, covariance = np.full(len(is_free), np.nan), np.full((len(is_free),) * 2, np.nan)
    errors[is_free] = np.array(estimate.standard_errors, float)
    if estimate.covariance:
        covariance[np.ix_(is_free, is_free)] = unpack_triangle(
            np.frombuffer(estimate.covariance, "<f8")
        )
    errors, covariance = _HELD_ERROR_FACTOR * errors, _HELD_ERROR_FACTOR**2 * covariance
    errors[~is_known] = covariance[~is_known] = covariance[:, ~is_known] = np.nan
    recorded = dict(zip(np.flatnonzero(is_free), estimate.intervals, strict=False))
    names = [*compress(model.parameter_names, ~is_known)]
    estimate = msgspec.structs.replace(
        estimate,
        converged=False,
        standard_errors=tuple(None if math.isnan(x) else x for x in errors.tolist()),
        covariance=covariance[np.tril_indices(len(errors))].astype("<f8").tobytes(),
        intervals=tuple(recorded.get(index, (None, None)) for index in np.arange(len(errors))),
        statistics={
            x: y for x, y in estimate.statistics.items() if x.partition(".")[2] not in names
        },
        warnings=(_UNDETECTED.format(", ".join(names)), *estimate.warnings),
    )
    limits = np.array([model.lower_bounds, model.upper_bounds]).T.tolist()
    return replace_intervals(estimate, {int(x): limits[x] for x in np.flatnonzero(~is_known)})
