"""Parses the descriptions of tables, such as "share choice by purpose, age(18, 65)"."""

import csv
import re

from choiceledger.base.names import compute_name_key
from choiceledger.model.errors import ModelError
from choiceledger.queries.records import Classification, TableDefinition, TableStatistic

MAX_TEXT_LENGTH = 4096

_STATISTICS: dict[str, TableStatistic] = {
    "count": "count",
    "share": "share",
    "histogram": "share",
    "mean": "mean",
    "median": "quantile",
    "quantile": "quantile",
}
_LEVELS = re.compile(r"((?:[\d.]+ ?%?,? ?)+)(?:of )?(?=[^\d.% ,])")
# Parentheses, and the quoted texts and names within which they do not count.
_EXPRESSION_TOKEN = re.compile(r"""[()]|"[^"]*"|'[^']*'|`[^`]*`""")
_TABLE = re.compile(rf"({'|'.join(_STATISTICS)})s?\b(?: of\b)? ?(.*)", re.IGNORECASE)
_CLASSIFICATION = re.compile(r' ?(?:`([^`]+)`|(\w+)) ?(?:\(((?:"[^"]*"|[^()"])*)\))? ?')
_BY_KEYWORD = re.compile(r"by(?: |$)", re.IGNORECASE)


def parse_table(text: str) -> TableDefinition:
    """Return the table with only the classes that text lists. The dictionary gives the others."""
    match = _TABLE.fullmatch(_normalize_spaces(text))
    if not match:
        raise ModelError(
            f"table {text!r} does not start with count, share, histogram, mean, median or "
            "quantile, as in 'share choice by purpose'"
        )
    statistic, rest, variable = _STATISTICS[compute_name_key(match[1])], match[2], None
    levels: tuple[float, ...] = (0.5,) if statistic == "quantile" else ()
    if compute_name_key(match[1]) == "quantile":
        levels, rest = _parse_levels(rest)
    if statistic != "count":
        if not rest or _BY_KEYWORD.match(rest):
            raise ModelError(f"table {text!r} names no column after {match[1]!r}")
        variable, rest = _parse_classification(rest)
    segmentation: tuple[Classification, ...] = ()
    if keyword := _BY_KEYWORD.match(rest):
        segmentation = parse_segmentation(rest[keyword.end() :])
    elif rest:
        raise ModelError(f"table {text!r}: expected 'by' before {rest!r}")
    has_range = statistic in ("mean", "quantile") and bool(variable and variable.edges)
    return TableDefinition(statistic, variable, segmentation, has_range, levels)


def parse_segmentation(text: str) -> tuple[Classification, ...]:
    """Parse columns separated by commas, each with optional labels or cut points in brackets."""
    classifications, rest = [], "," + _normalize_spaces(text)
    while rest:
        if not rest.startswith(","):
            raise ModelError(f"expected a comma before {rest!r} in {text!r}")
        classification, rest = _parse_classification(rest[1:])
        classifications.append(classification)
    return tuple(classifications)


def _normalize_spaces(text: str) -> str:
    if len(text) > MAX_TEXT_LENGTH:
        raise ModelError(f"a table's description is longer than {MAX_TEXT_LENGTH} characters")
    return " ".join(text.split())


def _parse_levels(text: str) -> tuple[tuple[float, ...], str]:
    match = _LEVELS.match(text)
    try:
        items = re.findall(r"([\d.]+) ?(%?)", match[1] if match else "")
        levels = tuple(float(number) / (100 if sign else 1) for number, sign in items)
    except ValueError:
        levels = ()
    if not (match and levels and all(0 < level < 1 for level in levels)):
        raise ModelError(
            "expected levels between 0 and 1, as in 'quantiles 0.1, 0.9 of distance_km', at "
            f"{text!r}"
        )
    return levels, text[match.end() :]


def _split_expression(text: str) -> tuple[str, str]:
    """Return the parenthesized start of text, and the rest."""
    depth = 0
    for match in _EXPRESSION_TOKEN.finditer(text):
        if not (depth := depth + {"(": 1, ")": -1}.get(match[0], 0)):
            return text[: match.end()], text[match.end() :]
    raise ModelError(f"a parenthesis is not closed in {text!r}")


def _parse_classification(text: str) -> tuple[Classification, str]:
    """Return the classification at the start of text, and the rest."""
    if text.lstrip().startswith("("):
        expression, rest = _split_expression(text.lstrip())
        item, rest = _parse_classification(f"`_`{rest}")
        return Classification(expression, item.labels, item.edges, is_expression=True), rest
    match = _CLASSIFICATION.match(text)
    if not match:
        raise ModelError(f"expected a column, as in purpose or age(18, 65), at {text.strip()!r}")
    column, arguments, rest = match[1] or match[2], (match[3] or "").strip(), text[match.end() :]
    try:
        return Classification(column, edges=tuple(map(float, arguments.split(",")))), rest
    except ValueError:
        [labels] = csv.reader([arguments], skipinitialspace=True)
    labels = [label.strip(" '") for label in labels]
    if not all(labels):
        raise ModelError(f"column {column!r} has an empty label in ({arguments})")
    return Classification(column, tuple(labels)), rest
