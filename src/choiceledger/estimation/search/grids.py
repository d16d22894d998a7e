"""Finds each parameter's unit from log-likelihoods along a grid of growing values."""

import math
from collections.abc import Sequence

import numpy as np
import scipy

from choiceledger.estimation.measurement.statistics import GRID_RATIO, FitStatistic
from choiceledger.estimation.measurement.stencils import Indices
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.structure import Model, Parameter
from choiceledger.queries.blocks import Block, Release
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import CANDIDATE_COUNT, QueryPlan

# Both divide the 63 candidates after the incumbent. They reach attributes of 1e±3 and 1e±7.
SHORT_GRID_LENGTH, LONG_GRID_LENGTH = 9, 21
_LONG_GRID_COUNT = (CANDIDATE_COUNT - 1) // LONG_GRID_LENGTH
# No budget is spent to find the unit of an indicator that a smaller share of the residents have.
_MIN_NONZERO_FRACTION = 0.002
# The cost of counting the holders of large hidden attributes, the count over its noise from which
# their units are measured again, and the most for that (journal/bug-hidden-large-attribute.md).
_LARGE_COUNT_BUDGET_FRACTION, _LARGE_COUNT_Z, _MAX_LARGE_UNIT_BUDGET_FRACTION = 0.02, 2.3, 0.2
# A lognormal coefficient with this mu changes no utility.
_NEGLIGIBLE_MU = -24.0
# A trip bends a grid where the standard deviation of its utilities reaches about this: 1.15
# for a constant, and 2.3 for a normal attribute.
BEND_UTILITY = 1.6


def create_null_parameters(model: Model) -> FloatArray:
    """Return a fit's first incumbent, at which no free linear coefficient affects a utility.

    Nests and nonlinear terms keep their starts, since at zero they are undefined or constant.
    """

    def get_value(item: Parameter) -> float:
        is_nonlinear = item.name.partition(".")[0] in model.nonlinear_names
        if item.is_dimensionless or (is_nonlinear and not item.is_standard_deviation):
            return item.value
        return _NEGLIGIBLE_MU if item.kind == "mu" else 0.0

    return np.array([get_value(item) for item in model.parameters])


def find_integrated_names(model: Model) -> list[str]:
    """Return the parameters whose grids change a coefficient with a nonzero variance."""
    names = []
    for item in model.random_coefficients:
        stddev = item.standard_deviation
        assert stddev is not None
        has_variance = (stddev.value if stddev.is_fixed else stddev.lower) > 0
        names += [stddev.name, item.location.name][: 1 + has_variance]
    return names


def compute_peak_threshold(noise: float) -> float:
    """Return the least significant mass in two bins that each have that noise."""
    return -float(scipy.special.ndtri(TUNING.significance_level)) * math.sqrt(2) * noise


