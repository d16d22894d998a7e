"""Expands a catalog, which is a model file with options, into its variants. See docs/search.md."""

import copy
import itertools
import math
import re
import tomllib
from collections.abc import Mapping
from typing import Any, NamedTuple

import msgspec
import tomli_w

from choiceledger.base.names import compute_name_key
from choiceledger.model.errors import ModelError
from choiceledger.model.specification import MAX_MODEL_LENGTH

MAX_VARIANT_COUNT = 512

# A label, a comment, or a name that may be in backticks.
_TOKEN = re.compile(r""""[^"]*"|'[^']*'|\#.*|`[^`]+`|[\w.]+""")

_Document = dict[str, Any]


class Variant(NamedTuple):
    """options maps the name of each of the catalog's options to that of the selected choice."""

    name: str
    options: dict[str, str]
    model_text: str


class _Choice(msgspec.Struct, forbid_unknown_fields=True):
    """The changes that one choice of an option makes to the model file."""

    parameters: dict[str, dict[str, Any]] = {}
    add: dict[str, str] = {}
    nests: dict[str, dict[str, Any]] = {}
    replace: dict[str, str] = {}
    drop: list[str] = []


def expand_files(files: Mapping[str, str]) -> list[Variant]:
    """Return the variants of all files, which map a name to a model file or a catalog."""
    variants: dict[str, Variant] = {}
    for name, text in files.items():
        try:
            expanded = _expand_catalog(name, text)
        except ModelError as error:
            raise ModelError(f"{name}: {error}") from None
        for variant in expanded:
            if variants.setdefault(variant.name, variant) is not variant:
                raise ModelError(f"two models are named {variant.name!r}; rename one file")
        _check_count(len(variants))
    return list(variants.values())


def is_catalog(text: str) -> bool:
    """Return whether text has options. The parser of model files reports any other fault."""
    try:
        document = tomllib.loads(text.removeprefix("\ufeff"))
        tables = document.get("parameters", {}).values()
        return "options" in document or any("optional" in table for table in tables)
    except (ValueError, RecursionError, AttributeError, TypeError):
        return False


def _check_count(variant_count: int) -> None:
    if variant_count > MAX_VARIANT_COUNT:
        raise ModelError(
            f"{variant_count:,} models exceed the limit of {MAX_VARIANT_COUNT} in one search"
        )


def _expand_catalog(name: str, text: str) -> list[Variant]:
    if len(text) > MAX_MODEL_LENGTH:
        raise ModelError(f"the file is longer than {MAX_MODEL_LENGTH} characters")
    try:
        document = tomllib.loads(text.removeprefix("\ufeff"))
    except (ValueError, RecursionError) as error:
        raise ModelError(f"invalid TOML: {error}") from None
    if not ("options" in document or "optional" in text):
        return [Variant(name, {}, text)]
    for key in ("parameters", "alternatives", "nests"):
        _convert_value(document.get(key, {}), dict[str, dict[str, Any]], key)
    options = _extract_options(document)
    _check_count(math.prod(map(len, options.values())))
    variants = []
    for number, labels in enumerate(itertools.product(*options.values()), 1):
        selection = dict(zip(options, labels, strict=True))
        choices = {f"{key}.{label}": options[key][label] for key, label in selection.items()}
        model_text = tomli_w.dumps(_apply_choices(document, choices), multiline_strings=True)
        variants.append(Variant(f"{name}-{number}" if options else name, selection, model_text))
    return variants


def _convert_value(value: object, value_type: Any, location: str) -> Any:
    try:
        return msgspec.convert(value, value_type)
    except msgspec.ValidationError as error:
        message = str(error).replace("$.", "").replace("Object", "table").replace("object", "table")
        raise ModelError(f"{location}: {message}") from None


