"""The design arrays: a model's utilities, evaluated on diaries.

Whether a trip is usable, and its values, depend on that trip alone. No diary content raises. A
researcher can time a node, so the operations and their array shapes depend only on the model and
the diaries' lengths: an unusable trip is kept, with no effect on the likelihood.
"""

from collections import Counter
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache, reduce

import numpy as np
from numpy.typing import NDArray

from choiceledger.base.fixed_costs import count_as_fixed_cost
from choiceledger.model.data.arithmetic import clip_values, flush_to_zero
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.diaries import Diaries, reduce_by_resident
from choiceledger.model.data.interruptions import allow_interruption
from choiceledger.model.data.weights import average_by_resident, compute_trip_weights
from choiceledger.model.expressions import ONE, Expression
from choiceledger.model.families.nonlinear import iterate_features
from choiceledger.model.structure import Model, normalize_label

# Leaves room for products of values in float32.
MAX_FEATURE_MAGNITUDE = 1e15
_MIN_FEATURE_MAGNITUDE = float(np.finfo(np.float32).smallest_normal)
_RELATIVE_ROUNDING_ERROR = 1e-14


@dataclass(frozen=True, eq=False)
class Terms:
    """The utilities as a sparse sum: alternative += coefficient * feature, for each term.

    Coefficients are indexed in the order normal, lognormal, not random. The last index stands for
    the constant 1, which multiplies the part of a utility that has no parameter. Terms are sorted
    by alternative, then by coefficient. A nonlinear term lists its features under the last index;
    `families` combines them.

    Attributes:
        expressions: one per feature; terms with equal expressions share a feature, but a
            coefficient that is in every utility shares none with another coefficient.
        value_indexes: for each location and then each standard deviation, its index in a
            parameter vector extended by constants.
        exponential_signs: per random coefficient, as `Coefficient.exponential_sign`.
    """

    expressions: tuple[Expression, ...]
    alternatives: NDArray[np.int64]
    coefficients: NDArray[np.int64]
    features: NDArray[np.int64]
    value_indexes: NDArray[np.int64]
    constants: NDArray[np.float64]
    exponential_signs: NDArray[np.float64]
    alternative_count: int
    coefficient_names: tuple[str, ...] = ()

    @property
    def random_count(self) -> int:
        return len(self.exponential_signs)

    @property
    def coefficient_count(self) -> int:
        return len(self.value_indexes) - self.random_count

    @cached_property
    def parameter_positions(self) -> NDArray[np.int64]:
        """For each free parameter, its index among the locations and standard deviations."""
        return np.argsort(self.value_indexes)[: -len(self.constants)]

    @property
    def coefficient_signs(self) -> NDArray[np.float64]:
        """exponential_signs, extended by zeros for the coefficients that are not random."""
        return np.pad(self.exponential_signs, (0, self.coefficient_count - self.random_count))

    def remove_distributions(self) -> "Terms":
        """Return the same terms, with each coefficient equal to its location."""
        value_indexes = self.value_indexes[: self.coefficient_count]
        return replace(self, value_indexes=value_indexes, exponential_signs=np.empty(0))

    def expand_parameters(
        self, parameters: NDArray[np.floating]
    ) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return locations (..., coefficient_count), standard deviations (..., random_count)."""
        values = np.empty((*parameters.shape[:-1], parameters.shape[-1] + len(self.constants)))
        values[..., : -len(self.constants)] = parameters
        values[..., -len(self.constants) :] = self.constants
        values = values.take(self.value_indexes, axis=-1)
        return values[..., : self.coefficient_count], values[..., self.coefficient_count :]


@dataclass(frozen=True)
class Design:
    """Every stored trip of some diaries. Derived from diaries, so none of it may leave a node.

    An unusable trip has zero features and only alternative 0 available and chosen, so its
    log-probability is 0 under any parameters.

    Attributes:
        offsets: shape (resident_count + 1,), those of the `Diaries`.
        features: shape (feature_count, trip_count); 0 where no available alternative uses one.
        available: shape (alternative_count, trip_count).
        chosen: shape (trip_count,), alternative indexes.
        is_usable: shape (trip_count,).
        usable_trip_counts: shape (resident_count,).
        filtered_trip_counts: shape (resident_count,), the unusable trips whose filter is false.
        weights: shape (resident_count,), the mean weight of the usable trips, or 0 without one.
            No other array or method includes them.
        relative_weights: shape (trip_count,), each usable trip's weight over its resident's, and 1
            for the others. None without a weight column.
        resident_features: shape (resident_count, len(resident_expressions)), their means over the
            usable trips, or 0 without one.
        dropped_counts: cause -> number of unusable trips, which may be 0.
    """

    offsets: NDArray[np.int64]
    features: NDArray[np.floating]
    available: NDArray[np.bool]
    chosen: NDArray[np.int8]
    is_usable: NDArray[np.bool]
    usable_trip_counts: NDArray[np.int64]
    filtered_trip_counts: NDArray[np.int64]
    weights: NDArray[np.float64]
    relative_weights: NDArray[np.float64] | None
    resident_features: NDArray[np.float64]
    dropped_counts: Counter[str]

    def compute_null_log_likelihoods(self) -> NDArray[np.float64]:
        """Return each resident's log-likelihood if available alternatives are equally likely."""
        logarithms = np.log(1 + np.arange(len(self.available)))
        values = logarithms[self.available.sum(axis=0) - 1]
        if self.relative_weights is not None:
            values *= self.relative_weights
        return -self.sum_by_resident(values)

    def compute_attribute_variances(self, terms: Terms) -> NDArray[np.float64]:
        """Return shape (resident_count, coefficient_count - 1): information at equal shares.

        That is the sum over trips of the variance, across available alternatives, of the value
        that a coefficient multiplies.
        """
        columns = [
            self.sum_by_resident(self._compute_trip_variances(terms, coefficient))
            for coefficient in range(terms.coefficient_count - 1)
        ]
        return np.stack(columns, axis=1)

    def _compute_trip_variances(self, terms: Terms, coefficient: int) -> NDArray[np.float64]:
        """The result is exactly 0 on a trip whose values for coefficient are equal."""
        is_member, available = terms.coefficients == coefficient, self.available
        counts = available.sum(axis=0, dtype=np.int8)
        flags = available[terms.alternatives[is_member]].astype(np.float64)
        values = self.features[terms.features[is_member]] * flags
        means = values.sum(axis=0) / counts
        squares = np.square(values - means * flags).sum(axis=0)
        squares += (counts - flags.sum(axis=0)) * np.square(means)
        variances: NDArray[np.float64] = squares / counts
        variances *= squares > np.square(_RELATIVE_ROUNDING_ERROR * means)
        return variances

    def sum_by_resident(self, values: NDArray[np.floating | np.bool]) -> NDArray[np.float64]:
        """Reduce values, shape (trip_count,), to shape (resident_count,)."""
        return reduce_by_resident(np.add, self.offsets, values)


