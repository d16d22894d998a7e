"""The error raised for a host's input."""

from choiceledger.errors import ChoiceLedgerError


class InputError(ChoiceLedgerError):
    """A diary, residents or mapping file is invalid. The message may quote one of its values."""
