"""The outage limit, expected nodes, coverage, and jobs that would refuse most residents."""

import numpy as np
import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.cohorts import encode_indices
from choiceledger.ledger.entries import OutageLimits
from choiceledger.ledger.jobs.absences import is_small_consortium
from choiceledger.ledger.jobs.records import JobState
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.operator.http.documents.job_documents import create_status
from tests.ledger.harness import NODE_SIZE, Ledger

WEEK_MS = 7 * 24 * 3_600_000
ROWS = np.arange(4 * NODE_SIZE)


@pytest.fixture
def ledger():
    return Ledger(node_count=4)


def seal_without_last_node(ledger, offline_count=0):
    cohort = np.isin(ROWS, range(offline_count, 3 * NODE_SIZE))
    return ledger.apply_entry(ledger.create_seal(cohort=cohort, node_indices=[0, 1, 2]))


def set_limits(ledger, replaces, limits, excluded=(), researcher="lab"):
    nodes = encode_indices(np.array(excluded))
    entry = entries.OutageLimitsSet(
        "job", researcher, OutageLimits(replaces), OutageLimits(limits), nodes
    )
    return ledger.apply_entry(entry).error


def list_absent_nodes(ledger, node_indices, time_ms):
    ledger.commit_entry(entries.AbsentNodesListed(encode_indices(np.array(node_indices)), time_ms))


def test_seal_is_judged_by_the_outage_limit_at_its_opening(ledger):
    ledger.submit_job(outage_limits=OutageLimits(24))
    index = ledger.open_query().index
    assert set_limits(ledger, 24, 25) is None
    assert seal_without_last_node(ledger).message == "unreachable_count=300 exceeds maximum=288"
    assert not ledger.spent.any()
    ledger.commit_entry(entries.QueryAbandoned(index, ""))
    ledger.open_query()
    assert set_limits(ledger, 25, 0) is None
    ledger.restore_from_snapshot()
    assert seal_without_last_node(ledger).error is None


def test_change_of_limits_is_rejected_if_stale_foreign_or_fatal(ledger):
    ledger.submit_job(outage_limits=OutageLimits(10))
    assert set_limits(ledger, 20, 30) is ErrorCode.VERSION_CONFLICT
    assert set_limits(ledger, 10, 30, researcher="other") is ErrorCode.FORBIDDEN
    assert set_limits(ledger, 10, 30, excluded=[1, 2, 3]) is ErrorCode.TOO_FEW_RESIDENTS
    job = ledger.get_job()
    assert job.outage_limits == OutageLimits(10) and not job.excluded_nodes


def test_coverage_is_weighted_by_budget_and_each_resident_has_a_cause(ledger):
    ledger.submit_job()
    ledger.open_query(rho_units=40)
    seal_without_last_node(ledger, offline_count=60)
    ledger.commit_entry(ledger.create_step())
    ledger.run_step(rho_units=10, progress=1.0)
    status = create_status(ledger.get_job(), b"")
    shares = status.coverage.included, status.coverage.offline, status.coverage.unreachable
    assert status.participation == 1 and shares == pytest.approx((0.76, 0.04, 0.2))
    counts = [ledger.find_participation(row)[3:6] for row in (0, 60, 900)]
    assert counts == [(1, 0, 0), (0, 0, 0), (0, 0, 1)]


@pytest.mark.parametrize(("time_ms", "expected_share"), [(WEEK_MS, 0), (WEEK_MS + 1, 0.25)])
def test_node_is_not_expected_after_a_week_of_absence(ledger, time_ms, expected_share):
    list_absent_nodes(ledger, [2, 3], 0)
    list_absent_nodes(ledger, [3], 1000)
    list_absent_nodes(ledger, [2, 3], 2000)
    ledger.submit_job(time_ms=time_ms)
    list_absent_nodes(ledger, [], time_ms)
    ledger.run_step()
    job = ledger.get_job()
    assert job.context.resident_count == job.steps[0].eligible_count == 1200 * (1 - expected_share)
    assert create_status(job, b"").coverage.not_expected == expected_share


@pytest.mark.parametrize(("format_version", "error"), [(2, ErrorCode.INVALID), (3, None)])
def test_participation_floor_ignores_unreachable_residents_from_format_3(format_version, error):
    ledger = Ledger(node_count=4, format_version=format_version)
    ledger.submit_job(participation_percent=80)
    ledger.open_query()
    assert seal_without_last_node(ledger).error is error


def test_job_that_would_refuse_most_residents_needs_permission(ledger):
    ledger.state.consent["allowance"][:600] = 1
    assert ledger.submit_job("half", 30, allows_refusals=False).error is None
    ledger.grant_consent(600, allowance=1)
    assert "--allow-refusals" in ledger.submit_job("most", 30, allows_refusals=False).message
    ledger.open_query("half")
    job = ledger.get_job("half")
    assert job.state is JobState.FAILED and "--allow-refusals" in job.reason
    assert not ledger.spent.any()
    ledger.submit_job(allows_refusals=True)
    ledger.run_step()
    assert create_status(ledger.get_job(), b"").coverage.refused == 601 / 1200


@pytest.mark.parametrize(
    ("counts", "expected"),
    [([200] * 40, False), ([200] * 39, True), ([10_000] * 10 + [100] * 49, True)],
)
def test_small_consortium_has_few_nodes_or_few_residents_outside_the_largest(counts, expected):
    assert is_small_consortium(np.array(counts), len(counts)) == expected
