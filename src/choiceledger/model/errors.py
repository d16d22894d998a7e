"""Errors of the model package."""

from choiceledger.errors import ChoiceLedgerError


class ModelError(ChoiceLedgerError):
    """The model file is invalid, or the model cannot be estimated."""