def _extract_options(document: _Document) -> dict[str, dict[str, _Choice]]:
    """Remove the options from document, and return each one's choices by name."""
    tables = _convert_value(document.pop("options", {}), dict[str, dict[str, Any]], "options")
    options = {
        name: {x: _convert_value(y, _Choice, f"options.{name}.{x}") for x, y in table.items()}
        for name, table in tables.items()
    }
    for name, table in document.get("parameters", {}).items():
        if _convert_value(table.pop("optional", False), bool, f"parameters.{name}.optional"):
            if name in options:
                raise ModelError(f"{name!r} names both an option and an optional parameter")
            options[name] = {"kept": _Choice(), "dropped": _Choice(drop=[name])}
    choices = [choice for option in options.values() for choice in option.values()]
    declared_names = {*document.get("parameters", {}), *(x for y in choices for x in y.parameters)}
    for name, option in options.items():
        if not option:
            raise ModelError(f"options.{name} has no choices")
        for label, choice in option.items():
            for unknown_name in sorted(set(choice.drop) - declared_names):
                raise ModelError(f"options.{name}.{label} drops the unknown {unknown_name!r}")
    return options


def _apply_choices(catalog: _Document, choices: Mapping[str, _Choice]) -> _Document:
    """Additions come first, then replacements, then drops, whatever the order of the options."""
    document = copy.deepcopy(catalog)
    alternatives = {compute_name_key(x): y for x, y in document.get("alternatives", {}).items()}
    owners: dict[tuple[str, str], tuple[str, object]] = {}

    def claim_setting(location: str, section: str, key: str, value: object) -> None:
        owner, earlier_value = owners.setdefault((section, key), (location, value))
        if earlier_value != value:
            raise ModelError(f"options.{owner} and options.{location} both set {section}.{key}")

    replacements = {}
    for location, choice in choices.items():
        for section, tables in (("parameters", choice.parameters), ("nests", choice.nests)):
            for name, table in tables.items():
                claim_setting(location, section, name, table)
                document.setdefault(section, {})[name] = copy.deepcopy(table)
        for name, terms in choice.add.items():
            if (alternative := alternatives.get(compute_name_key(name))) is None:
                raise ModelError(f"options.{location} adds to the unknown alternative {name!r}")
            alternative["utility"] = f"{alternative.get('utility', 0)}\n+ {terms}"
        for name, expression in choice.replace.items():
            claim_setting(location, "replace", compute_name_key(name), expression)
            replacements[compute_name_key(name)] = location, name, expression
    unused_keys = dict.fromkeys(replacements)

    def replace_column(match: re.Match[str]) -> str:
        if (key := compute_name_key(match[0].strip("`"))) not in replacements:
            return match[0]
        unused_keys.pop(key, None)
        expression = replacements[key][2]
        # The line break ends a comment in the expression.
        return f"({expression}\n)" if "#" in expression else f"({expression})"

    for alternative in alternatives.values():
        alternative["utility"] = _TOKEN.sub(replace_column, str(alternative.get("utility", "")))
    for location, name, _ in map(replacements.__getitem__, unused_keys):
        raise ModelError(f"options.{location} replaces {name!r}, which is in no utility")
    _drop_parameters(document, {name for choice in choices.values() for name in choice.drop})
    return document


def _drop_parameters(document: _Document, names: set[str]) -> None:
    """Fix each coefficient at 0, and remove its correlations."""
    tables = document.get("parameters", {})
    nest_names = {str(nest.get("parameter")) for nest in document.get("nests", {}).values()}
    for name in sorted(names & nest_names):
        raise ModelError(
            f"the nest parameter {name!r} cannot be dropped; add its nest in an option"
        )
    for name, table in tables.items():
        if name in names:
            tables[name] = {"fixed": 0}
        elif isinstance(listed := table.get("correlation"), dict):
            table["correlation"] = {x: y for x, y in listed.items() if x not in names}
        elif isinstance(listed, list):
            table["correlation"] = [x for x in listed if str(x) not in names]
