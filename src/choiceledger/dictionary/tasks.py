"""Checks a researcher's task against a dictionary."""

import contextlib
import math
from collections.abc import Iterable, Set

from msgspec import UNSET
from msgspec.structs import replace

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.constraints import compute_label_key
from choiceledger.dictionary.models import (
    check_expression,
    get_column,
    list_column_labels,
    resolve_model,
)
from choiceledger.dictionary.omissions import can_omit_trips
from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.dictionary.tables import resolve_segmentation, resolve_table
from choiceledger.dictionary.units import is_same_unit
from choiceledger.model.checks.costs import MAX_MODEL_SIZE, list_expressions, measure_size
from choiceledger.model.checks.redundancy import check_redundant_parameters
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import (
    Column,
    iterate_column_names,
    parse_data_expression,
    parse_utility,
)
from choiceledger.model.specification import parse_model
from choiceledger.queries import records
from choiceledger.queries.records import Task, Weight

MAX_TASK_SIZE = 4 * MAX_MODEL_SIZE
_MAX_CODE_RANGE = 10


def resolve_task(
    task: Task, dictionary: Dictionary | None, narrowed_columns: Set[str] = frozenset()
) -> Task:
    """Return task with what dictionary implies written out, or raise ModelError.

    narrowed_columns are case-folded, and may have stored values that dictionary does not permit.
    """
    if isinstance(task, records.FitTask):
        task = replace(task, model_text=resolve_model(task.model_text, dictionary))
        _check_weight_level(task.model_text, dictionary, task.proposer)
        model = parse_model(task.model_text)
        check_redundant_parameters(model, list_column_labels(dictionary))
        columns = (
            [*filter(None, map(dictionary.find_column, model.column_names))] if dictionary else []
        )
        return replace(
            task,
            can_omit_trips=can_omit_trips(model, dictionary, narrowed_columns),
            continuous_columns=tuple(
                compute_name_key(x.name) for x in columns if _is_continuous(x)
            ),
            column_ranges={
                compute_name_key(x.name): _get_range(x) for x in columns if model.nonlinear_names
            },
        )
    if not isinstance(task, records.TabulationTask):
        fits = (_resolve_fit(fit, dictionary, narrowed_columns) for fit in task.fits)
        task = replace(task, fits=tuple(fits))
    if isinstance(task, records.ComparisonTask | records.ScreeningTask):
        for fit in task.fits:
            _check_weight_level(fit.model_text, dictionary)
    if dictionary is None:
        return task
    for text in _list_expressions(task):
        check_expression(parse_data_expression(text, ()), dictionary)
    if isinstance(task, records.PredictionTask) and task.surplus:
        names = [item.name for item in parse_model(task.fits[0].model_text).coefficients]
        # A surplus without a coefficient has an error of its own.
        for name, term in parse_utility(task.surplus, names).items():
            if name:
                check_expression(term, dictionary)
    match task:
        case records.ScreeningTask():
            return task
        case records.ComparisonTask():
            return _add_column_domains(task, dictionary)
        case records.TabulationTask():
            task = replace(
                task, tables=tuple(resolve_table(item, dictionary) for item in task.tables)
            )
        case records.ValidationTask() | records.PredictionTask():
            segmentations = (resolve_segmentation(item, dictionary) for item in task.segmentations)
            task = replace(task, segmentations=tuple(segmentations))
    if isinstance(task, records.PredictionTask | records.ElasticityTask):
        task = replace(task, column_ranges=_list_column_ranges(task, dictionary))
    return replace(task, weight=task.weight and _resolve_weight(task.weight, dictionary))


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


def check_task_size(task: Task) -> None:
    """Raise ModelError if checking or computing task would hold operators or nodes too long."""
    fits = [task] if isinstance(task, records.FitTask) else getattr(task, "fits", ())
    models = [parse_model(fit.model_text, limits_size=True) for fit in fits]
    evaluation_count = 1
    if isinstance(task, records.PredictionTask):
        evaluation_count += bool(task.changes) + len(task.scenarios)
    elif isinstance(task, records.ElasticityTask):
        evaluation_count += len(task.columns)
    size = evaluation_count * sum(
        measure_size(list_expressions(model.alternatives), MAX_TASK_SIZE) for model in models
    )
    for text in _list_expressions(task):
        if size > MAX_TASK_SIZE:
            break
        with contextlib.suppress(ModelError):  # A later check names the expression.
            size += measure_size([parse_data_expression(text, ())], MAX_TASK_SIZE)
    if isinstance(task, records.PredictionTask) and task.surplus:
        with contextlib.suppress(ModelError):
            form = parse_utility(task.surplus, [item.name for item in models[0].coefficients])
            size += measure_size(form.values(), MAX_TASK_SIZE)
    if size > MAX_TASK_SIZE:
        raise ModelError(
            f"the job would evaluate more than {MAX_TASK_SIZE} names, numbers and operations for "
            "each trip; use fewer scenarios, columns or terms"
        )


