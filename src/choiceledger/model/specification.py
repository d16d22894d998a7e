"""Reads and validates a model file. docs/models.md describes the format."""

import functools
import math
import tomllib
from collections.abc import Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

import msgspec

from choiceledger.base.fixed_costs import count_as_fixed_cost
from choiceledger.base.names import compute_name_key
from choiceledger.model.checks.costs import check_model_size
from choiceledger.model.checks.identification import check_identification
from choiceledger.model.defaults import CORRELATION_DEFAULTS, Defaults, find_defaults
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import (
    iterate_column_names,
    parse_data_expression,
    parse_utility,
)
from choiceledger.model.families.latent_class import (
    ClassTable,
    check_classes,
    read_classes,
)
from choiceledger.model.families.registry import list_families, read_family
from choiceledger.model.structure import (
    Alternative,
    Coefficient,
    Model,
    Parameter,
    ParameterKind,
    normalize_label,
)
from choiceledger.model.tables import convert_table, convert_tables, prefix_errors

__all__ = ["Model", "ModelError", "parse_model", "read_model_text"]

MAX_MODEL_LENGTH = 65536
MAX_ALTERNATIVE_COUNT = 32
MAX_PARAMETER_COUNT = 128
MAX_RANDOM_COUNT = 12
IDENTIFIER_COLUMNS = ("resident_id", "trip_id")

_KINDS: dict[str, tuple[ParameterKind, ParameterKind]] = {
    "normal": ("mean", "sd"),
    "lognormal": ("mu", "sigma"),
    "negative_lognormal": ("mu", "sigma"),
}
_DEFAULT_STARTS = {"sd": 0.5, "mu": -2.0, "sigma": 0.5}


class _ParameterTable(msgspec.Struct):
    start: float | None = None
    fixed: float | None = None
    lower: float | None = None
    upper: float | None = None
    scale: float | None = None


class _CoefficientTable(_ParameterTable):
    distribution: str | None = None
    sd: dict[str, Any] | None = None
    sigma: dict[str, Any] | None = None
    correlation: list[str] | dict[str, Any] = []
    classes: dict[str, Any] = {}


class _AlternativeTable(msgspec.Struct):
    utility: str | float
    available: str | float | bool | None = None
    code: str | int | float | None = None


class _ModelTable(msgspec.Struct):
    choice: str
    parameters: dict[str, Any]
    alternatives: dict[str, Any]
    filter: str | None = None
    weight: str | None = None
    max_weight: float | None = None
    classes: dict[str, Any] = {}


def read_model_text(path: Path | str) -> str:
    """Return the text of a model file, without a byte-order mark and with \\n line endings."""
    try:
        with Path(path).open(encoding="utf-8-sig") as file:
            text = file.read(MAX_MODEL_LENGTH + 1)
    except UnicodeDecodeError:
        raise ModelError(f"model file {path} is not UTF-8 text; save it as UTF-8") from None
    except OSError as error:
        raise ModelError(f"cannot read model file {path}: {error.strerror}") from None
    if len(text) > MAX_MODEL_LENGTH:
        raise ModelError(f"model file {path} is longer than {MAX_MODEL_LENGTH} characters")
    return text


@functools.lru_cache(maxsize=4)
@count_as_fixed_cost()
def parse_model(text: str, *, limits_size: bool = False) -> Model:
    """Parse a model file, or raise ModelError if it is invalid or structurally unidentified.

    limits_size applies the limits of a new job. A model on a ledger may predate them.
    """
    if len(text) > MAX_MODEL_LENGTH:
        raise ModelError(f"the model is longer than {MAX_MODEL_LENGTH} characters")
    with prefix_errors("model file"):
        try:
            document = tomllib.loads(text.removeprefix("\ufeff"))
            table = convert_table(document, _ModelTable, [item.key for item in list_families()])
        except ValueError as error:
            raise ModelError(f"invalid TOML: {error}") from None
        except RecursionError:
            raise ModelError("invalid TOML: values are nested too deeply") from None
    alternatives = tuple(_parse_alternative(*item, table) for item in table.alternatives.items())
    if limits_size:
        check_model_size(alternatives)
    family = read_family(document, alternatives)
    if class_tables := convert_tables("class", table.classes, ClassTable):
        family = read_classes(class_tables, family, table.parameters.keys())
    classes, defaults = family.get_classes(), find_defaults(alternatives)
    defaults.update(family.list_defaults())
    coefficients = tuple(
        _parse_coefficient(name, value, defaults.get(name), tuple(table.classes))
        for name, value in table.parameters.items()
    )
    coefficients = _add_correlations(coefficients, table)
    _check_counts(coefficients, len(table.alternatives))
    plain_names = {x.name for x in coefficients if not (x.distribution or x.class_locations)}
    for name in family.list_defaults().keys() - plain_names:
        raise ModelError(
            f"the {family.name} reads {name!r}: list {name!r} in [parameters], with no distribution"
        )
    names = table.parameters.keys()
    with prefix_errors("filter"):
        trip_filter = None if table.filter is None else parse_data_expression(table.filter, names)
    model = Model(
        table.choice,
        trip_filter,
        coefficients,
        alternatives,
        table.weight,
        _parse_max_weight(table),
        family,
        classes.expressions if classes else (),
    )
    _check_names(model)
    if classes:
        check_classes(model, classes)
    check_identification(model)
    return model


