"""Nested logit probabilities. Without nests they are those of the multinomial logit."""

import operator
from collections.abc import Mapping, Sequence
from functools import partial, reduce

from choiceledger.model.families.graph import Apply, Operand
from choiceledger.model.structure import MIN_NEST_PARAMETER, Model, Nest

# A probe may cross a nest parameter's lower bound, but must not reach zero.
_MIN_PROBED_PARAMETER = MIN_NEST_PARAMETER / 10


def compute_log_probabilities(
    apply: Apply, model: Model, utilities: Sequence[Operand], coefficients: Mapping[str, Operand]
) -> tuple[list[Operand], Operand]:
    """Return the alternatives' log-probabilities, and the logsum of the whole choice."""

    def evaluate_members(
        members: Sequence[int | Nest], inverse_scale: Operand
    ) -> tuple[dict[int, Operand], Operand]:
        """Return log-probabilities given the nest, and its logsum divided by its scale."""
        scaled_utilities, conditionals = [], []
        for member in members:
            if isinstance(member, Nest):
                parameter = apply("maximum", coefficients[member.parameter], _MIN_PROBED_PARAMETER)
                conditional, logsum = evaluate_members(member.members, inverse_scale / parameter)
                scaled_utilities.append(parameter * logsum)
            else:
                conditional = {member: 0.0}
                scaled_utilities.append(utilities[member] * inverse_scale)
            conditionals.append(conditional)
        logsum = compute_logsum(apply, scaled_utilities)
        return {
            index: utility - logsum + log_probability
            for utility, conditional in zip(scaled_utilities, conditionals, strict=True)
            for index, log_probability in conditional.items()
        }, logsum

    log_probabilities, logsum = evaluate_members(model.root_members, 1.0)
    return [log_probabilities[index] for index in range(len(utilities))], logsum


def compute_logsum(apply: Apply, values: Sequence[Operand]) -> Operand:
    """Return log(sum(exp(values))) without overflow."""
    maximum = reduce(partial(apply, "maximum"), values)
    total = reduce(operator.add, (apply("exp", value - maximum) for value in values))
    return maximum + apply("log", total)
