"""Adds to a model the modes that only scenarios have.

A scenario describes one by keys such as `tram.like` and `tram.time_bus`. The model gets a copy of
the existing alternative that reads *private columns*. No diary has those, and each scenario sets
them, so the predictor needs nothing else.
"""

import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

import tomli_w

from choiceledger.base.names import compute_name_key
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import (
    ONE,
    Column,
    Expression,
    Number,
    Operation,
    iterate_column_names,
    match_service_test,
)
from choiceledger.model.families.nested import find_alternative
from choiceledger.model.specification import parse_model
from choiceledger.model.structure import MIN_NEST_PARAMETER, Alternative, Model
from choiceledger.tasks.common.models import (
    MAX_ALTERNATIVE_NAME_BYTES,
    parse_expression,
    resolve_modes,
    validate_changed_columns,
)

# No expression can name a column that starts with a backtick.
PRIVATE_PREFIX = "`"

_LIKE, _NEST, _CONSTANT, _AVAILABLE = "like", "nest", "added_constant", "available"
_ZERO = Number(0.0)


@dataclass(frozen=True)
class _NewMode:
    """column_keys are those of the columns that some scenario changes, for any mode."""

    name: str
    original: Alternative
    nest: str | None
    column_keys: frozenset[str]

    def create_column(self, name: str) -> Column:
        return Column(f"{PRIVATE_PREFIX}{self.name}.{name}")

    def rename_columns(self, expression: Expression) -> Expression:
        match expression:
            case Column(name) if expression.key in self.column_keys:
                return self.create_column(name)
            case Operation(operator, operands):
                return Operation(operator, tuple(map(self.rename_columns, operands)))
        return expression


class NewModes:
    """texts has each scenario's changes, and text is the file of the model fitted.

    Attributes:
        model: fitted, with the new modes after its own.
        recorded, scenarios: the changes without any new mode, and those of each scenario.
    """

    def __init__(self, text: str, fitted: Model, texts: Mapping[str, Mapping[str, str]]) -> None:
        self._fitted = fitted
        self._groups = {suffix: _group_by_mode(changes) for suffix, changes in texts.items()}
        self._modes = self._parse_modes()
        self.model = _extend_model(text, fitted, [*self._modes.values()]) if self._modes else fitted
        self.recorded = {x.create_column(_AVAILABLE).name: _ZERO for x in self._modes.values()}
        self.scenarios: dict[str, dict[str, Expression]] = {}
        for suffix, groups in self._groups.items():
            scenario = self.recorded | self._parse_changes(groups[""])
            for name in filter(None, groups):
                scenario |= self._list_private_columns(self._modes[name], groups[name])
            self.scenarios[suffix] = scenario

    def rename_columns(self, mode: str, expression: Expression) -> Expression:
        """Return expression as mode reads it, which for a new one is with its own attributes."""
        return self._modes[mode].rename_columns(expression) if mode in self._modes else expression

    def validate_columns(self, other_expressions: Sequence[Expression]) -> None:
        """Raise ModelError for a changed column that neither the model nor those read."""
        for groups in self._groups.values():
            validate_changed_columns(self._fitted, tuple(groups[""]), other_expressions)
            for name in filter(None, groups):
                mode = self._modes[name]
                terms = (
                    *map(mode.rename_columns, mode.original.utility.values()),
                    *other_expressions,
                )
                read = {Column(x) for term in terms for x in iterate_column_names(term)}
                for key in _list_attribute_names(groups[name]):
                    if mode.create_column(key) not in read:
                        raise ModelError(
                            f"{name}.{key}: the utility of {mode.original.name!r} has no numeric "
                            f"column {key!r}; the other keys are {_LIKE}, {_CONSTANT}, "
                            f"{_AVAILABLE} and {_NEST}"
                        )

    def _parse_modes(self) -> dict[str, _NewMode]:
        all_groups = [item for groups in self._groups.values() for item in groups.items()]
        keys = frozenset(
            compute_name_key(key)
            for name, group in all_groups
            for key in (_list_attribute_names(group) if name else group)
        )
        alternatives = {x.name: x for x in self._fitted.alternatives}
        modes: dict[str, _NewMode] = {}
        for name, group in (item for item in all_groups if item[0]):
            if compute_name_key(name) in map(compute_name_key, alternatives):
                raise ModelError(f"{name}.{_LIKE}: the model already has an alternative {name!r}")
            if len(name.encode()) > MAX_ALTERNATIVE_NAME_BYTES:
                raise ModelError(f"a new mode's name exceeds {MAX_ALTERNATIVE_NAME_BYTES} bytes")
            [like] = resolve_modes(self._fitted, f"{name}.{_LIKE}", {_unquote(group[_LIKE]): None})
            nest = _unquote(group[_NEST]) if _NEST in group else None
            mode = _NewMode(name, alternatives[like], nest, keys)
            if modes.setdefault(name, mode) != mode:
                raise ModelError(f"all scenarios must give {name!r} the same {_LIKE} and {_NEST}")
        return modes

    def _parse_changes(self, texts: Mapping[str, str], prefix: str = "") -> dict[str, Expression]:
        return {
            key: parse_expression(text, f"change of {prefix + key!r}", self._fitted)
            for key, text in texts.items()
        }

    def _list_private_columns(
        self, mode: _NewMode, group: Mapping[str, str]
    ) -> dict[str, Expression]:
        texts = {key: text for key, text in group.items() if key not in (_LIKE, _NEST)}
        changes = self._parse_changes(texts, f"{mode.name}.")
        terms = [*mode.original.utility.values()]
        values: dict[str, Expression] = {key: Column(key) for key in sorted(mode.column_keys)}
        values |= {_CONSTANT: _ZERO, _AVAILABLE: mode.original.available or ONE} | changes
        if _AVAILABLE in changes:
            # The mode has no service where a column that it derives from has a no-service code.
            columns = (Column(name) for term in terms for name in iterate_column_names(term))
            sources = [values.get(column.key, column) for column in columns]
            keys = {compute_name_key(name) for x in sources for name in iterate_column_names(x)}
            tests = [x for x, key in _list_service_tests(mode.original.available) if key in keys]
            values[_AVAILABLE] = Operation("logical_and", (changes[_AVAILABLE], ONE, *tests))
        return {mode.create_column(key).name: value for key, value in values.items()}


