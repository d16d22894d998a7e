"""Measures the groups that a model's dummies leave out. See journal/bug-reference-group.md.

If a dummy is 1 for all but a fraction r of the residents, its coefficient and the constant depend
on that reference group, although nearly everyone has both attributes. Their variance inflation
factor is then about 1 / r. Continuous attributes can be as collinear without depending on a small
group, so the factor is taken among the terms that differ only in their discrete factors.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Hashable, Sequence
from dataclasses import dataclass

import numpy as np

from choiceledger.base.names import compute_name_key
from choiceledger.model.checks.identification import expand_expression
from choiceledger.model.expressions import (
    CONDITION_OPERATORS,
    Column,
    Expression,
    Number,
    Operation,
    Reference,
    has_reference,
    iterate_column_names,
)
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray

# It keeps the correlations of collinear terms invertible.
_RIDGE = 1e-9


@dataclass(frozen=True)
class TermGroups:
    """Two partitions of the indexes of the parameters that multiply a term.

    Attributes:
        by_continuous_factors: the terms of a group are equal apart from their discrete factors.
        by_expression: they are equal apart from their alternatives, as the constants are.
    """

    by_continuous_factors: Sequence[Sequence[int]] = ()
    by_expression: Sequence[Sequence[int]] = ()

    def estimate_active_fractions(
        self, negative_hessian: FloatArray, nonzero_fractions: FloatArray
    ) -> FloatArray:
        """Return, per parameter, the fraction of the residents in the group that determines it."""
        roots = np.sqrt(np.diag(negative_hessian))
        correlations = negative_hessian / np.outer(roots, roots) + _RIDGE * np.eye(len(roots))
        covariance = _invert_blocks(correlations, self.by_continuous_factors)
        variances = np.diag(covariance)
        # A rarely chosen base alternative inflates the variances within both partitions.
        inflation_factors = variances / np.diag(_invert_blocks(correlations, self.by_expression))
        # A group of n beside a reference group of r has the factor 1 + n / r.
        inverses = (inflation_factors - 1) / nonzero_fractions
        # A dummy of trips has no such n, but is correlated with the constant, which does.
        inverses = (np.square(covariance) / np.outer(variances, variances) * inverses).max(axis=1)
        fractions: FloatArray = 1 / np.maximum(inverses, 1 / nonzero_fractions)
        return fractions


def group_terms(model: Model, continuous_columns: Collection[str]) -> TermGroups:
    """A column may be an indicator unless it is among the case-folded continuous_columns.

    One that a coefficient multiplies in only some of its alternatives describes a mode, and is not.
    """
    by_factors: dict[Hashable, list[int]] = defaultdict(list)
    by_expression: dict[Hashable, list[int]] = defaultdict(list)
    product_terms = _list_product_terms(model)
    for coefficient in model.coefficients:
        name = coefficient.name
        terms = frozenset(item.utility[name] for item in model.alternatives if name in item.utility)
        terms |= product_terms[name]
        if terms and not coefficient.location.is_fixed:
            index = model.parameter_names.index(coefficient.location.name)
            names = [set(map(compute_name_key, iterate_column_names(term))) for term in terms]
            columns = (set.union(*names) - set.intersection(*names)).union(continuous_columns)
            factors = (Counter(_list_continuous_factors(term, columns)) for term in terms)
            by_factors[frozenset(frozenset(item.items()) for item in factors)].append(index)
            by_expression[terms].append(index)
    return TermGroups(tuple(by_factors.values()), tuple(by_expression.values()))


def _list_product_terms(model: Model) -> dict[str, frozenset[Expression]]:
    """Return the terms that each coefficient's coordinate multiplies, outside functions.

    In b * (time + w * z), these are time for b and z for w.
    """
    terms = [
        (index, [x.name for x, _ in monomial if isinstance(x, Reference)], monomial, weight)
        for index, alternative in enumerate(model.alternatives)
        if alternative.nonlinear_term
        for monomial, weight in expand_expression(alternative.nonlinear_term).items()
    ]
    counts = Counter(name for _, names, _, _ in terms for name in names)
    monomials: dict[tuple[str, int], list[Expression]] = defaultdict(list)
    for index, names, monomial, weight in terms:
        factors = [
            item if power == 1 else Operation("power", (item, Number(power)))
            for item, power in sorted(monomial, key=repr)
            if not isinstance(item, Reference)
        ]
        if names and not any(map(has_reference, factors)):
            name = min(sorted(names), key=counts.__getitem__)
            monomials[name, index].append(Operation("multiply", (Number(weight), *factors)))
    result: dict[str, frozenset[Expression]] = defaultdict(frozenset)
    for (name, _), items in monomials.items():
        result[name] |= {Operation("add", tuple(items)) if items[1:] else items[0]}
    return result


def _list_continuous_factors(term: Expression, columns: Collection[str]) -> list[Expression]:
    if isinstance(term, Column):
        return [term] * (term.key in columns)
    if not isinstance(term, Operation) or term.operator in CONDITION_OPERATORS:
        return []
    operand_factors = [_list_continuous_factors(item, columns) for item in term.operands]
    if term.operator == "multiply" or (term.operator == "divide" and not operand_factors[1]):
        return [factor for factors in operand_factors for factor in factors]
    return [term] * any(operand_factors)


def _invert_blocks(correlations: FloatArray, groups: Sequence[Sequence[int]]) -> FloatArray:
    """Return each group's covariance if the parameters outside it were known."""
    covariance = np.eye(len(correlations))
    for group in groups:
        block = np.ix_(group, group)
        covariance[block] = np.linalg.inv(correlations[block])
    return covariance
