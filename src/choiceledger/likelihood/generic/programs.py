"""A model's programs: a resident's log-likelihood at given random coefficients, and its gradient.

They are functions of z, one independent standard normal for each of the K random coefficients,
which the inputs hold. They read the rows of `stack_features`.
"""

from functools import cache, lru_cache, partial
from typing import NamedTuple

import numpy as np

from choiceledger.base.fixed_costs import count_as_fixed_cost
from choiceledger.likelihood.generic.compiler import Program
from choiceledger.model.data.columns import evaluate_constant
from choiceledger.model.data.design import Design, build_terms
from choiceledger.model.data.interruptions import iterate_trip_chunks
from choiceledger.model.expressions import Expression, iterate_column_names
from choiceledger.model.families.correlated import compute_coefficients
from choiceledger.model.families.graph import Graph, Opcode, Operand, Value
from choiceledger.model.families.nonlinear import evaluate_term
from choiceledger.model.formulas import UNAVAILABLE_UTILITY, Array
from choiceledger.model.structure import Model


def stack_features(model: Model, design: Design) -> Array:
    """Return a row for each trip.

    A row has the design's features, an offset of each utility for its availability, and for each
    of `list_groups` the trip's relative weight if the group has its choice. The last is negated.
    An unusable trip has no available alternative and no choice.
    """
    indexes = np.arange(len(model.alternatives))
    groups = model.family.list_groups(len(indexes))
    signs = np.array([[index in group for group in groups] for index in indexes], np.float64)
    signs[:, -1] = -1
    first_offset, first_weight = len(design.features), len(design.features) + len(indexes)
    rows = np.zeros((len(design.chosen), first_weight + len(groups)))
    for trips in iterate_trip_chunks(len(design.chosen)):
        rows[trips, :first_offset] = design.features.T[trips]
    rows[:, first_offset:first_weight] = (
        ~(design.available & design.is_usable).T * UNAVAILABLE_UTILITY
    )
    is_chosen = (design.chosen == indexes[:, np.newaxis]) & design.is_usable
    rows[:, first_weight:] = is_chosen.T @ signs
    if design.relative_weights is not None:
        rows[:, first_weight:] *= design.relative_weights[:, np.newaxis]
    return rows


class Programs(NamedTuple):
    """Each reads one point from its inputs.

    Attributes:
        value: its result is the log-likelihood.
        gradient: the log-likelihood, and its derivatives by z and by the parameters.
    """

    value: Program
    gradient: Program


@lru_cache(maxsize=32)
@count_as_fixed_cost()
def build_programs(model: Model) -> Programs:
    builder = _TermBuilder(model, graph := Graph())
    total, size = graph.sum_over_trips(term := builder.compute_term()), len(builder.point)
    gradient = graph.differentiate_sum(term, [*builder.point, *builder.parameters])
    return Programs(Program(graph, [total], size), Program(graph, [total, *gradient], size))


@cache
@count_as_fixed_cost()
def build_factor_program(size: int) -> Program:
    """The results are a precision's Cholesky factor and its inverse, each by rows.

    Each pivot is at least the prior's 1. Unlike LAPACK, this does the same work for any matrix.
    """
    graph = Graph()
    factor, inverse = np.zeros((2, size, size), object)
    for k in range(size):
        column = [graph.load_input(Opcode.LOAD_INPUT, j * size + k) for j in range(k, size)]
        for i in range(k):
            column = [x - y * factor[k, i] for x, y in zip(column, factor[k:, i], strict=True)]
        magnitude = graph.apply_operator("maximum", column[0], 0.0 - column[0])
        root = graph.apply_operator("sqrt", graph.apply_operator("maximum", magnitude, 1.0))
        inverse[k, k] = 1.0 / root
        factor[k:, k] = [root, *(item * inverse[k, k] for item in column[1:])]
        for j in range(k):
            inverse[k, j] = 0.0 - (factor[k, j:k] @ inverse[j:k, j]) * inverse[k, k]
    return Program(graph, [*factor.flat, *inverse.flat], size * size)


class _TermBuilder:
    def __init__(self, model: Model, graph: Graph) -> None:
        self.graph, self._model = graph, model
        self.parameters = [
            self.graph.load_input(Opcode.LOAD_PARAMETER, i) for i in range(len(model.parameters))
        ]
        size = len(model.random_coefficients)
        self.point = [self.graph.load_input(Opcode.LOAD_INPUT, index) for index in range(size)]
        terms = build_terms(model)
        self._feature_count = len(terms.expressions)
        # One expression can have several features, each valid only where its own users are
        # available.
        pairs = zip(terms.alternatives.tolist(), terms.features.tolist(), strict=True)
        self._feature_indexes = {(j, terms.expressions[index]): index for j, index in pairs}

    def compute_term(self) -> Operand:
        """Return one trip's weighted log-probability of its choice."""
        model, apply = self._model, self.graph.apply_operator
        normals = {
            item.name: z for item, z in zip(model.random_coefficients, self.point, strict=True)
        }
        coefficients = compute_coefficients(
            apply, model, model.name_values(self.parameters), normals
        )
        utilities = [self._compute_utility(j, coefficients) for j in range(len(model.alternatives))]
        terms = model.family.compute_group_terms(apply, utilities, coefficients)
        groups = model.family.list_groups(len(utilities))
        return sum(
            self.graph.load_input(Opcode.LOAD_FEATURE, index) * terms[group]
            for index, group in enumerate(groups, self._feature_count + len(utilities))
        )

    def _compute_utility(self, index: int, coefficients: dict[str, Operand]) -> Value:
        apply, terms = self.graph.apply_operator, self._model.alternatives[index].utility
        utility = offset = self.graph.load_input(Opcode.LOAD_FEATURE, self._feature_count + index)
        for name in filter(None, terms):
            utility += coefficients[name] * self._load_feature(index, terms[name])
        if None in terms:
            # An unavailable alternative's features are zero, where the term may be undefined.
            read_feature = partial(self._read_feature, index)
            term = evaluate_term(apply, terms[None], read_feature, coefficients)
            utility += apply("select", offset + 1.0, term, 0.0)
        return utility

    def _read_feature(self, alternative_index: int, expression: Expression) -> Operand:
        if next(iterate_column_names(expression), None) is None:
            return evaluate_constant(expression)
        return self._load_feature(alternative_index, expression)

    def _load_feature(self, alternative_index: int, expression: Expression) -> Value:
        index = self._feature_indexes[alternative_index, expression]
        return self.graph.load_input(Opcode.LOAD_FEATURE, index)