def check_choice_is_unread(model: Model) -> None:
    """Raise ModelError if a utility reads the choice, which it would then predict perfectly.

    It is no part of parse_model, because a model on a ledger may predate this rule.
    """
    utilities = [(x.name, tuple(x.utility.values())) for x in model.alternatives]
    for owner, terms in [*utilities, ("membership", model.resident_expressions)]:
        names = (name for x in terms for name in iterate_column_names(x))
        if compute_name_key(model.choice_column) in map(compute_name_key, names):
            raise ModelError(
                f"the utility of {owner!r} reads the choice column "
                f"{model.choice_column!r}, which is what the model predicts; remove that term"
            )


def _parse_max_weight(table: _ModelTable) -> float:
    if table.max_weight is None:
        return 1.0 if table.weight is None else math.inf
    if table.weight is None:
        raise ModelError("'max_weight' requires 'weight', the column of weights")
    if not 0 < table.max_weight < 1e15:
        raise ModelError(f"max_weight = {table.max_weight} is not a positive number below 1e15")
    return table.max_weight


def _parse_discrete(name: str, table: _CoefficientTable, class_names: Sequence[str]) -> Coefficient:
    """A class that has its own table ignores the coefficient's keys."""
    if not class_names:
        raise ModelError("a discrete distribution requires a table [classes.NAME] for each class")
    for unknown in table.classes.keys() - class_names:
        raise ModelError(f"unknown class {unknown!r}; the classes are {', '.join(class_names)}")
    tables = convert_tables("class", table.classes, _ParameterTable)
    first, *others = (
        _create_parameter(f"{name}.{key}", "coefficient", tables.get(key, table))
        for key in class_names
    )
    return Coefficient(name, None, first, None, class_locations=tuple(others))


def _parse_coefficient(
    name: str, value: object, defaults: Defaults | None, class_names: Sequence[str]
) -> Coefficient:
    with prefix_errors(f"parameter {name!r}"):
        if not (name.isascii() and name.isidentifier() and len(name) <= 64):
            raise ModelError("a name has up to 64 ASCII letters, digits and underscores")
        table = convert_table(value, _CoefficientTable)
        standard_deviation_tables = {"sd": table.sd, "sigma": table.sigma}
        distribution: Any = compute_name_key(table.distribution or "")
        if table.classes and distribution != "discrete":
            raise ModelError("'classes' requires the distribution 'discrete'")
        if table.distribution is None or distribution == "discrete":
            if table.sd is not None or table.sigma is not None:
                raise ModelError("'sd' and 'sigma' require a distribution that is continuous")
            if distribution:
                return _parse_discrete(name, table, class_names)
            kind = defaults.kind if defaults else "coefficient"
            parameter = _create_parameter(name, kind, _apply_defaults(table, defaults))
            return Coefficient(name, None, _mark_default_start(parameter, table), None)
        if distribution not in _KINDS:
            raise ModelError(
                f"unknown distribution {table.distribution!r}; expected {', '.join(_KINDS)}, "
                "discrete"
            )
        location_kind, standard_deviation_kind = _KINDS[distribution]
        standard_deviation_table = convert_table(
            standard_deviation_tables.pop(standard_deviation_kind) or {}, _ParameterTable
        )
        if any(other is not None for other in standard_deviation_tables.values()):
            raise ModelError(
                f"the standard deviation of a {distribution} coefficient "
                f"is named {standard_deviation_kind!r}"
            )
        location_table = _apply_defaults(table, defaults if distribution == "normal" else None)
        location = _create_parameter(f"{name}.{location_kind}", location_kind, location_table)
        return Coefficient(
            name,
            distribution,
            _mark_default_start(location, table),
            _create_parameter(
                f"{name}.{standard_deviation_kind}",
                standard_deviation_kind,
                standard_deviation_table,
            ),
        )


def _add_correlations(
    coefficients: tuple[Coefficient, ...], model_table: _ModelTable
) -> tuple[Coefficient, ...]:
    """Give each pair's parameter to its later coefficient, whichever of the two lists it."""
    names = [item.name for item in coefficients if item.distribution]
    tables: dict[str, dict[str, object]] = {item.name: {} for item in coefficients}
    for name, value in model_table.parameters.items():
        for other in (listed := value.get("correlation", ())):
            if name == other or name not in names or other not in names:
                raise ModelError(
                    f"parameter {name!r}: a correlation with {other!r} requires two different "
                    "parameters with a distribution"
                )
            earlier, later = sorted((name, other), key=names.index)
            settings = listed[other] if isinstance(listed, dict) else {}
            if tables[later].setdefault(earlier, settings) != settings:
                raise ModelError(
                    f"{earlier!r} and {later!r} describe their correlation differently"
                )

    def parse_correlations(name: str) -> Iterator[tuple[str, Parameter]]:
        for index, other in enumerate(sorted(tables[name], key=names.index)):
            independent_names = set(names[: names.index(name)]) - tables[name].keys()
            is_partial = (
                index or tables[other] or any(other in tables[x] for x in independent_names)
            )
            label = "partial_correlation" if is_partial else "correlation"
            with prefix_errors(f"correlation of {name!r} and {other!r}"):
                table = convert_table(tables[name][other], _ParameterTable)
                table = _apply_defaults(table, CORRELATION_DEFAULTS)
                parameter = _create_parameter(f"{name}.{label}.{other}", "correlation", table)
            yield other, parameter

    return tuple(replace(x, correlations=tuple(parse_correlations(x.name))) for x in coefficients)


