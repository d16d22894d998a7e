"""How far the nodes' own estimates differ, from the replicates of a fit's last round.

A host whose export inverts or rescales a column moves the estimate, and no other test shows it.
Honest neighbourhoods differ too, so a warning needs more than a significant difference: it needs
one beyond a tolerance, in a coefficient of a column. See journal/wrong-hosts.md.
"""

from collections import defaultdict

import msgspec
import numpy as np
import scipy

from choiceledger.estimation.inference.estimate import Inference
from choiceledger.estimation.search.scaling import Mask, Scales
from choiceledger.model.expressions import iterate_column_names
from choiceledger.model.structure import Model
from choiceledger.queries.blocks import Release
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate

STATISTIC_NAME = "node_disagreement"
# The probability of a warning if the nodes differ by exactly the tolerance in every coefficient.
_FALSE_ALARM_PROBABILITY = 0.05
# The standard deviation between honest nodes: over the coefficient's size, over the standard
# deviation between residents of a random one, and over the standard error from one trip.
_RELATIVE_TOLERANCE = 0.4
_RANDOM_TOLERANCE = 0.6
_TRIP_TOLERANCE = 0.025
_WARNING = (
    "the data nodes disagree on {} far more than sampling or neighbourhoods explain, so a host may "
    "have imported {} wrongly; ask the administrator to have the hosts read their nodes' logs"
)


def list_parameter_columns(model: Model) -> list[tuple[str, ...]]:
    """Return the columns that each parameter multiplies: none for a constant or a variance."""
    columns: dict[str, dict[str, None]] = defaultdict(dict)
    locations = {each.name: each.location.name for each in model.coefficients}
    for alternative in model.alternatives:
        for name, expression in alternative.utility.items():
            if name in locations:
                columns[locations[name]] |= dict.fromkeys(iterate_column_names(expression))
    return [tuple(columns[name]) for name in model.parameter_names]


def compute_tolerances(
    model: Model, values: FloatArray, resident_errors: FloatArray, trip_count: float
) -> FloatArray:
    """Return the standard deviation by which honest nodes may differ in each parameter.

    resident_errors are the standard errors from one resident, who has trip_count trips on average.
    Neighbourhoods can differ in a constant by any amount, so only a column's parameter has a limit.
    """
    named_values = model.name_values(values)
    tolerances = dict.fromkeys(model.parameter_names, np.inf)
    for coefficient in model.coefficients:
        name, deviation = coefficient.location.name, coefficient.standard_deviation
        if name in tolerances:
            size = 1 if coefficient.exponential_sign else abs(named_values[name])
            spread = abs(named_values.get(deviation.name, deviation.value)) if deviation else 0
            tolerances[name] = max(_RELATIVE_TOLERANCE * size, _RANDOM_TOLERANCE * spread)
    trip_errors = resident_errors * np.sqrt(trip_count)
    has_columns = [bool(each) for each in list_parameter_columns(model)]
    limits = np.maximum(list(tolerances.values()), _TRIP_TOLERANCE * trip_errors)
    return np.where(has_columns, limits, np.inf)


def report_disagreement(
    estimate: Estimate,
    model: Model,
    scales: Scales,
    inference: Inference,
    score: Release,
    resident_count: int,
) -> Estimate:
    """Add each parameter's standard deviation between nodes, beyond sampling, and any warning.

    score is the release of the last measurement.
    """
    replicates = inference.derivatives.node_absence.replicates
    if replicates is None or not estimate.converged:
        return estimate
    basis = inference.derivatives.basis
    unit_steps = basis.convert_step(np.eye(len(inference.point)))
    transform = resident_count * inference.inverse_hessian @ unit_steps * basis.score_scales
    values, noise = replicates.sum_layers(np.inf)
    mean_squares = np.square(values @ transform.T).mean(axis=0)
    resident_errors = np.sqrt(resident_count) * inference.sampling_errors
    sampling_variances = replicates.sampling_fraction * resident_errors**2
    chance_variances = noise**2 * np.square(transform).sum(axis=1) + sampling_variances
    # Replicates are clipped tightly, so skewed scores leave all nodes the same mean.
    chance_variances += np.square(transform @ _compute_clipped_mean(score, replicates.knots[-1]))
    deviations = np.sqrt(np.maximum(mean_squares - chance_variances, 0))
    variance_noise = np.maximum(mean_squares, chance_variances) * np.sqrt(2 / len(values))
    deviation_noise = np.sqrt(deviations**2 + variance_noise) - deviations

    parameters = scales.coordinates.convert_to_parameters(inference.point)
    is_reported = np.isfinite(np.array(estimate.standard_errors, float))
    with np.errstate(divide="ignore"):
        factors = scales.coordinates.compute_derivatives(parameters)
    is_reported &= np.isfinite(factors)
    if scales.atlas:  # Those coordinates are not the reported parameters.
        is_reported &= ~scales.atlas.is_converted
    statistics = {
        f"{STATISTIC_NAME}.{model.parameter_names[index]}": (
            float(factors[index] * deviations[index]),
            float(factors[index] * deviation_noise[index]),
        )
        for index in np.flatnonzero(is_reported)
    }
    tolerances = compute_tolerances(model, parameters, resident_errors, scales.trip_count)
    tolerances[~is_reported] = np.inf
    probability = _FALSE_ALARM_PROBABILITY / max(np.isfinite(tolerances).sum(), 1)
    limit_ratio = scipy.special.chdtri(len(values), probability) / len(values)
    warnings = estimate.warnings
    if (is_far := mean_squares > limit_ratio * (tolerances**2 + chance_variances)).any():
        names, columns = describe_parameters(model, is_far)
        warnings += (_WARNING.format(names, columns),)
    statistics = estimate.statistics | statistics
    return msgspec.structs.replace(estimate, statistics=statistics, warnings=warnings)


def _compute_clipped_mean(release: Release, bound: float) -> FloatArray:
    """Interpolate between the means that are clipped at the release's knots."""
    means = release.layers.cumsum(axis=0).T
    return np.array([np.interp(bound, release.knots, each) for each in means])


def describe_parameters(model: Model, is_selected: Mask) -> tuple[str, str]:
    """Return the names of the selected parameters, and those of their columns."""
    indices, columns = np.flatnonzero(is_selected), list_parameter_columns(model)
    column_names = dict.fromkeys(name for index in indices for name in columns[index])
    return ", ".join(model.parameter_names[index] for index in indices), ", ".join(column_names)
