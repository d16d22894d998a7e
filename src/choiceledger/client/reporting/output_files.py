"""Writes reports, tables and exports without replacing a file of another kind."""

import os
import re
from pathlib import Path

from choiceledger.errors import ChoiceLedgerError
from choiceledger.transport.files import write_file_atomically

_SIGNATURE_BYTE_COUNT = 4096


class OutputError(ChoiceLedgerError):
    """The output path holds something that must not be replaced."""


def write_output_file(path: str | os.PathLike[str], text: str, kind: str, signature: str) -> None:
    """Write text as UTF-8, unless path has content that does not match signature.

    Args:
        kind: what text is, for the error message, such as "a report".
        signature: a regular expression for the start of every file of that kind.
    """
    output_path = Path(path).expanduser().resolve()
    if output_path.exists() and not _is_replaceable(output_path, signature):
        raise OutputError(
            f"{os.fspath(path)} exists and is not {kind} that choiceledger wrote; "
            "choose another path or delete it"
        )
    write_file_atomically(output_path, text.encode(), 0o666)


def remove_output_file(path: Path, signature: str) -> None:
    """Remove path if its content matches signature, as in `write_output_file`."""
    if _is_replaceable(path.expanduser(), signature):
        path.expanduser().unlink()


def _is_replaceable(path: Path, signature: str) -> bool:
    if not path.is_file():
        return False
    with path.open("rb") as file:
        prefix = file.read(_SIGNATURE_BYTE_COUNT)
    return not prefix or re.match(signature.encode(), prefix) is not None
