"""A job with a cap, through the leader and its planner."""

import pytest
from msgspec.structs import replace

from choiceledger.ledger import entries
from choiceledger.tasks.registry import decode_task, encode_task
from tests.deterministic import fixtures
from tests.deterministic.actions import start_system, wait_until_finished

STEP_COUNT = 4


@pytest.mark.parametrize("is_pipelined", [False, True])
@pytest.mark.parametrize("has_free_allowance", [False, True])
def test_job_finishes_whether_or_not_it_gets_its_next_instalment(is_pipelined, has_free_allowance):
    system = start_system()
    submission = system.create_job(STEP_COUNT)
    if is_pipelined:
        task = replace(decode_task(submission.task), model_text=fixtures.PIPELINED_MODEL)
        submission = replace(submission, task=encode_task(task))
    # Three and a half of the scripted planner's queries.
    instalment = submission.rho_units // 2
    system.commit_command(replace(submission, instalment_rho_units=instalment))
    job = system.get_job(submission.job_id)
    if not has_free_allowance:
        system.commit_command(entries.QuotaSet(submission.institution, 0.0, 0, "administrator", 0))
    wait_until_finished(system, job)
    query_rho_units = job.steps[0].spent_rho_units
    assert job.spent_rho_units == (
        STEP_COUNT * query_rho_units if has_free_allowance else instalment
    )
    assert len({step.eligible_count for step in job.steps}) == 1
