"""Writes restrictions into a model file, so that the restricted model can be fitted."""

import re
import tomllib
from collections.abc import Iterable, Mapping
from typing import Any

import tomli_w

from choiceledger.client.derived.restrictions import parse_equation
from choiceledger.model.restrictions import RestrictionError
from choiceledger.model.specification import parse_model
from choiceledger.model.structure import Model

SIGNATURE = "# Model restricted by choiceledger"

_TOKEN = re.compile(r"""`[^`]+`|"[^"]*"|'[^']*'|\#.*|[\w.]+""")
_CANCELLATION_TOLERANCE = 1e-12

# Parameter name -> its factor. The key None holds the constant.
_LinearSum = dict[str | None, float]


def format_restricted_model(model_text: str, equations: Iterable[str], source: str) -> str:
    """Return model_text with each equation solved for its first parameter."""
    document = tomllib.loads(model_text.removeprefix("\ufeff"))
    tables, replacements = document["parameters"], {}
    for name, solution in _solve_equations(parse_model(model_text), equations).items():
        others = list(filter(None, solution))
        if not others:
            _fix_parameter(tables, name, solution.get(None, 0.0))
        elif any("." in other for other in (name, *others)):
            raise RestrictionError(
                f"a model file cannot tie {name} to {', '.join(others)}, because one is a "
                "parameter of a random coefficient"
            )
        else:
            del tables[name]
            replacements[name] = _format_sum(solution)
    _remove_unused_correlations(tables)
    for nest in document.get("nests", {}).values():
        nest["parameter"] = replacements.get(nest["parameter"], nest["parameter"])
    for alternative in document["alternatives"].values():
        alternative["utility"] = _TOKEN.sub(
            lambda match: replacements.get(match[0].strip("`"), match[0]),
            str(alternative["utility"]),
        )
    text = f"{SIGNATURE} from job {source}\n{tomli_w.dumps(document, multiline_strings=True)}"
    parse_model(text)
    return text


def _solve_equations(model: Model, equations: Iterable[str]) -> dict[str, _LinearSum]:
    """Return the eliminated parameters in terms of the others, by Gauss-Jordan elimination."""
    solutions: dict[str, _LinearSum] = {}
    for equation in equations:
        rows, target = parse_equation(model, equation)
        for row in rows:
            residual = _substitute_names(dict([*row.items(), (None, -target)]), solutions)
            if pivot := next(filter(None, residual), None):
                divisor = -residual.pop(pivot)
                solved = {pivot: {name: factor / divisor for name, factor in residual.items()}}
                solutions = solved | {
                    name: _substitute_names(terms, solved) for name, terms in solutions.items()
                }
    return solutions


def _substitute_names(terms: _LinearSum, solutions: Mapping[str, _LinearSum]) -> _LinearSum:
    parts: dict[str | None, list[float]] = {}
    for name, factor in terms.items():
        for other, other_factor in solutions.get(name or "", {name: 1.0}).items():
            parts.setdefault(other, []).append(factor * other_factor)
    return {
        name: sum(factors)
        for name, factors in parts.items()
        if abs(sum(factors)) > _CANCELLATION_TOLERANCE * sum(map(abs, factors))
    }


def _format_sum(terms: _LinearSum) -> str:
    text = " + ".join(
        f"{factor:.12g} * {name}".removeprefix("1 * ") if name else f"{factor:.12g}"
        for name, factor in terms.items()
    )
    return text if text.isidentifier() else f"({text})"


def _remove_unused_correlations(tables: dict[str, Any]) -> None:
    """A coefficient that has lost its distribution is correlated with no other."""
    random_names = {name for name, table in tables.items() if "distribution" in table}
    for name, table in tables.items():
        listed = table.pop("correlation", [])
        if name in random_names and (kept := [x for x in listed if x in random_names]):
            table["correlation"] = (
                {x: listed[x] for x in kept} if isinstance(listed, dict) else kept
            )


def _fix_parameter(tables: dict[str, Any], name: str, value: float) -> None:
    coefficient_name, _, kind = name.partition(".")
    table = tables[coefficient_name]
    if other_name := kind.partition(".")[2]:
        for owner, other in ((table, other_name), (tables[other_name], coefficient_name)):
            listed = owner.get("correlation", [])
            settings = listed if isinstance(listed, dict) else {key: {} for key in listed}
            owner["correlation"] = settings | {other: {"fixed": value}}
    elif kind == "sd" and value == 0:
        del table["distribution"]
        table.pop("sd", None)
    elif kind in ("sd", "sigma"):
        table[kind] = {"fixed": value}
    else:
        kept = {
            key: table[key]
            for key in ("distribution", "sd", "sigma", "correlation")
            if key in table
        }
        tables[coefficient_name] = {**kept, "fixed": value}
