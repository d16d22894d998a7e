"""The error raised for a host's input."""

import contextlib
from collections.abc import Iterator

from choiceledger.errors import ChoiceLedgerError

_MAX_LISTED_PROBLEM_COUNT = 50


class InputError(ChoiceLedgerError):
    """A diary, residents or mapping file is invalid. The message may quote one of its values."""


class AmbiguousTripsError(InputError):
    """A file's rows may be earlier trips or new ones.

    Attributes:
        finding: the message without its remedies.
        meanings: by a key of the mapping file, what the host declares with it.
        batch_name: the batch of the earlier trip, if that is stored.
    """

    def __init__(self, finding: str, meanings: dict[str, str], batch_name: str | None) -> None:
        super().__init__(finding, meanings, batch_name)
        self.finding, self.meanings, self.batch_name = finding, meanings, batch_name

    def __str__(self) -> str:
        remedies = (
            f"If {meaning}, set {key} = true in the mapping file."
            for key, meaning in self.meanings.items()
        )
        return "\n".join([self.finding, *remedies])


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
