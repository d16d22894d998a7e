"""What a requested precision costs, and whether a fit has reached it.

A fit's *precision* is the median, over its parameters, of the standard error over the sampling
error alone. A fit that is asked for one plans with a *budget* below its cap, and raises that budget
as its own releases show the need. See journal/precision-targets.md.
"""

import math

import numpy as np
import scipy

from choiceledger.estimation.budget.funding import compute_budget_deficit
from choiceledger.estimation.inference.estimate import Inference
from choiceledger.estimation.session import FitSession
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_rho_units_to_epsilon
from choiceledger.privacy.units import MAX_JOB_RHO_UNITS
from choiceledger.queries.radial_code import FloatArray

# A result may exceed the requested precision by this factor, which is about its measurement error.
_PRECISION_TOLERANCE = 1.04
# The noise in a mean of whitened scores without extreme residents is that of this clip norm, over
# their root mean square. The scores get this fraction of a fit's budget.
TYPICAL_CLIP_NORM, TYPICAL_SCORE_FRACTION = 2.4, 0.6
# Over the least cost, which those two give: the first budget, which sets the overheads, and the
# cost of the synthetic populations.
_FIRST_BUDGET_FRACTION, _TYPICAL_COST_RATIO = 0.6, 1.5
# At the least budget that `funding` allows, a fit often fails. It needs half of that noise.
_SAFE_DEFICIT = 1 / 4
# If absent residents alone exceed the precision, noise is still allowed this part of its variance.
_MIN_NOISE_FRACTION = 1 / 4
_MAX_VARIANCE_FACTOR = 1e9
# In standard deviations of the outer products' noise, the excess that is taken for noise.
_EXCESS_NOISE_RATIO = 1.5


def compute_noise_variance(session: FitSession, active_fraction: float = 1.0) -> float:
    """Return the typical noise's variance over the sampling variance, for the whole budget."""
    count = session.context.resident_count
    sum_variance = (TYPICAL_CLIP_NORM * session.unit_noise * session.cohort_size) ** 2
    return len(session.incumbent) * sum_variance / TYPICAL_SCORE_FRACTION / count / active_fraction


def forecast_budget(
    session: FitSession, precision: float, trip_count: float = math.inf, active_fraction: float = 1
) -> int:
    """Return the rho units that precision needs at least, from public counts and diary lengths."""
    factor = compute_noise_variance(session, active_fraction) / (precision**2 - 1)
    deficit = compute_budget_deficit(session, trip_count, active_fraction)
    factor = max(_FIRST_BUDGET_FRACTION * factor, deficit / _SAFE_DEFICIT)
    return math.ceil(min(factor * session.context.rho_units, MAX_JOB_RHO_UNITS))


def forecast_least_cost(first_budget: int) -> int:
    return math.ceil(first_budget / _FIRST_BUDGET_FRACTION)


def forecast_typical_cost(first_budget: int, usable_percent: float | None) -> int:
    """Return what a fit with that first budget costs if no resident is extreme."""
    units = _TYPICAL_COST_RATIO * forecast_least_cost(first_budget) * 100 / (usable_percent or 100)
    return math.ceil(min(units, MAX_JOB_RHO_UNITS))


def estimate_non_private_errors(inference: Inference) -> FloatArray:
    """Return the sampling errors, without an excess over the Hessian's that noise explains.

    An interval must allow for that excess, but it must not pass for a precision.
    """
    releases = inference.derivatives.product_releases
    variances = inference.sampling_errors**2
    noise = _EXCESS_NOISE_RATIO * variances * sum(x.noise[0] ** -2 for x in releases) ** -0.5
    excess = (variances - np.diag(inference.inverse_hessian)).clip(0)
    errors: FloatArray = np.sqrt(variances - excess * (noise / np.maximum(excess, noise)) ** 2)
    return errors


def measure_precision(inference: Inference) -> float:
    errors = compute_answered_errors(inference) * inference.compute_flat_side_ratios()
    return float(np.median(errors / estimate_non_private_errors(inference)))


def compute_answered_errors(inference: Inference) -> FloatArray:
    """Return the standard errors without the allowance for an outage, which no budget lowers."""
    return np.sqrt(inference.standard_errors**2 - np.diag(inference.outage_covariance))


def _compute_offline_variances(inference: Inference) -> FloatArray:
    """Return the part of `Inference.noise_errors` that is due to offline residents."""
    derivatives = inference.derivatives
    hessian = derivatives.negative_hessian
    loadings = derivatives.basis.axes @ hessian.compose_matrix(1 / hessian.floor_values())
    variances: FloatArray = np.vecdot(loadings @ derivatives.score_covariance, loadings)
    return derivatives.absence_variance * variances


def compute_variance_factor(inference: Inference, precision: float) -> float:
    """Return the factor by which the noise's variance must fall for precision, or 1."""
    noise = (inference.noise_errors**2 - _compute_offline_variances(inference)).clip(0)
    others = (compute_answered_errors(inference) ** 2 - noise).clip(0)
    noise, others = np.array([noise, others]) / estimate_non_private_errors(inference) ** 2
    others = np.minimum(others, precision**2 - _MIN_NOISE_FRACTION * (precision**2 - 1))
    noise = (noise + others) * inference.compute_flat_side_ratios() ** 2 - others

    def compute_excess(log_factor: float) -> float:
        return float(np.median(np.sqrt(others + noise * math.exp(-log_factor)))) - precision

    upper = math.log(_MAX_VARIANCE_FACTOR)
    if compute_excess(0) <= 0 or compute_excess(upper) >= 0:
        return 1.0 if compute_excess(0) <= 0 else _MAX_VARIANCE_FACTOR
    return math.exp(scipy.optimize.brentq(compute_excess, 0, upper))


def is_precise(inference: Inference, precision: float) -> bool:
    return compute_variance_factor(inference, _PRECISION_TOLERANCE * precision) == 1


def compute_score_units(session: FitSession, inference: Inference) -> float:
    """Return the cost of one release that is as precise as all the pooled scores."""
    release = inference.derivatives.score.release
    share = session.compute_budget_fraction(float(release.knots[0]), float(release.noise[0]))
    return share * session.context.rho_units


def compute_missing_units(session: FitSession, inference: Inference, precision: float) -> float:
    """Return what further scores must cost for precision, if the cap on a score stays as it is."""
    factor = compute_variance_factor(inference, precision)
    return (factor - 1) * compute_score_units(session, inference)


def format_epsilon(rho_units: float) -> str:
    units = int(min(rho_units, MAX_JOB_RHO_UNITS))
    return f"{float(f'{convert_rho_units_to_epsilon(units, DEFAULT_DELTA):.2g}'):g}"


def describe_shortfall(session: FitSession, inference: Inference) -> tuple[str, ...]:
    """Return the warning of a fit whose noise leaves it short of its precision, if it does."""
    precision = session.target_precision
    if not precision or is_precise(inference, precision):
        return ()
    factor = compute_variance_factor(inference, precision)
    if session.keeps_record:
        command, factor = "`job extend`", factor - 1
    else:
        command = "a new fit"
    return (
        f"precision {precision:g} not reached: the standard errors are "
        f"{measure_precision(inference):.2g} times the non-private ones ({command} needs an "
        f"epsilon of about {format_epsilon(factor * session.spent_units)} or more to reach it)",
    )
