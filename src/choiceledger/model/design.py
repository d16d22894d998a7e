"""Evaluates a model's expressions on diaries.

Whether a trip is usable, and its values, depend on that trip alone. No diary content raises.
"""

import datetime
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import reduce

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.diaries import BOOLEAN_LABELS, Diaries
from choiceledger.model.expressions import (
    CONDITION_OPERATORS,
    Column,
    Expression,
    LabelMatch,
    Number,
    Operation,
)
from choiceledger.model.structure import Model, normalize_label

# Leaves room for products of values in float32.
MAX_FEATURE_MAGNITUDE = 1e15
# An attribute that exceeds its range across a trip's alternatives by this factor is centred.
_MAX_LEVEL_RATIO = 100


@dataclass(frozen=True)
class Terms:
    """The utilities as a sparse sum: alternative += coefficient * feature, for each term.

    Coefficients are indexed in the order normal, lognormal, not random. The last index stands for
    the constant 1, which multiplies the part of a utility that has no parameter. Terms are sorted
    by alternative, then by coefficient.

    Attributes:
        expressions: one per feature; terms with equal expressions share a feature, but a
            coefficient that is in every utility shares none with another coefficient.
        value_indexes: for each location and then each spread, its index in a parameter vector
            extended by constants.
        exponential_signs: per random coefficient, as `Coefficient.exponential_sign`.
    """

    expressions: tuple[Expression, ...]
    alternatives: NDArray[np.int64]
    coefficients: NDArray[np.int64]
    features: NDArray[np.int64]
    value_indexes: NDArray[np.int64]
    constants: NDArray[np.float64]
    exponential_signs: NDArray[np.float64]

    @property
    def random_count(self) -> int:
        return len(self.exponential_signs)

    @property
    def coefficient_count(self) -> int:
        return len(self.value_indexes) - self.random_count

    @property
    def parameter_positions(self) -> NDArray[np.int64]:
        """For each free parameter, its position among the locations and then the spreads."""
        return np.argsort(self.value_indexes)[: -len(self.constants)]

    @property
    def parameter_coefficients(self) -> NDArray[np.int64]:
        """For each free parameter, the index of its coefficient."""
        return self.parameter_positions % self.coefficient_count

    def expand_parameters(
        self, parameters: NDArray[np.floating]
    ) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return locations (..., coefficient_count) and spreads (..., random_count)."""
        constants = np.broadcast_to(self.constants, (*parameters.shape[:-1], len(self.constants)))
        values = np.concatenate([parameters, constants], axis=-1).astype(np.float64)[
            ..., self.value_indexes
        ]
        return values[..., : self.coefficient_count], values[..., self.coefficient_count :]


@dataclass(frozen=True)
class Design:
    """The usable trips of some diaries.

    Attributes:
        offsets: shape (resident_count + 1,), as in `Diaries`.
        features: shape (feature_count, trip_count); 0 where no available alternative uses one.
        available: shape (alternative_count, trip_count).
        chosen: shape (trip_count,), alternative indexes.
        dropped_counts: cause -> number of trips. Derived from diaries, so it must not leave a node.
        filtered_trip_counts: shape (resident_count,), the dropped trips whose filter is false.
        is_usable: one flag per stored trip.
    """

    offsets: NDArray[np.int64]
    features: NDArray[np.floating]
    available: NDArray[np.bool]
    chosen: NDArray[np.int8]
    dropped_counts: dict[str, int]
    filtered_trip_counts: NDArray[np.int64]
    is_usable: NDArray[np.bool]

    def compute_null_log_likelihoods(self) -> NDArray[np.float64]:
        """Return each resident's log-likelihood if available alternatives are equally likely."""
        return -self._sum_by_resident(np.log(self.available.sum(axis=0)))

    def compute_attribute_variances(self, terms: Terms) -> NDArray[np.float64]:
        """Return shape (resident_count, coefficient_count - 1): information at equal shares.

        That is the sum over trips of the variance, across available alternatives, of the value
        that a coefficient multiplies.
        """
        shares = self.available / self.available.sum(axis=0)
        columns = []
        for coefficient in range(terms.coefficient_count - 1):
            is_member = terms.coefficients == coefficient
            values = self.features[terms.features[is_member]]
            weights = shares[terms.alternatives[is_member]]
            mean = np.einsum("jt,jt->t", weights, values)
            variances = np.einsum("jt,jt->t", weights, np.square(values - mean))
            variances += np.maximum(1 - weights.sum(axis=0), 0) * np.square(mean)
            columns.append(self._sum_by_resident(variances))
        return np.stack(columns, axis=1)

    def compute_attribute_totals(self, terms: Terms) -> NDArray[np.float64]:
        """Sum attributes over trips; shape (resident_count, 2, coefficient_count).

        The first total is of the chosen alternative, and the second of that minus alternative 0.
        """
        totals = np.zeros((len(self.offsets) - 1, 2, terms.coefficient_count))
        for alternative, coefficient, feature in zip(
            terms.alternatives, terms.coefficients, terms.features, strict=True
        ):
            values = self.features[feature]
            chosen_totals = self._sum_by_resident(values * (self.chosen == int(alternative)))
            totals[:, :, coefficient] += chosen_totals[:, np.newaxis]
            if alternative == 0:
                totals[:, 1, coefficient] -= self._sum_by_resident(values)
        return totals

    def find_constant_attributes(self, terms: Terms) -> NDArray[np.float64]:
        """Return shape (resident_count, term_count): a term's value, or NaN if it varies by trip.

        Trips on which the term's alternative is unavailable do not count, except for alternative 0,
        against which `compute_attribute_totals` measures every trip.
        """
        columns = []
        for alternative, feature in zip(terms.alternatives, terms.features, strict=True):
            is_used = self.available[alternative] | (alternative == 0)
            values = np.where(is_used, self.features[feature], np.nan)
            lowest, highest = (
                self._reduce_by_resident(item, values) for item in (np.fmin, np.fmax)
            )
            columns.append(np.where(lowest < highest, np.nan, np.nan_to_num(lowest)))
        return np.stack(columns, axis=1)

    def _sum_by_resident(self, values: NDArray[np.floating]) -> NDArray[np.float64]:
        return self._reduce_by_resident(np.add, values.astype(np.float64, copy=False))

    def _reduce_by_resident(
        self, ufunc: np.ufunc, values: NDArray[np.floating]
    ) -> NDArray[np.float64]:
        has_trips = np.diff(self.offsets) > 0
        results = np.zeros(len(has_trips))
        results[has_trips] = ufunc.reduceat(values, self.offsets[:-1][has_trips])
        return results


