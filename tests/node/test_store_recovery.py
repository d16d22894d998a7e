"""Imports and erasures outlast kills, full disks, backups and lost disks."""

import contextlib
import errno
import os
import pathlib
import random
import shutil
import time

import msgspec
import pytest

from choiceledger.importer.erasure import erase_diary
from choiceledger.importer.errors import AmbiguousTripsError, InputError
from choiceledger.node.scoring.capacity import (
    FixedCapacity,
    load_fixed_capacity,
    save_fixed_capacity,
)
from choiceledger.node.store import erasure
from choiceledger.node.store.diary_store import StoreWriter
from choiceledger.node.store.erasure import IncompleteErasureError
from choiceledger.node.store.residents import ResidentRow
from choiceledger.node.store.store_file import descends_from
from choiceledger.node.store.store_records import StoreRecords
from tests.node.consortium import Consortium
from tests.node.hosts import GLOBAL, MERGE, RESIDENTS, Host

HEADER = "resident_id,trip_id,choice,note\n"
MAPPING = 'unknown_modes = "skip"\nmodes = {car = [], bus = []}'
MARCH = HEADER + "r001,1,car,a\nr001,2,car,a\n"
APRIL = HEADER + "r001,1,bus,a\nr001,2,not_a_trip,a\nr001,3,car,a\n"
RANDOM_KEYS = {"derive_seed": None, "operator_address": "ledger.example:8443"}


class KilledError(BaseException):
    pass


@pytest.fixture
def host(tmp_path):
    return Host(tmp_path / "node")


def fail_write(*arguments):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


@contextlib.contextmanager
def fill_disk(is_copy_on_write=False):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(StoreWriter, "write_manifest", fail_write)
        if is_copy_on_write:
            patch.setattr(erasure, "_write_durably", fail_write)
        yield


@contextlib.contextmanager
def kill_at_sync(sync_count):
    """Interrupt the block at its sync_count-th fsync, if it has that many."""
    remaining = iter(range(sync_count - 1, -1, -1))

    def sync_file(descriptor):
        if not next(remaining, 0):
            raise KilledError

    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(KilledError):
        patch.setattr(os, "fsync", sync_file)
        yield


def read_all_files(directory):
    return b"".join(path.read_bytes() for path in directory.rglob("*") if path.is_file())


def write_months(tmp_path):
    """Return the files in alphabetical order. March is a month older."""
    files = Host(tmp_path / "files")
    april, march = files.write_file(APRIL, "april.csv"), files.write_file(MARCH, "march.csv")
    os.utime(march, (time.time() - 30 * 86_400,) * 2)
    return april, march


