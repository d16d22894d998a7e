"""A lost worker costs time, and nothing else."""

import pytest

from choiceledger.ledger import entries
from choiceledger.operator.workers.messages import WorkerKind
from tests.deterministic.actions import RESIDENT_ID, start_system, submit_job, wait_until_finished
from tests.deterministic.system_run import check_progress


@pytest.mark.parametrize("kind", WorkerKind)
@pytest.mark.parametrize("is_frozen", [False, True], ids=["killed", "frozen"])
def test_job_finishes_after_every_operator_loses_its_worker(kind, is_frozen):
    system = start_system()
    job, term = submit_job(system, step_count=8), system.find_leader().replica.term
    system.wait_until(lambda: len(job.steps) == 3, "third step")
    workers = [operator.workers[kind] for operator in system.members]
    for worker in workers:
        if is_frozen:
            worker.is_frozen = True
        else:
            worker.kill_process()
    wait_until_finished(system, job)
    # The job needs no share from the leader, whose worker gets its first task a retry later.
    system.run_for(500)
    assert [worker.start_count for worker in workers] == [2, 2, 2]
    assert len(system.list_entries(entries.QueryOpened)) == 8
    assert system.find_leader().replica.term == term
    check_progress(system)


def test_revocation_commits_while_the_planners_are_busy():
    system = start_system()
    for operator in system.members:
        operator.workers[WorkerKind.PLANNER].is_frozen = True
    job, start_ms = submit_job(system), system.scheduler.now_ms
    system.commit_command(system.create_revocation(RESIDENT_ID))
    assert system.scheduler.now_ms - start_ms < 150
    assert not job.steps