def measure_geometric_grids(
    session: FitSession,
    indices: Indices,
    grid_length: int,
    share: float,
    other_blocks: Sequence[Block] = (),
) -> Procedure[tuple[FloatArray, FloatArray, dict[str, Release]]]:
    """Climb a grid for each of the parameters at indices, from the null parameters, in one query.

    Returns:
        For each, the typical standard deviation of its attribute across a trip's alternatives, or
        NaN if noise hides it; the mass of residents with that value; and other_blocks' releases.
    """
    grid_count = (CANDIDATE_COUNT - 1) // grid_length
    iteration_count = math.ceil(len(indices) / grid_count)
    slots = np.resize(np.arange(len(indices)), iteration_count * grid_count)
    lengths = np.power(GRID_RATIO, np.arange(grid_length) - grid_length // 2)
    # The clip divides a resident's vector among the attributes that the resident has.
    clip_norm = 0.7 * math.sqrt(iteration_count)
    block = Block("unit_histograms", len(slots) * (grid_length - 1), clip_norm, share)
    # A parameter that has several grids still has distinct candidates.
    factors = 1 + np.arange(len(slots)) % grid_count / CANDIDATE_COUNT
    plan = _create_plan(session, indices[slots], np.outer(factors, lengths), (block, *other_blocks))
    releases, _ = yield from session.run_plan(plan)
    histograms = releases[block.name]
    masses, counts = np.zeros((len(indices), grid_length - 1)), np.bincount(slots)
    np.add.at(masses, slots, histograms.layers.reshape(len(slots), -1))
    noise = histograms.noise[0] / np.sqrt(counts)
    return *_locate_peaks(masses / counts[:, None], noise, lengths), releases


def measure_hidden_units(
    session: FitSession, indices: Indices
) -> Procedure[tuple[FloatArray, FloatArray]]:
    """Climb long grids. Return the first two results of `measure_geometric_grids`.

    An attribute that stays hidden is taken for an indicator. If it is much larger, its holders are
    distant in every later release, and spoil the Hessian of all parameters. One scalar counts such
    holders for a sixteenth of the cost of locating them, so only they cause that cost.
    """

    def compute_grid_fraction(grid_count: int, nonzero_fraction: float) -> float:
        noise = nonzero_fraction / compute_peak_threshold(1.0)
        return session.compute_budget_fraction(math.sqrt(grid_count), noise)

    share = min(compute_grid_fraction(len(indices), _MIN_NONZERO_FRACTION), TUNING.scale_fraction)
    groups = np.array_split(indices, math.ceil(len(indices) / _LONG_GRID_COUNT))
    block = Block("has_large_attribute", 1, 1 / 2, _LARGE_COUNT_BUDGET_FRACTION / len(groups))
    spare_fraction, results = _MAX_LARGE_UNIT_BUDGET_FRACTION, []
    for group in groups:
        stddevs, masses, releases = yield from measure_geometric_grids(
            session, group, LONG_GRID_LENGTH, share / len(groups), [block]
        )
        [mean], noise = releases[block.name].sum_layers()
        is_hidden, fraction = np.isnan(stddevs), float(mean) + 1 / 2
        is_explained = (stddevs[~is_hidden] > BEND_UTILITY).any()
        if is_hidden.any() and fraction > _LARGE_COUNT_Z * noise and not is_explained:
            cost = min(2 * compute_grid_fraction(is_hidden.sum(), fraction), spare_fraction)
            if cost > share:
                spare_fraction -= cost
                stddevs[is_hidden], masses[is_hidden], _ = yield from measure_geometric_grids(
                    session, group[is_hidden], LONG_GRID_LENGTH, cost
                )
        results.append((stddevs, masses))
    stddevs, masses = np.hstack(results)
    return stddevs, masses


def _create_plan(
    session: FitSession,
    indices: Indices,
    lengths: FloatArray,
    blocks: tuple[Block, ...],
) -> QueryPlan:
    """lengths has one row for each of indices."""
    parameters = [session.model.parameters[index] for index in indices]
    origin = session.round_parameters(create_null_parameters(session.model))
    candidates = np.tile(origin, (*lengths.shape, 1))
    for slot, (index, parameter) in enumerate(zip(indices, parameters, strict=True)):
        changes, value = lengths[slot], origin[index]
        if parameter.kind == "mu":
            candidates[slot, :, index] = np.logaddexp(value, np.log(changes))
        else:
            # A negative coefficient loses nothing on a huge time that stands for a missing path.
            sign = 1 if parameter.lower >= 0 else -1
            candidates[slot, :, index] = value + sign * changes
    # Where the log-likelihood never straightens, only its first bend counts.
    curved_names = find_integrated_names(session.model)
    limits = tuple(1.0 if item.name in curved_names else math.inf for item in parameters)
    return session.create_plan(
        FitStatistic(blocks, grid_limits=limits, has_null_incumbent=session.is_first_start),
        [session.incumbent, *candidates.reshape(-1, len(session.incumbent))],
    )


def _locate_peaks(
    masses: FloatArray, noise: FloatArray, lengths: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return, per histogram, the mean around its peak, and the mass of its fullest two bins.

    If noise hides the peak, the first is NaN and the mass is one that noise would hide.
    """
    totals = (masses[:, :-1] + masses[:, 1:]).max(axis=1)
    bins = masses.argmax(axis=1)[:, None] + np.arange(3)
    weights = np.take_along_axis(np.pad(masses, [(0, 0), (1, 1)]), bins, axis=1)
    positions = np.average(bins - 1, 1, np.maximum(weights, noise[:, None] / 8))
    thresholds = compute_peak_threshold(1.0) * noise
    is_found = totals > thresholds
    totals = np.where(is_found, totals, thresholds / 2)
    if len(lengths) == SHORT_GRID_LENGTH:
        # The end bins also hold whatever lies beyond them.
        is_found &= (positions > 1 / 2) & (positions < masses.shape[1] - 3 / 2)
    return np.where(is_found, BEND_UTILITY / (lengths[0] * GRID_RATIO**positions), np.nan), totals
