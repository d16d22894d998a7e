"""Extends `family_nesting` to a model that is another at fixed exponents, as x is boxcox(x, 1).

A multiplier, as m in b * (1 + m * female) * x, is fixed in the same way.
"""

import itertools
from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from choiceledger.model.expressions import (
    ONE,
    Expression,
    LinearForm,
    Number,
    Operation,
    Reference,
    has_reference,
)
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray
from choiceledger.tasks.common.models import iterate_leaves
from choiceledger.tasks.compare.family_nesting import find_family_restrictions
from choiceledger.tasks.compare.nesting import NO_DOMAINS, Domains, Restrictions

_MAX_TRIAL_COUNT = 32
# Added to an exponent, it gives one that no model states.
_EXPONENT_OFFSET = 0.1372


def find_model_restrictions(
    smaller: Model, larger: Model, values: FloatArray, domains: Domains = NO_DOMAINS
) -> Restrictions | None:
    """Return None unless larger nests smaller. values are larger's estimates."""
    if (restrictions := find_family_restrictions(smaller, larger, values, domains)) is not None:
        return restrictions
    smaller, larger = (_fix_exponents(x, _list_exponents(x, True)) for x in (smaller, larger))
    names = [name for name in _list_exponents(larger, False) if name not in smaller.nonlinear_names]
    if (restrictions := _try_values(smaller, larger, names, values, domains)) is not None:
        return restrictions
    stated_values = list(_list_multipliers(smaller, True).values())
    smaller, larger = (_fix_exponents(x, _list_multipliers(x, True)) for x in (smaller, larger))
    shared_names = {item.name for item in smaller.coefficients}
    names = [name for name in _list_multipliers(larger, False) if name not in shared_names]
    return _try_values(smaller, larger, names, values, domains, stated_values)


def _try_values(
    smaller: Model,
    larger: Model,
    names: Sequence[str],
    values: FloatArray,
    domains: Domains,
    stated_values: Sequence[float] = (),
) -> Restrictions | None:
    """Return the restrictions if larger nests smaller at some values of the named parameters."""
    axes = dict(zip(larger.parameter_names, np.eye(len(values)), strict=True))

    def restrict(exponents: Mapping[str, float]) -> Restrictions | None:
        rest = _fix_exponents(larger, exponents)
        selection = np.array([axes[name] for name in rest.parameter_names])
        if (found := find_family_restrictions(smaller, rest, selection @ values, domains)) is None:
            return None
        matrix = np.vstack([found[0] @ selection, *map(axes.__getitem__, exponents)])
        return matrix, np.r_[found[1], list(exponents.values())]

    trials = itertools.product([*stated_values, *_list_trial_values(smaller)], repeat=len(names))
    for trial in dict.fromkeys([*itertools.islice(trials, _MAX_TRIAL_COUNT), (0.0,) * len(names)]):
        exponents = dict(zip(names, trial, strict=True))
        if (restrictions := restrict(exponents)) is not None:
            # If any exponent would do, the restricted model has no such term, and no Wald test.
            others = (exponents | {name: exponents[name] + _EXPONENT_OFFSET} for name in names)
            return None if any(map(restrict, others)) else restrictions
    return None


def _list_exponents(model: Model, is_fixed: bool) -> dict[str, float]:
    return {
        item.name: item.location.value
        for item in model.coefficients
        if item.location.kind == "exponent" and item.location.is_fixed == is_fixed
    }


def _list_multipliers(model: Model, is_fixed: bool) -> dict[str, float]:
    """Return the parameters that are not random, and occur only within nonlinear terms."""
    return {
        item.name: item.location.value
        for item in model.coefficients
        if item.name in model.nonlinear_names
        and item.location.is_fixed == is_fixed
        and not item.distribution
        and not any(item.name in alternative.utility for alternative in model.alternatives)
    }


def _list_trial_values(model: Model) -> list[float]:
    """Return the exponents of a linear term, a logarithm and a root, and the model's numbers."""
    leaves = (
        leaf
        for x in model.alternatives
        for term in x.utility.values()
        for leaf in iterate_leaves(term)
    )
    numbers = {leaf.value for leaf in leaves if isinstance(leaf, Number) and leaf.value <= 4}
    return list(dict.fromkeys([1.0, 0.0, 0.5, *sorted(numbers | {-x for x in numbers})[::-1]]))


def _fix_exponents(model: Model, exponents: Mapping[str, float]) -> Model:
    """Return model with numbers for exponents, and the terms that become linear in linear form."""
    alternatives = []
    for item in model.alternatives:
        utility = dict(item.utility)
        if item.nonlinear_term and exponents:
            term = _substitute_values(item.nonlinear_term, exponents)
            del utility[None]
            utility = _add_forms([utility, _linearize(term)])
        alternatives.append(replace(item, utility=utility))
    coefficients = tuple(item for item in model.coefficients if item.name not in exponents)
    return replace(model, coefficients=coefficients, alternatives=tuple(alternatives))


def _substitute_values(expression: Expression, values: Mapping[str, float]) -> Expression:
    if isinstance(expression, Reference) and expression.name in values:
        return Number(values[expression.name])
    if not isinstance(expression, Operation):
        return expression
    operands = tuple(_substitute_values(operand, values) for operand in expression.operands)
    result = Operation(expression.operator, operands)
    return expression if result == expression else _remove_neutral_operands(result)


def _remove_neutral_operands(operation: Operation) -> Expression:
    """Simplify 0 * x, x + 0 and 1 * x, since nonlinear terms are compared by their structure."""
    match operation.operator, operation.operands:
        case ("multiply" | "divide", (Number(0), _)) | ("multiply", (_, Number(0))):
            return Number(0.0)
        case "add", operands if terms := tuple(x for x in operands if x != Number(0.0)):
            return Operation("add", terms) if len(terms) > 1 else terms[0]
        case "multiply", (Number(1), x) | (x, Number(1)):
            return x
    return operation


def _linearize(expression: Expression) -> LinearForm:
    match expression:
        case Reference(name):
            return {name: ONE}
        case Operation("add", operands):
            return _add_forms(list(map(_linearize, operands)))
        case Operation("multiply", (left, right)) if has_reference(right) > has_reference(left):
            return _linearize(Operation("multiply", (right, left)))
        case Operation("multiply" | "divide" as operator, (left, right)) if not has_reference(
            right
        ):
            form = _linearize(left)
            return {name: Operation(operator, (term, right)) for name, term in form.items()}
    return {None: expression}


def _add_forms(forms: list[LinearForm]) -> LinearForm:
    total: LinearForm = {}
    for name, term in itertools.chain.from_iterable(form.items() for form in forms):
        total[name] = Operation("add", (total[name], term)) if name in total else term
    return total
