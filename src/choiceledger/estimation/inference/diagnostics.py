"""Tests an inference for convergence, and reports it in the model's units with its warnings."""

import math
from itertools import compress

import msgspec
import numpy as np
import scipy

from choiceledger.estimation.inference.convergence import INTERVAL_Z
from choiceledger.estimation.inference.estimate import Inference
from choiceledger.estimation.inference.nonlinearity import widen_covariance
from choiceledger.estimation.inference.undetermined_nests import check_with_nests
from choiceledger.estimation.measurement.matrices import pack_triangle
from choiceledger.estimation.search.scaling import LOGNORMAL_UTILITY_RANGE, Mask, Scales
from choiceledger.estimation.session import FitSession
from choiceledger.estimation.tuning import TUNING
from choiceledger.model.structure import Model
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_rho_units_to_epsilon
from choiceledger.queries.blocks import Release
from choiceledger.queries.intervals import replace_intervals
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate, QuadraticRecord

# Smaller shares of unusable trips are reported without a warning.
_MAX_UNUSABLE_SHARE = 0.01

UNCONVERGED = "not converged: {} (allow more iterations or raise epsilon)"
UNIDENTIFIED = (
    "not identified by these data at this epsilon: {} (raise epsilon; if that does not help, they "
    "are collinear, too rare, or predict choices perfectly)"
)
_ON_RIDGE = (
    "not converged: {} (the search stopped on a curved ridge, along which the likelihood does not "
    "fall; check that the data can identify these parameters, and give them other start values)"
)
_UNDETERMINED_NEST = (
    "not identified by these data at this epsilon: {} (its interval is its whole range, and the "
    "other intervals allow for that; raise epsilon to narrow them)"
)
_WRONG_SIGN = "{} tends to zero, so its sign is probably wrong: it should be {}"
_UNSCALED = (
    "too few residents have the attribute to find its unit: {} (check that it is not always zero, "
    "then give the parameter a scale or raise epsilon)"
)
AT_BOUND = "at a bound: {} (read its interval only up to the bound)"
SENSITIVE = "sensitive to a few extreme residents: {} (look for outliers in the attributes)"
_UNDEFINED = (
    "not converged: {} (about {:.1%} of the residents have an undefined utility at the last point; "
    "bound the parameters inside each log, sqrt or power so that its argument stays positive)"
)
_UNUSABLE = (
    "about {:.0%} of the trips were left out: their choice matches no available alternative, "
    "a value is missing, or their weight is 0 (check the labels and column names in the model)"
)


