"""What one resident can choose from: the consent form, merged with that resident's rule."""

from collections.abc import Iterable, Sequence

import msgspec

from choiceledger.api.consent_form import (
    ConsentForm,
    Contact,
    ListedName,
    PrivacyLevel,
    decode_form,
)
from choiceledger.api.residents import Choices, LevelOption, NameOption
from choiceledger.ledger.nodes import Node
from choiceledger.ledger.state import LedgerState
from choiceledger.operator.http.documents.resident_records import (
    compute_spent_fraction,
    get_resident_index,
)
from choiceledger.privacy.accounting import (
    convert_epsilon_to_rho_units,
    convert_rho_units_to_epsilon,
)

_CUSTOM_LEVEL_TITLE = "As agreed earlier"


def create_choices(state: LedgerState, public_key: bytes) -> Choices:
    consent, form = state.consent, decode_form(state.consent_form)
    resident_index = get_resident_index(state, public_key)
    rule = consent.get_rule(resident_index)
    node = state.registry.nodes[consent["node_index"][resident_index]]
    purposes = _create_options(form.purposes, state.known_purposes.values())
    institutions = _create_options(form.institutions, state.known_institutions.values())
    spent = int(consent["spent"][resident_index])
    yearly_epsilon = rule.yearly_epsilon or form.typical_epsilon
    return Choices(
        rule_version=int(consent["version"][resident_index]),
        form_version=state.consent_form_version,
        holder=form.holders.get(node.name)
        or Contact(f"The organization that gave you this link ({node.name})"),
        purposes=_merge_options(purposes, rule.purposes),
        institutions=_merge_options(institutions, rule.institutions or ()),
        columns=_merge_options(_create_column_options(state, node), rule.columns or ()),
        levels=_create_level_options(
            form, rule.epsilon_allowance, yearly_epsilon, spent, state.genesis.delta
        ),
        yearly_epsilon=yearly_epsilon,
    )


def _create_options(listed: Sequence[ListedName], known_names: Iterable[str]) -> list[NameOption]:
    if not listed:
        return [NameOption(name, name) for name in sorted(known_names, key=str.casefold)]
    return [NameOption(each.name, each.title or each.name, each.description) for each in listed]


def _create_column_options(state: LedgerState, node: Node) -> list[NameOption]:
    dictionary = state.dictionary
    if dictionary is None:
        return _create_options((), node.column_names)
    essential_names = {dictionary.choice_column, *(mode.availability for mode in dictionary.modes)}
    return [
        NameOption(
            column.name,
            column.description or column.name,
            is_essential=column.name in essential_names,
        )
        for column in dictionary.columns
    ]


def _merge_options(options: list[NameOption], rule_names: Sequence[str]) -> list[NameOption]:
    """Give every name in the rule an option, spelled as in the rule."""
    merged = {option.name.casefold(): option for option in options}
    for name in rule_names:
        option = merged.get(name.casefold()) or NameOption(name, name, is_listed=False)
        merged[name.casefold()] = msgspec.structs.replace(option, name=name)
    return list(merged.values())


def _create_level_options(
    form: ConsentForm, current_epsilon: float, yearly_epsilon: float, spent: int, delta: float
) -> list[LevelOption]:
    levels = {
        level.epsilon_allowance: level.title
        for level in (PrivacyLevel(_CUSTOM_LEVEL_TITLE, current_epsilon), *form.levels)
    }
    typical_cost = max(1, convert_epsilon_to_rho_units(form.typical_epsilon, delta))
    options = []
    for epsilon, title in sorted(levels.items()):
        allowance = convert_epsilon_to_rho_units(epsilon, delta)
        spent_fraction = compute_spent_fraction(spent, allowance)
        total = allowance + 10 * convert_epsilon_to_rho_units(yearly_epsilon, delta)
        later_epsilon = convert_rho_units_to_epsilon(total, delta)
        options.append(
            LevelOption(title, epsilon, allowance // typical_cost, spent_fraction, later_epsilon)
        )
    return options
