"""Finds parameters that no data could identify, before any privacy allowance is spent.

Each utility term is expanded into monomials. Distinct monomials are assumed to vary independently,
so the check never rejects a model that some data would identify.
"""

import math
from collections import Counter
from collections.abc import Sequence
from functools import reduce
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.checks.costs import measure_size
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import (
    Expression,
    Number,
    Operation,
    Reference,
    iterate_references,
)
from choiceledger.model.formulas import Array
from choiceledger.model.structure import Coefficient, Model, Parameter

# Eigenvalues of a matrix with a unit diagonal that are below this are rounding error.
RANK_TOLERANCE = 1e-12
_MAX_EXPONENT = 700.0
# Each monomial of a sum gets its own copy of a factor.
_MAX_FACTOR_COUNT = 8
_MAX_COPIED_SIZE = 4096

_Monomial = frozenset[tuple[Expression, int]]  # (factor, exponent) pairs
_Polynomial = dict[_Monomial, float]


def check_identification(model: Model) -> None:
    """Raise ModelError, naming the parameters, if the likelihood is constant along a direction."""
    for part in model.family.list_identified_models(model):
        _check_model(part)


def _check_model(model: Model) -> None:
    nest_names = model.family.list_defaults().keys()
    linear_names = {name for alternative in model.alternatives for name in alternative.utility}
    for coefficient in model.coefficients:
        if coefficient.name not in linear_names | model.nonlinear_names | nest_names:
            raise ModelError(f"parameter {coefficient.name!r} appears in no utility")
    derivatives, unchecked_names = _differentiate_utilities(model)
    matrix = _build_difference_matrix(model, derivatives)
    locations: dict[bool, list[tuple[Parameter, Array]]] = {False: [], True: []}
    deviations: dict[bool, list[tuple[Parameter, Array]]] = {False: [], True: []}
    for coefficient, column in zip(model.coefficients, matrix.T, strict=True):
        if coefficient.name in unchecked_names | nest_names:
            continue
        # A lognormal coefficient plus a constant on the same term is a shifted lognormal, which
        # is identified, so the two families are checked separately.
        is_lognormal = bool(coefficient.exponential_sign)
        locations[is_lognormal].append((coefficient.location, column))
        if coefficient.standard_deviation:
            deviations[is_lognormal].append((coefficient.standard_deviation, column))
    for groups, power in ((locations, 1), (deviations, 2)):
        for group in groups.values():
            free = [(parameter, column) for parameter, column in group if not parameter.is_fixed]
            if free:
                columns = np.array([column for _, column in free])
                # A variance multiplies the outer product of its column, hence the square.
                _check_rank([parameter for parameter, _ in free], (columns @ columns.T) ** power)


def decompose_normalized(matrix: Array) -> tuple[Array, Array, Array]:
    """Return the eigenvalues and eigenvectors of matrix scaled to a unit diagonal, and the norms.

    The eigenvalues do not depend on the variables' units.
    """
    norms = np.sqrt(np.abs(np.diag(matrix)))
    norms[norms == 0] = 1
    eigenvalues, eigenvectors = np.linalg.eigh(matrix / np.outer(norms, norms))
    return eigenvalues, eigenvectors, norms


def find_null_space_members(gram_matrix: Array) -> NDArray[np.bool]:
    """Flag the variables in directions along which gram_matrix is singular, whatever the units."""
    eigenvalues, eigenvectors, _ = decompose_normalized(gram_matrix)
    null_space = eigenvectors[:, np.abs(eigenvalues) < RANK_TOLERANCE]
    flags: NDArray[np.bool] = np.square(null_space).sum(axis=1) > 1e-4
    return flags


def _check_rank(parameters: Sequence[Parameter], gram_matrix: Array) -> None:
    flags = find_null_space_members(gram_matrix)
    names = [parameter.name for parameter in compress(parameters, flags)]
    if len(names) == 1:
        raise ModelError(
            f"parameter {names[0]} is not identified: its term is the same in every utility"
        )
    if names:
        raise ModelError(
            f"parameters {', '.join(names)} are not identified: their terms are duplicates or "
            "cancel out of the differences between utilities; remove or fix one of them"
        )