def list_weight_columns(task: Task) -> list[str]:
    if weight := getattr(task, "weight", None):
        return [weight.column]
    fits = [task] if isinstance(task, records.FitTask) else getattr(task, "fits", ())
    return [name for fit in fits if (name := parse_model(fit.model_text).weight_column)]


def _get_range(column: ColumnDefinition) -> records.ColumnRange:
    if column.type == "indicator":
        return records.ColumnRange(0, 1, is_integer=True)
    return records.ColumnRange(column.minimum, column.maximum, column.median_range, column.integer)


def _is_continuous(column: ColumnDefinition) -> bool:
    """Return whether column has a unit, or a range that is too wide for an indicator or a code."""
    if column.type != "number" or column.unit:
        return column.type == "number"
    if column.minimum is None or column.maximum is None:
        return column.minimum != column.maximum
    return column.maximum - column.minimum > (_MAX_CODE_RANGE if column.integer else 1)


def _resolve_fit(
    fit: records.FittedModel, dictionary: Dictionary | None, narrowed_columns: Set[str]
) -> records.FittedModel:
    """Nodes apply today's codes and ranges, so an earlier fit needs today's conditions."""
    model_text = resolve_model(fit.model_text, dictionary)
    is_selective = can_omit_trips(parse_model(model_text), dictionary, narrowed_columns)
    return replace(fit, model_text=model_text, can_omit_trips=is_selective or UNSET)


def _check_weight_level(
    model_text: str, dictionary: Dictionary | None, proposer: str | None = None
) -> None:
    """Refuse a likelihood that needs one weight per resident, unless dictionary declares that."""
    model = parse_model(model_text)
    if not model.weight_column or (model.has_trip_weights and proposer != "newton"):
        return
    if not (dictionary and get_column(model.weight_column, dictionary).per_resident):
        subject = "a model with random coefficients"
        if model.has_trip_weights:
            subject = f"the proposer {proposer!r}"
        raise ModelError(
            f"{subject} needs one weight per resident, but the weight {model.weight_column!r} may "
            "differ between the trips of a diary; if it never does, ask the administrator to set "
            "per_resident = true for it in the data dictionary, and otherwise fit without it and "
            "give it to the analyses as --weight"
        )


def _list_expressions(task: Task) -> list[str]:
    match task:
        case records.PredictionTask():
            groups = task.changes, *task.scenarios.values(), task.revenue, task.distance
            return [
                text
                for group in groups
                for text in ([group] if isinstance(group, str) else group.values())
            ]
        case records.ScreeningTask():
            return [text for attributes in task.terms.values() for text in attributes.values()]
        case records.TabulationTask(filter=str(text)):
            return [text]
    return []


def _list_column_ranges(
    task: records.PredictionTask | records.ElasticityTask, dictionary: Dictionary
) -> dict[str, tuple[float, float]]:
    names, texts = list(parse_model(task.fits[0].model_text).column_names), _list_expressions(task)
    if isinstance(task, records.PredictionTask) and task.surplus:
        texts.append(task.surplus)
    for text in texts:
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


def _add_column_domains(
    task: records.ComparisonTask, dictionary: Dictionary
) -> records.ComparisonTask:
    names = (name for fit in task.fits for name in parse_model(fit.model_text).column_names)
    columns = {
        compute_name_key(item.name): item
        for item in filter(None, map(dictionary.find_column, names))
    }
    labels = {key: x for key, x in list_column_labels(dictionary).items() if key in columns}
    ranges = {key: (x.minimum, x.maximum) for key, x in columns.items() if x.type == "number"}
    coded = tuple(key for key, column in columns.items() if column.unavailable_values)
    return replace(task, column_ranges=ranges, column_labels=labels, service_code_columns=coded)


def _resolve_weight(weight: Weight, dictionary: Dictionary) -> Weight:
    check_expression(Column(weight.column), dictionary)
    column = get_column(weight.column, dictionary)
    return Weight(column.name, weight.maximum if column.maximum is None else column.maximum)
