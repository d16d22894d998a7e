"""Selects the rules of a ledger format."""

from choiceledger.ledger.legacy.format_1 import Format1Rules
from choiceledger.ledger.legacy.format_2 import Format2Rules
from choiceledger.ledger.legacy.format_3 import Format3Rules
from choiceledger.ledger.legacy.format_4 import Format4Rules
from choiceledger.ledger.rules import Rules


def create_rules(format_version: int) -> Rules:
    """format_version is 0 before the genesis entry."""
    rules_types = {2: Format2Rules, 3: Format3Rules, 4: Format4Rules, 5: Rules}
    return rules_types.get(format_version, Format1Rules)()
