"""Finds parameters that no trips with the declared labels could identify, nests included.

The choice probabilities are differentiated at arbitrary parameters, on trips with every combination
of the labels. Every other attribute, condition and random draw varies independently, so these trips
identify whatever real ones could. A model is not checked if that would be slow or inaccurate.

Unlike `identification`, this is not part of parsing: earlier jobs' models must remain readable.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import partial
from itertools import compress

import numpy as np

from choiceledger.base.names import compute_name_key
from choiceledger.model.checks.costs import MAX_MODEL_SIZE, measure_size
from choiceledger.model.checks.identification import find_null_space_members
from choiceledger.model.data.arithmetic import apply_operator
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import (
    CONDITION_OPERATORS,
    ONE,
    Column,
    Expression,
    LabelMatch,
    Number,
    Operation,
    iterate_column_names,
)
from choiceledger.model.families.correlated import compute_coefficients
from choiceledger.model.families.nonlinear import evaluate_term, iterate_features
from choiceledger.model.formulas import UNAVAILABLE_UTILITY, Array, apply_to_parameters
from choiceledger.model.structure import Model

# Of trips, times the operations on each. This takes under a second.
_MAX_ELEMENT_COUNT = 10_000_000
_DIFFERENCE_STEP = 1e-5
# A smaller derivative is the rounding error of a difference.
_MIN_DERIVATIVE = 1e-8
# Beyond these, a parameter's effect could vanish in rounding.
_MAX_UTILITY, _MAX_NONLINEAR_FEATURE = 30.0, 20.0
# A larger or smaller value inside a function suits real units, which the arbitrary trips lack.
_MAX_FIXED_VALUE = 4.0


def check_redundant_parameters(model: Model, labels: Mapping[str, Sequence[str]]) -> None:
    """Raise ModelError if some change of the parameters changes no probability.

    labels holds all values of each column that has few, by the column's name in lower case.
    """
    for part in model.family.list_identified_models(model):
        _check_model(part, labels)


def _check_model(model: Model, labels: Mapping[str, Sequence[str]]) -> None:
    derivatives = _differentiate_probabilities(model, labels)
    if derivatives is None:
        return
    derivatives[np.abs(derivatives).max(axis=1) < _MIN_DERIVATIVE] = 0
    redundant = list(
        compress(model.parameters, find_null_space_members(derivatives @ derivatives.T))
    )
    advice = "remove or fix one of them, such as the term of one label of a column"
    if any(parameter.kind == "nest" for parameter in redundant):
        advice = "a nest parameter needs an attribute or an availability that varies, or 'fixed'"
    if redundant:
        raise ModelError(
            f"not identified by any data: {', '.join(item.name for item in redundant)}; "
            f"different values give the same choice probabilities; {advice}"
        )


def _differentiate_probabilities(model: Model, labels: Mapping[str, Sequence[str]]) -> Array | None:
    """Return the log-probabilities' derivatives, shape (parameter_count, n), or None."""
    nonlinear = (item for item in model.coefficients if item.name in model.nonlinear_names)
    fixed = [abs(x.value) for item in nonlinear for x in item.parameters if x.is_fixed and x.value]
    if not all(1 / _MAX_FIXED_VALUE <= value <= _MAX_FIXED_VALUE for value in fixed):
        return None
    variables, generator = _Variables(labels), np.random.default_rng(0)
    conditions = [
        variables.substitute_expression(Operation("not_equal", (x.available or ONE, Number(0.0))))
        for x in model.alternatives
    ]
    terms = [term for item in model.alternatives for term in item.utility.values()]
    features = [feature for term in terms for feature in iterate_features(term)]
    substitutes = {item: variables.substitute_expression(item) for item in features}
    size = len(model.parameters)
    repeat_count = 2 * size if variables.continuous_names or model.random_coefficients else 1
    trip_count = variables.combination_count * repeat_count
    # A feature is evaluated once, and a nonlinear term for each step of each parameter.
    nonlinear_terms = filter(None, (item.nonlinear_term for item in model.alternatives))
    step_cost = len(features) + len(conditions) + measure_size(nonlinear_terms, MAX_MODEL_SIZE)
    feature_cost = measure_size([*substitutes.values(), *conditions], MAX_MODEL_SIZE)
    if trip_count * (size * step_cost + feature_cost) > _MAX_ELEMENT_COUNT:
        return None
    reader = ColumnReader(variables.create_trips(trip_count, generator))
    values = {item: reader.evaluate_expression(other) for item, other in substitutes.items()}
    for term in filter(None, (item.nonlinear_term for item in model.alternatives)):
        if any(np.abs(values[x]).max() > _MAX_NONLINEAR_FEATURE for x in iterate_features(term)):
            return None
    is_available = np.array([reader.evaluate_expression(item) == 1 for item in conditions])
    coefficients = _draw_coefficients(model, values, trip_count, generator)
    evaluate = partial(evaluate_term, apply_operator, read_feature=values.__getitem__)
    utilities = np.zeros((len(conditions), 2 * size, trip_count))
    for row, alternative in zip(utilities, model.alternatives, strict=True):
        for name, term in alternative.utility.items():
            row += evaluate(term, coefficients=coefficients) * coefficients.get(name or "", 1)
    if not np.abs(utilities).max() < _MAX_UTILITY:
        return None
    utilities = np.where(is_available[:, np.newaxis], utilities, UNAVAILABLE_UTILITY)
    logarithms, _ = model.family.compute_log_probabilities(
        apply_to_parameters, list(utilities), coefficients
    )
    above, below = np.split(np.stack(logarithms, axis=1)[:, is_available], 2)
    derivatives: Array = (above - below) / (2 * _DIFFERENCE_STEP)
    return derivatives if derivatives.size else None


