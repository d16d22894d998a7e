"""The base class of every error that is reported to a user."""


class ChoiceLedgerError(Exception):
    """An expected failure. The message is one line that names the cause."""
