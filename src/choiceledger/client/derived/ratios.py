"""Ratios of sums of coefficients, such as the value of time, with confidence intervals.

If a coefficient is random, the ratio varies between residents. Its median describes a typical
resident. Its mean can be many times larger, because a lognormal's tail dominates it. The interval
is that of Krinsky and Robb (1986): percentiles over the estimates' distribution.
"""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal

import msgspec
import numpy as np

from choiceledger.client.derived.ratio_simulation import Term, simulate_ratios
from choiceledger.errors import ChoiceLedgerError
from choiceledger.model.data.columns import evaluate_constant
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import iterate_column_names, parse_utility
from choiceledger.model.families.correlated import compute_coefficients, compute_covariance_factor
from choiceledger.model.formulas import apply_to_parameters
from choiceledger.model.restrictions import FloatArray
from choiceledger.model.structure import Coefficient, Model

_DRAW_COUNT = 200_000
# For a statistic without a closed form.
_SIMULATED_DRAW_COUNT = 4000

RatioStatistic = Literal["mean", "median"]


class RatioError(ChoiceLedgerError):
    """A ratio is undefined for the model, or the fit does not determine it."""


class UndeterminedError(RatioError):
    """The fit does not determine a parameter of the ratio."""


class Ratio(msgspec.Struct, frozen=True):
    """The mean or median over residents of scale * numerator / denominator, with its interval."""

    numerator: str
    denominator: str
    scale: float
    statistic: RatioStatistic
    estimate: float
    lower: float
    upper: float

    def format_expression(self) -> str:
        numerator, denominator = (
            text if re.fullmatch(r"[\w.]+", text) else f"({text})"
            for text in (self.numerator, self.denominator)
        )
        return f"{self.scale:g} * {numerator} / {denominator}"


@dataclass(frozen=True)
class _Sum:
    """offset plus each coefficient times its factor."""

    text: str
    offset: float
    factors: Mapping[Coefficient, float]

    @property
    def random_coefficients(self) -> list[Coefficient]:
        return [item for item in self.factors if item.distribution]

    @property
    def is_lognormal(self) -> bool:
        return not self.offset and [abs(item.exponential_sign) for item in self.factors] == [1]

    def list_terms(self) -> list[Term]:
        terms = [Term(item.name, factor) for item, factor in self.factors.items()]
        return [*terms, Term(None, self.offset)] if self.offset or not terms else terms

    def evaluate(self, values: Mapping[str, FloatArray]) -> FloatArray:
        terms = (factor * values[item.name] for item, factor in self.factors.items())
        return np.asarray(sum(terms, np.array([[self.offset]])))


def compute_ratio(
    model: Model,
    estimates: FloatArray,
    covariance: FloatArray,
    texts: tuple[str, str],
    scale: float,
    statistic: RatioStatistic,
    confidence: float,
) -> Ratio:
    """estimates and covariance follow model.parameters; an undetermined variance is NaN."""
    numerator, denominator = (_parse_sum(model, text) for text in texts)
    if not np.isfinite(scale):
        raise RatioError(f"{scale=} is not a finite number")
    _validate_ratio(numerator, denominator, statistic, confidence)
    is_exact = _has_closed_form(numerator, denominator, statistic)
    draw_count = _DRAW_COUNT if is_exact else _SIMULATED_DRAW_COUNT
    coefficients = [*numerator.factors, *denominator.factors]
    parameters = _draw_parameters(model, estimates, covariance, coefficients, draw_count)
    tails = [(1 - confidence) / 2, (1 + confidence) / 2]
    medians = summarize_coefficients(model, parameters, "median")
    if np.prod(np.quantile(denominator.evaluate(medians), tails)) <= 0:
        raise RatioError(
            f"the {confidence:.0%} interval of {denominator.text} includes 0, "
            "so the ratio is unbounded"
        )
    if not is_exact:
        ratios = _simulate_ratios(model, parameters, numerator, denominator, statistic)
    elif statistic == "median":
        ratios = numerator.evaluate(medians) / denominator.evaluate(medians)
    else:
        ratios = _compute_mean_ratios(model, parameters, numerator, denominator)
    lower, upper = np.quantile(scale * ratios, tails).tolist()
    return Ratio(*texts, scale, statistic, scale * ratios.item(0), lower, upper)


def summarize_coefficients(
    model: Model,
    parameters: Mapping[str, FloatArray],
    statistic: RatioStatistic,
    normal_means: Mapping[str, FloatArray] | None = None,
) -> dict[str, FloatArray]:
    """Return parameters, and each coefficient's statistic over residents.

    normal_means shifts the independent normal variables of some random coefficients.
    """
    if model.mixing == "discrete":
        return dict(parameters)
    normals = {item.name: np.zeros(()) for item in model.random_coefficients}
    normals.update(normal_means or {})
    values = compute_coefficients(apply_to_parameters, model, parameters, normals)
    for item in model.coefficients:
        if statistic == "mean" and item.exponential_sign and item.standard_deviation:
            variance = parameters[item.standard_deviation.name] ** 2
            values[item.name] = values[item.name] * np.exp(variance / 2)
    return {**parameters, **values}


