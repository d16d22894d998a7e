"""Parameters in which a nonlinear utility is nearly linear.

Diaries determine the products b * w in b * (cost + w * time), and b * typical_time**power in
b * boxcox(time, power), much better than their factors. In the reported parameters the likelihood
therefore has a narrow, curved ridge, on which a quadratic model fails. See
journal/model-families.md.

A *search parameter* is the reported one times its cofactors, divided by their starting values, so
it keeps its unit, its start and a bound of zero. A constant also takes up the level of a Box-Cox
term, so that the search sees boxcox(time / typical_time, power).
"""

import copy
import math
from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from choiceledger.model.defaults import match_exponent
from choiceledger.model.expressions import Expression, Operation, Reference, iterate_references
from choiceledger.model.formulas import Array, apply_to_parameters, transform_normals
from choiceledger.model.identification import expand_expression
from choiceledger.model.structure import Coefficient, Model, Parameter

# Keeps a logarithm or a quotient finite where a cofactor is zero.
_MIN_RATIO = 1e-12
_ROUNDING = 1e-9
# Of the logarithm of a typical x. It limits the noise of a coefficient near zero.
_MAX_CORRECTION = 3.0
# In whitened units.
_DIFFERENCE_STEP = 1e-5


class _Term(NamedTuple):
    """weight * the coefficients in names * x**exponent or boxcox(x, exponent) * attributes."""

    alternative: int
    weight: float
    names: frozenset[str]
    exponent: str | None
    is_box_cox: bool
    attributes: frozenset[tuple[Expression, int]]


class Product(NamedTuple):
    """A coefficient, and what multiplies it in all of its terms.

    Attributes:
        multipliers: the other coefficients.
        exponent: the coefficient that is the exponent of an attribute x in those terms.
        levels: by coefficient, the amount that has the same effect as replacing boxcox(x, exponent)
            with 1.
        has_level: whether the terms contain boxcox(x, exponent), and some alternative has none.
    """

    name: str
    multipliers: frozenset[str]
    exponent: str | None
    levels: Mapping[str, float]
    has_level: bool


def find_products(model: Model) -> list[Product]:
    """Return the coefficients that have cofactors. Each follows its multipliers."""
    terms, members = _list_terms(model), defaultdict(list)
    for term in terms:
        for name in term.names:
            members[name].append(term)
    inner_names = {
        name for term in terms for item, _ in term.attributes for name in iterate_references(item)
    }
    inner_names |= {term.exponent for term in terms if term.exponent}
    products = []
    for name in sorted(members.keys() - inner_names, key=lambda name: (-len(members[name]), name)):
        own = members[name]
        common = frozenset.intersection(*(term.names for term in own))
        multipliers = frozenset(other for other in common if len(members[other]) > len(own))
        is_uniform = len({(term.names, term.exponent, term.is_box_cox) for term in own}) == 1
        exponent = own[0].exponent if is_uniform and common == {name, *multipliers} else None
        has_level = bool(exponent and own[0].is_box_cox)
        has_level &= len({term.alternative for term in own}) < len(model.alternatives)
        if multipliers or exponent:
            levels = _solve_levels(model, terms, own) if has_level else {}
            products.append(Product(name, multipliers, exponent, levels, has_level))
    return products