@lru_cache(maxsize=4)
@count_as_fixed_cost()
def build_terms(model: Model) -> Terms:
    ordered = sorted(
        model.coefficients, key=lambda item: (not item.distribution, abs(item.exponential_sign))
    )
    feature_indexes: dict[tuple[Expression, int], int] = {}
    terms = []
    for alternative_index, alternative in enumerate(model.alternatives):
        for index, name in enumerate([*(coefficient.name for coefficient in ordered), None]):
            if name in alternative.utility:
                is_generic = all(name in other.utility for other in model.alternatives)
                for expression in iterate_features(alternative.utility[name]):
                    key = expression, index if is_generic else -1
                    feature = feature_indexes.setdefault(key, len(feature_indexes))
                    terms.append((alternative_index, index, feature))
    locations = [coefficient.location for coefficient in ordered]
    deviations = [item.standard_deviation for item in ordered if item.standard_deviation]
    fixed = [parameter for parameter in locations + deviations if parameter.is_fixed]
    extended = [*model.parameters, *fixed, None]
    alternatives, coefficients, features = np.array(terms, np.int64).reshape(-1, 3).T.copy()
    return Terms(
        tuple(expression for expression, _ in feature_indexes),
        alternatives,
        coefficients,
        features,
        np.array([extended.index(parameter) for parameter in (*locations, None, *deviations)]),
        np.array([*(parameter.value for parameter in fixed), 1.0]),
        np.array([item.exponential_sign for item in ordered if item.distribution], np.float64),
        len(model.alternatives),
        tuple(coefficient.name for coefficient in ordered),
    )


def build_design(model: Model, diaries: Diaries, dtype: type[np.floating] = np.float64) -> Design:
    """Evaluate model on every trip.

    In float32, the features of a coefficient that is in every utility are differences from the
    chosen alternative's. A level that they share, as in b * (income - cost), cancels out of the
    probabilities, but would round the differences away.
    """
    builder = _DesignBuilder(model, diaries)
    is_filtered = ~builder.evaluate_condition(model.filter, "the filter", ColumnReader(diaries))
    builder.drop_trips(is_filtered, "excluded by the filter")
    trip_weights = compute_trip_weights(diaries, model.weight_column, model.max_weight)
    builder.drop_trips(trip_weights == 0, "zero or missing weight")
    chosen, available = builder.evaluate_choices()
    features = builder.evaluate_features(chosen, available, dtype)
    resident_values = [*map(builder.evaluate_resident_expression, model.resident_expressions)]
    is_usable = builder.is_usable
    means = [average_by_resident(diaries, values, is_usable) for values in resident_values]
    factors = is_usable.astype(dtype)
    for values in features:
        allow_interruption()
        values *= factors
    available &= is_usable
    available[0] |= ~is_usable
    usable_trip_counts = np.diff(diaries.select_offsets(is_usable))
    weights, relative_weights = (usable_trip_counts > 0).astype(np.float64), None
    if model.weight_column:
        weights = average_by_resident(diaries, trip_weights, is_usable)
        divisors = np.repeat(weights, np.diff(diaries.offsets)) + ~is_usable
        relative_weights = trip_weights * is_usable / divisors + ~is_usable
    return Design(
        offsets=diaries.offsets,
        features=features,
        available=available,
        chosen=chosen * is_usable,
        is_usable=is_usable,
        usable_trip_counts=usable_trip_counts,
        filtered_trip_counts=np.diff(diaries.select_offsets(is_filtered)),
        weights=weights,
        relative_weights=relative_weights,
        resident_features=np.reshape(means, (len(means), diaries.resident_count)).T,
        dropped_counts=builder.dropped_counts,
    )


