"""Checks models and expressions against a dictionary. It reads no diary, so it costs nothing."""

import itertools
import math
import tomllib
from collections.abc import Iterable, Iterator

import msgspec
import tomli_w

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.constraints import compute_label_key
from choiceledger.dictionary.errors import suggest_name
from choiceledger.dictionary.naming import (
    find_availability_keys,
    find_column_mode,
    format_label,
    format_mode_key,
)
from choiceledger.dictionary.records import ColumnDefinition, Dictionary
from choiceledger.model.data.columns import evaluate_constant
from choiceledger.model.data.labels import get_label_table
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import (
    COMPARISON_OPERATORS,
    Column,
    Expression,
    Instant,
    LabelMatch,
    Operation,
    iterate_column_names,
    match_number_comparison,
    match_service_test,
)
from choiceledger.model.specification import check_choice_is_unread, parse_model
from choiceledger.model.structure import Alternative, Model

_MIN_DATE_SECONDS = 1e8
_DAY_SECONDS = 86_400


def resolve_model(model_text: str, dictionary: Dictionary | None) -> str:
    """Return the model file with what dictionary implies written out, or raise ModelError.

    A job records the result, so its meaning does not change with a later dictionary.
    """
    model = parse_model(model_text)
    check_choice_is_unread(model)
    if dictionary is None:
        return model_text
    _check_model(model, dictionary)
    table = tomllib.loads(model_text.removeprefix("\ufeff"))
    original_text = tomli_w.dumps(table)
    for alternative in model.alternatives:
        if conditions := _list_implied_conditions(alternative, dictionary):
            settings = table["alternatives"][alternative.name]
            if "available" in settings:
                # The line break ends a comment in the expression.
                text = str(settings["available"])
                conditions.append(f"({text}\n)" if "#" in text else f"({text})")
            settings["available"] = " and ".join(conditions)
    weight = get_column(model.weight_column, dictionary) if model.weight_column else None
    if weight and weight.maximum is not None:
        table["max_weight"] = min(model.max_weight, weight.maximum)
    resolved_text = tomli_w.dumps(table)
    if resolved_text != original_text:
        model_text, model = resolved_text, parse_model(resolved_text)
    _check_unused_availability(model, dictionary)
    return model_text


def get_column(name: str, dictionary: Dictionary) -> ColumnDefinition:
    """Return the definition of a column, or raise ModelError with the nearest name."""
    if column := dictionary.find_column(name):
        return column
    suggestion = suggest_name(name, (column.name for column in dictionary.columns))
    raise ModelError(f"unknown column {name!r}: it is not in the data dictionary{suggestion}")


def select_constraints(
    column_names: Iterable[str], dictionary: Dictionary | None
) -> tuple[ColumnDefinition, ...]:
    """Return what nodes and readers need of a job's columns' definitions, or raise ModelError."""
    if dictionary is None:
        return ()
    columns = dict.fromkeys(get_column(name, dictionary) for name in column_names)
    return tuple(
        msgspec.structs.replace(column, description="", median_range=None, per_resident=False)
        for column in columns
    )


def list_column_labels(dictionary: Dictionary | None) -> dict[str, tuple[str, ...]]:
    """Return all values of each indicator and category, by the column's name in lower case."""
    return {
        compute_name_key(column.name): column.labels or ("0", "1")
        for column in (dictionary.columns if dictionary else ())
        if (column.labels or column.type == "indicator") and not column.unavailable_values
    }


def check_expression(expression: Expression, dictionary: Dictionary) -> None:
    """Raise ModelError if expression names a column or a label that dictionary lacks."""
    match expression:
        case Column(name):
            column = get_column(name, dictionary)
            if texts := [x for x in column.labels if isinstance(compute_label_key(x), str)]:
                raise ModelError(
                    f"column {name!r} holds labels, not numbers; compare it with one, as in "
                    f"({name} == {texts[0]!r})"
                )
        case LabelMatch(name, label):
            _check_label(label, get_column(name, dictionary))
        case Operation(_, (Column(name), Instant())):
            if get_column(name, dictionary).type != "date":
                raise ModelError(f"column {name!r} holds no dates, but is compared with one")
        case Operation(operator, (Column(name), other) | (other, Column(name))) if (
            operator in COMPARISON_OPERATORS
            and get_column(name, dictionary).type == "date"
            and _is_unquoted_date(number := evaluate_constant(other))
        ):
            raise ModelError(
                f"column {name!r} holds dates, but is compared with the number {number:.12g}; "
                f"write the date as '2027-12-31' in quotation marks, or give seconds since 1970"
            )
        case Operation() if comparison := match_number_comparison(expression):
            name, literal = comparison[0], format_label(comparison[1])
            column = get_column(name, dictionary)
            # A trip without a choice is never used, so a filter such as choice != 0 is harmless.
            is_choice = compute_name_key(name) == compute_name_key(dictionary.choice_column)
            if not (is_choice and compute_label_key(literal) in column.missing_values):
                _check_label(literal, column)
        case Operation(_, operands):
            for operand in operands:
                check_expression(operand, dictionary)