def _parse_sum(model: Model, text: str) -> _Sum:
    """NAME.mean stands for a coefficient that is constant at the mean of the normal NAME.

    NAME.CLASS stands for the value of a discrete one in that class.
    """
    coefficients = {item.name: item for item in model.coefficients}
    means = {
        f"__mean_{name}": Coefficient(item.location.name, None, item.location, None)
        for name, item in coefficients.items()
        if item.distribution == "normal"
    }
    means |= {
        f"__class_{index}_{name}": Coefficient(parameter.name, None, parameter, None)
        for name, item in coefficients.items()
        for index, parameter in enumerate(item.parameters if item.class_locations else ())
    }
    known, source = coefficients | means, text
    for alias, item in means.items():
        source = re.sub(rf"\b{re.escape(item.name)}\b", alias, source)
    try:
        form = parse_utility(source, known)
    except ModelError:
        form = {}
    for expression in form.values():
        for name in iterate_column_names(expression):
            names = ", ".join(coefficients)
            raise RatioError(f"unknown coefficient {name!r}; the model has {names}")
    factors = {name: evaluate_constant(expression) for name, expression in form.items()}
    if not (factors and np.isfinite(list(factors.values())).all()):
        raise RatioError(f"{text!r} is not a sum of coefficients, such as b_time + 2 * b_wait")
    terms = {known[name]: factor for name, factor in factors.items() if name and factor}
    for item in terms:
        if item.class_locations:
            raise RatioError(f"{item.name} differs by class; name one, as in {item.location.name}")
    return _Sum(text, factors.get(None, 0.0), terms)


def _validate_ratio(numerator: _Sum, denominator: _Sum, statistic: str, confidence: float) -> None:
    if statistic not in ("mean", "median") or not 0 < confidence < 1:
        raise RatioError(f"{statistic=} must be 'mean' or 'median', and {confidence=} in (0, 1)")
    if numerator == denominator:
        raise RatioError(f"{numerator.text} is both the numerator and the denominator")
    for item in denominator.factors:
        if item.distribution == "normal":
            raise RatioError(
                f"a ratio over the normal coefficient {item.name} is unbounded; "
                f"divide by {item.location.name}, or make the coefficient lognormal"
            )


def _has_closed_form(numerator: _Sum, denominator: _Sum, statistic: RatioStatistic) -> bool:
    """A median is the ratio of the medians if the ratio is monotonic in one normal variable."""
    terms = numerator.random_coefficients
    if not denominator.random_coefficients:
        return statistic == "mean" or len(terms) < 2 or not any(x.exponential_sign for x in terms)
    return denominator.is_lognormal and (statistic == "mean" or numerator.is_lognormal or not terms)


def _draw_parameters(
    model: Model,
    estimates: FloatArray,
    covariance: FloatArray,
    coefficients: list[Coefficient],
    draw_count: int,
) -> dict[str, FloatArray]:
    """Return every parameter by name. Those of coefficients have shape (draw_count, 1).

    Draw 0 is the estimate itself.
    """
    values = model.name_values(estimates)
    names = {parameter.name for item in coefficients for parameter in item.parameters}
    indices = [index for index, name in enumerate(model.parameter_names) if name in names]
    for index in indices:
        if np.isnan(covariance[index, index]):
            raise UndeterminedError(f"{model.parameter_names[index]} is undetermined")
    if any(item.name in model.correlated_names for item in coefficients):
        # The correlation of two coefficients also depends on those of the others.
        indices = [
            index
            for index, parameter in enumerate(model.parameters)
            if index in indices
            or (parameter.kind == "correlation" and covariance[index, index] > 0)
        ]
    if indices:
        # A fixed seed gives one fit the same interval every time.
        draws = np.random.default_rng(0).multivariate_normal(
            estimates[indices], covariance[np.ix_(indices, indices)], draw_count
        )
        draws[0] = estimates[indices]
        for column, index in enumerate(indices):
            values[model.parameter_names[index]] = draws[:, [column]]
    return values


def _compute_mean_ratios(
    model: Model, parameters: Mapping[str, FloatArray], numerator: _Sum, denominator: _Sum
) -> FloatArray:
    """For standard normals z, E[f(z) / exp(a'z)] is E[f(z - a)] / exp(a'(-a / 2))."""
    factor = compute_covariance_factor(apply_to_parameters, model, parameters)
    loadings = next((factor[item.name] for item in denominator.random_coefficients), {})
    shifts, half_shifts = ({name: -k * x for name, x in loadings.items()} for k in (1.0, 0.5))
    means = summarize_coefficients(model, parameters, "mean", shifts)
    harmonic_means = summarize_coefficients(model, parameters, "median", half_shifts)
    return numerator.evaluate(means) / denominator.evaluate(harmonic_means)


def _simulate_ratios(
    model: Model,
    parameters: Mapping[str, FloatArray],
    numerator: _Sum,
    denominator: _Sum,
    statistic: RatioStatistic,
) -> FloatArray:
    medians = summarize_coefficients(model, parameters, "median")
    terms = [k * np.ravel(medians[item.name])[0] for item, k in denominator.factors.items()]
    if statistic == "mean" and min(*terms, denominator.offset) < 0 < max(
        *terms, denominator.offset
    ):
        raise RatioError(f"{denominator.text} is 0 for some residents, so the ratio has no mean")
    return simulate_ratios(
        model, parameters, numerator.list_terms(), denominator.list_terms(), statistic == "mean"
    )