def build_terms(model: Model) -> Terms:
    ordered = sorted(
        model.coefficients, key=lambda item: (not item.spread, abs(item.exponential_sign))
    )
    feature_indexes: dict[tuple[Expression, int], int] = {}
    terms = []
    for alternative_index, alternative in enumerate(model.alternatives):
        for index, name in enumerate([*(coefficient.name for coefficient in ordered), None]):
            if name in alternative.utility:
                is_generic = all(name in other.utility for other in model.alternatives)
                key = alternative.utility[name], index if is_generic else -1
                feature = feature_indexes.setdefault(key, len(feature_indexes))
                terms.append((alternative_index, index, feature))
    locations = [coefficient.location for coefficient in ordered]
    spreads = [coefficient.spread for coefficient in ordered if coefficient.spread]
    fixed = [parameter for parameter in locations + spreads if parameter.is_fixed]
    extended = [*model.parameters, *fixed, None]
    alternatives, coefficients, features = np.array(terms).T.copy()
    return Terms(
        tuple(expression for expression, _ in feature_indexes),
        alternatives,
        coefficients,
        features,
        np.array([extended.index(parameter) for parameter in (*locations, None, *spreads)]),
        np.array([*(parameter.value for parameter in fixed), 1.0]),
        np.array([item.exponential_sign for item in ordered if item.spread], np.float64),
    )


def build_design(model: Model, diaries: Diaries, dtype: type[np.floating] = np.float64) -> Design:
    terms, reader = build_terms(model), ColumnReader(diaries)
    is_usable = np.ones(diaries.trip_count, np.bool)
    dropped_counts: dict[str, int] = {}

    def drop_trips(is_dropped: NDArray[np.bool], cause: str) -> None:
        if count := int(np.count_nonzero(is_dropped & is_usable)):
            dropped_counts[cause] = dropped_counts.get(cause, 0) + count
            is_usable[is_dropped] = False

    def evaluate_condition(expression: Expression | None, noun: str) -> NDArray[np.bool]:
        values = reader.evaluate_expression(expression or Number(1.0))
        drop_trips(np.isnan(values), f"missing value in {noun}")
        is_true: NDArray[np.bool] = values != 0
        return is_true

    is_filtered = ~evaluate_condition(model.filter, "the filter")
    drop_trips(is_filtered, "excluded by the filter")
    filtered_counts = np.diff(diaries.select_offsets(is_filtered))
    chosen = reader.match_labels(
        model.choice_column,
        {
            normalize_label(label): index
            for index, alternative in enumerate(model.alternatives)
            for label in alternative.labels
        },
    )
    drop_trips(chosen < 0, "missing or unknown choice")
    available = np.array(
        [
            evaluate_condition(alternative.available, f"the availability of {alternative.name}")
            for alternative in model.alternatives
        ]
    )
    drop_trips(~available[chosen, np.arange(len(chosen))], "chosen alternative is unavailable")
    features = np.empty((len(terms.expressions), diaries.trip_count), dtype)
    for index, expression in enumerate(terms.expressions):
        users = terms.alternatives[terms.features == index]
        values = np.where(available[users].any(axis=0), reader.evaluate_expression(expression), 0)
        is_invalid = ~(np.abs(values) <= MAX_FEATURE_MAGNITUDE)
        name = model.alternatives[users[0]].name
        drop_trips(is_invalid, f"missing or invalid value in the utility of {name}")
        values[is_invalid] = 0
        features[index] = values
    if dtype != np.float64:
        _centre_features(terms, reader, features, available & is_usable)
    if dropped_counts:
        features, available = features.compress(is_usable, 1), available.compress(is_usable, 1)
        chosen = chosen[is_usable]
    offsets = diaries.select_offsets(is_usable) if dropped_counts else diaries.offsets
    return Design(offsets, features, available, chosen, dropped_counts, filtered_counts, is_usable)


