"""Durable files and exclusive use of a process's directory."""

import contextlib
import os
import secrets
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from choiceledger.errors import ChoiceLedgerError


class DirectoryLockedError(ChoiceLedgerError):
    """Another process runs on the directory."""


class DirectoryLock(contextlib.AbstractContextManager["DirectoryLock"]):
    """Held until it is released or the process ends, even if the object is discarded."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor

    def release(self) -> None:
        os.close(self._descriptor)

    def __exit__(self, *exception: object) -> None:
        self.release()


def lock_directory(directory: Path) -> DirectoryLock:
    """Take the directory's lock, or raise DirectoryLockedError. A forked child shares the lock."""
    import fcntl  # Windows lacks it, and the client imports this module.

    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise DirectoryLockedError(f"another process is already running on {directory}") from None
    return DirectoryLock(descriptor)


@contextlib.contextmanager
def open_file_atomically(path: Path, mode: int = 0o600) -> Iterator[BinaryIO]:
    """Yield a file that durably replaces path when the block ends without an exception."""
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(4)}.tmp")
    try:
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
    except OSError as error:
        raise OSError(error.errno, error.strerror, str(path)) from None
    try:
        with os.fdopen(descriptor, "wb") as file:
            inherit_owner(temporary_path)
            yield file
            file.flush()
            os.fsync(descriptor)
        temporary_path.replace(path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def write_file_atomically(path: Path, data: bytes | bytearray, mode: int = 0o600) -> None:
    """Replace path so that a crash leaves either the old content or all of data."""
    with open_file_atomically(path, mode) as file:
        file.write(data)


def create_directory(directory: Path, mode: int = 0o700) -> None:
    """Create a directory and its missing parents so that they survive a power loss."""
    if not directory.is_dir():
        create_directory(directory.parent, 0o777)
        directory.mkdir(mode, exist_ok=True)
        inherit_owner(directory)
        sync_directory(directory.parent)


def inherit_owner(path: Path) -> None:
    """Give what root has created to its directory's owner, whose service could not read it."""
    if hasattr(os, "geteuid") and os.geteuid() == 0 and (status := path.parent.stat()).st_uid:
        # Root may lack the right, as on a network file system.
        with contextlib.suppress(OSError):
            os.chown(path, status.st_uid, status.st_gid, follow_symlinks=False)


def sync_directory(directory: Path) -> None:
    if not hasattr(os, "O_DIRECTORY"):
        return  # On Windows, os.open cannot open a directory.
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
