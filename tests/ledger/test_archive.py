"""Ended jobs, snapshots and the files that hold them."""

import contextlib
import dataclasses
import os
import shutil
import signal
import sqlite3
import tracemalloc
from pathlib import Path

import numpy as np
import pytest

from choiceledger.ledger.jobs.archive import ArchiveError, DamagedArchiveError, JobArchive
from choiceledger.ledger.jobs.records import JobState, Refusal
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.ledger.snapshot import encode_snapshot
from choiceledger.operator.storage import caches
from choiceledger.operator.storage.caches import ARCHIVE_FILE_NAME, SNAPSHOT_FILE_NAME, CacheFiles
from choiceledger.transport.files import open_file_atomically
from tests.cluster.harness import wait_until
from tests.ledger.harness import Ledger, get_key


@pytest.fixture
def ledger(tmp_path):
    """Has one ended job, which refused resident 599. Its caches are in tmp_path."""
    ledger = Ledger()
    ledger.state.jobs.archive = CacheFiles(tmp_path).archive
    ledger.grant_consent(599, allowance=1)
    ledger.submit_job()
    ledger.run_step()
    ledger.run_step(progress=1.0)
    while ledger.state.applied_index < 200:
        ledger.apply_entry(None)
    (tmp_path / SNAPSHOT_FILE_NAME).write_bytes(ledger.encode_snapshot())
    return ledger


def test_ended_job_reads_as_it_did_in_memory(ledger):
    job = ledger.get_job()
    assert (job.state, len(job.refused), job.charged_rho_units) == (JobState.FINISHED, 1, 20)
    assert [step.get_parameters() for step in job.steps] == [[1.0], [2.0]]
    assert ledger.state.jobs.list_summaries() == [job.create_summary()]
    assert ledger.submit_job().index == job.submitted_index
    assert ledger.submit_job(researcher="other").error is ErrorCode.FORBIDDEN


def test_history_covers_ended_and_active_jobs(ledger):
    ledger.enrol_residents(0, range(600, 1100))
    ledger.submit_job("second", participation_percent=0)
    ledger.run_step("second")

    def list_charges(resident_index):
        participations = filter(None, ledger.state.jobs.list_participations(resident_index))
        return [(each.job.job_id, each.charged_rho_units) for each in participations]

    for resident_index in (0, 598):
        assert list_charges(resident_index) == [("second", 10), ("job", 20)]
    for resident_index in (600, 1099):
        assert list_charges(resident_index) == [("second", 10)]
    assert list_charges(599) == [("second", 0), ("job", 0)]
    first_index = ledger.get_job().steps[0].opened_index
    assert ledger.find_participation(599).refusal == Refusal(first_index, 60)


def test_archive_holds_every_distinct_charge():
    ledger, generator = Ledger(), np.random.default_rng(0)
    ledger.enrol_residents(0, range(600, 5000))
    ledger.state.consent["allowance"][:] = 2**12
    ledger.submit_job(rho_units=2**12, participation_percent=0)
    for exponent in range(12):
        ledger.open_query(rho_units=2**exponent)
        ledger.commit_entry(ledger.create_seal(cohort=generator.random(5000) < 0.5))
        ledger.commit_entry(ledger.create_step(progress=exponent / 11))
    participations = map(ledger.find_participation, range(5000))
    charges = [each.charged_rho_units if each else 0 for each in participations]
    assert charges == ledger.spent.tolist()
    assert ledger.find_participation(5000) is ledger.find_participation(9000) is None


def test_ended_job_keeps_no_memory_per_resident():
    ledger, job_count = Ledger(), 40
    ledger.enrol_residents(0, range(600, 20_000))
    sizes = []
    tracemalloc.start()
    try:
        for job_id in map(str, range(2 * job_count)):
            ledger.submit_job(job_id, rho_units=1)
            ledger.run_step(job_id, rho_units=1, progress=1.0)
            sizes.append(tracemalloc.get_traced_memory()[0])
    finally:
        tracemalloc.stop()
    assert (sizes[-1] - sizes[-1 - job_count]) / job_count < 2000


