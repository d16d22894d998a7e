"""Finds the restrictions, if any, under which one model becomes another.

Both models are evaluated on synthetic trips, so that any identity counts that holds for all the
values that the data dictionary permits: another base alternative, rescaled units, or a term that
is split at a threshold or by a category's labels. No diary is read.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import scipy

from choiceledger.base.names import compute_name_key
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.design import MAX_FEATURE_MAGNITUDE
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.expressions import Number
from choiceledger.model.formulas import transform_normals
from choiceledger.model.structure import Alternative, Coefficient, Model
from choiceledger.queries.radial_code import FloatArray
from choiceledger.tasks.compare.synthetic_trips import Range, generate_permitted_trips

_TRIP_COUNT = 8192
_TOLERANCE, _RANK_TOLERANCE = 1e-7, 1e-11
# Per column. On fewer rows, unrelated columns could span each other.
_MIN_ROW_COUNT = 8
_SCALE_QUANTILE = 0.75

# matrix @ parameters == targets, in the larger model's parameters.
Restrictions = tuple[FloatArray, FloatArray]


class Domains(NamedTuple):
    """The values that the data dictionary permits, by the column's name in lower case."""

    ranges: Mapping[str, Range]
    labels: Mapping[str, Sequence[str]]
    service_code_columns: Collection[str] = ()


NO_DOMAINS = Domains({}, {})


def find_restrictions(
    smaller: Model, larger: Model, values: FloatArray, domains: Domains = NO_DOMAINS
) -> Restrictions | None:
    """Return None unless larger nests smaller. A lognormal median is linearized at values."""
    availabilities = [[item.available for item in sort_alternatives(m)] for m in (smaller, larger)]
    if availabilities[0] != availabilities[1]:
        return None
    terms = [x for m in (smaller, larger) for item in m.alternatives for x in item.utility.values()]
    trips = generate_permitted_trips(terms, _TRIP_COUNT, *domains)
    attributes = [_evaluate_attributes(model, trips) for model in (smaller, larger)]
    features = _compute_differences(np.concatenate(attributes, axis=2))
    if len(features) < _MIN_ROW_COUNT * features.shape[1]:
        return None
    features = _normalize_rows(features)
    small_features, large_features = np.hsplit(features, [len(smaller.coefficients) + 1])
    locations = _restrict_locations(smaller, larger, small_features, large_features, values)
    deviations = _restrict_deviations(smaller, larger, small_features, large_features)
    if locations is None or deviations is None:
        return None
    matrix, targets = map(np.concatenate, zip(locations, deviations, strict=True))
    is_complete = len(targets) == len(larger.parameters) - len(smaller.parameters)
    return (matrix, targets) if is_complete else None


def sort_alternatives(model: Model) -> list[Alternative]:
    return sorted(
        model.alternatives, key=lambda alternative: compute_name_key(alternative.labels[-1])
    )


def _restrict_locations(
    smaller: Model,
    larger: Model,
    small_features: FloatArray,
    large_features: FloatArray,
    values: FloatArray,
) -> Restrictions | None:
    small_free, small_offset = _split_features(smaller, small_features)
    large_free, large_offset = _split_features(larger, large_features)
    scales = _compute_column_norms(large_free)
    required = np.column_stack(
        [small_free / _compute_column_norms(small_free), small_offset - large_offset]
    )
    mapping, _, rank, _ = np.linalg.lstsq(large_free / scales, required, _RANK_TOLERANCE)
    # The fit determined every coefficient, so the synthetic trips lack a case that real ones have.
    if rank < len(scales):
        return None
    errors = np.linalg.norm(large_free / scales @ mapping - required, axis=0)
    if (errors > _TOLERANCE * np.maximum(np.linalg.norm(required, axis=0), 1)).any():
        return None
    rows = scipy.linalg.null_space(mapping[:, :-1].T, _TOLERANCE).T
    # Callers take a nonzero column for a tested parameter, so rounding errors must not remain.
    rows *= np.linalg.norm(rows, axis=0) > _TOLERANCE
    coefficients = [item for item in larger.coefficients if not item.location.is_fixed]
    indexes = [larger.parameters.index(item.location) for item in coefficients]
    signs = [item.exponential_sign for item in coefficients]
    medians, derivatives = transform_normals(values[indexes], signs)
    matrix = np.zeros((len(rows), len(values)))
    matrix[:, indexes] = rows * scales * derivatives
    return matrix, matrix @ values - rows @ (scales * medians - mapping[:, -1])


