import os
import subprocess
import sys
import time

import numpy as np
import pytest

from choiceledger.node.store.diary_store import DiaryStore, StoreError
from choiceledger.node.store.exports import inspect_store
from choiceledger.transport.files import DirectoryLockedError
from tests.node.hosts import MERGE, Host

DIARY = "resident_id,choice,Time\nr003,walk,30\nr001,bus,10\nr003,bus,31\n"


@pytest.fixture
def host(tmp_path):
    host = Host(tmp_path)
    host.import_files(DIARY)
    return host


def test_missing_store_is_empty(tmp_path):
    store = DiaryStore(tmp_path)
    snapshot = store.load_snapshot()
    assert store.read_import_counter() == snapshot.import_counter == 0
    assert (snapshot.column_names, snapshot.diaries.resident_count) == ((), 0)


def test_trips_are_grouped_by_resident_and_names_ignore_case(host):
    snapshot = host.store.load_snapshot()
    diaries = snapshot.diaries
    assert snapshot.column_names == ("choice", "Time")
    assert diaries.offsets.tolist() == [0, 1, 1, 3]
    assert diaries.columns["TIME"].tolist() == [10, 30, 31]
    labels = np.array(diaries.labels["CHOICE"])
    assert labels[diaries.columns["choice"].astype(int)].tolist() == ["bus", "walk", "bus"]
    assert "time" not in diaries.labels


def test_snapshot_stays_valid_after_a_later_import(host):
    snapshot = host.store.load_snapshot()
    host.import_files("resident_id,choice,cost\nr002,car,1\n", replace_trips=True)
    assert snapshot.diaries.columns["time"].tolist() == [10, 30, 31]
    assert host.store.read_import_counter() > snapshot.import_counter


def test_discarded_snapshot_closes_its_only_descriptor(host):
    descriptor_count = len(os.listdir("/dev/fd"))  # noqa: PTH208
    diaries = host.store.load_snapshot().diaries
    assert len(os.listdir("/dev/fd")) == descriptor_count + 1  # noqa: PTH208
    del diaries
    assert len(os.listdir("/dev/fd")) == descriptor_count  # noqa: PTH208


def test_counter_increases_when_the_clock_goes_back(host, monkeypatch):
    counter = host.store.read_import_counter()
    monkeypatch.setattr(time, "time_ns", lambda: 0)
    content, counters = host.store.path.read_bytes(), set()
    for _ in range(3):
        host.store.path.write_bytes(content)
        counters.add(host.import_files(DIARY, mapping=MERGE).import_counter)
    assert len(counters) == 3 and min(counters) > counter


def test_every_changed_byte_and_truncation_is_detected(host):
    content = host.store.path.read_bytes()
    for index, byte in enumerate(content):
        flipped = content[:index] + bytes([byte ^ 0x10]) + content[index + 1 :]
        for damaged in (flipped, content[:index]):
            host.store.path.write_bytes(damaged)
            with pytest.raises(StoreError, match=r"is corrupt|format version"):
                inspect_store(host.store.load_snapshot())


def test_second_writer_is_refused(host):
    with pytest.raises(DirectoryLockedError), host.store.open_writer():
        host.import_files(DIARY)


def test_reading_imports_no_table_library(host):
    script = (
        "import sys, pathlib; from choiceledger.node.store.diary_store import DiaryStore;"
        "DiaryStore(pathlib.Path(sys.argv[1])).load_snapshot().diaries.columns['time'];"
        "print(sorted({'pyarrow', 'pandas'} & sys.modules.keys()))"
    )
    assert subprocess.check_output([sys.executable, "-c", script, host.directory]).strip() == b"[]"
