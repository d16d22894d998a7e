"""The errors that client calls raise."""

from choiceledger.errors import ChoiceLedgerError


class ConfigError(ChoiceLedgerError):
    """The client configuration is missing or malformed, or lacks a credential."""


class ApiError(ChoiceLedgerError):
    """A request failed. code is one of the error codes of the HTTP API."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class UnavailableError(ApiError):
    """No operator completed the request, which is safe to repeat.

    code is "refused" if the request certainly had no effect, and "unconfirmed" otherwise.
    """


class DivergedError(ApiError):
    """The operators' ledger does not extend the one that this client has seen."""


class JobError(ChoiceLedgerError):
    """A job ended without a result, or is not in the state that a call needs."""