def remove_mode_settings(changes: Mapping[str, str]) -> dict[str, str]:
    """Return those of changes whose values are expressions."""
    return {
        f"{mode}.{key}": text
        for mode, group in _group_by_mode(changes).items()
        for key, text in group.items()
        if not (mode and key in (_LIKE, _NEST))
    }


def _group_by_mode(changes: Mapping[str, str]) -> dict[str, dict[str, str]]:
    """Return each new mode's keys in lower case, and the other changes under the name ""."""
    parts = [key.rpartition(".") for key in changes]
    groups: dict[str, dict[str, str]] = {"": {}}
    groups |= {mode: {} for mode, _, key in parts if mode and compute_name_key(key) == _LIKE}
    for name, text in changes.items():
        mode, _, key = name.partition(".")
        if not (mode and key and mode in groups):
            groups[""][name] = text
        elif groups[mode].setdefault(compute_name_key(key), text) is not text:
            raise ModelError(f"{name!r} is given twice")
    for mode, group in groups.items():
        if mode and _LIKE not in group:
            raise ModelError(f"the name of the new mode {mode!r} has a period")
    return groups


def _list_attribute_names(group: Mapping[str, str]) -> list[str]:
    return [key for key in group if key not in (_LIKE, _NEST, _CONSTANT, _AVAILABLE)]


def _unquote(text: str) -> str:
    return text.strip(" '\"`")


def _list_service_tests(condition: Expression | None) -> list[tuple[Expression, str]]:
    if condition and (name := match_service_test(condition)):
        return [(condition, compute_name_key(name))]
    if isinstance(condition, Operation) and condition.operator == "logical_and":
        return [item for operand in condition.operands for item in _list_service_tests(operand)]
    return []


def _extend_model(text: str, fitted: Model, modes: Sequence[_NewMode]) -> Model:
    """The parser checks the nests. The free parameters stay the same."""
    table = tomllib.loads(text.removeprefix("\ufeff"))
    for mode in modes:
        utility = table["alternatives"][mode.original.name]["utility"]
        table["alternatives"][mode.name] = {"utility": utility}
        _assign_nest(table, fitted, mode)
    model = parse_model(tomli_w.dumps(table))
    alternatives = [*fitted.alternatives]
    for mode in modes:
        utility = {key: mode.rename_columns(x) for key, x in mode.original.utility.items()}
        utility[None] = Operation("add", (utility.get(None, _ZERO), mode.create_column(_CONSTANT)))
        alternatives.append(Alternative(mode.name, None, mode.create_column(_AVAILABLE), utility))
    return replace(
        model,
        alternatives=tuple(alternatives),
        weight_column=fitted.weight_column,
        max_weight=fitted.max_weight,
    )


def _assign_nest(table: dict[str, Any], fitted: Model, mode: _NewMode) -> None:
    nests, location = table.setdefault("nests", {}), f"{mode.name}.{_NEST}"
    if compute_name_key(mode.nest or "") == "none" and mode.nest not in nests:
        return
    new_names = table["alternatives"].keys() - {item.name for item in fitted.alternatives}

    def list_labels(key: str) -> list[tuple[dict[str, Any], str]]:
        """Return the nests that have the original alternative under key, with their label."""
        return [
            (nest, label)
            for name, nest in nests.items()
            for label in nest.get(key, ())
            if label not in new_names
            and fitted.alternatives[find_alternative(name, label, fitted.alternatives)]
            is mode.original
        ]

    owners = list_labels("alternatives")
    if mode.nest in nests:
        nests[mode.nest].setdefault("alternatives", []).append(mode.name)
    elif mode.nest is None:
        for nest, label in list_labels("allocations"):
            nest["allocations"][mode.name] = nest["allocations"][label]
        for nest, _ in owners:
            nest["alternatives"].append(mode.name)
    elif owners and any(nest.get("allocations") for nest in nests.values()):
        raise ModelError(
            f"{location} is {mode.nest!r}; expected {', '.join(nests)} or none, because a "
            f"cross-nested logit has no nests within the nests of {mode.original.name}"
        )
    else:
        try:
            value = float(mode.nest)
        except ValueError:
            value = 0.0
        if not MIN_NEST_PARAMETER <= value <= 1:
            choices = "".join(f"{name}, " for name in nests)
            raise ModelError(
                f"{location} is {mode.nest!r}; expected {choices}none, or the parameter of a new "
                f"nest with {mode.original.name}, from {MIN_NEST_PARAMETER} to 1"
            )
        name = f"__new_nest_{len(nests)}"
        for nest, label in owners:
            nest["alternatives"].remove(label)
            nest.setdefault("nests", []).append(name)
        table["parameters"][name] = {"fixed": value}
        nests[name] = {"parameter": name, "alternatives": [mode.original.name, mode.name]}
