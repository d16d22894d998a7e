"""Resolves the nests of a model file into a tree."""

from collections import Counter
from collections.abc import Mapping, Sequence

import msgspec

from choiceledger.model.errors import ModelError
from choiceledger.model.structure import Alternative, Coefficient, Nest, normalize_label


class NestTable(msgspec.Struct):
    parameter: str
    alternatives: list[str | int] = []
    nests: list[str] = []


def resolve_nests(
    tables: Mapping[str, NestTable],
    alternatives: Sequence[Alternative],
    coefficients: Sequence[Coefficient],
) -> tuple[Nest, ...]:
    """Return the outermost nests, or raise ModelError unless tables describe a tree."""
    if len(tables) >= len(alternatives):
        raise ModelError(f"{len(tables)} nests are too many for {len(alternatives)} alternatives")
    indexes = {
        normalize_label(label): j for j, item in enumerate(alternatives) for label in item.labels
    }
    for name, table in tables.items():
        if not any(item.name == table.parameter and not item.distribution for item in coefficients):
            raise ModelError(
                f"nest {name!r}: list {table.parameter!r} in [parameters], with no distribution"
            )
        for label in table.alternatives:
            if normalize_label(str(label)) not in indexes:
                raise ModelError(f"nest {name!r}: unknown alternative {label!r}")
        for child in table.nests:
            if child not in tables:
                raise ModelError(f"nest {name!r}: unknown nest {child!r}")
        if len(table.alternatives) + len(table.nests) < 2:
            raise ModelError(f"nest {name!r} needs at least 2 alternatives or nests")
    members = {
        name: [indexes[normalize_label(str(label))] for label in table.alternatives]
        for name, table in tables.items()
    }
    children = [child for table in tables.values() for child in table.nests]
    counts = Counter(f"nest {child!r}" for child in children)
    counts.update(f"alternative {alternatives[j].name!r}" for row in members.values() for j in row)
    for description, count in counts.items():
        if count > 1:
            raise ModelError(f"{description} is listed {count} times; it can be in one nest only")
    unvisited = dict(tables)

    def create_nest(name: str) -> Nest:
        table = unvisited.pop(name)
        return Nest(name, table.parameter, (*members[name], *map(create_nest, table.nests)))

    nests = tuple(create_nest(name) for name in tables if name not in children)
    if unvisited:
        raise ModelError(f"the nests {', '.join(map(repr, unvisited))} form a cycle")
    for nest in nests:
        if len(nest.alternative_indexes) == len(alternatives):
            raise ModelError(
                f"parameter {nest.parameter} is not identified: "
                f"nest {nest.name!r} holds every alternative"
            )
    return nests
