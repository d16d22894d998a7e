"""Nested logit probabilities. Without nests they are those of the multinomial logit."""

from collections.abc import Mapping, Sequence
from functools import partial, reduce

from choiceledger.model.families.graph import Apply, Operand
from choiceledger.model.structure import MIN_NEST_PARAMETER, Model, Nest

# A probe may cross a nest parameter's lower bound, but must not reach zero.
_MIN_PROBED_PARAMETER = MIN_NEST_PARAMETER / 10


def list_groups(model: Model) -> list[frozenset[int]]:
    """Return the indexes of each single alternative, of each nest, and of all alternatives."""
    indexes = range(len(model.alternatives))
    nests = (nest for root in model.nests for nest in root.subtree)
    return [
        *(frozenset([index]) for index in indexes),
        *(nest.alternative_indexes for nest in nests),
        frozenset(indexes),
    ]


def compute_group_terms(
    apply: Apply, model: Model, utilities: Sequence[Operand], coefficients: Mapping[str, Operand]
) -> dict[frozenset[int], Operand]:
    """Return a term for each of `list_groups`. The last is the logsum of the whole choice.

    An alternative's log-probability is the sum of its other groups' terms, minus that logsum.
    """
    terms = {}

    def compute_logsum(members: Sequence[int | Nest], inverse_scale: Operand) -> Operand:
        """Return the logsum of members, divided by their scale."""
        scaled_utilities = []
        for member in members:
            if isinstance(member, Nest):
                parameter = apply("maximum", coefficients[member.parameter], _MIN_PROBED_PARAMETER)
                logsum = compute_logsum(member.members, inverse_scale / parameter)
                scaled_utilities.append(parameter * logsum)
                terms[member.alternative_indexes] = (parameter - 1.0) * logsum
            else:
                scaled_utilities.append(utilities[member] * inverse_scale)
                terms[frozenset([member])] = scaled_utilities[-1]
        return reduce(partial(apply, "logaddexp"), scaled_utilities)

    terms[frozenset(range(len(utilities)))] = compute_logsum(model.root_members, 1.0)
    return terms


def compute_log_probabilities(
    apply: Apply, model: Model, utilities: Sequence[Operand], coefficients: Mapping[str, Operand]
) -> tuple[list[Operand], Operand]:
    """Return the alternatives' log-probabilities, and the logsum of the whole choice."""
    terms = compute_group_terms(apply, model, utilities, coefficients)
    _, logsum = terms.popitem()
    return [
        sum((term for group, term in terms.items() if index in group), -logsum)
        for index in range(len(utilities))
    ], logsum
