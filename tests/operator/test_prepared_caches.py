"""Caches that are built beside an operator replace its own at its next start."""

import pytest

from choiceledger.consensus.storage import StorageError
from choiceledger.ledger.snapshot import encode_snapshot
from choiceledger.operator.storage.backup import back_up_ledger, restore_ledger
from choiceledger.operator.storage.caches import ARCHIVE_FILE_NAME, CacheFiles
from choiceledger.operator.storage.prepared_caches import (
    STAGING_DIRECTORY_NAME,
    adopt_prepared_caches,
    prepare_caches,
)
from tests.operator.histories import create_history, ignore_progress


def test_prepared_state_is_that_of_the_log_and_a_second_run_continues(tmp_path):
    history, directory = create_history(tmp_path)
    assert prepare_caches(directory, ignore_progress) == history.state.applied_index
    prepare_caches(directory, lambda *_: pytest.fail("the log was replayed again"))
    history.add_job("second", 1.0, (1, 1))
    prepare_caches(directory, ignore_progress)
    expected = [list(history.state.jobs.list_participations(row)) for row in range(20)]
    history.close()
    (directory / ARCHIVE_FILE_NAME).write_text("the archive of another release")

    adopt_prepared_caches(directory)
    state = CacheFiles(directory).load_state()
    assert encode_snapshot(state) == encode_snapshot(history.state)
    assert [list(state.jobs.list_participations(row)) for row in range(20)] == expected
    assert not (directory / STAGING_DIRECTORY_NAME).exists()


def test_caches_are_prepared_from_a_restored_backup(tmp_path):
    history, directory = create_history(tmp_path / "cluster")
    history.close()
    back_up_ledger(directory, tmp_path / "backup")
    for path in directory.glob("ledger.sqlite*"):
        path.unlink()
    restore_ledger(directory, tmp_path / "backup")
    assert prepare_caches(directory, ignore_progress) == history.state.applied_index


def test_staged_caches_of_another_log_are_built_again(tmp_path):
    _, other_directory = create_history(tmp_path / "other")
    history, directory = create_history(tmp_path / "own")
    prepare_caches(other_directory, ignore_progress)
    (other_directory / STAGING_DIRECTORY_NAME).rename(directory / STAGING_DIRECTORY_NAME)
    prepare_caches(directory, ignore_progress)
    state = CacheFiles(directory / STAGING_DIRECTORY_NAME).load_state()
    assert state.applied_hash == history.state.applied_hash


def test_start_keeps_its_caches_during_and_after_an_unfinished_run(tmp_path):
    history, directory = create_history(tmp_path)
    history.close()
    inode = (directory / ARCHIVE_FILE_NAME).stat().st_ino

    def start_and_interrupt(applied_index, commit_index):
        adopt_prepared_caches(directory)
        assert (directory / STAGING_DIRECTORY_NAME / ARCHIVE_FILE_NAME).exists()
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        prepare_caches(directory, start_and_interrupt)
    adopt_prepared_caches(directory)
    assert (directory / ARCHIVE_FILE_NAME).stat().st_ino == inode
    assert not (directory / STAGING_DIRECTORY_NAME).exists()


def test_directory_without_a_ledger_is_named_and_left_empty(tmp_path):
    with pytest.raises(StorageError, match=tmp_path.name):
        prepare_caches(tmp_path, ignore_progress)
    assert not list(tmp_path.iterdir())
