"""What the tasks that use a model have in common."""

import dataclasses
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any, TypeVar

import numpy as np

from choiceledger.base.names import compute_name_key
from choiceledger.estimation.measurement.matrices import unpack_triangle
from choiceledger.model.data.design import build_design
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.data.weights import WEIGHT_SUFFIX
from choiceledger.model.expressions import (
    ONE,
    Column,
    Expression,
    LabelMatch,
    Number,
    Operation,
    iterate_column_names,
    parse_data_expression,
)
from choiceledger.model.families.interface import LOGIT
from choiceledger.model.specification import IDENTIFIER_COLUMNS, Model, ModelError, parse_model
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Classification, FittedModel, Weight
from choiceledger.tasks.common.segments import UNSEGMENTED, Segmentation, validate_titles
from choiceledger.tasks.handlers import Analysis, Flags
from choiceledger.tasks.ratios.sums import SIZE_NAME, Ratio

MAX_CHANGED_COLUMN_COUNT = 32
# The cost of predicted shares that only accompany a job's main results.
PREDICTED_SHARE_COST = 0.3

_Value = TypeVar("_Value")

MAX_ALTERNATIVE_NAME_BYTES = 200


class ModelAnalysis(Analysis):
    """An analysis of one fit. weight, if given, replaces the model's.

    A subclass may add alternatives to model. fitted_model still selects the trips.
    """

    def __init__(self, fit: FittedModel, weight: Weight | None = None) -> None:
        model = parse_model(fit.model_text)
        if weight:
            model = dataclasses.replace(
                model, weight_column=weight.column, max_weight=weight.maximum
            )
        self.model = self.fitted_model = model
        self.cohort_size = fit.cohort_size
        self.alternative_names = tuple(alternative.name for alternative in model.alternatives)
        if max(len(name.encode()) for name in self.alternative_names) > MAX_ALTERNATIVE_NAME_BYTES:
            raise ModelError(
                f"an alternative's name exceeds {MAX_ALTERNATIVE_NAME_BYTES} bytes, "
                "which is too long for the rows of a result"
            )
        self.parameter_names, self.parameter_values = model.parameter_names, fit.values
        self.covariance_root = compute_covariance_root(fit)
        self.column_names = merge_column_names(model.column_names)
        self.selects_residents = has_selection(model) or fit.can_omit_trips is True

    def find_usable_trips(self, diaries: Diaries) -> Flags:
        return find_choice_trips(self.fitted_model, diaries)

    def create_ratio(
        self, name: str, segmentation: Segmentation = UNSEGMENTED, size: int = 0, **fields: Any
    ) -> Ratio:
        """Return the mean over trips of the named `TripValues`, by default one for each mode."""
        trips = segmentation.format_key(SIZE_NAME)
        shape = segmentation.segment_count, size or len(self.alternative_names)
        ratio = Ratio(
            segmentation.format_key(name),
            trips,
            shape,
            members=trips if segmentation.column_names else None,
            gradient_count=self.covariance_root.shape[1],
        )
        return dataclasses.replace(ratio, **fields)

    def add_segmentations(
        self, subject: str, classifications: Iterable[Sequence[Classification]]
    ) -> list[Segmentation]:
        """Return one segmentation of all trips and then the given ones, and read their columns."""
        segmentations = [UNSEGMENTED, *map(Segmentation, classifications)]
        validate_titles([item.format_title(subject) for item in segmentations])
        names = [name for item in segmentations for name in item.read_names]
        self.column_names = merge_column_names([*self.column_names, *names])
        return segmentations


def has_selection(model: Model) -> bool:
    """Return whether model selects residents: by a filter, by weights, or by availabilities.

    A column that can remove all alternatives but one leaves no choice, as a filter would.
    """
    alternative_counts = Counter(
        name
        for alternative in model.alternatives
        if alternative.available
        for name in set(map(compute_name_key, iterate_column_names(alternative.available)))
    )
    return (
        model.filter is not None
        or model.weight_column is not None
        or max(alternative_counts.values(), default=0) >= len(model.alternatives) - 1
    )


def select_terms(model: Model, names: Collection[str]) -> Model:
    """Return model with only the terms of the named coefficients, whose design is cheaper."""
    alternatives = tuple(
        dataclasses.replace(
            item,
            utility={None: ONE} | {key: item.utility[key] for key in names if key in item.utility},
        )
        for item in model.alternatives
    )
    coefficients = tuple(item for item in model.coefficients if item.name in names)
    return dataclasses.replace(
        model, alternatives=alternatives, coefficients=coefficients, family=LOGIT
    )


def find_choice_trips(model: Model, diaries: Diaries) -> Flags:
    """Flag the usable trips that have more than one available alternative."""
    has_choice: Flags = build_design(model, diaries, np.float32).available.sum(axis=0) > 1
    return has_choice