def _build_difference_matrix(model: Model, derivatives: dict[str, list[_Polynomial]]) -> Array:
    """Return utility differences, shape (alternative and monomial, coefficient), unit columns."""
    entries = [
        (monomial, alternative_index, coefficient_index, weight)
        for coefficient_index, coefficient in enumerate(model.coefficients)
        for alternative_index, polynomial in enumerate(derivatives[coefficient.name])
        for monomial, weight in polynomial.items()
    ]
    monomial_indexes = {key: index for index, key in enumerate({entry[0] for entry in entries})}
    weights = np.zeros((len(monomial_indexes), len(model.alternatives), len(model.coefficients)))
    for monomial, alternative_index, coefficient_index, weight in entries:
        weights[monomial_indexes[monomial], alternative_index, coefficient_index] = weight
    if not np.abs(weights).max(initial=0) < 1e100:
        raise ModelError("a product of numbers in a utility is too large")
    matrix = (weights[:, 1:] - weights[:, :1]).reshape(-1, len(model.coefficients))
    normalized: Array = matrix / np.maximum(np.linalg.norm(matrix, axis=0), 1e-300)
    return normalized


def _differentiate_utilities(model: Model) -> tuple[dict[str, list[_Polynomial]], set[str]]:
    """Return each coefficient's derivatives by alternative, at arbitrary values of the others.

    Also return the coefficients inside a function, for which those derivatives are incomplete.
    """
    derivatives = {item.name: _expand_terms(model, item) for item in model.coefficients}
    values = {name: 1 - 1 / math.sqrt(index + math.tau) for index, name in enumerate(derivatives)}
    unchecked_names: set[str] = set()
    random_names = {item.name for item in model.random_coefficients}
    for index, alternative in enumerate(model.alternatives):
        term = alternative.nonlinear_term
        for monomial, weight in expand_expression(term).items() if term else ():
            powers = {x.name: power for x, power in monomial if isinstance(x, Reference)}
            others = frozenset(item for item in monomial if not isinstance(item[0], Reference))
            unchecked_names.update(name for x, _ in others for name in iterate_references(x))
            logarithm = sum(power * math.log(values[name]) for name, power in powers.items())
            product = weight * math.exp(min(logarithm, _MAX_EXPONENT))
            for name, power in powers.items():
                # Another random coefficient varies between residents, so it is no mere number.
                key = others | {
                    (Reference(other), exponent)
                    for other, exponent in powers.items()
                    if other in random_names and name not in random_names
                }
                polynomial = derivatives[name][index]
                polynomial[key] = polynomial.get(key, 0.0) + power * product / values[name]
    return derivatives, unchecked_names


def _expand_terms(model: Model, coefficient: Coefficient) -> list[_Polynomial]:
    terms = [alternative.utility.get(coefficient.name) for alternative in model.alternatives]
    return [{} if term is None else expand_expression(term) for term in terms]


def expand_expression(expression: Expression) -> _Polynomial:
    match expression:
        case Number(value):
            return {frozenset(): value}
        case Operation("add", operands):
            total: _Polynomial = {}
            for operand in operands:
                for monomial, weight in expand_expression(operand).items():
                    total[monomial] = total.get(monomial, 0.0) + weight
            return total
        case Operation("multiply", operands):
            factors = [expand_expression(operand) for operand in operands]
            if _is_expandable(factors):
                return reduce(_multiply_polynomials, factors)
        case Operation("divide", (dividend, divisor)):
            (monomial, weight), *others = expand_expression(divisor).items()
            if not others:
                if weight == 0:
                    raise ModelError("a utility divides by zero")
                reciprocal = frozenset((factor, -exponent) for factor, exponent in monomial)
                factors = [expand_expression(dividend), {reciprocal: 1 / weight}]
                if _is_expandable(factors):
                    return _multiply_polynomials(*factors)
    return {frozenset([(expression, 1)]): 1.0}


def _is_expandable(factors: Sequence[_Polynomial]) -> bool:
    """Return whether a product is cheap to expand. Any other counts as one unknown function."""
    shortest, longest = min(factors, key=len), max(factors, key=len)
    if len(shortest) > 1:  # A product of sums could take exponential time.
        return False
    if len(longest) == 1:
        return True
    copied = [factor for monomial in shortest for factor, _ in monomial]
    return (
        max(map(len, longest)) + len(copied) <= _MAX_FACTOR_COUNT
        and measure_size(copied, _MAX_COPIED_SIZE) * len(longest) <= _MAX_COPIED_SIZE
    )


def _multiply_polynomials(left: _Polynomial, right: _Polynomial) -> _Polynomial:
    """Multiply two polynomials, one of which has a single monomial."""
    product = {}
    for left_monomial, left_weight in left.items():
        for right_monomial, right_weight in right.items():
            exponents = Counter(dict(left_monomial))
            exponents.update(dict(right_monomial))
            monomial = frozenset(item for item in exponents.items() if item[1])
            product[monomial] = left_weight * right_weight
    return product