class ModelledNode:
    """A store, the diaries that it must equal, and the ledger's side of a node's sync."""

    def __init__(self, directory, generator, trip_id_prefix):
        self.host, self.files = Host(directory / "node"), Host(directory / "files")
        self.backup_directory, self.generator = directory / "backup", generator
        self.residents = [ResidentRow(f"r{index}", (), 1.0) for index in range(12)]
        self.trips, self.erased_ids, self.paths = {}, set(), []
        self.ledger_counter, self.trip_id_prefix = 0, trip_id_prefix

    def import_files(self, *paths, **options):
        """Only serial numbers may need merge, since a week may restart them."""
        options["residents"], path = self.residents, self.host.store.path
        expected = path.exists() and path.read_bytes()
        try:
            self.host.import_files(*paths, mapping=MAPPING, **options)
        except AmbiguousTripsError as error:
            assert not self.trip_id_prefix and "numbers its trips anew" in error.finding
            assert (path.exists() and path.read_bytes()) == expected
            self.host.import_files(*paths, mapping=MERGE + MAPPING, **options)

    def write_week(self):
        """Return a file of new, corrected and withdrawn trips, and the trips after its import."""
        draw, rows = self.generator.randrange, {}
        for _ in range(8):
            rows[f"r{draw(12)}", draw(6)] = self.generator.choice(["car", "bus", "not_a_trip"])
        rows["r0", 100 + len(self.paths)] = "bus"
        text = "".join(
            f"{name},{self.trip_id_prefix}{trip},{mode},secret {name}.{trip}\n"
            for (name, trip), mode in rows.items()
        )
        path = self.files.write_file(HEADER + text, f"week{len(self.paths)}.csv")
        os.utime(path, (604_800 * len(self.paths),) * 2)
        return path, {
            key: mode for key, mode in (self.trips | rows).items() if mode != "not_a_trip"
        }

    def add_week(self):
        path, trips = self.write_week()
        if self.generator.random() < 0.4:
            with kill_at_sync(self.generator.randint(1, 4)):
                self.import_files(path)
            assert self.read_trips() in map(self.select_retained, (self.trips, trips))
        self.import_files(path)
        self.trips = trips
        self.paths.append(path)

    def erase_resident(self):
        resident_id = f"r{self.generator.randrange(1, 12)}"
        with fill_disk() if self.generator.random() < 0.5 else contextlib.nullcontext():
            if self.generator.random() < 0.4:
                with kill_at_sync(self.generator.randint(1, 4)):
                    erase_diary(self.host.directory, resident_id)
            erase_diary(self.host.directory, resident_id)
        self.erased_ids.add(resident_id)
        assert f"secret {resident_id}.".encode() not in read_all_files(self.host.directory)

    def take_backup(self):
        shutil.rmtree(self.backup_directory, ignore_errors=True)
        shutil.copytree(self.host.directory, self.backup_directory)

    def lose_disk(self):
        directory, fault = self.host.directory, self.generator.randrange(4)
        if fault < 2:
            self.host.store.path.unlink()
        else:
            shutil.rmtree(directory)
            directory.mkdir()
        if fault == 1:
            shutil.copy(self.backup_directory / "diaries" / "store", self.host.store.path)
        elif fault == 3:
            shutil.copytree(self.backup_directory, directory, dirs_exist_ok=True)
        # The host may carry on before the node has seen the ledger.
        if not descends_from(self.host.store.load_snapshot().lineage, self.ledger_counter):
            with contextlib.suppress(InputError):
                if fault % 2 and self.generator.random() < 0.5:
                    self.erase_resident()
                else:
                    self.import_files(self.paths[-1])
        if not self.sync_ledger():
            self.import_files(*self.paths, replace_trips=True)

    def sync_ledger(self):
        """Return whether the node joins queries, and check its diaries if it does."""
        snapshot, records = self.host.store.load_snapshot(), StoreRecords(self.host.directory)
        is_current = descends_from(snapshot.lineage, self.ledger_counter)
        records.save_ledger_counter(0 if is_current else self.ledger_counter)
        records.save_erasures(self.erased_ids)
        if is_current:
            self.ledger_counter = snapshot.import_counter
            assert self.read_trips() == self.select_retained(self.trips)
        return is_current

    def select_retained(self, trips):
        return sorted(
            (name, f"secret {name}.{trip}", mode)
            for (name, trip), mode in trips.items()
            if name not in self.erased_ids
        )

    def read_trips(self):
        return sorted(
            (name, trip["note"], trip["choice"])
            for name, trips in self.host.read_trips().items()
            for trip in trips
        )


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("trip_id_prefix", ["", "2026-03-02#"])
def test_store_in_queries_always_equals_the_model(tmp_path, monkeypatch, trip_id_prefix, seed):
    generator, read_time_ns = random.Random(seed), time.time_ns
    node = ModelledNode(tmp_path, generator, trip_id_prefix)
    node.add_week()
    node.take_backup()
    assert node.sync_ledger()
    for _ in range(40):
        offset_ns = generator.choice([0, 0, 0, -1, 1]) * 30 * 86_400 * 10**9
        monkeypatch.setattr(time, "time_ns", lambda offset_ns=offset_ns: read_time_ns() + offset_ns)
        operations = [node.add_week, node.erase_resident, node.take_backup, node.lose_disk]
        generator.choices(operations, [4, 1, 1, 3])[0]()
        assert node.sync_ledger()


