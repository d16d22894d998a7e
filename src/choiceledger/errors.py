"""The base class of every error that is reported to a user."""

from typing import Any


class ChoiceLedgerError(Exception):
    """An expected failure. The message is one line that names the cause."""

    def __reduce__(self) -> tuple[Any, ...]:
        """Unpickle without __init__, whose parameters differ from args in subclasses."""
        return _create_error, (type(self), *self.args), self.__dict__


def _create_error(error_type: type[Exception], *arguments: object) -> Exception:
    return error_type.__new__(error_type, *arguments)
