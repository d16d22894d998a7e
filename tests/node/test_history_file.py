"""A node's file of its residents' histories, when it is damaged or cannot be written."""

from types import SimpleNamespace

import numpy as np
import pytest

from choiceledger.ledger.residents.history_copies import HISTORY_FILE_NAME, HistoryCopy
from choiceledger.node.history_file import HistoryFile

KEY = bytes(32)


@pytest.fixture
def keeper():
    copy = HistoryCopy(b"genesis", public_keys=[KEY], charges={0: np.array([7])})
    return SimpleNamespace(copy=copy, revision=1)


def read_charges(directory, genesis_hash=b"genesis"):
    copy = HistoryFile(directory).read_copy(genesis_hash)
    return copy and [each.charges for each in copy.list_histories()]


def test_no_changed_byte_and_no_other_consortium_gives_a_history(tmp_path, keeper):
    HistoryFile(tmp_path).flush_copy(keeper)
    assert read_charges(tmp_path) == [{0: 7}]
    assert read_charges(tmp_path, b"other") is None
    path = tmp_path / HISTORY_FILE_NAME
    content = path.read_bytes()
    for offset, value in enumerate(content):
        path.write_bytes(content[:offset] + bytes([value ^ 1]) + content[offset + 1 :])
        assert read_charges(tmp_path) is None


def test_failed_write_is_reported_and_repeated(tmp_path, keeper, caplog):
    directory = tmp_path / "missing"
    file = HistoryFile(directory)
    file.flush_copy(keeper)
    assert "Cannot write" in caplog.text
    directory.mkdir()
    file.flush_copy(keeper)
    assert read_charges(directory) == [{0: 7}]