@pytest.mark.parametrize("is_store_restored", [False, True])
def test_recovery_repeats_the_order_of_the_imports(host, tmp_path, is_store_restored):
    april, march = write_months(tmp_path)
    host.import_files(march, mapping=GLOBAL + MAPPING)
    backup = host.store.path.read_bytes()
    host.import_files(april, mapping=GLOBAL + MAPPING)
    host.store.path.unlink()
    if is_store_restored:
        host.store.path.write_bytes(backup)
    with pytest.raises(InputError, match=r"not known to be all of its files.*--replace"):
        host.import_files(april, mapping=GLOBAL + MAPPING)
    host.import_files(april, march, mapping=GLOBAL + MAPPING)
    assert host.read_column("choice") == ["bus", "car"]


@pytest.mark.parametrize("is_copied", [False, True])
def test_older_file_cannot_override_a_newer_by_its_name(host, tmp_path, is_copied):
    april, march = write_months(tmp_path)
    residents = [msgspec.structs.replace(RESIDENTS[0], public_key=bytes(32))]
    if is_copied:
        march.touch()
    with pytest.raises(InputError, match=r"march\.csv may be the older file"):
        host.import_files(april, march, mapping=GLOBAL + MAPPING, residents=residents)
    host.import_files(march, april, mapping=GLOBAL + MAPPING, residents=residents)
    assert host.read_column("choice") == ["bus", "car"]


def test_known_files_are_not_reordered_outside_a_recovery(host, tmp_path):
    files = Host(tmp_path / "files")
    export, fixes = files.write_file(MARCH, "export.csv"), files.write_file(APRIL, "fixes.csv")
    for path in (fixes, export):
        host.import_files(path, mapping=MERGE + MAPPING)
    with pytest.raises(InputError, match="one command each"):
        host.import_files(export, fixes, mapping=MERGE + MAPPING)
    host.import_files(fixes, mapping=MERGE + MAPPING)
    assert host.read_column("choice") == ["bus", "car"]


@pytest.mark.parametrize("has_backup", [False, True])
def test_replacement_does_not_trust_the_times_of_copies(host, tmp_path, has_backup):
    april, march = write_months(tmp_path)
    if has_backup:
        host.import_files(march, mapping=MAPPING)
    march.touch()
    with pytest.raises(InputError, match=r"march\.csv may be the older file"):
        host.import_files(april, march, mapping=GLOBAL + MAPPING, replace_trips=True)


@pytest.mark.parametrize(
    ("header", "later_trips"), [("trip_id", [2]), ("date", [1, 2, 3]), ("date", [2])]
)
def test_recovery_in_alphabetical_order_returns_no_removed_trip(host, header, later_trips):
    def write_trips(name, trips, removed_trip):
        rows = [f"r001,2026-03-0{n},{'not_a_trip' if n == removed_trip else 'bus'}" for n in trips]
        return host.write_file("\n".join([f"resident_id,{header},choice", *rows]), name)

    march, april = write_trips("march.csv", [1, 2], 0), write_trips("april.csv", later_trips, 2)
    os.utime(march, (time.time() - 30 * 86_400,) * 2)
    with pytest.raises(InputError, match="may be the older file"):
        host.import_files(april, march, mapping=MERGE + MAPPING, replace_trips=True)
    summary = host.import_files(march, april, mapping=MAPPING, replace_trips=True)
    assert summary.trip_count == len({1, *later_trips} - {2})


