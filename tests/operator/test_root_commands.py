"""Commands that root runs in an operator's directory leave its files readable by the service."""

import os

import pytest

from choiceledger.operator.storage.backup import back_up_ledger, restore_ledger
from choiceledger.operator.storage.prepared_caches import prepare_caches
from tests.operator.histories import create_history, ignore_progress

OWNER_ID = 12345


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write in another user's directory")
def test_restored_ledger_and_prepared_caches_belong_to_the_directorys_owner(tmp_path):
    history, directory = create_history(tmp_path / "cluster")
    history.close()
    back_up_ledger(directory, tmp_path / "backup")
    for path in directory.glob("ledger.sqlite*"):
        path.unlink()
    for path in (directory, *directory.rglob("*")):
        os.chown(path, OWNER_ID, OWNER_ID)
    restore_ledger(directory, tmp_path / "backup")
    assert [path for path in directory.rglob("*") if path.stat().st_uid != OWNER_ID] == []
    prepare_caches(directory, ignore_progress)
    assert [path for path in directory.rglob("*") if path.stat().st_uid != OWNER_ID] == []
