"""The cross-nested logit, in which an alternative may be divided between several nests.

Its generating function is the sum over the nests m of
(sum over j of (allocation[j, m] * exp(utility[j])) ** (1 / parameter[m])) ** parameter[m]
(Wen and Koppelman 2001). An alternative's allocations sum to 1.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from choiceledger.model.defaults import NEST_DEFAULTS, Defaults
from choiceledger.model.errors import ModelError
from choiceledger.model.families.graph import Apply, Operand
from choiceledger.model.families.interface import Group, ModelFamily, compute_logsum
from choiceledger.model.families.nested import (
    MIN_PROBED_PARAMETER,
    NestTable,
    find_alternative,
    find_members,
)
from choiceledger.model.structure import Alternative, Nest
from choiceledger.model.tables import convert_tables

# A fit treats an allocation as it treats a nest's parameter, so it has that kind.
_ALLOCATION_DEFAULTS = Defaults("nest", 0.5, 0.01, 0.99, 0.25, has_strict_bounds=True)
# A probe may cross an allocation's bounds, but its logarithm must stay finite.
_MIN_PROBED_ALLOCATION = 1e-3


class Allocation(NamedTuple):
    """The coefficient named parameter is the nest's fraction of what earlier allocations left.

    It is None for an alternative's last nest, which takes the remainder.
    """

    alternative_index: int
    nest_name: str
    parameter: str | None


@dataclass(frozen=True)
class CrossNestedLogit(ModelFamily):
    """allocations cover the alternatives that are in several nests. No nest holds another."""

    name = "cross-nested logit"
    key = "nests"
    nests: tuple[Nest, ...]
    allocations: tuple[Allocation, ...]

    @classmethod
    def read_table(cls, value: object, alternatives: Sequence[Alternative]) -> ModelFamily | None:
        tables = convert_tables("nest", value, NestTable)
        is_crossed = any(table.allocations for table in tables.values())
        return _read_cross_nests(tables, alternatives) if is_crossed else None

    def list_defaults(self) -> Mapping[str, Defaults]:
        defaults = {x.parameter: _ALLOCATION_DEFAULTS for x in self.allocations if x.parameter}
        return defaults | {nest.parameter: NEST_DEFAULTS for nest in self.nests}

    def compute_group_terms(
        self, apply: Apply, utilities: Sequence[Operand], coefficients: Mapping[str, Operand]
    ) -> dict[Group, Operand]:
        log_allocations = self._compute_log_allocations(apply, coefficients)
        # By alternative: for each of its nests, its log-probability through it plus the logsum.
        paths, nest_utilities = defaultdict(list), []
        for nest in self.nests:
            value = apply("maximum", coefficients[nest.parameter], MIN_PROBED_PARAMETER)
            scaled_utilities = {
                j: (utilities[j] + log_allocations.get((j, nest.name), 0)) * (1.0 / value)
                for j in sorted(nest.alternative_indexes)
            }
            logsum = compute_logsum(apply, list(scaled_utilities.values()))
            nest_utilities.append(value * logsum)
            for j, utility in scaled_utilities.items():
                paths[j].append(utility + (value - 1.0) * logsum)
        others = [item for j, item in enumerate(utilities) if j not in paths]
        terms = [compute_logsum(apply, paths.get(j, [item])) for j, item in enumerate(utilities)]
        terms.append(compute_logsum(apply, others + nest_utilities))
        return dict(zip(self.list_groups(len(utilities)), terms, strict=True))

    def _compute_log_allocations(
        self, apply: Apply, coefficients: Mapping[str, Operand]
    ) -> dict[tuple[int, str], Operand]:
        logarithms, log_remainders = {}, defaultdict[int, Operand](int)
        for index, nest_name, parameter in self.allocations:
            logarithms[index, nest_name] = log_remainder = log_remainders[index]
            if parameter:
                log_fraction, log_complement = (
                    apply("log", apply("maximum", value, _MIN_PROBED_ALLOCATION))
                    for value in (coefficients[parameter], 1.0 - coefficients[parameter])
                )
                logarithms[index, nest_name] = log_remainder + log_fraction
                log_remainders[index] = log_remainder + log_complement
        return logarithms


def _read_cross_nests(
    tables: Mapping[str, NestTable], alternatives: Sequence[Alternative]
) -> CrossNestedLogit:
    """Raise ModelError unless each alternative has an allocation in all of its nests but one."""
    members, parameters = find_members(tables, alternatives), {}
    for name, table in tables.items():
        if table.nests:
            raise ModelError(f"nest {name!r}: a model with 'allocations' has no nests within nests")
        if len(set(members[name])) < len(members[name]):
            raise ModelError(f"nest {name!r} lists an alternative twice")
        for label, parameter in table.allocations.items():
            if (index := find_alternative(name, label, alternatives)) not in members[name]:
                raise ModelError(f"nest {name!r}: {label!r} has an allocation, but is not in it")
            if any(parameter == other.parameter for other in tables.values()):
                raise ModelError(f"{parameter!r} is both an allocation and a nest's parameter")
            parameters[index, name] = parameter
    allocations = []
    for index, alternative in enumerate(alternatives):
        items = [
            Allocation(index, name, parameters.get((index, name)))
            for name in tables
            if index in members[name]
        ]
        if items and sum(item.parameter is None for item in items) != 1:
            raise ModelError(
                f"alternative {alternative.name!r} is in {len(items)} nests, so exactly "
                f"{len(items) - 1} of them must list it in 'allocations'; the other takes the rest"
            )
        allocations += sorted(items, key=lambda item: item.parameter is None) * (len(items) > 1)
    nests = (Nest(name, table.parameter, tuple(members[name])) for name, table in tables.items())
    return CrossNestedLogit(tuple(nests), tuple(allocations))
