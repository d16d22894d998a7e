"""Refusals, the minimum charge, samples and forecasts."""

import numpy as np
import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import Refusal
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.ledger.residents.consent import DataUse
from tests.ledger.harness import ALLOWANCE, NODE_SIZE, Ledger

USE = DataUse("planning", "transit", ("cost",))


def run_step_without(ledger, absent_index, rho_units):
    ledger.open_query(rho_units=rho_units)
    cohort = ledger.get_job().query.eligible.copy()
    cohort[absent_index] = False
    ledger.commit_entry(ledger.create_seal(cohort=cohort))
    ledger.commit_entry(ledger.create_step())


@pytest.mark.parametrize("is_lowered_after_submission", [False, True])
def test_resident_who_cannot_fund_whole_job_is_never_charged(is_lowered_after_submission):
    ledger = Ledger()
    if is_lowered_after_submission:
        ledger.submit_job()
    ledger.grant_consent(7, allowance=59)
    ledger.grant_consent(8, allowance=60)
    ledger.submit_job()
    for _ in range(6):
        ledger.run_step()
        assert ledger.state.jobs.get_reserved_rho_units(7) == 0
    assert (ledger.spent[7], ledger.spent[8]) == (0, 60)
    assert ledger.find_participation(7).refusal == Refusal(
        ledger.get_job().steps[0].opened_index, 60
    )
    assert list(ledger.get_job().refused) == [7]


def test_lowered_allowance_refuses_at_the_query_that_would_exceed_it():
    ledger = Ledger()
    ledger.submit_job()
    ledger.run_step()
    ledger.grant_consent(7, allowance=25)
    for rho_units in (10, 10, 5):
        ledger.run_step(rho_units=rho_units)
    assert ledger.spent[7] == 20
    assert ledger.find_participation(7).refusal == Refusal(
        ledger.get_job().steps[2].opened_index, 40
    )


def test_resident_who_consents_during_a_job_must_fund_the_rest_of_it_in_format_3():
    ledger = Ledger(format_version=3)
    for resident_index in (7, 8):
        ledger.revoke_consent(resident_index)
    ledger.submit_job()
    ledger.run_step()
    ledger.grant_consent(7, allowance=49)
    ledger.grant_consent(8, allowance=50)
    ledger.run_step()
    assert (ledger.spent[7], ledger.spent[8]) == (0, 10)
    assert ledger.find_participation(7).refusal.needed_rho_units == 50


def test_missed_query_releases_its_reservation_at_the_seal():
    ledger = Ledger()
    ledger.submit_job()
    run_step_without(ledger, 7, rho_units=10)
    assert ledger.state.jobs.get_reserved_rho_units(7) == 50


def test_job_below_minimum_charge_is_rejected():
    ledger = Ledger(minimum_charge=25)
    assert ledger.submit_job(rho_units=24).error is ErrorCode.BELOW_MINIMUM_CHARGE
    assert ledger.submit_job(rho_units=25).error is None


def test_cancelling_after_one_cheap_query_costs_the_minimum_charge():
    ledger = Ledger(minimum_charge=25)
    ledger.submit_job()
    run_step_without(ledger, 7, rho_units=1)
    ledger.commit_entry(entries.JobCancelled("job", "lab", 0))
    assert (ledger.spent[7], ledger.spent[8]) == (0, 25)
    assert ledger.get_job().charged_rho_units == 25


def test_minimum_charge_pays_for_each_residents_later_queries():
    ledger = Ledger(minimum_charge=25)
    ledger.submit_job(rho_units=ALLOWANCE)
    run_step_without(ledger, 7, rho_units=10)
    charges = []
    for rho_units in (10, 10, 70):
        ledger.run_step(rho_units=rho_units)
        charges.append((ledger.spent[7], ledger.spent[8]))
    assert charges == [(25, 25), (25, 30), (90, ALLOWANCE)]
    assert not ledger.get_job().refused


def test_allowance_lowered_below_a_prepayment_refuses():
    ledger = Ledger(minimum_charge=25)
    ledger.submit_job()
    ledger.run_step(rho_units=1)
    ledger.grant_consent(7, allowance=0)
    ledger.run_step(rho_units=1)
    assert list(ledger.get_job().refused) == [7]


def test_each_sample_pays_only_for_its_own_job():
    ledger = Ledger(node_count=4)
    for sample, rho_units in (("estimation", 90), ("holdout", 80)):
        ledger.submit_job(sample, rho_units, sample=sample)
    for sample, rho_units in (("holdout", 80), ("estimation", 90)):
        ledger.run_step(sample, rho_units)
        assert not ledger.get_job(sample).refused
    assert (ledger.spent == np.where(ledger.state.consent.compute_holdout(), 80, 90)).all()


def test_samples_are_halves_that_enrolment_and_consent_do_not_change():
    ledger = Ledger(node_count=4)
    expected = ledger.state.consent.compute_holdout()
    ledger.enrol_residents(0, range(1200, 20_000))
    ledger.revoke_consent(7)
    ledger.grant_consent(7)
    ledger.restore_from_snapshot()
    is_held_out = ledger.state.consent.compute_holdout()
    assert (is_held_out[:1200] == expected).all()
    assert is_held_out.mean() == pytest.approx(0.5, abs=4 * 0.5 / 20_000**0.5)


def test_sample_needs_500_residents_and_is_part_of_a_jobs_identity():
    ledger = Ledger()
    assert "500 residents of the holdout sample" in ledger.submit_job(sample="holdout").message
    ledger.submit_job()
    assert ledger.submit_job(sample="holdout").error is ErrorCode.FORBIDDEN


def test_forecast_says_why_residents_are_unavailable():
    ledger = Ledger(node_count=5)
    ledger.commit_entry(entries.CredentialRevoked("node-4", "administrator"))
    ledger.retire_residents(4)
    ledger.apply_statement(3, entries.DiariesImported(2, ("choice",)))
    ledger.revoke_consent(3 * NODE_SIZE)
    ledger.grant_consent(1, allowance=29)
    ledger.grant_consent(2, allowance=89)
    ledger.submit_job()
    forecast = ledger.state.jobs.forecast_cohort(USE, 30, 0, np.arange(5) < 2)
    assert (forecast.consenting_count, forecast.funded_count) == (900, 899)
    assert (forecast.reserved_count, forecast.unreachable_count) == (1, NODE_SIZE)
    assert forecast.missing_column_count == ledger.get_job().missing_column_count == NODE_SIZE - 1
    assert forecast.remaining_rho_units[:3].tolist() == [40, 29, 29]


def test_noise_inflation_follows_ready_and_retired_nodes():
    ledger = Ledger(node_count=5)
    forecast_cohort = ledger.state.jobs.forecast_cohort
    assert forecast_cohort(USE, 1, 0).noise_inflation == 5 / 4
    assert forecast_cohort(USE, 1, 0, np.arange(5) < 3).noise_inflation == 3 / 2
    for _ in range(2):
        ledger.commit_entry(entries.CredentialRevoked("node-4", "administrator"))
    assert ledger.state.registry.counted_node_count == 4
    assert forecast_cohort(USE, 1, 0).noise_inflation == 1