def test_weekly_import_with_saved_residents_is_no_recovery(host, tmp_path):
    ledger_counter = Host(tmp_path / "lost").import_files(MARCH).import_counter
    residents = [msgspec.structs.replace(RESIDENTS[0], public_key=bytes(32))]
    StoreRecords(host.directory).save_ledger_counter(ledger_counter)
    with pytest.raises(InputError, match=r"store is lost.*--replace"):
        host.import_files(APRIL, mapping=MAPPING, residents=residents)
    # A node that has not started yet does not know the ledger's counter.
    StoreRecords(host.directory).save_ledger_counter(0)
    host.import_files(APRIL, mapping=MAPPING, residents=residents)
    assert not descends_from(host.store.load_snapshot().lineage, ledger_counter)
    host.import_files(MARCH, residents=residents, replace_trips=True)
    assert descends_from(host.store.load_snapshot().lineage, ledger_counter)


def test_replacement_restores_saved_keys_and_deletes_their_obsolete_links(host):
    host.import_files(MARCH, **RANDOM_KEYS)
    residents = [msgspec.structs.replace(RESIDENTS[0], public_key=bytes(32))]
    with pytest.raises(InputError, match=r"another public_key.*--replace"):
        host.import_files(MARCH, residents=residents, **RANDOM_KEYS)
    summary = host.import_files(MARCH, residents=residents, replace_trips=True, **RANDOM_KEYS)
    assert (summary.changed_rule_count, summary.changed_key_count) == (0, 1)
    assert host.store.load_snapshot().residents[0].public_key == bytes(32)
    rows = host.store.links_path.read_text().splitlines()
    assert [row.split(",")[0] for row in rows[1:]] == ["r002", "r003"]


def test_recovery_keeps_the_keys_that_the_node_has_seen_on_the_ledger(host):
    def read_keys():
        return {each.resident_id: each.public_key for each in host.store.load_snapshot().residents}

    host.import_files(MARCH, **RANDOM_KEYS)
    StoreRecords(host.directory).save_enrolled_keys(expected := read_keys())
    host.store.path.unlink()
    host.store.links_path.unlink()
    options = RANDOM_KEYS | {"allow_empty_diaries": True}
    assert host.import_files(MARCH, replace_trips=True, **options).links_path is None
    assert read_keys() == expected
    residents = [msgspec.structs.replace(RESIDENTS[0], public_key=bytes(32))]
    with pytest.raises(InputError, match="enrolled with another public_key"):
        host.import_files(MARCH, residents=residents, replace_trips=True, **RANDOM_KEYS)
    assert read_keys() == expected


def test_erasure_outlasts_the_store(host, tmp_path):
    path = Host(tmp_path).write_file(MARCH + "r002,1,bus,a\n")
    host.import_files(path)
    erase_diary(host.directory, "r001")
    host.store.path.unlink()
    assert host.import_files(path).erased_trip_count == 2


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_erasure_leaves_no_text_and_no_link(host, tmp_path, is_disk_full):
    path = Host(tmp_path).write_file(MARCH + "r002,1,bus,dialysis\n")
    host.import_files(path, **RANDOM_KEYS)
    rows = host.store.links_path.read_bytes().splitlines()
    shutil.copy(host.store.links_path, host.directory / ".links.csv.0123abcd.tmp")
    with fill_disk() if is_disk_full else contextlib.nullcontext():
        erase_diary(host.directory, "r002")
    content = read_all_files(host.directory)
    assert b"dialysis" not in content
    assert [content.count(row) for row in rows[1:]] == [1, 0, 1]
    host.import_files(path, **RANDOM_KEYS)


@pytest.mark.parametrize("is_running", [False, True])
def test_no_query_uses_a_diary_that_a_full_disk_cannot_delete(host, monkeypatch, is_running):
    consortium = Consortium(monkeypatch)
    host.import_files(MARCH + "r002,1,bus,dialysis\n")
    consortium.start_node("clinic", host.directory)
    consortium.run_rounds()
    with fill_disk(is_copy_on_write=True):
        if not is_running:
            consortium.stop_node("clinic")
        with pytest.raises(IncompleteErasureError, match="no later query uses the diary"):
            erase_diary(host.directory, "r002")
        if not is_running:
            consortium.start_node("clinic", host.directory)
        consortium.send_query("clinic")
        assert "r002" not in consortium.read_used_diaries("clinic", "choice")
        consortium.run_rounds()
        assert consortium.read_used_diaries("clinic", "choice").keys() == {"r001", "r003"}
        assert consortium.state.registry.get_erased_rows().tolist() == [1]
    consortium.run_rounds(20)
    assert b"dialysis" not in host.store.path.read_bytes()