def test_snapshot_restores_what_later_entries_depend_on(ledger):
    ledger.revoke_consent(700)
    revocation_index = ledger.revoke_consent(7, "request").index
    ledger.grant_consent(7, purposes=("other",))
    ledger.submit_job("started")
    ledger.submit_job("queued")
    ledger.run_step("started")
    ledger.restore_from_snapshot()

    assert ledger.revoke_consent(7, "request").index == revocation_index
    assert ledger.state.list_request_indices(get_key(7)) == [revocation_index, revocation_index + 1]
    ledger.grant_consent(8, purposes=("planning", "health"))
    ledger.enrol_residents(0, [0, 700, 701])
    ledger.run_step("started", progress=1.0)
    ledger.run_step("queued")
    assert ledger.spent[[0, 7, 8, 599, 600, 601]].tolist() == [50, 20, 50, 0, 0, 10]


def test_every_public_attribute_of_the_state_is_stored_or_derived(ledger):
    state = ledger.state
    for table in (state, state.consent, state.registry, state.jobs):
        public_names = {name for name in vars(table) if not name.startswith("_")}
        stored_names = {field.name for field in dataclasses.fields(table)}
        assert public_names - stored_names <= {
            "nodes_by_name",
            "archive",
            "funding",
            "budgets",
            "rate_limit",
            "queue",
            "statements",
            "scanned_row_count",
            "rules",
            "diary_versions",
        }


@pytest.mark.parametrize("version", [1, 2, 3, 4])
def test_stored_caches_of_earlier_format_versions_are_ignored(tmp_path, version):
    """The operator rebuilds them from its log."""
    shutil.unpack_archive(Path(__file__).with_name(f"caches-{version}.zip"), tmp_path)
    assert CacheFiles(tmp_path).load_state() is None


def test_stored_caches_of_format_version_5_load_and_continue(ledger, tmp_path):
    """They hold the fixture's state with a sealed query. Replace them only with a new version."""
    shutil.unpack_archive(Path(__file__).with_name("caches-5.zip"), tmp_path / "stored")
    ledger.state = CacheFiles(tmp_path / "stored").load_state()
    ledger.commit_entry(ledger.create_step("second"))
    ledger.run_step("second", progress=1.0)
    assert (ledger.spent[7], ledger.spent[599]) == (40, 0)
    assert len(ledger.get_job().steps) == 2
    assert ledger.find_participation(599).refusal.needed_rho_units == 60


def test_caches_load(ledger, tmp_path):
    state = CacheFiles(tmp_path).load_state()
    assert state.applied_hash == ledger.state.applied_hash
    assert state.jobs.get_job("job").steps == ledger.get_job().steps


@pytest.mark.parametrize(
    ("file_name", "change", "expected_message"),
    [
        (SNAPSHOT_FILE_NAME, lambda content: content[:-1], "checksum"),
        (SNAPSHOT_FILE_NAME, lambda content: content.replace(b"\n", b"9\n", 1), "version"),
        (ARCHIVE_FILE_NAME, lambda content: b"", "lacks 1 of its jobs"),
        (ARCHIVE_FILE_NAME, lambda content: content[::-1], "will be rebuilt"),
    ],
)
def test_unusable_cache_is_ignored(ledger, tmp_path, caplog, file_name, change, expected_message):
    ledger.state.jobs.archive.close()
    path = tmp_path / file_name
    path.write_bytes(change(path.read_bytes()))
    assert CacheFiles(tmp_path).load_state() is None
    assert expected_message in caplog.text


def test_damaged_archive_row_is_an_error_and_is_then_deleted(ledger, tmp_path):
    with sqlite3.connect(tmp_path / ARCHIVE_FILE_NAME) as connection:
        connection.execute("UPDATE blocks SET content = substr(content, 2)")
    files = CacheFiles(tmp_path)
    jobs = files.load_state().jobs
    with pytest.raises(ArchiveError):
        list(jobs.list_participations(7))
    with pytest.raises(ArchiveError, match="checksum"):
        jobs.archive.read_rows(ledger.get_job().submitted_index)
    files.remove_damaged_archive()
    assert CacheFiles(tmp_path).load_state() is None