def unpack_covariance(fit: FittedModel) -> FloatArray:
    return unpack_triangle(np.frombuffer(fit.covariance, "<f8"))


def compute_covariance_root(fit: FittedModel) -> FloatArray:
    """Return R with R @ R.T equal to the fit's covariance. Without one, R has no columns."""
    if not fit.covariance:
        return np.zeros((len(fit.values), 0))
    covariance = unpack_covariance(fit)
    errors = np.sqrt(np.diag(covariance))
    scales = np.where(errors > 0, errors, 1)
    eigenvalues, eigenvectors = np.linalg.eigh(covariance / np.outer(scales, scales))
    # The symmetric root is unique, so every node computes the same one.
    root: FloatArray = eigenvectors * np.sqrt(np.maximum(eigenvalues, 0)) @ eigenvectors.T
    root *= errors[:, np.newaxis]
    return root


def parse_expression(text: str, location: str, model: Model | None = None) -> Expression:
    """Parse an expression of columns. location starts the message of a ModelError."""
    names = [coefficient.name for coefficient in model.coefficients] if model else []
    try:
        return parse_data_expression(text, names)
    except ModelError as error:
        raise ModelError(f"{location}: {error}") from None


def resolve_modes(model: Model, location: str, items: Mapping[str, _Value]) -> dict[str, _Value]:
    """Return items, whose keys name alternatives in any letter case, with the model's spelling."""
    modes = {
        compute_name_key(alternative.name): alternative.name for alternative in model.alternatives
    }
    resolved = {}
    for name, value in items.items():
        if not (mode := modes.get(compute_name_key(name))):
            expected = ", ".join(modes.values())
            raise ModelError(f"{location}: unknown alternative {name!r}; expected {expected}")
        if mode in resolved:
            raise ModelError(f"{location}: alternative {mode!r} is given twice")
        resolved[mode] = value
    return resolved


def parse_mode_expressions(
    model: Model, location: str, texts: Mapping[str, str]
) -> dict[str, Expression]:
    """Parse an expression for each of some alternatives."""
    texts = resolve_modes(model, location, texts)
    return {mode: parse_expression(text, location, model) for mode, text in texts.items()}


def merge_column_names(
    names: Iterable[str], expressions: Iterable[Expression] = ()
) -> tuple[str, ...]:
    """Return names and the columns of expressions, once each. An identifier raises ModelError."""
    merged = [*names, *(name for item in expressions for name in iterate_column_names(item))]
    for name in merged:
        if compute_name_key(name) in IDENTIFIER_COLUMNS:
            raise ModelError(f"an analysis cannot use the identifier column {name!r}")
    return tuple(dict.fromkeys(merged))


def select_columns(diaries: Diaries, column_names: Iterable[str]) -> Diaries:
    """Return diaries with only the named columns and their copies for weights, loaded."""
    keys = {
        compute_name_key(name) + suffix for name in column_names for suffix in ("", WEIGHT_SUFFIX)
    }
    columns = {
        name: diaries.columns[name] for name in diaries.columns if compute_name_key(name) in keys
    }
    return dataclasses.replace(diaries, columns=columns)


def validate_changed_columns(
    model: Model, names: Sequence[str], other_expressions: Sequence[Expression] = ()
) -> None:
    """Raise ModelError unless a scenario or an elasticity can change the named columns."""
    if len(names) > MAX_CHANGED_COLUMN_COUNT:
        raise ModelError(f"{len(names)} columns exceed the limit of {MAX_CHANGED_COLUMN_COUNT}")
    other_expressions = (*other_expressions, *model.resident_expressions)
    leaves = [
        leaf
        for alternative in model.alternatives
        for expression in (alternative.available, *alternative.utility.values(), *other_expressions)
        for leaf in iterate_leaves(expression)
        if not isinstance(leaf, Number)
    ]
    folded_names = [compute_name_key(name) for name in names]
    for name in names:
        uses = [leaf for leaf in leaves if compute_name_key(leaf.name) == compute_name_key(name)]
        if not uses:
            raise ModelError(f"column {name!r} is in no utility or availability of the model")
        if any(isinstance(leaf, LabelMatch) for leaf in uses):
            raise ModelError(f"column {name!r} holds text; only numeric columns can change")
        if folded_names.count(compute_name_key(name)) > 1:
            raise ModelError(f"column {name!r} is given twice")


def iterate_leaves(
    expression: Expression | None, excluded_operators: Collection[str] = ()
) -> Iterator[Column | LabelMatch | Number]:
    if isinstance(expression, Column | LabelMatch | Number):
        yield expression
    elif isinstance(expression, Operation) and expression.operator not in excluded_operators:
        for operand in expression.operands:
            yield from iterate_leaves(operand, excluded_operators)