def _draw_coefficients(
    model: Model,
    features: Mapping[Expression, Array],
    trip_count: int,
    generator: np.random.Generator,
) -> dict[str, Array]:
    """Return values that broadcast to (2 * parameter_count, trip_count): steps up, then down."""
    size, scales = len(model.parameters), {}
    for item in model.coefficients:
        terms = [x.utility[item.name] for x in model.alternatives if item.name in x.utility]
        magnitude = max((np.abs(features[term]).max() for term in terms), default=0)
        if (
            magnitude > 0
            and item.name not in model.nonlinear_names
            and item.location.kind != "nest"
        ):
            scales[item.name] = generator.choice([-1, 1]) / magnitude
    steps = _DIFFERENCE_STEP * np.vstack([np.eye(size), -np.eye(size)])
    points = generator.uniform(0.4, 0.9, size) + steps
    # A fixed value suits its attribute's real unit, which the arbitrary trips lack.
    names = {item.location.name for item in model.coefficients if item.name in scales}
    arbitrary = model.replace_parameters(
        lambda x: (
            replace(x, value=generator.uniform(0.4, 0.9)) if x.value and x.name in names else x
        )
    )
    normals = {x.name: generator.uniform(-0.4, 0.4, trip_count) for x in model.random_coefficients}
    parameters = arbitrary.name_values(points.T[..., np.newaxis])
    coefficients = compute_coefficients(apply_to_parameters, model, parameters, normals)
    return {name: np.atleast_2d(x * scales.get(name, 1.0)) for name, x in coefficients.items()}


class _Variables:
    """The labelled columns that expressions read, and independent variables for the rest."""

    def __init__(self, labels: Mapping[str, Sequence[str]]) -> None:
        self._declared_labels = labels
        self._labels: dict[str, tuple[str, ...]] = {}
        self._names: dict[Expression, str] = {}
        self.continuous_names: set[str] = set()

    @property
    def combination_count(self) -> int:
        return math.prod(map(len, self._labels.values()))

    def substitute_expression(self, expression: Expression) -> Expression:
        """Return expression with a variable for each part that reads a column without labels."""
        names = set(map(compute_name_key, iterate_column_names(expression)))
        if names <= self._declared_labels.keys():
            self._labels |= {name: tuple(self._declared_labels[name]) for name in sorted(names)}
            return expression
        operator = expression.operator if isinstance(expression, Operation) else ""
        if operator == "multiply" and not names.isdisjoint(self._declared_labels):
            assert isinstance(expression, Operation)
            return Operation(operator, tuple(map(self.substitute_expression, expression.operands)))
        # No column's name has a backtick.
        name = self._names.setdefault(expression, f"`{len(self._names)}")
        if operator in CONDITION_OPERATORS or isinstance(expression, LabelMatch):
            self._labels[name] = "0", "1"
        else:
            self.continuous_names.add(name)
        return Column(name)

    def create_trips(self, trip_count: int, generator: np.random.Generator) -> Diaries:
        columns = {x: generator.uniform(0.2, 2, trip_count) for x in sorted(self.continuous_names)}
        remainders = np.arange(trip_count)
        for name, labels in self._labels.items():
            remainders, indexes = np.divmod(remainders, len(labels))
            columns[name] = indexes.astype(np.float64)
        return Diaries(np.array([0, trip_count]), columns, self._labels)
