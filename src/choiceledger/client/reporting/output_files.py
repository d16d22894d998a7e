"""Writes reports, tables and exports without replacing a file of another kind."""

import contextlib
import os
import re
from collections.abc import Mapping
from pathlib import Path

from choiceledger.errors import ChoiceLedgerError
from choiceledger.transport.files import open_file_atomically

_SIGNATURE_BYTE_COUNT = 2**20


class OutputError(ChoiceLedgerError):
    """The output path holds something that must not be replaced."""


def write_output_file(path: str | os.PathLike[str], text: str, kind: str, signature: str) -> None:
    """Write text as UTF-8, unless path has content that does not match signature.

    Args:
        kind: what text is, for the error message, such as "a report".
        signature: a regular expression that every file of that kind matches from its start.
    """
    write_output_files({Path(path): text}, kind, signature)


def write_output_files(
    texts: Mapping[Path, str | None], kind: str, signature: str, mode: int = 0o666
) -> None:
    """Like `write_output_file`, but a refusal or a full disk changes none of the files.

    A text of None removes its path, if the content matches signature.
    """
    with contextlib.ExitStack() as stack:
        for path, text in texts.items():
            if text is None:
                continue
            output_path = path.expanduser().resolve()
            require_replaceable(path, kind, signature)
            file = stack.enter_context(open_file_atomically(output_path, mode))
            file.write(text.encode())
            file.flush()
    for path, text in texts.items():
        if text is None and _is_replaceable(path.expanduser(), signature):
            path.expanduser().unlink()


def require_replaceable(path: Path, kind: str, signature: str) -> None:
    """Raise OutputError if path has content that does not match signature."""
    if path.expanduser().exists() and not _is_replaceable(path.expanduser(), signature):
        raise OutputError(
            f"{path} exists and is not {kind} that choiceledger wrote; "
            "choose another path or delete it"
        )


def _is_replaceable(path: Path, signature: str) -> bool:
    if not path.is_file():
        return False
    with path.open("rb") as file:
        prefix = file.read(_SIGNATURE_BYTE_COUNT)
    return not prefix or re.match(signature.encode(), prefix) is not None
