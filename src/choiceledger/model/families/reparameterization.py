"""Parameters in which a nonlinear utility is nearly linear.

Diaries determine the products b * w in b * (cost + w * time), and b * typical_time**power in
b * boxcox(time, power), much better than their factors. In the reported parameters the likelihood
therefore has a narrow, curved ridge, on which a quadratic model fails. See
journal/model-families.md.

A *search parameter* is the reported one times its cofactors, divided by their starting values, so
it keeps its unit, its start and a bound of zero. The cofactor of a transform f(x) is its value at a
typical x. If constants can take up that *level*, or it cancels, the cofactor is the derivative
there. The search then passes smoothly through power = 0 in b * x**power, where b is infinite.
"""

import copy
import math
from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import replace
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from choiceledger.model.expressions import (
    Expression,
    Number,
    Operation,
    Reference,
    has_reference,
    iterate_references,
)
from choiceledger.model.families.transforms import (
    Factor,
    Transform,
    match_transform,
    separate_factors,
)
from choiceledger.model.formulas import Array, transform_normals
from choiceledger.model.identification import expand_expression
from choiceledger.model.structure import Coefficient, Model, Parameter

# Keeps a logarithm or a quotient finite where a cofactor is zero.
_MIN_RATIO = 1e-12
_ROUNDING = 1e-9
# Of the logarithm of a typical x. It limits the noise of a coefficient near zero.
_MAX_CORRECTION = 3.0
_CORRECTION_STEP_COUNT = 4
# A coefficient's z-score over the largest among those that share its inner parameter.
_MIN_SCORE_RATIO = 0.2
# In whitened units.
_DIFFERENCE_STEP = 1e-5


class Term(NamedTuple):
    """weight * the coefficients in names * transform * attributes.

    Attributes:
        divisor_names: those of names that divide the term instead.
        attributes: the other factors. They contain coefficients unless a transform was matched.
    """

    alternative: int
    weight: float
    names: frozenset[str]
    divisor_names: frozenset[str]
    transform: Transform | None
    attributes: frozenset[Factor]

    @property
    def inner_names(self) -> frozenset[str]:
        """The coefficients inside a function."""
        names = {name for item, _ in self.attributes for name in iterate_references(item)}
        return frozenset(
            names | {x.name for x in self.transform.arguments} if self.transform else names
        )


class Product(NamedTuple):
    """A coefficient, and what multiplies it in all of its terms.

    Attributes:
        multipliers: the other coefficients.
        levels: by coefficient, the amount that has the same effect as replacing transform with 1.
            Without a transform, the coefficient is k in (x - k)**2, and this replaces k**2.
        has_level: whether the cofactor is the transform's derivative.
        is_divisor: whether the terms contain the coefficient's reciprocal.
    """

    name: str
    multipliers: frozenset[str]
    transform: Transform | None
    levels: Mapping[str, float]
    has_level: bool
    is_divisor: bool


class ArgumentScale(NamedTuple):
    """The search parameter of k is k / width, or asinh(k / width) if is_logarithmic."""

    width: float
    is_logarithmic: bool = False

    def convert_to_search(self, values: ArrayLike) -> Array:
        scaled: Array = np.divide(values, self.width)
        return np.arcsinh(scaled) if self.is_logarithmic else scaled

    def convert_to_reported(self, values: Array) -> Array:
        return self.width * (np.sinh(values.clip(-100, 100)) if self.is_logarithmic else values)