def convert_inference(
    session: FitSession,
    scales: Scales,
    inference: Inference,
    is_separated: Mask,
    information_ratios: FloatArray | float = 1.0,
) -> Estimate:
    """Return a final estimate, in which a parameter that fails the test has no standard error.

    information_ratios is the result of `measure_information_ratios`.
    """
    model, point = session.model, inference.point
    is_nest = np.array([item.kind == "nest" for item in model.parameters])
    inference, status, is_held = check_with_nests(scales, inference, is_separated, is_nest)
    errors = inference.standard_errors
    is_undetermined, is_unconverged = status.is_undetermined & ~is_held, status.is_moving & ~is_held
    is_on_ridge = np.broadcast_to(information_ratios, len(point)) == 0
    # Without a variance, a coefficient of the wrong sign falls until it fails the test itself.
    is_falling = (inference.drift < -1 / 2) & _find_varying_mus(model)
    is_wrong_sign, warnings = _diagnose_signs(
        model, scales, point, is_undetermined | is_unconverged | is_falling
    )
    is_failed = is_undetermined | is_unconverged | is_wrong_sign | is_on_ridge | is_held
    shifts = np.abs([inference.outlier_shift, inference.uncapped_shift]).max(axis=0)
    # Such residents also widen the interval, so a large shift counts however wide that is.
    is_sensitive = shifts > INTERVAL_Z * np.minimum(errors, scales.units / 8)
    for is_affected, template in [
        (is_undetermined & ~is_wrong_sign, UNIDENTIFIED),
        (is_held, _UNDETERMINED_NEST),
        (is_unconverged & ~is_wrong_sign, UNCONVERGED),
        (is_on_ridge, _ON_RIDGE),
        (is_failed & ~scales.is_scale_known, _UNSCALED),
        (inference.is_at_bound & ~is_failed, AT_BOUND),
        (is_sensitive, SENSITIVE),
    ]:
        if is_affected.any():
            warnings.append(
                template.format(", ".join(compress(model.parameter_names, is_affected)))
            )

    # A parameter that is still moving would take the others with it.
    is_unknown = is_failed | (is_unconverged & ~is_wrong_sign | is_on_ridge).any()
    factors = inference.compute_flat_side_ratios()
    factors /= np.where(is_on_ridge, 1, np.minimum(information_ratios, 1))
    factors[is_unknown] = 1

    def convert_covariance(matrix: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return matrix widened and in reported units, and the derivatives of those units."""
        matrix = widen_covariance(matrix, factors)
        half_widths = INTERVAL_Z * np.minimum(np.sqrt(np.diag(matrix)), scales.units)
        derivatives = scales.coordinates.compute_secants(point, half_widths)
        derivatives[is_unknown] = np.nan
        return np.outer(derivatives, derivatives) * matrix, derivatives

    covariance, derivatives = convert_covariance(inference.covariance)
    outage_covariance, quadratic = b"", None
    # With a weight, an atlas or a held nest, the Hessian is not that of the reported parameters.
    if not (session.atlas or model.weight_column or is_held.any()):
        products = np.outer(derivatives, derivatives)
        errors = inference.derivatives.negative_hessian.compute_relative_errors()
        quadratic = QuadraticRecord(
            pack_triangle(products * inference.inverse_hessian),
            pack_triangle(products * inference.sampling_covariance),
            float(np.median(errors)),
        )
    # Profile intervals are not sums of variances, so a nonlinear fit keeps the wider ones.
    if inference.outage_covariance.any() and not session.atlas:
        answered, _ = convert_covariance(inference.covariance - inference.outage_covariance)
        covariance, outage_covariance = answered, pack_triangle(covariance - answered)
    estimate = Estimate(
        progress=1.0,
        converged=not is_failed.any(),
        standard_errors=tuple(
            None if math.isnan(item) else math.sqrt(item) for item in np.diag(covariance)
        ),
        covariance=pack_triangle(covariance),
        warnings=tuple(warnings),
        statistics=_list_uncapped_differences(model, inference, derivatives, ~is_unknown),
        outage_covariance=outage_covariance,
        quadratic=quadratic,
    )
    ranges = {int(x): (scales.lower[x], scales.upper[x]) for x in np.flatnonzero(is_held)}
    return replace_intervals(estimate, ranges)


def _list_uncapped_differences(
    model: Model, inference: Inference, derivatives: FloatArray, is_usable: Mask
) -> dict[str, tuple[float, float]]:
    """Return each significant difference of the uncapped estimate, with its noise."""
    pairs = (derivatives * [inference.uncapped_shift, inference.uncapped_shift_noise]).T
    return {
        f"uncapped_difference.{name}": (shift, noise)
        for name, (shift, noise) in compress(
            zip(model.parameter_names, pairs.tolist(), strict=True), is_usable
        )
        if shift
    }


def create_failed_estimate(model: Model, template: str) -> Estimate:
    """Return the last estimate of a fit without a result. template may name the parameters."""
    warning = template.replace("{}", ", ".join(model.parameter_names))
    return Estimate(1.0, standard_errors=(None,) * len(model.parameters), warnings=(warning,))


def describe_wrong_sign(name: str, sign: float) -> str:
    return _WRONG_SIGN.format(name, "lognormal" if sign < 0 else "negative_lognormal")


def has_wrong_sign(estimate: Estimate) -> bool:
    return any(_WRONG_SIGN.format("", "") in warning for warning in estimate.warnings)


def advise_epsilon(rho_units: int, budget_deficit: float) -> str:
    """At the least budget that is tried, a fit often fails. It needs half of that noise."""
    epsilon = convert_rho_units_to_epsilon(int(4 * budget_deficit * rho_units), DEFAULT_DELTA)
    return f"this model needs an epsilon of about {float(f'{epsilon:.2g}'):g}, or fewer parameters"


def estimate_unusable_share(unusable: Release) -> tuple[float, float]:
    """Return the residents' mean share of trips that the model cannot use, and its noise."""
    means, noise = unusable.sum_layers()
    total, nonzero_fraction = (means + 1 / 2).tolist()
    nonzero_fraction = min(max(nonzero_fraction, total, noise), 1.0)
    return total / nonzero_fraction, noise / nonzero_fraction


def has_unusable_trips(unusable: Release) -> bool:
    share, noise = estimate_unusable_share(unusable)
    return share > max(
        -float(scipy.special.ndtri(TUNING.significance_level)) * noise, _MAX_UNUSABLE_SHARE
    )


def diagnose_undefined_utilities(releases: dict[str, Release]) -> str | None:
    """Return the template of a failure if residents have an undefined utility at the estimate."""
    if "undefined" not in releases:
        return None
    means, noise = releases["undefined"].sum_layers()
    share = float(means[0]) + 1 / 2
    if share > -float(scipy.special.ndtri(TUNING.significance_level)) * noise:
        return _UNDEFINED.format("{}", min(share, 1.0))
    return None


def report_unusable_trips(estimate: Estimate, unusable: Release) -> Estimate:
    share, noise = estimate_unusable_share(unusable)
    warnings = [_UNUSABLE.format(min(share, 1.0))] if has_unusable_trips(unusable) else []
    statistics = estimate.statistics | {"unusable_trip_share": (share, noise)}
    return msgspec.structs.replace(
        estimate, warnings=(*estimate.warnings, *warnings), statistics=statistics
    )


def _find_varying_mus(model: Model) -> Mask:
    """Return the locations of the coefficients whose standard deviation is not fixed at 0."""
    pairs = ((item.location, item.standard_deviation) for item in model.coefficients)
    names = [mu.name for mu, sigma in pairs if sigma and (sigma.value or not sigma.is_fixed)]
    return np.isin(model.parameter_names, names)


def _diagnose_signs(
    model: Model, scales: Scales, point: FloatArray, is_failed: Mask
) -> tuple[Mask, list[str]]:
    """Find the lognormal coefficients that failed on their way to zero."""
    # A wide distribution matters to many residents although its median is small.
    values = dict(
        zip(model.parameter_names, scales.coordinates.convert_to_parameters(point), strict=True)
    )
    for item in model.coefficients:
        if (
            item.exponential_sign
            and item.location.name in values
            and (sigma := item.standard_deviation)
        ):
            values[item.location.name] += values.get(sigma.name, sigma.value)
    limits = np.log(LOGNORMAL_UTILITY_RANGE[0] / scales.attribute_stddevs)
    # Within a nonlinear term, a mu is searched as a position, which is no logarithm.
    is_negligible = (np.array(list(values.values())) < limits) & [
        x.kind == "mu" for x in model.parameters
    ]
    names = set(compress(model.parameter_names, is_failed & is_negligible))
    found = [
        item for item in model.coefficients if item.exponential_sign and item.location.name in names
    ]
    affected_names = [parameter.name for item in found for parameter in item.parameters]
    return np.isin(model.parameter_names, affected_names), [
        describe_wrong_sign(item.name, item.exponential_sign) for item in found
    ]
