"""A model's two programs: a resident's posterior density, and importance sampling around its mode.

Both are functions of z, one independent standard normal for each of the K random coefficients. They
read the rows of `stack_features`.
"""

import math
from collections.abc import Sequence
from functools import lru_cache
from itertools import cycle

import numpy as np

from choiceledger.fixed_costs import count_as_fixed_cost
from choiceledger.model.design import Design, build_terms
from choiceledger.model.expressions import Expression, Number
from choiceledger.model.families.correlated import compute_coefficients
from choiceledger.model.families.draws import PAIRS_PER_BLOCK, compute_density
from choiceledger.model.families.graph import Graph, Opcode, Operand, Program, Value
from choiceledger.model.families.nested import compute_log_probabilities, compute_logsum
from choiceledger.model.families.nonlinear import evaluate_term
from choiceledger.model.formulas import UNAVAILABLE_UTILITY, Array
from choiceledger.model.structure import Model


def stack_features(design: Design) -> Array:
    """Return the design's features, then its availabilities, then each choice's relative weight."""
    choices = design.chosen == np.arange(len(design.available))[:, np.newaxis]
    if design.relative_weights is not None:
        choices = choices * design.relative_weights
    return np.concatenate([design.features, design.available, choices], dtype=np.float64)


@lru_cache(maxsize=4)
@count_as_fixed_cost()
def build_density_program(model: Model) -> Program:
    """The result is log(likelihood x prior density) at z, which the resident inputs hold."""
    builder = _DensityBuilder(model)
    count = len(model.random_coefficients)
    point = [builder.graph.load_input(Opcode.LOAD_RESIDENT_INPUT, k) for k in range(count)]
    return builder.graph.build_program(builder.compute_log_density(point))


@lru_cache(maxsize=4)
@count_as_fixed_cost()
def build_sampling_program(model: Model) -> Program:
    """The result is the logarithm of an unbiased estimate of the likelihood from one block.

    The resident inputs are three groups of a vector and a K x K matrix, by rows. Two are modes
    with the Cholesky factors of their precisions. They share PAIRS_PER_BLOCK antithetic pairs. One
    defensive draw is as wide as the prior, and bounds the weights of all. The third group is a map
    of the draws, vector + z @ matrix, whose determinant the caller applies.
    """
    builder, count = _DensityBuilder(model), len(model.random_coefficients)
    graph, apply, axes = builder.graph, builder.graph.apply_operator, range(count)
    indexes = np.arange(3 * (count + 1) * count).reshape(3, count + 1, count).tolist()
    *components, (translation, *matrix) = (
        [[graph.load_input(Opcode.LOAD_RESIDENT_INPUT, index) for index in row] for row in group]
        for group in indexes
    )

    def compute_log_ratio(point: list[Value]) -> Value:
        intensity = compute_density(apply, [point[k] - components[0][0][k] for k in axes])
        for mode, *factor in components:
            whitened = [sum(factor[j][k] * (point[j] - mode[j]) for j in axes[k:]) for k in axes]
            scale = PAIRS_PER_BLOCK * math.prod(factor[k][k] for k in axes)
            intensity += scale * compute_density(apply, whitened)
        moved = [sum((point[j] * matrix[j][k] for j in axes), translation[k]) for k in axes]
        return builder.compute_log_density(moved) - apply("log", intensity)

    *pairs, defensive = (
        [graph.load_input(Opcode.LOAD_DRAW, index * count + k) for k in axes]
        for index in range(PAIRS_PER_BLOCK + 1)
    )
    log_ratios = [compute_log_ratio([components[0][0][k] + defensive[k] for k in axes])]
    for offsets, (mode, *factor) in zip(pairs, cycle(components)):
        for k in reversed(axes):
            solved = sum(factor[j][k] * offsets[j] for j in axes[k + 1 :])
            offsets[k] = (offsets[k] - solved) * (1 / factor[k][k])
        log_ratios.append(compute_log_ratio([mode[k] + offsets[k] for k in axes]))
        log_ratios.append(compute_log_ratio([mode[k] - offsets[k] for k in axes]))
    return graph.build_program(compute_logsum(apply, log_ratios))


class _DensityBuilder:
    def __init__(self, model: Model) -> None:
        self.graph, self._model = Graph(), model
        expressions = build_terms(model).expressions
        self._feature_count = len(expressions)
        self._feature_indexes = {item: index for index, item in enumerate(expressions)}
        self._parameters = model.name_values(
            self.graph.load_input(Opcode.LOAD_PARAMETER, i) for i in range(len(model.parameters))
        )

    def compute_log_density(self, point: Sequence[Value]) -> Value:
        model, apply = self._model, self.graph.apply_operator
        normals = {item.name: z for item, z in zip(model.random_coefficients, point, strict=True)}
        coefficients = compute_coefficients(apply, model, self._parameters, normals)
        utilities = [self._compute_utility(j, coefficients) for j in range(len(model.alternatives))]
        log_probabilities, _ = compute_log_probabilities(apply, model, utilities, coefficients)
        chosen: Operand = sum(
            self.graph.load_input(Opcode.LOAD_FEATURE, index) * value
            for index, value in enumerate(log_probabilities, self._feature_count + len(utilities))
        )
        log_prior = -0.5 * sum((z * z for z in point), len(point) * math.log(math.tau))
        return self.graph.sum_over_trips(chosen) + log_prior

    def _compute_utility(self, index: int, coefficients: dict[str, Operand]) -> Value:
        """Terms without a random coefficient are added first, so that draws share their sum."""
        apply, terms = self.graph.apply_operator, self._model.alternatives[index].utility
        random_names = {item.name for item in self._model.random_coefficients}
        is_available = self.graph.load_input(Opcode.LOAD_FEATURE, self._feature_count + index)
        utility = apply("select", is_available, 0.0, UNAVAILABLE_UTILITY)
        for name in sorted(filter(None, terms), key=random_names.__contains__):
            utility += coefficients[name] * self._read_feature(terms[name])
        if None in terms:
            # An unavailable alternative's features are zero, where the term may be undefined.
            term = evaluate_term(apply, terms[None], self._read_feature, coefficients)
            utility += apply("select", is_available, term, 0.0)
        return utility

    def _read_feature(self, expression: Expression) -> Operand:
        if isinstance(expression, Number):
            return expression.value
        return self.graph.load_input(Opcode.LOAD_FEATURE, self._feature_indexes[expression])