class Reparameterization:
    """Maps between reported and search parameters, which lie along the last axis.

    Attributes:
        model: the model with the search parameters' bounds, which omit those other than zero.
    """

    def __init__(
        self,
        model: Model,
        products: list[Product],
        log_references: Mapping[str, float],
        excluded_names: Collection[str] = (),
    ) -> None:
        """log_references has the logarithm of a typical x, by the name of x's coefficient.

        The coefficients in excluded_names keep their reported form.
        """
        self._coefficients = {item.name: item for item in model.coefficients}
        self._products = [item for item in products if item.name not in excluded_names]
        self._log_references = dict(log_references)
        names, size = {item.name for item in self._products}, len(model.parameters)
        # The search parameters u stand for u + offsets + u @ slopes; see `correct_references`.
        self._offsets, self._slopes = np.zeros(size), np.zeros((size, size))
        self.model = model.replace_parameters(
            lambda item: _relax_bounds(item) if item.name.partition(".")[0] in names else item
        )

    def convert_to_search(self, parameters: Array) -> Array:
        result = parameters + self._compute_shifts(parameters)
        for product in self._products:
            self._scale_coefficient(result, product, self._compute_ratio(parameters, product))
        unskewed: Array = (result - self._offsets) @ np.linalg.inv(
            np.eye(len(self._slopes)) + self._slopes
        )
        return unskewed

    def convert_to_reported(self, parameters: Array) -> Array:
        result = parameters + self._offsets + parameters @ self._slopes
        for product in self._products:
            self._scale_coefficient(result, product, 1 / self._compute_ratio(result, product))
        return result - self._compute_shifts(result)

    def correct_references(self, point: Array, axes: Array) -> "Reparameterization":
        """Return a map that equals this one at point to the first order, and is straighter there.

        axes, as columns, whiten the likelihood's curvature. If a coefficient still changes along
        the ridge of its exponent, the trips that inform them do not have the typical x.
        """
        if not self._log_references:
            return self
        other, names = copy.copy(self), self.model.parameter_names
        other._log_references = self._log_references.copy()
        other._offsets, other._slopes = 0 * self._offsets, 0 * self._slopes
        steps = _DIFFERENCE_STEP * np.linalg.norm(axes, axis=1)
        points = point + np.vstack([np.diag(steps), -np.diag(steps), 0 * steps])
        reported = self.convert_to_reported(points)
        axes = np.subtract(*np.split(reported[:-1], 2)).T / steps @ axes
        for product in (item for item in self._products if item.name in self._log_references):
            location, exponent = (
                self._coefficients[name or ""].location for name in (product.name, product.exponent)
            )
            index, ridge = names.index(location.name), axes @ axes[names.index(exponent.name)]
            slope = ridge[index] / ridge[names.index(exponent.name)]
            slope /= 1 if location.kind == "mu" else reported[-1, index] or math.nan
            change = np.nan_to_num(slope + self._log_references[product.name])
            other._log_references[product.name] -= change.clip(-_MAX_CORRECTION, _MAX_CORRECTION)
        changes = other.convert_to_search(reported) - points
        other._slopes = np.subtract(*np.split(changes[:-1], 2)) / (2 * steps[:, np.newaxis])
        other._offsets = changes[-1] - point @ other._slopes
        return other

    def _compute_median(self, parameters: Array, name: str) -> Array:
        coefficient = self._coefficients[name]
        location = self.model.name_values(parameters.T)[coefficient.location.name]
        return transform_normals(location, coefficient.exponential_sign)[0]

    def _compute_ratio(self, parameters: Array, product: Product) -> Array:
        """Return the cofactors of product over their starting values."""
        ratio, start = np.ones(parameters.shape[:-1]), self.model.start_values
        for name in sorted(product.multipliers):
            ratio = ratio * self._compute_median(parameters, name)
            ratio /= self._compute_median(start, name) or 1.0
        if product.exponent:
            value, origin = (self._compute_median(x, product.exponent) for x in (parameters, start))
            ratio *= apply_to_parameters(
                "exp", (value - origin) * self._log_references.get(product.name, 0.0)
            )
        return np.where(np.abs(ratio) < _MIN_RATIO, _MIN_RATIO, ratio)

    def _scale_coefficient(self, parameters: Array, product: Product, factor: Array) -> None:
        for item in self._coefficients[product.name].parameters:
            if not item.is_fixed:
                values = parameters[..., self.model.parameter_names.index(item.name)]
                if item.kind == "mu":
                    values += np.log(np.abs(factor))
                elif item.kind in ("coefficient", "mean", "sd"):
                    values *= np.abs(factor) if item.kind == "sd" else factor

    def _compute_shifts(self, parameters: Array) -> Array:
        shifts = np.zeros_like(parameters)
        for product in self._products:
            for name, amount in product.levels.items():
                assert product.exponent
                exponent = self._compute_median(parameters, product.exponent)
                exponent = np.where(np.abs(exponent) < _ROUNDING, _ROUNDING, exponent)
                level = np.expm1(exponent * self._log_references.get(product.name, 0.0)) / exponent
                for factor_name in sorted({product.name, *product.multipliers}):
                    level = level * self._compute_median(parameters, factor_name)
                index = self.model.parameter_names.index(self._coefficients[name].location.name)
                shifts[..., index] += amount * level
        return shifts


def _list_terms(model: Model) -> list[_Term]:
    terms = []
    for index, alternative in enumerate(model.alternatives):
        for name, expression in alternative.utility.items():
            for monomial, weight in expand_expression(expression).items():
                simple = [item for item, power in monomial if power == 1]
                references = [item for item in simple if isinstance(item, Reference)]
                powers = [item for item in simple if match_exponent(item)]
                power = powers[0] if len(powers) == 1 else None
                terms.append(
                    _Term(
                        index,
                        weight,
                        frozenset([name] if name else [item.name for item in references]),
                        match_exponent(power) if power else None,
                        isinstance(power, Operation) and power.operator == "boxcox",
                        frozenset(x for x in monomial if x[0] not in (*references, power)),
                    )
                )
    return terms


def _solve_levels(model: Model, terms: list[_Term], own: list[_Term]) -> dict[str, float]:
    """Return `Product.levels` for the terms in own, by least squares on the monomials."""
    attributes = list(dict.fromkeys(term.attributes for term in terms))

    def build_column(members: list[_Term]) -> Array:
        weights = np.zeros((len(model.alternatives), len(attributes)))
        for term in members:
            weights[term.alternative, attributes.index(term.attributes)] += term.weight
        return np.ravel(weights - weights.mean(axis=0))

    names = [item.name for item in model.coefficients if _is_unrestricted(model, item)]
    columns = [build_column([term for term in terms if name in term.names]) for name in names]
    if not columns:
        return {}
    amounts = np.linalg.lstsq(np.transpose(columns), build_column(own))[0].tolist()
    return {name: x for name, x in zip(names, amounts, strict=True) if abs(x) > _ROUNDING}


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
