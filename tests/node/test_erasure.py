"""Erasure on a disk that has no space for a new store."""

import errno
import os

import numpy as np
import pytest

from choiceledger.importer.erasure import erase_diary
from choiceledger.node.store import erasure
from choiceledger.node.store.diary_store import StoreError, StoreWriter
from choiceledger.node.store.exports import inspect_store
from choiceledger.node.store.store_file import HEADER_SIZE, StoreChangedError, StoreFile
from tests.node.hosts import MERGE, Host

DIARY = "resident_id,choice,time\nr001,bus,10\nr002,gondolá,12345.678\nr002,bus,20\nr003,walk,30\n"
SECRETS = ("gondolá".encode(), np.float64(12345.678).tobytes())


@pytest.fixture
def host(tmp_path, monkeypatch):
    def write_row_group(*arguments):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    host = Host(tmp_path)
    host.import_files(DIARY)
    monkeypatch.setattr(StoreWriter, "write_row_group", write_row_group)
    return host


def find_secrets(host):
    return tuple(secret for secret in SECRETS if secret in host.store.path.read_bytes())


def read_checksums(host):
    [group] = StoreFile(host.store.path).read_manifest().row_groups
    return set(group.checksums)


def test_failed_import_names_the_store(host):
    with pytest.raises(OSError, match=f"No space left on device: '{host.store.path}'"):
        host.import_files(DIARY)


def test_erasure_leaves_no_value_label_or_checksum_and_needs_no_space(host):
    expected, before, checksums = host.read_trips(), host.store.path.stat(), read_checksums(host)
    counter = host.store.read_import_counter()
    assert find_secrets(host) == SECRETS
    assert erase_diary(host.directory, "r002") == 2
    assert host.read_trips() == expected | {"r002": []}
    assert not find_secrets(host)
    assert not checksums & read_checksums(host)
    assert host.store.path.stat().st_size == before.st_size
    status = inspect_store(host.store.load_snapshot())
    assert (status.trip_count, status.erased_resident_count) == (2, 1)
    assert status.import_counter > counter


def test_later_import_keeps_the_diary_out_and_drops_its_blanks(host, monkeypatch):
    erase_diary(host.directory, "r002")
    expected = host.read_trips()
    monkeypatch.undo()
    assert host.import_files(DIARY, mapping=MERGE).erased_trip_count == 2
    assert host.read_trips() == expected
    manifest = StoreFile(host.store.path).read_manifest()
    assert list(manifest.trip_counts) == [1, 0, 1]
    assert set(manifest.columns[0].labels) == {"bus", "walk"}


@pytest.mark.parametrize("written_fraction", [0, 0.5, 1])
def test_interrupted_erasure_harms_no_other_diary_and_is_finished_by_the_next(
    host, monkeypatch, written_fraction
):
    expected, write_durably = host.read_trips(), erasure._write_durably

    def write_until_crash(output, offset, data):
        write_durably(output, offset, data[: int(len(data) * written_fraction)] if offset else data)
        if offset:
            raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(erasure, "_write_durably", write_until_crash)
        erase_diary(host.directory, "r002")
    assert host.read_trips() == expected | {"r002": []}
    assert erase_diary(host.directory, "r001") == 1
    assert host.read_trips() == expected | {"r001": [], "r002": []}
    assert not find_secrets(host)


def test_earlier_snapshot_reports_a_change_instead_of_a_corruption(host):
    snapshot = host.store.load_snapshot()
    erase_diary(host.directory, "r002")
    with pytest.raises(StoreChangedError):
        snapshot.diaries.columns["time"]


def test_corrupt_chunk_gets_no_new_checksum(host):
    content = bytearray(host.store.path.read_bytes())
    content[HEADER_SIZE] ^= 1
    host.store.path.write_bytes(content)
    with pytest.raises(StoreError, match="is corrupt"):
        erasure.erase_in_place(host.store, 1)
    assert host.store.path.read_bytes() == content
