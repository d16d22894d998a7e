"""Decides from a dictionary whether a model can leave out valid trips, as a filter would."""

from collections.abc import Set

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.models import get_column
from choiceledger.dictionary.records import Dictionary
from choiceledger.model.checks.costs import list_expressions
from choiceledger.model.expressions import Expression, Operation, iterate_column_names
from choiceledger.model.structure import Model

# By operator, the operands for which some finite values give no finite result.
_PARTIAL_OPERANDS = {
    "divide": slice(1, None),
    **dict.fromkeys(("log", "sqrt", "exp", "power", "boxcox"), slice(None)),
}


def can_omit_trips(model: Model, dictionary: Dictionary | None, narrowed_columns: Set[str]) -> bool:
    """Return whether a trip may lack a value, have an undefined term or choose another mode."""
    if any(map(_can_be_undefined, list_expressions(model.alternatives))):
        return True
    if narrowed_columns & {compute_name_key(name) for name in model.column_names}:
        return True
    if dictionary is None:
        return False
    columns = [get_column(name, dictionary) for name in model.column_names]
    modes = get_column(model.choice_column, dictionary).labels
    if len(model.alternatives) < len(modes) or any(x.optional or x.missing_values for x in columns):
        return True
    # A no-service code only removes its mode, unless another mode reads it or under two remain.
    coded_modes = {compute_name_key(x.name): x.mode for x in columns if x.unavailable_values}
    is_read_elsewhere = any(
        coded_modes[compute_name_key(name)] != alternative.name
        for alternative in model.alternatives
        for expression in list_expressions([alternative])
        for name in iterate_column_names(expression)
        if compute_name_key(name) in coded_modes
    )
    unconditional_count = sum(x.available is None for x in model.alternatives)
    return is_read_elsewhere or (bool(coded_modes) and unconditional_count < 2)


def _can_be_undefined(expression: Expression) -> bool:
    if not isinstance(expression, Operation):
        return False
    partial = expression.operands[_PARTIAL_OPERANDS.get(expression.operator, slice(0))]
    has_column = any(name for item in partial for name in iterate_column_names(item))
    return has_column or any(map(_can_be_undefined, expression.operands))
