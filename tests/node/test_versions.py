"""A node keeps the store that a job reads, until the job ends or the file is lost."""

import os
import shutil
from unittest.mock import Mock

import numpy as np
import pytest

from choiceledger.estimation.task import FitTask
from choiceledger.importer.erasure import erase_diary
from choiceledger.ledger import entries
from choiceledger.node.store import versions
from choiceledger.node.store.store_file import HEADER_SIZE, StoreFile
from choiceledger.node.store.versions import list_retained_stores
from choiceledger.queries.records import QueryPlan
from choiceledger.tasks.registry import encode_task
from choiceledger.transport.files import DirectoryLockedError, lock_directory
from tests.node.consortium import Consortium
from tests.node.hosts import Host
from tests.node.modelled_hosts import ModelledHosts


class RunningJob:
    """One node, and a job whose first query stays open."""

    def __init__(self, hosts):
        self.hosts, self.consortium = hosts, hosts.consortium
        self.name = hosts.found_node(500)
        self.first_weeks = dict(hosts.weeks)
        self.resident_id = hosts.resident_ids[self.name][0]
        submission = entries.JobSubmitted(
            "job",
            "lab",
            "",
            "",
            "planning",
            encode_task(FitTask("")),
            ("b",),
            ("week",),
            1.0,
            1e-7,
            10**6,
            1,
            0,
        )
        plan = QueryPlan(np.zeros(1, "<f4").tobytes(), 1, (), 0.0, b"", 1, 1.0, 10**6)
        self.consortium.propose(submission)
        self.version_index = self.consortium.propose(entries.QueryOpened("job", 1, plan, 1, 0, 0))
        self.job = self.consortium.state.jobs.active["job"]
        assert self.job.queries

    @property
    def directory(self):
        return self.hosts.directory / self.name

    def add_week(self):
        self.hosts.add_week(self.name)
        self.consortium.run_rounds(2)

    def read_diaries(self):
        self.consortium.run_rounds(3)
        return self.consortium.read_used_diaries(self.name, version_index=self.version_index)

    def count_stored_trips(self):
        """Count the values on disk in each retained store, whatever its manifest says."""
        return [
            int(np.isfinite(np.concatenate(read_all_values(store))).sum())
            for store in list_retained_stores(self.directory).values()
        ]


def read_all_values(store):
    file = StoreFile(store.path)
    manifest = file.read_manifest()
    index = [column.name for column in manifest.columns].index("week")
    return [file.read_column([group], index) for group in manifest.row_groups]


@pytest.fixture
def running(tmp_path, monkeypatch):
    return RunningJob(ModelledHosts(tmp_path, Consortium(monkeypatch)))


def test_job_reads_its_store_through_imports_and_a_restart_and_then_frees_it(running):
    [store] = list_retained_stores(running.directory).values()
    assert store.path.samefile(Host(running.directory).store.path)
    running.add_week()
    running.consortium.stop_node(running.name)
    running.add_week()
    running.hosts.start_node(running.name)
    running.add_week()
    assert running.read_diaries() == running.first_weeks
    assert running.consortium.read_used_diaries(running.name) == running.hosts.weeks
    assert running.count_stored_trips() == [500, 2000]
    running.consortium.propose(entries.JobCancelled("job", "lab", 0))
    running.consortium.run_rounds(62)
    assert running.count_stored_trips() == [2000]


@pytest.mark.parametrize("is_running", [False, True])
def test_erasure_reaches_the_retained_store_before_the_command_returns(running, is_running):
    running.add_week()
    if not is_running:
        running.consortium.stop_node(running.name)
    erase_diary(running.directory, running.resident_id)
    assert running.count_stored_trips() == [499, 998]
    if not is_running:
        running.consortium.start_node(running.name, running.directory)
    del running.first_weeks[running.resident_id]
    assert running.read_diaries() == running.first_weeks


def test_erasure_waits_for_a_node_that_holds_the_lock(running, monkeypatch):
    running.add_week()
    lock = lock_directory(Host(running.directory).store.path.parent)
    with pytest.raises(DirectoryLockedError):
        versions.erase_retained_diaries(running.directory, {running.resident_id})
    monkeypatch.setattr(versions.time, "sleep", lambda _: lock.release())
    versions.erase_retained_diaries(running.directory, {running.resident_id}, timeout_seconds=600)
    assert running.count_stored_trips() == [499, 998]


def test_node_erases_a_retained_store_that_returns_from_a_backup(running, tmp_path):
    running.add_week()
    store = next(iter(list_retained_stores(running.directory).values()))
    backup_path = shutil.copy(store.path, tmp_path / "backup")
    erase_diary(running.directory, running.resident_id)
    running.consortium.run_rounds(3)
    running.consortium.stop_node(running.name)
    shutil.copy(backup_path, store.path)
    running.consortium.start_node(running.name, running.directory)
    assert running.resident_id not in running.read_diaries()
    assert running.count_stored_trips() == [499, 998]


@pytest.mark.parametrize("fault", ["deleted", "damaged", "overwritten", "no hard links"])
def test_lost_store_is_reported_before_the_node_answers_again(running, fault, monkeypatch):
    running.consortium.stop_node(running.name)
    [store] = list_retained_stores(running.directory).values()
    running.hosts.add_week(running.name)
    if fault == "damaged":
        content = bytearray(store.path.read_bytes())
        content[HEADER_SIZE] ^= 1
        store.path.write_bytes(content)
    elif fault == "overwritten":
        shutil.copy(Host(running.directory).store.path, store.path)
    else:
        store.path.unlink()
    if fault == "no hard links":
        monkeypatch.setattr(os, "link", Mock(side_effect=PermissionError))
    running.consortium.start_node(running.name, running.directory)
    assert running.read_diaries() == running.hosts.weeks
    assert not running.job.queries
    assert not store.path.exists()


def test_renamed_node_keeps_the_stores_of_its_earlier_name_until_its_residents_arrive(running):
    running.add_week()
    earlier_name, consortium = running.name, running.consortium
    running.job.spent_rho_units = 1  # As after a paid query, the job keeps its version.
    name = running.hosts.create_name(running.hosts.close_node(earlier_name))
    running.directory.rename(running.hosts.directory / name)
    running.name = name
    running.hosts.start_node(name)
    consortium.revoke_node(earlier_name)
    consortium.run_rounds()
    assert running.read_diaries() == running.first_weeks
    assert running.job.population.diary_version