def _is_unquoted_date(number: float) -> bool:
    """A midnight near 1970 is as small as 20261231 or the difference 2026-12-31, but is meant."""
    return abs(number) < _MIN_DATE_SECONDS and number % _DAY_SECONDS != 0


def _check_label(label: str, column: ColumnDefinition) -> None:
    key = compute_label_key(label)
    labels = ("0", "1") if column.type == "indicator" else column.labels
    if key in column.missing_values + column.unavailable_values:
        raise ModelError(
            f"{label} in column {column.name!r} is a code that the data dictionary handles, so no "
            "value equals it; remove the comparison"
        )
    if labels and key not in map(compute_label_key, labels):
        raise ModelError(
            f"column {column.name!r} has no label {label!r}{suggest_name(label, labels)}"
        )
    seconds = get_label_table(()).get_code(key)
    if column.type == "date" and (
        _is_unquoted_date(key) if isinstance(key, float) else math.isnan(seconds)
    ):
        raise ModelError(
            f"column {column.name!r} holds dates; write {label!r} as 2027-12-31 or "
            "2027-12-31T08:15:00"
        )
    if column.type == "number" and isinstance(key, str):
        raise ModelError(f"column {column.name!r} holds numbers, so it never equals {label!r}")


def _check_model(model: Model, dictionary: Dictionary) -> None:
    modes = get_column(model.choice_column, dictionary).labels
    mode_keys = set(map(compute_label_key, modes))
    expressions = [model.filter]
    for alternative in model.alternatives:
        if modes and mode_keys.isdisjoint(map(compute_label_key, alternative.labels)):
            raise ModelError(
                f"alternative {alternative.name!r} is not a mode of the data dictionary"
                + suggest_name(alternative.name, modes)
            )
        expressions += [alternative.available, *alternative.utility.values()]
    for expression in filter(None, expressions):
        check_expression(expression, dictionary)


def _find_availability_names(dictionary: Dictionary) -> dict[str, str]:
    """Return mode key -> the name of the indicator that is its availability by convention."""
    names: dict[str, str] = {
        compute_name_key(each.name): each.name
        for each in dictionary.columns
        if each.type == "indicator"
    }
    return {mode: names[key] for mode, key in find_availability_keys(names).items()}


def _check_unused_availability(model: Model, dictionary: Dictionary) -> None:
    """Refuse an alternative that reads SM_TT and is always available, while SM_AV goes unread."""
    unused_names = {
        mode: name
        for mode, name in _find_availability_names(dictionary).items()
        if compute_name_key(name) not in map(compute_name_key, model.column_names)
        and all(name != each.availability for each in dictionary.modes)
    }
    for alternative in model.alternatives:
        expressions = () if alternative.available else alternative.utility.values()
        for name in itertools.chain.from_iterable(map(iterate_column_names, expressions)):
            if mode := find_column_mode(compute_name_key(name), unused_names):
                raise ModelError(
                    f"alternative {alternative.name!r} reads {name} but not {unused_names[mode]}; "
                    f'add available = "{unused_names[mode]}", or available = 1 if it always is'
                )


def _list_implied_conditions(alternative: Alternative, dictionary: Dictionary) -> list[str]:
    """Return the expressions, beyond the model's own, under which alternative is available."""
    keys = set(map(compute_label_key, alternative.labels))
    mode = next((mode for mode in dictionary.modes if compute_label_key(mode.name) in keys), None)
    # Modes that are stored as codes have no name but that of the alternative.
    conventional_names = _find_availability_names(dictionary)
    name = (mode and mode.availability) or conventional_names.get(format_mode_key(alternative.name))
    stated_names = iterate_column_names(alternative.available) if alternative.available else ()
    is_implied = name and compute_name_key(name) not in map(compute_name_key, stated_names)
    tested_names = set(_iterate_tested_names(alternative.available))
    return ([f"`{name}`"] if is_implied else []) + [
        f"`{column.name}` < 1e30"
        for column in dictionary.columns
        if column.unavailable_values and mode and column.mode == mode.name
        if compute_name_key(column.name) not in tested_names
    ]


def _iterate_tested_names(condition: Expression | None) -> Iterator[str]:
    """Yield the columns, in lower case, whose no-service codes already make condition false."""
    if condition and (name := match_service_test(condition)):
        yield compute_name_key(name)
    elif isinstance(condition, Operation) and condition.operator == "logical_and":
        for operand in condition.operands:
            yield from _iterate_tested_names(operand)
