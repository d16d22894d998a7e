"""With millions of residents, a flush applies one entry of a job and proposes for one job."""

import pytest

from choiceledger.operator import local_ledger
from choiceledger.operator.queries import coordinator
from tests.deterministic.actions import start_system, wait_until_finished
from tests.deterministic.system_run import run_system_seed


@pytest.fixture(autouse=True)
def lower_flush_limit(monkeypatch):
    for module in local_ledger, coordinator:
        monkeypatch.setattr(module, "MAX_FLUSH_ROW_COUNT", 1)


def test_concurrent_jobs_advance_evenly_by_one_entry_per_flush(monkeypatch):
    flush, scan_counts = local_ledger.LocalLedger.flush, set()

    def count_scans(ledger, send):
        state, row_count = ledger.state, ledger.state.scanned_row_count
        flush(ledger, send)
        scan_counts.add((state.scanned_row_count - row_count) // len(state.consent))

    system = start_system()
    monkeypatch.setattr(local_ledger.LocalLedger, "flush", count_scans)
    submissions = [system.create_job(20, is_pipelined=True) for _ in range(3)]
    for submission in submissions:
        system.commit_command(submission)
    jobs = [system.get_job(each.job_id) for each in submissions]
    wait_until_finished(system, jobs[0])
    assert min(len(job.steps) for job in jobs) >= 10
    for job in jobs:
        wait_until_finished(system, job)
    assert scan_counts == {0, 1}


@pytest.mark.parametrize("seed", range(3))
def test_promises_hold_under_faults(seed):
    run_system_seed(3, seed)
