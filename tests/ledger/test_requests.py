"""Copies of one request in the log have one outcome."""

from choiceledger.api.administration import LimitsChange
from choiceledger.api.jobs import OutageRequest
from choiceledger.ledger import entries
from choiceledger.ledger.outcomes import ErrorCode
from tests.ledger.harness import Ledger


def test_copy_of_a_rejected_submission_is_rejected_although_there_is_room():
    ledger = Ledger()
    ledger.state.jobs.limits = entries.JobLimits(1, 1, minimum_charge_rho_units=0)
    ledger.submit_job("first")
    assert ledger.submit_job(request_id="request").error is ErrorCode.TOO_MANY_JOBS
    ledger.commit_entry(entries.JobCancelled("first", "lab", 0))
    ledger.restore_from_snapshot()
    assert ledger.submit_job(request_id="request").error is ErrorCode.TOO_MANY_JOBS
    assert ledger.submit_job(request_id="another").error is None


def test_withdrawal_bars_only_its_callers_undecided_request():
    ledger = Ledger()
    index = ledger.submit_job("first", request_id="decided").index
    for caller, request_id in [("lab", "decided"), ("lab", "withdrawn"), ("other", "foreign")]:
        ledger.commit_entry(entries.RequestWithdrawn(caller, request_id))
    assert ledger.submit_job("first", request_id="decided").index == index
    assert ledger.submit_job("second", request_id="withdrawn").error is ErrorCode.STALE
    assert ledger.submit_job("third", request_id="foreign").error is None
    assert list(ledger.state.jobs.active) == ["first", "third"]


def test_outage_limits_reject_a_request_that_predates_their_last_change():
    ledger = Ledger()
    read_index, limits = ledger.submit_job().index, ledger.get_job().outage_limits
    ledger.commit_entry(entries.OutageLimitsSet("job", "lab", limits, limits, b""))
    entry = entries.OutageLimitsSet(
        "job", "lab", limits, entries.OutageLimits(60), b"", "", read_index
    )
    assert ledger.apply_entry(entry).error is ErrorCode.VERSION_CONFLICT


def test_request_that_lost_its_job_id_stays_undecided():
    ledger, request = Ledger(), {"researcher": "other", "request_id": "request"}
    ledger.submit_job("job", 20)
    assert ledger.submit_job("job", 20, **request).error is ErrorCode.FORBIDDEN
    outcome = ledger.submit_job("job@other", 20, **request)
    assert outcome.error is None
    assert ledger.submit_job("job", 20, **request) == outcome


def test_bodies_of_limit_changes_have_only_the_fields_of_the_earlier_release():
    assert LimitsChange.__struct_fields__ == ("replaces", "limits")
    assert OutageRequest.__struct_fields__ == (
        "outage_limit_percent",
        "outage_tolerance_percent",
        "exclude_missing_nodes",
    )
