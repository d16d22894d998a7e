"""An auditor follows each member of a search through the recorded queries."""

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.catalogs import convert_to_diaries
from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.tasks.search import session
from choiceledger.tasks.search.audit import MemberAudit
from choiceledger.tasks.search.record import SearchTask
from tests.search.panels import create_catalog, generate_trips


def audit_search(seed):
    task = SearchTask({"a": create_catalog(generate_trips()).format_text()}).resolve(None)
    job, audit = run_job(task, convert_to_diaries(generate_trips()), 3.0, seed), MemberAudit(seed)
    for number, step in enumerate(job.steps, 1):
        audit.check_step(
            step.plan, np.rint(QUANTIZED_NORM * step.sums).astype(int).tolist(), number
        )
    audit.check_result(task, job.estimate)
    return audit


@pytest.mark.parametrize("seed", range(2))
def test_honest_search_has_no_deviation(seed):
    audit = audit_search(seed)
    assert audit.decision_count >= 32 and audit.deviation_count == 0


def test_leader_that_accepts_every_move_is_found(monkeypatch):
    """The audit has imported the rule already, so only the planner's is replaced."""
    monkeypatch.setattr(
        session, "decide_member_moves", lambda _, indices, *__: [True] * len(indices)
    )
    assert audit_search(0).deviation_count > 0
