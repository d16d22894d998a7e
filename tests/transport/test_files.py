import pytest

from choiceledger.transport.files import (
    DirectoryLockedError,
    lock_directory,
    open_file_atomically,
    write_file_atomically,
)


def test_failed_write_keeps_the_old_content(tmp_path):
    path = tmp_path / "state"
    write_file_atomically(path, b"old")
    with pytest.raises(RuntimeError), open_file_atomically(path) as file:
        file.write(b"new")
        raise RuntimeError
    assert list(tmp_path.iterdir()) == [path]
    assert path.read_bytes() == b"old"
    assert path.stat().st_mode & 0o777 == 0o600


def test_error_names_the_destination(tmp_path):
    with pytest.raises(FileNotFoundError, match="missing/state"):
        write_file_atomically(tmp_path / "missing/state", b"")


def test_directory_has_one_lock_holder_at_a_time(tmp_path):
    for _ in range(2):
        with lock_directory(tmp_path), pytest.raises(DirectoryLockedError, match=str(tmp_path)):
            lock_directory(tmp_path)