def find_products(model: Model) -> list[Product]:
    """Return the coefficients that have cofactors. Each follows its multipliers."""
    terms, squares = _separate_squares(model)
    members = defaultdict(list)
    for term in terms:
        for name in term.names:
            members[name].append(term)
    inner_names = {name for term in terms for name in term.inner_names}
    free_names = {item.name for item in model.coefficients if not item.location.is_fixed}
    products = []
    for name in sorted(members.keys() - inner_names, key=lambda name: (-len(members[name]), name)):
        own = members[name]
        common = frozenset.intersection(*(term.names for term in own))
        multipliers = frozenset(other for other in common if len(members[other]) > len(own))
        # The other terms have a further coefficient, whose search parameter takes up the rest.
        own = [term for term in own if term.names == common] or own
        is_uniform = len({term.transform for term in own}) == 1 and common == {name, *multipliers}
        transform = own[0].transform if is_uniform and name in free_names else None
        is_divisor = name in own[0].divisor_names
        if is_divisor or not (transform and transform.has_references):
            transform = None
        levels, has_level = squares.get(name, {}), False
        if transform and all(term.names == common for term in own):
            levels, has_level = solve_levels(model, terms, own)
            has_level |= transform.operator == "boxcox"
            levels = levels if has_level else {}
        if multipliers or transform or is_divisor:
            products.append(Product(name, multipliers, transform, levels, has_level, is_divisor))
    return products


def list_terms(model: Model) -> list[Term]:
    """Return the monomials of the utilities, without the constant parts of squares."""
    return _separate_squares(model)[0]


def solve_levels(model: Model, terms: list[Term], own: list[Term]) -> tuple[dict[str, float], bool]:
    """Return `Product.levels` for the terms in own, and whether they take up the whole level."""
    attributes = list(dict.fromkeys(term.attributes for term in [*terms, *own]))

    def build_column(members: list[Term]) -> Array:
        weights = np.zeros((len(model.alternatives), len(attributes)))
        for term in members:
            weights[term.alternative, attributes.index(term.attributes)] += term.weight
        return np.ravel(weights - weights.mean(axis=0))

    names = [item.name for item in model.coefficients if _is_unrestricted(model, item)]
    columns = [build_column([term for term in terms if name in term.names]) for name in names]
    target = build_column(own)
    matrix = np.reshape(columns, (len(names), len(target))).T
    amounts = np.linalg.lstsq(matrix, target)[0]
    residual = np.abs(matrix @ amounts - target).max() / max(abs(term.weight) for term in own)
    pairs = zip(names, amounts.tolist(), strict=True)
    return {name: x for name, x in pairs if abs(x) > _ROUNDING}, bool(residual < _ROUNDING)


