"""The base class of task records, and what they share to check themselves against a dictionary."""

import contextlib
import math
import tomllib
from collections.abc import Iterable, Set
from typing import ClassVar, Self

import msgspec
import tomli_w
from msgspec import UNSET
from msgspec.structs import replace

from choiceledger.dictionary.constraints import compute_label_key
from choiceledger.dictionary.models import (
    check_expression,
    get_column,
    resolve_model,
)
from choiceledger.dictionary.omissions import can_omit_trips
from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.dictionary.units import is_same_unit
from choiceledger.model.checks.costs import MAX_MODEL_SIZE, list_expressions, measure_size
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import (
    Column,
    iterate_column_names,
    parse_data_expression,
)
from choiceledger.model.specification import parse_model
from choiceledger.queries.records import (
    FittedModel,
    Weight,
)

MAX_TASK_SIZE = 4 * MAX_MODEL_SIZE


class Task(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What a job computes. A subclass's tag is its kind, and the ledger stores it as bytes.

    Every stored task must stay decodable, so a record gains only fields with defaults.

    Attributes:
        version: raised when a field changes its meaning. `tasks.registry` refuses a later one.
    """

    version: ClassVar[int] = 1

    def resolve(
        self, dictionary: Dictionary | None, narrowed_columns: Set[str] = frozenset()
    ) -> Self:
        """Return this task with what dictionary implies written out, or raise ModelError.

        narrowed_columns are name keys, and may have stored values that dictionary does not permit.
        """
        if dictionary:
            for text in self.list_expressions():
                check_expression(parse_data_expression(text, ()), dictionary)
        return self

    def list_model_texts(self) -> list[str]:
        return []

    def list_expressions(self) -> list[str]:
        """Return the data expressions that nodes evaluate besides the models."""
        return []

    def list_weight_columns(self) -> list[str]:
        if weight := getattr(self, "weight", None):
            return [weight.column]
        return [name for x in self.list_model_texts() if (name := parse_model(x).weight_column)]

    def count_model_evaluations(self) -> int:
        return 1

    def measure_size(self) -> int:
        """Return the operations for each trip. Counting stops once it exceeds MAX_TASK_SIZE."""
        models = [parse_model(text, limits_size=True) for text in self.list_model_texts()]
        size = self.count_model_evaluations() * sum(
            measure_size(list_expressions(model.alternatives), MAX_TASK_SIZE) for model in models
        )
        for text in self.list_expressions():
            if size > MAX_TASK_SIZE:
                break
            with contextlib.suppress(ModelError):  # A later check names the expression.
                size += measure_size([parse_data_expression(text, ())], MAX_TASK_SIZE)
        return size


class FittedModelTask(Task, frozen=True, kw_only=True):
    """A task that applies the estimates of earlier fits. `resolve` adds filter to their models."""

    fits: tuple[FittedModel, ...]
    filter: str | None = None

    def resolve(
        self, dictionary: Dictionary | None, narrowed_columns: Set[str] = frozenset()
    ) -> Self:
        fits = tuple(
            _resolve_fit(_add_filter(fit, self.filter), dictionary, narrowed_columns)
            for fit in self.fits
        )
        return replace(super().resolve(dictionary), fits=fits)

    def list_model_texts(self) -> list[str]:
        return [fit.model_text for fit in self.fits]

    def measure_size(self) -> int:
        size = super().measure_size()
        with contextlib.suppress(ModelError):
            size += measure_size([parse_data_expression(self.filter or "", ())], MAX_TASK_SIZE)
        return size


def check_task_size(task: Task) -> None:
    """Raise ModelError if checking or computing task would hold operators or nodes too long."""
    if task.measure_size() > MAX_TASK_SIZE:
        raise ModelError(
            f"the job would evaluate more than {MAX_TASK_SIZE} names, numbers and operations for "
            "each trip; use fewer scenarios, columns or terms"
        )


def check_units(
    job_id: str, columns: Iterable[ColumnDefinition], dictionary: Dictionary | None
) -> None:
    """Raise ModelError if one of columns, which the job was fitted to, has another unit now."""
    for column in columns:
        current = dictionary.find_column(column.name) if dictionary else None
        if current and column.unit and current.unit and not is_same_unit(column.unit, current.unit):
            raise ModelError(
                f"job {job_id!r} was fitted to {column.name} in {column.unit}, and the data "
                f"dictionary now has it in {current.unit}; fit the model again"
            )


def check_weight_level(
    model_text: str, dictionary: Dictionary | None, proposer: str | None = None
) -> None:
    """Refuse a likelihood that needs one value per resident, unless dictionary declares that."""
    model = parse_model(model_text)
    for name in (x for item in model.resident_expressions for x in iterate_column_names(item)):
        if not (dictionary and get_column(name, dictionary).per_resident):
            raise ModelError(
                f"a class's membership reads {name!r}, which may differ between the trips of a "
                "diary; if it never does, ask the administrator to set per_resident = true for it "
                "in the data dictionary"
            )
    if not model.weight_column or (model.has_trip_weights and proposer != "newton"):
        return
    if not (dictionary and get_column(model.weight_column, dictionary).per_resident):
        subject = "a model with random coefficients" + " or classes" * (model.mixing == "discrete")
        if model.has_trip_weights:
            subject = f"the proposer {proposer!r}"
        raise ModelError(
            f"{subject} needs one weight per resident, but the weight {model.weight_column!r} may "
            "differ between the trips of a diary; if it never does, ask the administrator to set "
            "per_resident = true for it in the data dictionary, and otherwise fit without it and "
            "give it to the analyses as --weight"
        )


def list_column_ranges(
    model_text: str, expressions: Iterable[str], dictionary: Dictionary
) -> dict[str, tuple[float, float]]:
    """Return the range of each column that the model or expressions read, if it has one."""
    names = list(parse_model(model_text).column_names)
    for text in expressions:
        names += iterate_column_names(parse_data_expression(text, ()))
    ranges = {}
    for column in filter(None, map(dictionary.find_column, names)):
        keys = map(compute_label_key, ("0", "1") if column.type == "indicator" else column.labels)
        if codes := [key for key in keys if isinstance(key, float)]:
            ranges[column.name] = min(codes), max(codes)
        elif column.minimum is not None or column.maximum is not None:
            lower = -math.inf if column.minimum is None else column.minimum
            ranges[column.name] = lower, math.inf if column.maximum is None else column.maximum
    return ranges


def resolve_weight(weight: Weight | None, dictionary: Dictionary | None) -> Weight | None:
    if weight is None or dictionary is None:
        return weight
    check_expression(Column(weight.column), dictionary)
    column = get_column(weight.column, dictionary)
    return Weight(column.name, weight.maximum if column.maximum is None else column.maximum)


def _add_filter(fit: FittedModel, text: str | None) -> FittedModel:
    if text is None:
        return fit
    try:
        parse_data_expression(text, ())
    except ModelError as error:
        raise ModelError(f"filter: {error}") from None
    table = tomllib.loads(fit.model_text.removeprefix("\ufeff"))
    # The line breaks end any comments.
    table["filter"] = f"({table['filter']}\n) and ({text}\n)" if "filter" in table else text
    return replace(fit, model_text=tomli_w.dumps(table))


def _resolve_fit(
    fit: FittedModel, dictionary: Dictionary | None, narrowed_columns: Set[str]
) -> FittedModel:
    """Nodes apply today's codes and ranges, so an earlier fit needs today's conditions."""
    model_text = resolve_model(fit.model_text, dictionary)
    is_selective = can_omit_trips(parse_model(model_text), dictionary, narrowed_columns)
    return replace(fit, model_text=model_text, can_omit_trips=is_selective or UNSET)