def _restrict_deviations(
    smaller: Model, larger: Model, small_features: FloatArray, large_features: FloatArray
) -> Restrictions | None:
    unmatched = {
        item: small_features[:, smaller.coefficients.index(item)]
        for item in smaller.random_coefficients
        if _get_fixed_deviation(item) != 0
    }
    indexes, targets = [], []
    for coefficient, column in zip(larger.coefficients, large_features.T, strict=False):
        if coefficient.standard_deviation is None:
            continue
        target = _match_deviation(coefficient, column, unmatched)
        if coefficient.standard_deviation.is_fixed:
            if target is None or not np.isclose(target, coefficient.standard_deviation.value):
                return None
        elif target is not None:
            indexes.append(larger.parameters.index(coefficient.standard_deviation))
            targets.append(target)
    return None if unmatched else (np.eye(len(larger.parameters))[indexes], np.array(targets))


def _match_deviation(
    coefficient: Coefficient, column: FloatArray, unmatched: dict[Coefficient, FloatArray]
) -> float | None:
    """Remove coefficient's counterpart from unmatched. Return the deviation that it fixes."""
    for other, other_column in unmatched.items():
        [factor] = np.linalg.lstsq(column[:, np.newaxis], other_column)[0]
        error = np.linalg.norm(factor * column - other_column)
        is_parallel = error < _TOLERANCE * np.linalg.norm(other_column)
        if is_parallel and coefficient.exponential_sign == np.sign(factor) * other.exponential_sign:
            del unmatched[other]
            deviation = _get_fixed_deviation(other)
            return deviation and deviation * (1.0 if other.exponential_sign else float(abs(factor)))
    return 0.0


def _get_fixed_deviation(coefficient: Coefficient) -> float | None:
    deviation = coefficient.standard_deviation
    return deviation.value if deviation and deviation.is_fixed else None


def _split_features(model: Model, features: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the columns of the free locations, and the sum of the other terms."""
    is_fixed = np.array([item.location.is_fixed for item in model.coefficients] + [True])
    medians, _ = transform_normals(
        [item.location.value for item in model.coefficients] + [1.0],
        [item.exponential_sign for item in model.coefficients] + [0],
    )
    return features[:, ~is_fixed], features[:, is_fixed] @ medians[is_fixed]


def _normalize_rows(features: FloatArray) -> FloatArray:
    """Keep trips with huge values from hiding the others. No linear identity changes."""
    magnitudes = np.abs(features)
    scales = [np.quantile(x[x > 0], _SCALE_QUANTILE) if x.any() else 1.0 for x in magnitudes.T]
    return np.asarray(features / np.maximum((magnitudes / scales).max(axis=1, keepdims=True), 1))


def _compute_column_norms(features: FloatArray) -> FloatArray:
    """Return 1 for a column of zeros."""
    norms = np.linalg.norm(features, axis=0)
    return np.where(norms > 0, norms, 1.0)


@np.errstate(invalid="ignore")
def _evaluate_attributes(model: Model, trips: Diaries) -> FloatArray:
    """Return shape (alternative, trip, column): a column per coefficient, then the rest."""
    reader = ColumnReader(trips, keeps_codes=True)
    names = [*(item.name for item in model.coefficients), None]
    attributes = [
        [reader.evaluate_expression(item.utility.get(name, Number(0.0))) for name in names]
        for item in sort_alternatives(model)
    ]
    return np.array(attributes, np.float64).mT


def _compute_differences(attributes: FloatArray) -> FloatArray:
    """Return a row for each valid alternative of a trip, minus the trip's first valid one.

    An alternative with an invalid attribute may be unavailable, which leaves the trip usable.
    """
    is_valid = (np.abs(attributes) < MAX_FEATURE_MAGNITUDE).all(axis=2)
    references = is_valid.argmax(axis=0)
    alternatives, trips = np.nonzero(is_valid & (is_valid.cumsum(axis=0) > 1))
    return np.asarray(attributes[alternatives, trips] - attributes[references[trips], trips])