class Reparameterization:
    """Maps between reported and search parameters, which lie along the last axis.

    Attributes:
        model: the model with the search parameters' starts and bounds. The bounds of a product omit
            those other than zero.
    """

    def __init__(
        self,
        model: Model,
        products: list[Product],
        references: Mapping[str, ArrayLike],
        argument_scales: Mapping[str, ArgumentScale] | None = None,
    ) -> None:
        """references has a transform's typical attributes, by the name of its coefficient."""
        self._reported_model = model
        self._coefficients = {item.name: item for item in model.coefficients}
        self._products = products
        self._references = {name: np.atleast_1d(item) * 1.0 for name, item in references.items()}
        self._argument_scales = dict(argument_scales or {})
        size = len(model.parameters)
        # The search parameters u stand for u + offsets + u @ slopes; see `correct_references`.
        self._offsets, self._slopes = np.zeros(size), np.zeros((size, size))
        self.model = model.replace_parameters(self._convert_parameter)

    def convert_to_search(self, parameters: Array) -> Array:
        result = parameters + self._compute_shifts(parameters)
        for product in self._products:
            self._invert_divisor(result, product)
            self._scale_coefficient(result, product, self._compute_ratio(parameters, product))
        for name, scale in self._argument_scales.items():
            index = self.model.parameter_names.index(name)
            result[..., index] = scale.convert_to_search(result[..., index])
        unskewed: Array = (result - self._offsets) @ np.linalg.inv(
            np.eye(len(self._slopes)) + self._slopes
        )
        return unskewed

    def convert_to_reported(self, parameters: Array) -> Array:
        result = parameters + self._offsets + parameters @ self._slopes
        for name, scale in self._argument_scales.items():
            index = self.model.parameter_names.index(name)
            result[..., index] = scale.convert_to_reported(result[..., index])
        for product in self._products:
            self._scale_coefficient(result, product, 1 / self._compute_ratio(result, product))
            self._invert_divisor(result, product)
        return result - self._compute_shifts(result)

    def correct_references(self, point: Array, axes: Array) -> "Reparameterization":
        """Return a map that equals this one at point to the first order, and is straighter there.

        axes, as columns, whiten the likelihood's curvature. If a coefficient still changes along
        the ridge of its transform, the trips that inform them do not have the typical x.
        """
        if not self._references:
            return self
        other, names = copy.copy(self), self.model.parameter_names
        other._references = copy.deepcopy(self._references)
        other._offsets, other._slopes = 0 * self._offsets, 0 * self._slopes
        steps = _DIFFERENCE_STEP * np.linalg.norm(axes, axis=1)
        points = point + np.vstack([np.diag(steps), -np.diag(steps), 0 * steps])
        reported = self.convert_to_reported(points)
        for product in (x for x in self._products if x.transform and x.name in self._references):
            assert product.transform
            if product.levels and not product.has_level:
                # Constants take up a part of this level, which slants the ridge at any reference.
                continue
            for argument in product.transform.primary_arguments:
                name = self._coefficients[argument.name].location.name
                if name in names and not self._is_negligible(product, argument.name, point, axes):
                    ridge = axes @ axes[names.index(name)]
                    ridge *= _DIFFERENCE_STEP / ridge[names.index(name)]
                    ends = self.convert_to_reported(point + np.array([ridge, -ridge]))
                    other._fit_reference(product, argument.attribute_index, ends)
        changes = other.convert_to_search(reported) - points
        other._slopes = np.subtract(*np.split(changes[:-1], 2)) / (2 * steps[:, np.newaxis])
        other._offsets = changes[-1] - point @ other._slopes
        return other

    def _is_negligible(self, product: Product, inner_name: str, point: Array, axes: Array) -> bool:
        """Return whether another coefficient of inner_name's transforms is far more significant.

        The ridge then shows only noise in the relative change of product, as of an interaction that
        is near 0, and corrections would take its reference any distance.
        """
        names = self.model.parameter_names
        values = point + self._offsets + point @ self._slopes
        axes = axes + self._slopes.T @ axes
        inner = axes[names.index(self._coefficients[inner_name].location.name)]
        # The rows' norms are standard errors for a known inner parameter.
        errors = np.linalg.norm(axes - np.outer(axes @ inner, inner) / (inner @ inner), axis=1)
        scores = {}
        for item in self._products:
            location = self._coefficients[item.name].location
            arguments = item.transform.arguments if item.transform else ()
            if location.name in names and any(x.name == inner_name for x in arguments):
                index = names.index(location.name)
                size = 1 if location.kind == "mu" else abs(values[index])
                scores[item.name] = size / max(errors[index], _MIN_RATIO**2)
        return scores.get(product.name, math.inf) < _MIN_SCORE_RATIO * max(
            scores.values(), default=0
        )

    @np.errstate(all="ignore")
    def _fit_reference(self, product: Product, index: int, ends: Array) -> None:
        """Change a reference, by Newton's method, until the product is equal at the two ends."""
        assert product.transform
        references, argument = (
            self._references[product.name],
            product.transform.primary_arguments[index],
        )
        initial, change = float(references[index]), 0.0
        width = self._argument_scales.get(argument.name, ArgumentScale(1.0)).width

        def compute_residual(change: float) -> float:
            references[index] = (
                initial + change / width
                if argument.is_exponential
                else initial * math.exp(change / 2)
            )
            first, second = self._compute_median(ends, product.name) * self._compute_ratio(
                ends, product
            )
            return float(np.log(first / second))

        for _ in range(_CORRECTION_STEP_COUNT):
            slope = compute_residual(change + 1 / 2) - compute_residual(change - 1 / 2)
            change -= float(np.nan_to_num(np.divide(compute_residual(change), slope)))
            change = min(max(change, -_MAX_CORRECTION), _MAX_CORRECTION)
        # Noise must not take the reference to a pole of the transform, as of 1 / (1 + k * x).
        compute_residual(change if argument.is_exponential else change / 3)

    def _convert_parameter(self, parameter: Parameter) -> Parameter:
        if scale := self._argument_scales.get(parameter.name):
            numbers = [parameter.value, parameter.lower, parameter.upper]
            value, lower, upper = scale.convert_to_search(numbers).tolist()
            unit = 1 / 2 if scale.is_logarithmic else 1 / 4
            return Parameter(parameter.name, "exponent", value, False, True, lower, upper, unit)
        for product in self._products:
            if product.name == parameter.name.partition(".")[0] and not parameter.is_fixed:
                if product.is_divisor:
                    parameter = replace(parameter, value=0.0, scale=None)
                return _relax_bounds(parameter)
        return parameter

    def _compute_median(self, parameters: Array, name: str) -> Array:
        coefficient = self._coefficients[name]
        location = self.model.name_values(parameters.T)[coefficient.location.name]
        return transform_normals(location, coefficient.exponential_sign)[0]

    def _evaluate_transform(self, parameters: Array, product: Product) -> tuple[Array, Array]:
        assert product.transform
        names = [item.name for item in product.transform.arguments]
        values = {name: self._compute_median(parameters, name) for name in names}
        return product.transform.evaluate(values, self._references.get(product.name, 0.0))

    def _compute_ratio(self, parameters: Array, product: Product) -> Array:
        """Return the cofactors of product over their starting values."""
        ratio, start = np.ones(parameters.shape[:-1]), self._reported_model.start_values
        for name in sorted(product.multipliers):
            ratio = ratio * self._compute_median(parameters, name)
            ratio /= self._compute_median(start, name) or 1.0
        if product.transform:
            value, origin = (
                self._evaluate_transform(x, product)[product.has_level] for x in (parameters, start)
            )
            ratio *= value / (origin or 1.0)
        return _avoid_zero(ratio, _MIN_RATIO ** (1 + 3 * bool(product.transform)))

    def _scale_coefficient(self, parameters: Array, product: Product, factor: Array) -> None:
        for item in self._coefficients[product.name].parameters:
            if not item.is_fixed:
                values = parameters[..., self.model.parameter_names.index(item.name)]
                if item.kind == "mu":
                    values += np.log(np.abs(factor))
                elif item.kind in ("coefficient", "mean", "sd"):
                    is_signed = item.kind == "sd" or (product.transform and _has_sign(item))
                    values *= np.abs(factor) if is_signed else factor

    def _invert_divisor(self, parameters: Array, product: Product) -> None:
        if product.is_divisor:
            values = parameters[..., self.model.parameter_names.index(product.name)]
            values[...] = 1 / _avoid_zero(values, _MIN_RATIO**2)

    def _compute_shifts(self, parameters: Array) -> Array:
        shifts = np.zeros_like(parameters)
        for product in (item for item in self._products if item.levels):
            level = self._compute_median(parameters, product.name)
            if product.transform:
                level = level * self._evaluate_transform(parameters, product)[0]
            else:
                level = level**2
            for name in sorted(product.multipliers):
                level = level * self._compute_median(parameters, name)
            for name, amount in product.levels.items():
                index = self.model.parameter_names.index(self._coefficients[name].location.name)
                shifts[..., index] += amount * level
        return shifts


