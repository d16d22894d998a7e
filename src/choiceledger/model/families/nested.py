"""The nested logit: a tree of nests, each with a parameter."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import msgspec

from choiceledger.model.defaults import NEST_DEFAULTS, Defaults
from choiceledger.model.errors import ModelError
from choiceledger.model.families.graph import Apply, Operand
from choiceledger.model.families.interface import Group, ModelFamily, compute_logsum
from choiceledger.model.structure import MIN_NEST_PARAMETER, Alternative, Nest, normalize_label
from choiceledger.model.tables import convert_tables

# A probe may cross a nest parameter's lower bound, but must not reach zero.
MIN_PROBED_PARAMETER = MIN_NEST_PARAMETER / 10


class NestTable(msgspec.Struct):
    parameter: str
    alternatives: list[str | int] = []
    nests: list[str] = []
    allocations: dict[str, str] = {}


@dataclass(frozen=True)
class NestedLogit(ModelFamily):
    """nests are the outermost ones."""

    name = "nested logit"
    key = "nests"
    nests: tuple[Nest, ...]

    @classmethod
    def read_table(cls, value: object, alternatives: Sequence[Alternative]) -> ModelFamily | None:
        tables = convert_tables("nest", value, NestTable)
        is_tree = tables and not any(table.allocations for table in tables.values())
        return _read_nests(tables, alternatives) if is_tree else None

    def list_defaults(self) -> Mapping[str, Defaults]:
        return {nest.parameter: NEST_DEFAULTS for root in self.nests for nest in root.subtree}

    def list_groups(self, alternative_count: int) -> list[Group]:
        *singles, whole = super().list_groups(alternative_count)
        nests = (nest for root in self.nests for nest in root.subtree)
        return [*singles, *(nest.alternative_indexes for nest in nests), whole]

    def compute_group_terms(
        self, apply: Apply, utilities: Sequence[Operand], coefficients: Mapping[str, Operand]
    ) -> dict[Group, Operand]:
        terms = {}

        def add_members(members: Sequence[int | Nest], inverse_scale: Operand) -> Operand:
            """Return the logsum of members, divided by their scale."""
            scaled_utilities = []
            for member in members:
                if isinstance(member, Nest):
                    value = apply("maximum", coefficients[member.parameter], MIN_PROBED_PARAMETER)
                    logsum = add_members(member.members, inverse_scale / value)
                    scaled_utilities.append(value * logsum)
                    terms[member.alternative_indexes] = (value - 1.0) * logsum
                else:
                    scaled_utilities.append(utilities[member] * inverse_scale)
                    terms[frozenset([member])] = scaled_utilities[-1]
            return compute_logsum(apply, scaled_utilities)

        root_members = list_root_members(self.nests, len(utilities))
        terms[frozenset(range(len(utilities)))] = add_members(root_members, 1.0)
        return terms

    def get_nests(self) -> tuple[Nest, ...]:
        return self.nests


def list_root_members(nests: Sequence[Nest], alternative_count: int) -> tuple[int | Nest, ...]:
    """Return the indexes of the alternatives that are in no nest, and then nests."""
    nested = {index for nest in nests for index in nest.alternative_indexes}
    return (*(index for index in range(alternative_count) if index not in nested), *nests)


def find_alternative(nest_name: str, label: str | int, alternatives: Sequence[Alternative]) -> int:
    for index, alternative in enumerate(alternatives):
        if normalize_label(str(label)) in map(normalize_label, alternative.labels):
            return index
    raise ModelError(f"nest {nest_name!r}: unknown alternative {label!r}")


def find_members(
    tables: Mapping[str, NestTable], alternatives: Sequence[Alternative]
) -> dict[str, list[int]]:
    """Return the indexes of the alternatives that each nest lists."""
    members = {}
    for name, table in tables.items():
        members[name] = [find_alternative(name, x, alternatives) for x in table.alternatives]
        for child in table.nests:
            if child not in tables:
                raise ModelError(f"nest {name!r}: unknown nest {child!r}")
        if len(table.alternatives) + len(table.nests) < 2:
            raise ModelError(f"nest {name!r} needs at least 2 alternatives or nests")
    return members


def _read_nests(
    tables: Mapping[str, NestTable], alternatives: Sequence[Alternative]
) -> NestedLogit:
    """Raise ModelError unless tables describe a tree."""
    if len(tables) >= len(alternatives):
        raise ModelError(f"{len(tables)} nests are too many for {len(alternatives)} alternatives")
    members = find_members(tables, alternatives)
    children = [child for table in tables.values() for child in table.nests]
    counts = Counter(f"nest {child!r}" for child in children)
    counts.update(f"alternative {alternatives[j].name!r}" for row in members.values() for j in row)
    for description, count in counts.items():
        if count > 1:
            raise ModelError(
                f"{description} is listed {count} times; it can be in one nest only, unless "
                "'allocations' divides an alternative between its nests"
            )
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
    return NestedLogit(nests)
