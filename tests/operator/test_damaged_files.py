"""After any bit flip in a stored file, its reader fails or returns exactly what was stored."""

import hashlib
import sqlite3
import subprocess
import sys
from contextlib import closing
from datetime import UTC, datetime
from random import Random
from types import SimpleNamespace

import msgspec
import pytest

from choiceledger.consensus.entries import Member, Membership, create_entry
from choiceledger.consensus.log import Log
from choiceledger.consensus.sqlite_storage import SqliteLogStorage
from choiceledger.consensus.storage import DurableState, StorageError
from choiceledger.consortium import create_consortium
from choiceledger.operator.keys import EpochKey
from choiceledger.operator.storage.backup import BackupError, back_up_ledger, restore_ledger
from choiceledger.operator.storage.files import KeyFile
from choiceledger.privacy.masks import derive_public_key
from choiceledger.transport import credentials
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import CredentialError

MEMBER = Member("north", "127.0.0.1:1", "127.0.0.1:2")
PAGE_SIZE = 4096


def flip_bit(content, bit_index):
    damaged = bytearray(content)
    damaged[bit_index // 8] ^= 1 << bit_index % 8
    return bytes(damaged)


def list_header_bits(content):
    """Return the bits of each page's header and first cell pointers, which no hash covers."""
    offsets = [*range(100, 112)]
    offsets += [start + n for start in range(PAGE_SIZE, len(content), PAGE_SIZE) for n in range(12)]
    return [8 * offset + bit for offset in offsets for bit in range(8)]


def read_log(path):
    with closing(SqliteLogStorage(path)) as storage:
        log = Log(storage, storage.read_state().commit_index)
        return log.membership, storage.read_entries(1, log.last_index + 1, 10**9)


def remove_ledger(directory):
    for path in directory.glob("ledger.sqlite*"):
        path.unlink()


def store_as_earlier_release(path):
    """Rewrite the state record with only the fields that release 840798c wrote."""
    with closing(sqlite3.connect(path)) as connection, connection:
        [(record,)] = connection.execute("SELECT record FROM state")
        fields = msgspec.msgpack.decode(record)
        names = "term", "voted_for", "incarnations", "commit_index"
        record = msgspec.msgpack.encode({name: fields[name] for name in names})
        checksum = hashlib.sha256(record).digest()
        connection.execute("REPLACE INTO state VALUES (1, ?, ?)", (record, checksum))


@pytest.fixture
def directory(tmp_path):
    """An operator whose log has four memberships, and ends with entries above its commit index."""
    consortium = create_consortium(tmp_path / "authority", [MEMBER], [])
    directory = consortium.get_operator_directory(MEMBER.name)
    with closing(SqliteLogStorage(directory / "ledger.sqlite")) as storage:
        entries = storage.read_entries(1, 2, 0)
        for index in range(2, 36):
            membership = None if index % 10 else Membership((MEMBER,), index, 0)
            entries.append(create_entry(entries[-1].hash, index, 1, b"x" * 100, membership))
        storage.write(DurableState(term=1, commit_index=30), entries[1:])
    return directory


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_damaged_ledger_never_gives_another_membership_or_log(directory, is_earlier_release):
    path = directory / "ledger.sqlite"
    if is_earlier_release:
        store_as_earlier_release(path)
    content, (expected_membership, expected_entries) = path.read_bytes(), read_log(path)
    random_bits = Random(0).sample(range(8 * len(content)), 300)
    for bit_index in list_header_bits(content) + random_bits:
        remove_ledger(directory)
        path.write_bytes(flip_bit(content, bit_index))
        try:
            membership, entries = read_log(path)
        except StorageError:
            continue
        assert membership == expected_membership, f"{bit_index=}"
        # An earlier release did not record where its log ends.
        count = 30 if is_earlier_release else None
        assert entries[:count] == expected_entries[:count], f"{bit_index=}"


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_damaged_backup_is_refused_or_restores_the_whole_log(
    directory, tmp_path, is_earlier_release
):
    path, backup_path = directory / "ledger.sqlite", tmp_path / "backup.sqlite"
    expected_log = read_log(path)
    back_up_ledger(directory, backup_path)
    if is_earlier_release:
        store_as_earlier_release(backup_path)
    content = backup_path.read_bytes()
    for bit_index in Random(0).sample(list_header_bits(content), 250):
        remove_ledger(directory)
        backup_path.write_bytes(flip_bit(content, bit_index))
        try:
            restore_ledger(directory, backup_path)
        except BackupError:
            assert not path.exists()
        else:
            assert read_log(path) == expected_log, f"{bit_index=}"


def test_backup_and_restored_backup_of_an_earlier_release_are_stale(directory, tmp_path):
    def is_stale(path):
        with closing(SqliteLogStorage(path, is_read_only=True)) as storage:
            return storage.read_state().is_stale

    backup_path = tmp_path / "backup.sqlite"
    back_up_ledger(directory, backup_path)
    assert is_stale(backup_path)
    assert not is_stale(directory / "ledger.sqlite")
    store_as_earlier_release(backup_path)
    remove_ledger(directory)
    restore_ledger(directory, backup_path)
    assert is_stale(directory / "ledger.sqlite")


def test_next_backup_removes_the_copy_of_a_killed_one(directory, tmp_path):
    output_directory = tmp_path / "backups"
    output_directory.mkdir()
    program = (
        "import os, pathlib, sys\n"
        "from choiceledger.operator.storage import backup\n"
        "backup._verify_ledger = lambda *_: os._exit(9)\n"
        "backup.back_up_ledger(*map(pathlib.Path, sys.argv[1:]))"
    )
    result = subprocess.run([sys.executable, "-c", program, directory, output_directory / "first"])
    assert result.returncode == 9
    assert list(output_directory.iterdir())
    back_up_ledger(directory, output_directory / "second")
    assert [path.name for path in output_directory.iterdir()] == ["second"]


@pytest.mark.parametrize("has_checksum", [True, False])
def test_damaged_epoch_key_is_not_loaded(tmp_path, has_checksum):
    private_key = Random(0).randbytes(32)
    key = EpochKey(3, private_key, derive_public_key(private_key))
    key_file, path = KeyFile(tmp_path), tmp_path / "epoch-key.json"
    key_file.save_key(key)
    if not has_checksum:
        path.write_bytes(msgspec.json.encode({"format_version": 1, "key": key}))
    content = path.read_bytes()
    assert key_file.load_key() == key
    for bit_index in range(8 * len(content)):
        path.write_bytes(flip_bit(content, bit_index))
        if loaded := key_file.load_key():
            assert derive_public_key(loaded.private_key) == loaded.public_key == key.public_key
            assert loaded == key or not has_checksum


def test_image_with_an_expired_certificate_can_be_backed_up(tmp_path, monkeypatch):
    consortium = create_consortium(tmp_path / "authority", [MEMBER], [])
    directory = consortium.get_operator_directory(MEMBER.name)
    later = SimpleNamespace(now=lambda _: datetime(2100, 1, 1, tzinfo=UTC))
    monkeypatch.setattr(credentials, "datetime", SimpleNamespace(datetime=later, UTC=UTC))
    with pytest.raises(CredentialError, match="expired on"):
        Credentials.load(directory)
    assert back_up_ledger(directory, tmp_path / "backup.sqlite").commit_index == 1