def _avoid_zero(values: Array, minimum: float) -> Array:
    return np.where(np.abs(values) < minimum, minimum, values)


def _has_sign(parameter: Parameter) -> bool:
    return parameter.lower >= 0 or parameter.upper <= 0


@lru_cache(maxsize=4)
def _separate_squares(model: Model) -> tuple[list[Term], dict[str, dict[str, float]]]:
    """Return the terms without each b * k**2 that constants take up, and its levels by k's name."""
    terms, squares = _expand_utilities(model), {}
    for name in (item.name for item in model.coefficients if not item.distribution):
        square = frozenset([(Reference(name), 2)])
        own = [
            x._replace(attributes=x.attributes - square) for x in terms if square <= x.attributes
        ]
        others = [term for term in terms if not square <= term.attributes]
        names = {term.names | {name} for term in own} | {x.names for x in others if name in x.names}
        if own and len(names) == 1 and not any(term.inner_names for term in own):
            levels, is_exact = solve_levels(model, others, own)
            if is_exact:
                terms, squares[name] = others, levels
    return terms, squares


def _expand_utilities(model: Model) -> list[Term]:
    monomials = [
        (index, name, monomial, weight)
        for index, alternative in enumerate(model.alternatives)
        for name, expression in alternative.utility.items()
        for monomial, weight in expand_expression(separate_factors(expression)).items()
        if weight
    ]
    # A function of coefficients that every utility has, as -b in b * (x**k - 1), cancels.
    counts = Counter(
        (monomial, weight)
        for _, name, monomial, weight in monomials
        if not name and all(_is_free_of_attributes(item) for item, _ in monomial)
    )
    monomials = [x for x in monomials if x[1] or counts[x[2:]] < len(model.alternatives)]
    divisors = _find_divisors(model, [(name, monomial) for _, name, monomial, _ in monomials])
    random_names = {x.name for x in model.random_coefficients}
    factor_counts = Counter(x for _, x in {(item[0], x) for item in monomials for x in item[2]})
    common_factors = {factor for factor, count in factor_counts.items() if count > 1}
    terms = []
    for index, name, monomial, weight in monomials:
        powers = {
            item.name: power
            for item, power in monomial
            if isinstance(item, Reference) and (power == 1 or item.name in divisors)
        }
        factors = monomial - {(Reference(key), power) for key, power in powers.items()}
        matched = match_transform(factors, random_names, common_factors)
        transform, attributes = matched or (None, factors)
        names = frozenset([name] if name else powers)
        terms.append(Term(index, weight, names, names & divisors, transform, attributes))
    return terms


