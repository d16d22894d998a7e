"""A job whose last query took all of its budget, as that of an analysis does."""

import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from tests.deterministic import fixtures
from tests.deterministic.actions import (
    force_recovery,
    restore_majority,
    start_system,
    submit_table,
    wait_for_seal_without_shares,
    wait_until_finished,
)


@pytest.mark.parametrize("cause", ["lost key", "backup"])
def test_void_last_query_is_repeated_once_the_researcher_agrees(monkeypatch, cause):
    monkeypatch.setattr(fixtures, "_SPARE_QUERY_COUNT", 0)
    system = start_system()
    job = submit_table(system)
    budget = job.submission.rho_units
    void_index = wait_for_seal_without_shares(system, job).index
    if cause == "backup":
        restore_majority(system, keeps_keys=True)
    else:
        system.crash(system.members)
        system.members[0].key = None
        force_recovery(system, system.members[:2])
    system.wait_until(lambda: "raises the job's epsilon" in job.reason, "pause")
    system.run_for(60_000)
    assert (job.state, job.spent_rho_units) == (JobState.PAUSED, budget)
    assert f"job continue {job.job_id}" in job.reason
    assert ("restored from a backup" in job.reason) == (cause == "backup")

    limits = job.outage_limits
    system.commit_command(entries.OutageLimitsSet(job.job_id, "researcher", limits, limits, b""))
    wait_until_finished(system, job)
    assert job.steps[0].opened_index > void_index
    assert job.spent_rho_units == 2 * budget
