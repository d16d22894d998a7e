import sqlite3
import tracemalloc
from contextlib import closing

import pytest

from choiceledger.consensus.entries import create_entry, create_genesis_entry
from choiceledger.consensus.log import MAX_CACHE_BYTES, Log
from choiceledger.consensus.sqlite_storage import SqliteLogStorage, create_ledger
from choiceledger.consensus.storage import DurableState, StorageError
from tests.deterministic.cluster import Cluster, create_member
from tests.deterministic.log_checker import LogChecker

GENESIS = create_genesis_entry([create_member("A")], b"genesis")
STATE = DurableState(term=1, voted_for="A", incarnations={"A": 2**63}, commit_index=3)


def create_successors(previous, count, term=1, payload=b"x" * 100):
    entries = []
    for _ in range(count):
        previous = create_entry(previous.hash, previous.index + 1, term, payload, None)
        entries.append(previous)
    return entries


ENTRIES = [GENESIS, *create_successors(GENESIS, 5)]


@pytest.fixture
def path(tmp_path):
    path = tmp_path / "ledger.sqlite"
    create_ledger(path, GENESIS)
    with closing(SqliteLogStorage(path)) as storage:
        storage.write(STATE, ENTRIES[1:])
    return path


@pytest.fixture
def storage(path):
    with closing(SqliteLogStorage(path)) as storage:
        yield storage


def read_log(path):
    with closing(SqliteLogStorage(path)) as storage:
        log = Log(storage, storage.read_state().commit_index)
        return storage.read_entries(1, log.last_index + 1, 10**9)


def test_entry_hash_is_stable():
    assert GENESIS.hash.hex() == "b4c76d09b4d1e41f144efcbaa5380c597f2807eae30b127ad22148360d68690b"


def test_reopened_storage_returns_what_was_written(storage):
    assert storage.read_state() == STATE
    assert storage.read_entries(1, 7, 10**6) == ENTRIES
    assert storage.read_membership_entries() == [GENESIS]
    assert storage.read_entries(2, 7, 400) == ENTRIES[1:3]
    assert storage.read_entries(2, 7, 0) == ENTRIES[1:2]


def test_only_uncommitted_entries_can_be_replaced(path, storage):
    with pytest.raises(StorageError, match="entry 3 is committed"):
        storage.write(DurableState(term=2), create_successors(ENTRIES[1], 1, term=2))
    assert storage.read_state() == STATE
    replacement = create_successors(ENTRIES[2], 1, term=2)
    storage.write(STATE, replacement)
    assert read_log(path) == ENTRIES[:3] + replacement


def test_genesis_does_not_overwrite_a_ledger(path):
    with pytest.raises(StorageError, match="already has entries"):
        create_ledger(path, GENESIS)


@pytest.mark.parametrize(
    ("statement", "expected_message"),
    [
        ("UPDATE entries SET payload = x'00' WHERE entry_index = 2", "entry 2 does not match"),
        ("UPDATE entries SET term = -1 WHERE entry_index = 6", "entry 6 does not match"),
        ("UPDATE entries SET payload = 7 WHERE entry_index = 2", "cannot read"),
        ("UPDATE entries SET membership = x'c1' WHERE entry_index = 1", "cannot read"),
        ("DELETE FROM entries WHERE entry_index = 4", "entry 4 is missing"),
        ("DELETE FROM entries WHERE entry_index > 2", "before its commit_index=3"),
        ("UPDATE state SET record = x'80'", "checksum"),
        ("DELETE FROM state", "state record is missing"),
        ("PRAGMA user_version = 2", "format version is 2"),
    ],
)
def test_corrupt_row_is_detected(path, statement, expected_message):
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute(statement)
    with pytest.raises(StorageError, match=expected_message):
        read_log(path)


def test_changed_byte_is_detected_or_harmless(path):
    original = path.read_bytes()
    for offset in [offset for offset, value in enumerate(original) if value][::3]:
        path.write_bytes(original[:offset] + bytes([original[offset] ^ 4]) + original[offset + 1 :])
        try:
            entries = read_log(path)
        except StorageError:
            continue
        # A lost uncommitted suffix is an old disk, which recovery repairs.
        assert entries == ENTRIES[: max(len(entries), STATE.commit_index)], f"{offset=}"


def test_full_disk_raises_and_stores_nothing(path, storage):
    storage._connection.execute("PRAGMA max_page_count = 10")
    with pytest.raises(StorageError, match="disk is full"):
        storage.write(DurableState(term=2), create_successors(ENTRIES[-1], 9, payload=bytes(9000)))
    assert storage.read_state() == STATE
    assert read_log(path) == ENTRIES


def test_memory_does_not_grow_with_the_log(storage):
    log = Log(storage, STATE.commit_index)
    tracemalloc.start()
    for value in range(48):
        log.append(1, bytes([value]) * 2**20, None)
        log.write(STATE)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < MAX_CACHE_BYTES + 3 * 2**20
    assert [log.read_entries(7 + n, 55, 0)[0].payload[0] for n in range(48)] == list(range(48))


def test_replicas_restart_on_sqlite(tmp_path, monkeypatch):
    monkeypatch.setattr(LogChecker, "_check_majority_stores", lambda *_: None)
    cluster = Cluster(3)
    for operator in cluster.members[1:]:
        create_ledger(tmp_path / operator.name, cluster.genesis_entry)
    for _ in range(3):
        for operator in cluster.members:
            operator.storage = SqliteLogStorage(tmp_path / operator.name)
        cluster.start()
        cluster.commit_payload(b"entry")
        cluster.wait_for_convergence()
        for operator in cluster.members:
            operator.crash()
            operator.storage.close()
    assert all(read_log(tmp_path / name) == cluster.log.entries for name in cluster.operators)