def _is_free_of_attributes(expression: Expression) -> bool:
    if isinstance(expression, Operation):
        return all(map(_is_free_of_attributes, expression.operands))
    return isinstance(expression, Number | Reference)


def _find_divisors(model: Model, monomials: list[tuple[str | None, frozenset[Factor]]]) -> set[str]:
    """Find each w that only divides terms, as in b * (time + cost / w), and never a whole sum."""
    divisors = set()
    for item in model.coefficients:
        factor = Reference(item.name), -1
        own = [
            monomial
            for name, monomial in monomials
            if name == item.name or any(item.name in iterate_references(x) for x, _ in monomial)
        ]
        others = [[x for x in monomial - {factor} if has_reference(x[0])] for monomial in own]
        multipliers = {frozenset(x for x in row if isinstance(x[0], Reference)) for row in others}
        if (
            not (item.distribution or item.location.is_fixed)
            and all(factor in monomial for monomial in own)
            and len(multipliers) == 1
            and not any(item.name in iterate_references(x) for row in others for x, _ in row)
        ):
            divisors.add(item.name)
    return divisors


def _is_unrestricted(model: Model, coefficient: Coefficient) -> bool:
    """Return whether coefficient enters linearly, and its mean can take any value."""
    location = coefficient.location
    return (
        coefficient.name not in model.nonlinear_names
        and not (coefficient.exponential_sign or location.is_fixed)
        and location.upper == -location.lower == math.inf
    )


def _relax_bounds(parameter: Parameter) -> Parameter:
    if parameter.kind in ("sigma", "correlation"):
        return parameter
    has_sign = parameter.kind != "mu"
    lower = 0.0 if has_sign and parameter.lower >= 0 else -math.inf
    upper = 0.0 if has_sign and parameter.upper <= 0 else math.inf
    return replace(parameter, lower=lower, upper=upper)