@pytest.mark.parametrize("write_count", [1, 2, 3])
def test_node_finishes_an_erasure_that_ran_out_of_space(host, tmp_path, monkeypatch, write_count):
    consortium, write_durably = Consortium(monkeypatch), erasure._write_durably
    host.import_files(Host(tmp_path).write_file(MARCH + "r002,1,bus,dialysis\n"), **RANDOM_KEYS)
    consortium.start_node("clinic", host.directory)
    writers = iter([write_durably] * write_count)
    with fill_disk(), monkeypatch.context() as patch:
        patch.setattr(erasure, "_write_durably", lambda *args: next(writers, fail_write)(*args))
        with pytest.raises(IncompleteErasureError):
            erase_diary(host.directory, "r002")
        consortium.run_rounds()
    consortium.run_rounds(20)
    content = read_all_files(host.directory)
    assert [each for each in (b"dialysis", b"r002,https", b"CLERASE") if each in content] == []
    assert consortium.read_used_diaries("clinic", "choice").keys() == {"r001", "r003"}


def test_erasure_that_leaves_no_record_says_so(host, monkeypatch):
    host.import_files(MARCH)
    monkeypatch.setattr(pathlib.Path, "touch", fail_write)
    with fill_disk(is_copy_on_write=True), pytest.raises(IncompleteErasureError, match="may still"):
        erase_diary(host.directory, "r001")


def test_import_deletes_the_links_of_a_killed_one(host):
    (temporary_path := host.directory / ".links.csv.0123abcd.tmp").touch()
    host.import_files(MARCH, **RANDOM_KEYS)
    assert not temporary_path.exists()


def test_erasure_that_stops_inside_a_character_harms_no_other_diary(host, monkeypatch):
    host.import_files(MARCH + "r002,1,Zürich,a\n")
    expected, write_durably = host.read_trips() | {"r002": []}, erasure._write_durably
    stop_offset = host.store.path.read_bytes().index("ü".encode()) + 1

    def write_until_kill(output, offset, data):
        write_durably(output, offset, data[: stop_offset - offset])
        if offset:
            raise KilledError

    with monkeypatch.context() as patch, fill_disk(), pytest.raises(KilledError):
        patch.setattr(erasure, "_write_durably", write_until_kill)
        erase_diary(host.directory, "r002")
    assert host.read_trips() == expected
    with fill_disk():
        erase_diary(host.directory, "r002")
    assert host.read_trips() == expected
    assert b"rich" not in host.store.path.read_bytes()


def test_import_obeys_the_capacity_that_an_earlier_release_recorded(host):
    host.write_file("100000\n", "trip-capacity")
    assert host.import_files(MARCH).trip_count == 2
    assert load_fixed_capacity(host.directory).trip_capacity == 100_000


def test_unchanged_capacity_is_not_written_again(host):
    save_fixed_capacity(host.directory, FixedCapacity(70_000))
    with kill_at_sync(1):
        save_fixed_capacity(host.directory, FixedCapacity(70_000))
        return
    pytest.fail("the capacity was written")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write in another user's directory")
def test_commands_of_root_leave_the_files_to_the_owner(host, tmp_path):
    os.chown(host.directory, 12345, 12345)
    host.import_files(Host(tmp_path).write_file(MARCH), **RANDOM_KEYS)
    erase_diary(host.directory, "r001")
    assert {path.stat().st_uid for path in host.directory.rglob("*")} == {12345}
