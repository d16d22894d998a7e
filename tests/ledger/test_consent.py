import pickle

import msgspec
import numpy as np
import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.outcomes import ErrorCode
from tests.ledger.harness import ALLOWANCE, NODE_SIZE, RULE, Ledger, get_key


@pytest.fixture
def ledger():
    ledger = Ledger()
    ledger.submit_job()
    return ledger


def list_ineligible(ledger, **query_fields):
    ledger.open_query(**query_fields)
    return np.flatnonzero(~ledger.get_job().query.eligible).tolist()


def test_revocation_excludes_resident_from_next_query(ledger):
    ledger.revoke_consent(7)
    assert list_ineligible(ledger) == [7]


def test_repeated_revocation_reports_original_index_and_keeps_later_grant(ledger):
    first = ledger.revoke_consent(7, "request")
    ledger.grant_consent(7)
    assert ledger.revoke_consent(7, "request").index == first.index
    assert list_ineligible(ledger) == []


def test_delayed_grant_cannot_undo_revocation(ledger):
    ledger.revoke_consent(7)
    assert ledger.grant_consent(7, version=1).error is ErrorCode.VERSION_CONFLICT
    assert list_ineligible(ledger) == [7]


def test_grant_for_another_ledger_cannot_undo_revocation(ledger):
    ledger.revoke_consent(7)
    version = int(ledger.state.consent["version"][7])
    message = msgspec.json.encode(entries.Grant("request", "00" * 32, version, RULE))
    outcome = ledger.apply_entry(entries.ResidentSigned(get_key(7), message, b"", ALLOWANCE))
    assert outcome.error is ErrorCode.FORBIDDEN
    assert list_ineligible(ledger) == [7]


def test_regrant_keeps_spending(ledger):
    ledger.run_step()
    ledger.revoke_consent(7)
    ledger.grant_consent(7)
    assert ledger.spent[7] == 10


@pytest.mark.parametrize(
    "change", [{}, {"key_offset": 10_000}, {"id_prefix": "other"}], ids=["retry", "keys", "ids"]
)
def test_reenrolment_leaves_rows_unchanged(ledger, change):
    ledger.run_step()
    ledger.revoke_consent(7)
    assert ledger.enrol_residents(0, range(NODE_SIZE), **change).error is None
    assert ledger.spent.tolist() == [10] * (2 * NODE_SIZE)
    assert list_ineligible(ledger) == [7]


def test_revoking_unknown_key_leaves_tombstone(ledger):
    ledger.revoke_consent(600)
    ledger.enrol_residents(0, [600, 601])
    assert list_ineligible(ledger) == [600]


@pytest.mark.parametrize(
    ("rule_fields", "is_eligible"),
    [
        ({"purposes": ("health",)}, False),
        ({"purposes": ("health", "PLANNING")}, True),
        ({"institutions": ("other",)}, False),
        ({"institutions": ("transit",)}, True),
        ({"columns": ("choice",)}, False),
        ({"columns": ("choice", "Cost")}, True),
        ({"expires_at_ms": 1000}, False),
        ({"expires_at_ms": 1001}, True),
    ],
)
def test_rule_decides_eligibility(ledger, rule_fields, is_eligible):
    ledger.grant_consent(7, **rule_fields)
    assert list_ineligible(ledger, time_ms=1000) == ([] if is_eligible else [7])
    assert not ledger.get_job().refused


def test_expiry_is_evaluated_per_query_and_never_stored(ledger):
    ledger.grant_consent(7, expires_at_ms=1000)
    assert list_ineligible(ledger, time_ms=10**15) == [7]
    ledger.commit_entry(entries.QueryAbandoned(ledger.get_job().query.index, "timeout"))
    assert list_ineligible(ledger, time_ms=500) == []


def test_exhausted_resident_is_refused_once_and_never_overcharged(ledger):
    ledger.grant_consent(7, allowance=25)
    for _ in range(4):
        ledger.run_step()
    job = ledger.get_job()
    assert (ledger.spent[7], ledger.spent[8]) == (20, 40)
    assert job.find_refusal(7) == job.steps[2].opened_index
    assert list(job.refused) == [7]
    assert [step.cohort_size for step in job.steps] == [600, 600, 599, 599]


def test_concurrent_jobs_neither_overspend_nor_starve(ledger):
    for resident_index in range(50):
        ledger.grant_consent(resident_index, allowance=75)
    assert ledger.submit_job("second", rho_units=40).error is None
    for _ in range(4):
        ledger.run_step("second")
    for _ in range(6):
        ledger.run_step("job")
    assert (ledger.get_job().get_charge(7), ledger.get_job("second").get_charge(7)) == (60, 10)
    assert (ledger.spent[7], ledger.spent[50]) == (70, ALLOWANCE)
    assert (len(ledger.get_job().refused), len(ledger.get_job("second").refused)) == (0, 50)


def test_lowered_allowance_bounds_queries_of_two_open_jobs(ledger):
    ledger.submit_job("second", rho_units=40)
    ledger.grant_consent(7, allowance=15)
    for job_id in ("job", "second"):
        ledger.open_query(job_id)
    for job_id in ("job", "second"):
        ledger.commit_entry(ledger.create_seal(job_id))
    assert ledger.spent[7] == 10


def test_end_of_job_releases_reservations(ledger):
    assert ledger.submit_job("second").error is ErrorCode.TOO_FEW_RESIDENTS
    ledger.run_step(progress=1.0)
    assert ledger.submit_job("second", rho_units=ALLOWANCE - 10).error is None


def test_replaced_rules_are_not_kept(ledger):
    def measure_table():
        return len(pickle.dumps(ledger.state.consent))

    initial_size = measure_table()
    for index in range(200):
        ledger.grant_consent(7, purposes=(f"{index:0200}",))
    assert measure_table() < initial_size + 1000
    ledger.grant_consent(8, purposes=("planning", "other"))
    ledger.grant_consent(9, purposes=("other",))
    assert ledger.state.consent.get_rule(7).purposes == (f"{199:0200}",)
    assert list_ineligible(ledger) == [7, 9]


def test_forecasts_for_many_column_sets_are_not_kept(ledger):
    registry = ledger.state.registry
    initial_size = len(pickle.dumps(registry))
    for index in range(2000):
        registry.get_usable_nodes((str(index),))
    assert len(pickle.dumps(registry)) < initial_size + 5000