class _DesignBuilder:
    """Evaluates the parts of a model, and records the first cause that makes a trip unusable."""

    def __init__(self, model: Model, diaries: Diaries) -> None:
        self._model, self._reader = model, ColumnReader(diaries, keeps_codes=True)
        self.is_usable = np.ones(diaries.trip_count, np.bool)
        self.dropped_counts: Counter[str] = Counter()

    def drop_trips(self, is_dropped: NDArray[np.bool], cause: str) -> None:
        self.dropped_counts[cause] += int(np.count_nonzero(is_dropped & self.is_usable))
        self.is_usable &= ~is_dropped

    def evaluate_condition(
        self, expression: Expression | None, noun: str, reader: ColumnReader | None = None
    ) -> NDArray[np.bool]:
        values = (reader or self._reader).evaluate_expression(expression or ONE)
        self.drop_trips(np.isnan(values), f"missing value in {noun}")
        is_true: NDArray[np.bool] = values != 0
        return is_true

    def evaluate_resident_expression(self, expression: Expression) -> NDArray[np.float64]:
        values = self._reader.evaluate_expression(expression)
        clipped = clip_values(values, -MAX_FEATURE_MAGNITUDE, MAX_FEATURE_MAGNITUDE)
        self.drop_trips(clipped != values, "missing or invalid value in a class's membership")
        return clipped

    def evaluate_choices(self) -> tuple[NDArray[np.int8], NDArray[np.bool]]:
        """Return `Design.chosen` and `Design.available`, valid for the usable trips."""
        alternatives = self._model.alternatives
        indexes = {
            normalize_label(label): index
            for index, alternative in enumerate(alternatives)
            for label in alternative.labels
        }
        chosen = self._reader.match_labels(self._model.choice_column, indexes)
        self.drop_trips(chosen < 0, "missing or unknown choice")
        available = np.array(
            [
                self.evaluate_condition(item.available, f"the availability of {item.name}")
                for item in alternatives
            ]
        )
        is_chosen = chosen == np.arange(len(alternatives), dtype=np.int8)[:, np.newaxis]
        self.drop_trips(_merge_flags(is_chosen & ~available), "chosen alternative is unavailable")
        return chosen, available

    def evaluate_features(
        self, chosen: NDArray[np.int8], available: NDArray[np.bool], dtype: type[np.floating]
    ) -> NDArray[np.floating]:
        """Return `Design.features`, valid for the usable trips and finite for all."""
        terms = build_terms(self._model)
        features = np.empty((len(terms.expressions), len(chosen)), dtype)
        groups = [terms.features[terms.coefficients == k] for k in range(terms.coefficient_count)]
        centred_groups = {
            index: group
            for group in groups
            for index in group
            if len(group) == len(available) and dtype != np.float64 and self._model.is_standard
        }
        pending: dict[int, tuple[NDArray[np.float64], NDArray[np.bool]]] = {}
        for index, expression in enumerate(terms.expressions):
            users = terms.alternatives[terms.features == index]
            values = self._reader.evaluate_expression(expression)
            clipped = clip_values(values, -MAX_FEATURE_MAGNITUDE, MAX_FEATURE_MAGNITUDE)
            is_used, name = _merge_flags(available[users]), self._model.alternatives[users[0]].name
            cause = f"missing or invalid value in the utility of {name}"
            self.drop_trips((clipped != values) & is_used, cause)
            pending[index] = clipped, is_used
            group = centred_groups.get(index, np.empty(0, np.int64))
            if index < group.max(initial=0):
                continue
            levels = sum(pending[member][0] * (chosen == j) for j, member in enumerate(group))
            for member in {index, *group}:
                allow_interruption()
                values, is_used = pending.pop(member)
                features[member] = flush_to_zero(
                    (values - levels) * is_used, _MIN_FEATURE_MAGNITUDE
                )
        return features


def _merge_flags(flags: NDArray[np.bool]) -> NDArray[np.bool]:
    """Return flags.any(axis=0), without its early exit."""
    merged: NDArray[np.bool] = reduce(np.logical_or, flags)
    return merged