def _apply_defaults(table: _ParameterTable, defaults: Defaults | None) -> _ParameterTable:
    if defaults is None:
        return table
    for key in ("start", "fixed", "lower", "upper") * defaults.has_strict_bounds:
        value = getattr(table, key)
        if value is not None and not defaults.lower <= value <= defaults.upper:
            raise ModelError(
                f"{key} = {value} is outside [{defaults.lower}, {defaults.upper}], "
                f"the range of a {defaults.kind} parameter"
            )
    if table.fixed is not None:
        return table
    lower = defaults.lower if table.lower is None else table.lower
    upper = defaults.upper if table.upper is None else table.upper
    start = defaults.start
    if defaults.kind == "coefficient" and (lower >= 0 > start or upper <= 0 < start):
        start = -start
    return _ParameterTable(
        start=min(max(start, lower), upper) if table.start is None else table.start,
        lower=lower if math.isfinite(defaults.lower) else table.lower,
        upper=upper if math.isfinite(defaults.upper) else table.upper,
        scale=defaults.scale if table.scale is None else table.scale,
    )


def _mark_default_start(parameter: Parameter, table: _ParameterTable) -> Parameter:
    return replace(parameter, is_default_start=parameter.has_start and table.start is None)


def _create_parameter(name: str, kind: ParameterKind, table: _ParameterTable) -> Parameter:
    settings = {
        key: value
        for key in _ParameterTable.__struct_fields__
        if (value := getattr(table, key)) is not None
    }
    is_standard_deviation = kind in ("sd", "sigma")
    for key, value in settings.items():
        if not abs(value) < 1e30:
            raise ModelError(f"{key} = {value} is not a finite number below 1e30")
        if (value < 0 and is_standard_deviation) or (value <= 0 and key == "scale"):
            raise ModelError(f"{key} = {value} must be positive for {name}")
    if table.fixed is not None:
        if len(settings) > 1:
            raise ModelError("'fixed' excludes 'start', 'lower', 'upper' and 'scale'")
        return Parameter(name, kind, table.fixed, is_fixed=True)
    lower = settings.get("lower", 0.0 if is_standard_deviation else -math.inf)
    upper = settings.get("upper", math.inf)
    if lower >= upper:
        raise ModelError(f"lower = {lower} is not below upper = {upper}")
    start = settings.get("start", min(max(_DEFAULT_STARTS.get(kind, 0.0), lower), upper))
    if not lower <= start <= upper:
        raise ModelError(f"start = {start} is outside the bounds [{lower}, {upper}]")
    return Parameter(name, kind, start, False, "start" in settings, lower, upper, table.scale)


def _parse_alternative(name: str, value: object, model_table: _ModelTable) -> Alternative:
    names = model_table.parameters.keys()
    with prefix_errors(f"alternative {name!r}"):
        table = convert_table(value, _AlternativeTable)
    with prefix_errors(f"utility of {name!r}"):
        utility = parse_utility(str(table.utility), names, allows_nonlinear=True)
    with prefix_errors(f"availability of {name!r}"):
        available = (
            None if table.available is None else parse_data_expression(str(table.available), names)
        )
    return Alternative(name, None if table.code is None else str(table.code), available, utility)


def _check_counts(coefficients: tuple[Coefficient, ...], alternative_count: int) -> None:
    parameters = [parameter for item in coefficients for parameter in item.parameters]
    random_count = sum(item.distribution is not None for item in coefficients)
    for noun, count, minimum, maximum in (
        ("alternatives", alternative_count, 2, MAX_ALTERNATIVE_COUNT),
        ("parameters", len(parameters), 1, MAX_PARAMETER_COUNT),
        ("random coefficients", random_count, 0, MAX_RANDOM_COUNT),
    ):
        if not minimum <= count <= maximum:
            raise ModelError(f"a model has {minimum} to {maximum} {noun}, not {count}")
    if all(parameter.is_fixed for parameter in parameters):
        raise ModelError("every parameter is fixed, so there is nothing to estimate")


def _check_names(model: Model) -> None:
    for name in model.column_names:
        if compute_name_key(name) in IDENTIFIER_COLUMNS:
            raise ModelError(f"a model cannot use the identifier column {name!r}")
    owners: dict[str | float, str] = {}
    for alternative in model.alternatives:
        for label in alternative.labels:
            owner = owners.setdefault(normalize_label(label), alternative.name)
            if owner != alternative.name:
                raise ModelError(
                    f"alternatives {owner!r} and {alternative.name!r} both match choice {label!r}"
                )
