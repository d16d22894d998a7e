"""The error raised for a host's input."""

import contextlib
from collections.abc import Iterator

from choiceledger.errors import ChoiceLedgerError

_MAX_LISTED_PROBLEM_COUNT = 50


class InputError(ChoiceLedgerError):
    """A diary, residents or mapping file is invalid. The message may quote one of its values."""


class InputProblems(dict[str, str]):
    """The first error message for each subject, such as a column or a file."""

    @contextlib.contextmanager
    def collect_error(self, subject: str) -> Iterator[None]:
        try:
            yield
        except InputError as error:
            self.setdefault(subject, str(error))

    def raise_errors(self) -> None:
        """Raise one InputError with a line for each problem, if there are any."""
        lines = list(dict.fromkeys(self.values()))
        if (omitted_count := len(lines) - _MAX_LISTED_PROBLEM_COUNT) > 0:
            lines[_MAX_LISTED_PROBLEM_COUNT:] = [f"further problems: {omitted_count:,}"]
        if lines:
            raise InputError("\n".join(lines))
