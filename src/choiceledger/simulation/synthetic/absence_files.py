"""Reads from a population directory how often its residents and nodes are absent."""

from collections.abc import Callable, Collection
from pathlib import Path
from typing import TypeVar

from choiceledger.importer.readers.identifiers import parse_identifier
from choiceledger.importer.readers.table_files import TableFile
from choiceledger.importer.readers.values import ValueParser
from choiceledger.simulation.cluster import ClusterError

NODES_FILE_NAME = "nodes.csv"
OFFLINE_COLUMN = "offline_probability"

_Value = TypeVar("_Value")
_Parse = Callable[[ValueParser, str], _Value | None]


def read_offline_probabilities(directory: Path) -> dict[str, float]:
    """Return the probability of each resident who has one."""
    path = directory / "residents.csv"
    return _read_column(path, "resident_id", OFFLINE_COLUMN, _parse_probability)


def read_frozen_probabilities(directory: Path, node_names: Collection[str]) -> dict[str, float]:
    return _read_node_column(directory, node_names, "frozen_probability", _parse_probability)


def read_regions(directory: Path, node_names: Collection[str]) -> dict[str, str]:
    """Return the case-folded region of each node that has one."""
    return _read_node_column(
        directory, node_names, "region", lambda _, text: text.casefold() or None
    )


def _read_node_column(
    directory: Path, node_names: Collection[str], column: str, parse: _Parse[_Value]
) -> dict[str, _Value]:
    if not (path := directory / NODES_FILE_NAME).exists():
        return {}
    names = {name.casefold(): name for name in node_names}
    values = _read_column(path, "node", column, parse)
    for name in values:
        if name.casefold() not in names:
            raise ClusterError(f"{path}: node {name!r} has no file in {directory / 'diaries'}")
    return {names[name.casefold()]: value for name, value in values.items()}


def _read_column(path: Path, key: str, column: str, parse: _Parse[_Value]) -> dict[str, _Value]:
    """Return the values of an optional column by key, without the empty ones."""
    table = TableFile(path, key)
    parser = ValueParser(table.delimiter)
    values: dict[str, _Value] = {}
    for batch in table.read_batches() if column in table.column_names else ():
        names = batch.get_cells(key).parse_values(parse_identifier)
        cells = batch.get_cells(column).parse_values(lambda text: parse(parser, text))
        for name, value in zip(names, cells, strict=True):
            if value is not None and values.setdefault(name, value) != value:
                raise ClusterError(f"{path}: {key} {name!r} has two values of {column}")
    return values


def _parse_probability(parser: ValueParser, text: str) -> float | None:
    if parser.is_missing(text):
        return None
    probability = parser.parse_number(text)
    if probability is None or not 0 <= probability <= 1:
        raise ValueError(f"expected a probability from 0 to 1; got {text!r}")
    return probability