def _centre_features(
    terms: Terms,
    reader: "ColumnReader",
    features: NDArray[np.floating],
    available: NDArray[np.bool],
) -> None:
    """Subtract a large level that all alternatives of a trip share, as in b * (income - cost).

    The level cancels out of the probabilities, but float32 would round the differences away.
    """
    for coefficient in range(terms.coefficient_count):
        indexes = terms.features[terms.coefficients == coefficient]
        if len(indexes) < len(available):
            continue
        values = np.where(available, features[indexes], np.nan)
        levels = np.fmin.reduce(values)
        is_centred = np.abs(levels) > _MAX_LEVEL_RATIO * (np.fmax.reduce(values) - levels)
        if not is_centred.any():
            continue
        for index in np.unique(indexes):
            is_changed = is_centred & available[indexes == index].any(axis=0)
            exact_values = reader.evaluate_expression(terms.expressions[index])
            features[index, is_changed] = exact_values[is_changed] - levels[is_changed]


class ColumnReader:
    """Reads values so that they do not depend on whether other trips made a column text.

    condition_reader, if given, evaluates the comparisons and the logic within expressions.
    """

    def __init__(self, diaries: Diaries, condition_reader: "ColumnReader | None" = None) -> None:
        self._diaries = diaries
        self._condition_reader = condition_reader
        self._names = {name.casefold(): name for name in diaries.columns}

    def evaluate_expression(self, expression: Expression) -> NDArray[np.float64]:
        """Return shape (trip_count,), NaN where an input is missing or the result undefined."""
        with np.errstate(all="ignore"):
            return np.broadcast_to(self._evaluate_node(expression), self._diaries.trip_count)

    def match_labels(self, name: str, indexes: Mapping[str | float, int]) -> NDArray[np.int8]:
        """Return the index of each trip's normalized label, or -1."""
        if self._names.get(name.casefold()) in self._diaries.labels:
            matches = self._read_column(name, lambda key: indexes.get(key, -1))
            return np.where(np.isnan(matches), -1, matches).astype(np.int8)
        values, result = self._read_column(name), np.full(self._diaries.trip_count, -1, np.int8)
        # Numbers go last, so that an alternative's code overrides another's name, such as "yes".
        for key in sorted(indexes, key=lambda key: isinstance(key, float)):
            result[values == _convert_label_to_number(key)] = indexes[key]
        return result

    def _read_column(
        self,
        name: str,
        convert_label: Callable[[str | float], float] = lambda key: (
            key if isinstance(key, float) else np.nan
        ),
    ) -> NDArray[np.float64]:
        if name.casefold() not in self._names:
            return np.full(self._diaries.trip_count, np.nan)
        name = self._names[name.casefold()]
        values = np.asarray(self._diaries.columns[name], np.float64)
        if name not in self._diaries.labels:
            return values
        table = [convert_label(normalize_label(label)) for label in self._diaries.labels[name]]
        return np.array([*table, np.nan])[np.where(np.isnan(values), -1, values).astype(np.intp)]

    def _evaluate_node(self, expression: Expression) -> NDArray[np.float64]:
        match expression:
            case Number(value):
                return np.array(value)
            case Column(name):
                return self._read_column(name)
            case LabelMatch(name, label):
                is_missing = np.isnan(self._read_column(name, lambda _: 0.0))
                is_match = self.match_labels(name, {normalize_label(label): 0}) == 0
                return np.where(is_missing, np.nan, is_match)
            case Operation(operator) if self._condition_reader and operator in CONDITION_OPERATORS:
                return self._condition_reader.evaluate_expression(expression)
            case Operation(operator, (operand,)):
                return _apply_ufunc(getattr(np, operator), self._evaluate_node(operand))
        return reduce(
            lambda left, right: _apply_ufunc(getattr(np, expression.operator), left, right),
            map(self._evaluate_node, expression.operands),
        )


def _convert_label_to_number(key: str | float) -> float:
    """Return the number that the importer stores for a cell that spells key, or NaN."""
    if isinstance(key, float):
        return key
    try:
        time = datetime.datetime.fromisoformat(key.upper())
    except ValueError:
        return BOOLEAN_LABELS.get(key, np.nan)
    return (time if time.tzinfo else time.replace(tzinfo=datetime.UTC)).timestamp()


def _apply_ufunc(ufunc: np.ufunc, *operands: NDArray[np.float64]) -> NDArray[np.float64]:
    result: NDArray[np.float64] = ufunc(*operands)
    if result.dtype != np.bool:
        return result
    # A comparison with a missing value is missing, not false.
    return np.where(reduce(np.logical_or, map(np.isnan, operands)), np.nan, result)