def test_no_flipped_bit_changes_what_the_archive_returns(tmp_path):
    ledger, path = Ledger(), tmp_path / ARCHIVE_FILE_NAME
    table = ledger.state.jobs
    table.archive = JobArchive(path)
    ledger.enrol_residents(0, range(600, 2100))
    for rho_units, job_id in enumerate("abc", 1):
        ledger.submit_job(job_id, rho_units=rho_units)
        ledger.run_step(job_id, rho_units=rho_units, progress=1.0)

    def read_archive():
        histories = [list(table.list_participations(index)) for index in (7, 2099, 5000)]
        return histories, [table.get_job(job_id).steps for job_id in "abc"]

    expected, detected_count = read_archive(), 0
    table.archive.close()
    content = np.fromfile(path, np.uint8)
    for offset in np.flatnonzero(content):
        damaged = content.copy()
        damaged[offset] ^= 1
        damaged.tofile(path)
        try:
            with contextlib.closing(JobArchive(path, is_read_only=True)) as table.archive:
                assert read_archive() == expected, f"{offset=}"
        except DamagedArchiveError:
            detected_count += 1
    assert detected_count


def test_archive_that_cannot_be_written_because_of_its_schema_is_deleted(ledger, tmp_path):
    files = CacheFiles(tmp_path)
    rows = files.archive.read_rows(ledger.get_job().submitted_index)
    with sqlite3.connect(tmp_path / ARCHIVE_FILE_NAME) as connection:
        connection.execute("ALTER TABLE blocks RENAME submitted_index TO submitted_indey")
    with pytest.raises(DamagedArchiveError):
        files.archive.write_rows([rows])
    files.remove_damaged_archive()
    assert not (tmp_path / ARCHIVE_FILE_NAME).exists()


def test_start_removes_partial_files_and_the_cache_of_format_1(tmp_path):
    for name in (f".{SNAPSHOT_FILE_NAME}.0a.tmp", "state.cache", ".state.cache.0b.tmp"):
        (tmp_path / name).touch()
    CacheFiles(tmp_path).archive.close()
    assert list(tmp_path.iterdir()) == [tmp_path / ARCHIVE_FILE_NAME]


def kill_writer(path, content):
    with open_file_atomically(path):
        os.kill(os.getpid(), signal.SIGKILL)


def fail_writer(path, content):
    with open_file_atomically(path):
        raise OSError(28, "No space left on device")


@pytest.mark.parametrize(
    ("write_file", "expected_message"),
    [(kill_writer, "killed by signal 9"), (fail_writer, "No space left on device")],
)
def test_unfinished_write_is_logged_removed_and_repeated(
    ledger, tmp_path, monkeypatch, caplog, write_file, expected_message
):
    files = CacheFiles(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(caches, "_write_incrementally", write_file)
        wait_until(lambda: files.save_if_due(ledger.state, 0) or caplog.text)
    assert f"{tmp_path / SNAPSHOT_FILE_NAME}: {expected_message}" in caplog.text
    assert not list(tmp_path.glob("*.tmp"))
    assert CacheFiles(tmp_path).load_state(), "the earlier snapshot was lost"

    wait_until(lambda: files.save_if_due(ledger.state, 30_000) or files.snapshot_index)
    assert files.read_snapshot() == encode_snapshot(ledger.state)


def test_snapshot_is_written_whole_in_several_increments(ledger, tmp_path, monkeypatch):
    expected = encode_snapshot(ledger.state)
    monkeypatch.setattr(caches, "_SYNC_INTERVAL_BYTES", len(expected) // 3 + 1)
    (tmp_path / SNAPSHOT_FILE_NAME).unlink()
    files = CacheFiles(tmp_path)
    wait_until(lambda: files.save_if_due(ledger.state, 0) or files.snapshot_index)
    assert files.read_snapshot() == expected
