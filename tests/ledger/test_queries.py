import msgspec
import numpy as np
import pytest

from choiceledger.consensus.entries import Membership
from choiceledger.ledger import entries
from choiceledger.ledger.cohorts import encode_indices
from choiceledger.ledger.jobs.job_table import SEAL_GRACE_MS
from choiceledger.ledger.jobs.records import JobState
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.ledger.state import LedgerFormatError
from tests.ledger.harness import MEMBERS, Ledger


@pytest.fixture
def ledger():
    ledger = Ledger(node_count=4)
    ledger.submit_job()
    return ledger


def assert_rejected(ledger, entry, expected_code):
    spent, step_count = ledger.spent.copy(), len(ledger.get_job().steps)
    assert ledger.apply_entry(entry).error is expected_code
    assert (ledger.spent == spent).all()
    assert len(ledger.get_job().steps) == step_count


def test_trajectory_follows_step_rule(ledger):
    for gain in (5, -5, 5):
        ledger.run_step(gain=gain)
    assert [step.get_parameters() for step in ledger.get_job().steps] == [[1.0], [1.0], [2.0]]


def test_seal_charges_exactly_its_cohort(ledger):
    expected = np.zeros(1200, np.int64)
    for seed in range(3):
        cohort = np.random.default_rng(seed).random(1200) > 0.2
        ledger.open_query()
        ledger.commit_entry(ledger.create_seal(cohort=cohort))
        ledger.commit_entry(ledger.create_step())
        expected += 10 * cohort
    assert (ledger.spent == expected).all()


def test_seal_is_checked_against_eligibility_at_opening_index(ledger):
    ledger.revoke_consent(7)
    ledger.open_query()
    ledger.grant_consent(7)
    ledger.revoke_consent(8)
    assert_rejected(ledger, ledger.create_seal(cohort=np.ones(1200, bool)), ErrorCode.INVALID)
    ledger.commit_entry(ledger.create_seal())
    assert (ledger.spent[7], ledger.spent[8]) == (0, 10)


@pytest.mark.parametrize(("participation_percent", "minimum_size"), [(0, 500), (50, 600)])
def test_seal_needs_minimum_cohort(participation_percent, minimum_size):
    ledger = Ledger(node_count=4)
    ledger.submit_job(participation_percent=participation_percent)
    ledger.open_query()
    too_small = ledger.create_seal(cohort=np.arange(1200) < minimum_size - 1)
    assert_rejected(ledger, too_small, ErrorCode.INVALID)
    ledger.commit_entry(ledger.create_seal(cohort=np.arange(1200) < minimum_size))


def test_seal_needs_minimum_node_count(ledger):
    ledger.open_query(minimum_node_count=4)
    seal = ledger.create_seal(cohort=np.arange(1200) < 900, node_indices=[0, 1, 2])
    assert_rejected(ledger, seal, ErrorCode.INVALID)


def test_seal_cannot_include_resident_of_absent_node(ledger):
    ledger.open_query()
    seal = ledger.create_seal(cohort=np.arange(1200) < 901, node_indices=[0, 1, 2])
    assert_rejected(ledger, seal, ErrorCode.INVALID)


def test_seal_names_sessions_at_opening_index(ledger):
    ledger.open_query()
    earlier_digest = ledger.create_seal().session_digest
    ledger.start_session(0)
    ledger.commit_entry(ledger.create_seal())
    ledger.commit_entry(ledger.create_step())
    ledger.open_query()
    assert_rejected(ledger, ledger.create_seal(session_digest=earlier_digest), ErrorCode.INVALID)


def test_delayed_session_of_dead_process_is_rejected(ledger):
    delayed = ledger.create_session(0)
    live_index = ledger.start_session(0).index
    assert ledger.apply_statement(0, delayed).error is ErrorCode.STALE
    assert ledger.state.registry.sessions[0].index == live_index


def test_seal_later_than_timeout_is_rejected(ledger):
    ledger.open_query()
    late_ms = ledger.get_job().submission.timeout_ms + SEAL_GRACE_MS + 1
    assert_rejected(ledger, ledger.create_seal(time_ms=late_ms), ErrorCode.STALE)


def test_query_is_sealed_once_and_stepped_once(ledger):
    ledger.open_query()
    seal = ledger.create_seal()
    ledger.commit_entry(seal)
    assert_rejected(ledger, seal, ErrorCode.STALE)
    assert_rejected(ledger, entries.QueryAbandoned(seal.query_index, ""), ErrorCode.STALE)
    step = ledger.create_step()
    ledger.commit_entry(step)
    assert_rejected(ledger, step, ErrorCode.STALE)


def test_abandoned_query_charges_nothing_and_cannot_be_sealed(ledger):
    ledger.open_query()
    seal = ledger.create_seal()
    ledger.commit_entry(entries.QueryAbandoned(seal.query_index, "timeout"))
    assert_rejected(ledger, seal, ErrorCode.STALE)
    assert not ledger.spent.any()


@pytest.mark.parametrize(
    ("change", "code"),
    [
        ({"accepted_index": 0}, ErrorCode.INVALID),
        ({"sums": bytes(24)}, ErrorCode.CORRUPT),
        ({"sums": bytes(16)}, ErrorCode.CORRUPT),
    ],
)
def test_step_with_wrong_decision_or_check_words_is_rejected(ledger, change, code):
    ledger.open_query()
    ledger.commit_entry(ledger.create_seal())
    step = msgspec.structs.replace(ledger.create_step(), **change)
    assert_rejected(ledger, step, code)


def test_query_must_continue_trajectory_within_budget(ledger):
    ledger.run_step()
    assert ledger.open_query(incumbent=0.0).error is ErrorCode.INVALID
    assert ledger.open_query(rho_units=51).error is ErrorCode.INVALID
    assert ledger.open_query(step=1).error is ErrorCode.STALE


def test_query_cannot_understate_collusion_bound():
    ledger = Ledger(node_count=5)
    ledger.submit_job()
    assert ledger.open_query(collusion_bound=0).error is ErrorCode.STALE


def test_two_void_results_keep_charges_and_pause_job_until_next_step(ledger):
    for expected_state in (JobState.RUNNING, JobState.PAUSED):
        query_index = ledger.open_query().index
        ledger.commit_entry(ledger.create_seal())
        ledger.commit_entry(entries.QueryVoided(query_index, "the mask keys are lost"))
        assert ledger.get_job().state is expected_state
    assert (ledger.spent[0], ledger.get_job().steps) == (20, [])
    ledger.run_step()
    assert ledger.get_job().state is JobState.RUNNING


def test_new_epoch_ends_keys_sessions_and_queries(ledger):
    ledger.open_query()
    seal = ledger.create_seal()
    ledger.apply_entry(None, Membership(MEMBERS, 2, 1))
    assert_rejected(ledger, seal, ErrorCode.STALE)
    assert_rejected(ledger, entries.OperatorKeyPublished("north", 1, b"key"), ErrorCode.STALE)
    assert ledger.state.registry.sessions == {}
    assert ledger.start_session(0).error is ErrorCode.STALE


@pytest.mark.parametrize(("revoked_count", "is_accepted"), [(100, True), (101, False)])
def test_submission_needs_500_residents(revoked_count, is_accepted):
    ledger = Ledger()
    for resident_index in range(revoked_count):
        ledger.revoke_consent(resident_index)
    assert ledger.submit_job().error is (None if is_accepted else ErrorCode.TOO_FEW_RESIDENTS)
    assert bool(ledger.state.jobs.summaries) == is_accepted


def test_job_fails_when_too_few_residents_remain(ledger):
    for resident_index in range(701):
        ledger.revoke_consent(resident_index)
    ledger.open_query()
    assert ledger.get_job().state is JobState.FAILED
    assert "fewer than 500" in ledger.get_job().reason


def test_submission_is_idempotent(ledger):
    assert ledger.submit_job(seed=2).index == ledger.get_job().submitted_index
    assert ledger.get_job().submission.seed == 1
    assert ledger.submit_job(researcher="other").error is ErrorCode.FORBIDDEN


def test_unknown_column_is_named(ledger):
    outcome = ledger.submit_job("second", column_names=("COST", "speed"))
    assert outcome.error is ErrorCode.UNKNOWN_COLUMN
    assert "column 'speed':" in outcome.message


def test_retired_residents_and_those_of_node_without_column_are_ineligible(ledger):
    ledger.commit_entry(entries.CredentialRevoked("node-0", "administrator"))
    ledger.retire_residents(0)
    ledger.apply_statement(1, entries.DiariesImported(2, ("choice",)))
    ledger.open_query()
    assert np.flatnonzero(ledger.get_job().query.eligible).tolist() == list(range(600, 1200))
    assert ledger.start_session(0).error is ErrorCode.FORBIDDEN


def test_revoking_researcher_cancels_jobs(ledger):
    ledger.commit_entry(entries.CredentialRevoked("lab", "administrator"))
    assert ledger.get_job().state is JobState.CANCELLED
    assert ledger.submit_job("second", rho_units=1).error is ErrorCode.FORBIDDEN


def test_cached_state_continues_a_sealed_query(ledger):
    ledger.open_query()
    ledger.commit_entry(ledger.create_seal())
    ledger.restore_from_snapshot()
    ledger.commit_entry(ledger.create_step())
    ledger.run_step()
    assert (ledger.spent == 20).all()


def test_entry_of_later_release_stops_replay(ledger):
    with pytest.raises(LedgerFormatError, match="later release"):
        ledger.apply_entry(["EntryOfTheFuture", 1])


def test_only_a_search_query_has_late_nodes_and_only_within_its_quorum(ledger):
    def create_seal(*late_indices):
        late = encode_indices(np.array(late_indices))
        cohort = np.arange(1200) < 600
        return ledger.create_seal(cohort=cohort, node_indices=[0, 1], late_node_indices=late)

    ledger.state.jobs.limits = entries.JobLimits(search_quorum_percent=75)
    assert ledger.open_query(quorum_percent=75).error is ErrorCode.INVALID
    ledger.open_query()
    query = ledger.get_job().query
    assert_rejected(ledger, create_seal(2), ErrorCode.INVALID)
    ledger.commit_entry(entries.QueryAbandoned(query.index, ""))
    plan = msgspec.structs.replace(query.entry.plan, is_search=True)
    assert ledger.open_query(plan=plan, quorum_percent=74).error is ErrorCode.STALE
    ledger.open_query(plan=plan, quorum_percent=75)
    for late_indices in ([2, 3], [1], [4]):
        assert_rejected(ledger, create_seal(*late_indices), ErrorCode.INVALID)
    ledger.commit_entry(create_seal(2))
    ledger.commit_entry(ledger.create_step())
    assert ledger.get_job().steps[0].late_count == 300

    for _ in ("active", "archived"):
        participations = [ledger.find_participation(index) for index in (599, 600, 900)]
        assert [each[1:6] for each in participations] == [
            (10, None, 0, 0, 0),
            (0, None, 0, 1, 0),
            (0, None, 0, 0, 1),
        ]
        ledger.commit_entry(entries.JobCancelled("job", "lab", 0))


def void_query(ledger, rho_units):
    query_index = ledger.open_query(rho_units=rho_units).index
    ledger.commit_entry(ledger.create_seal())
    ledger.commit_entry(entries.QueryVoided(query_index, "the mask keys are lost"))


def continue_job(ledger, keeps_hold=False):
    limits = ledger.get_job().outage_limits
    change = entries.OutageLimitsSet("job", "lab", limits, limits, b"", keeps_hold=keeps_hold)
    ledger.commit_entry(change)


@pytest.mark.parametrize(("void_cost", "must_wait"), [(38, False), (39, True), (40, True)])
def test_job_waits_if_a_void_leaves_under_a_twentieth(ledger, void_cost, must_wait):
    ledger.run_step(rho_units=20)
    void_query(ledger, void_cost)
    continue_job(ledger, keeps_hold=True)
    assert (ledger.open_query(rho_units=1).error is ErrorCode.STALE) == must_wait
    continue_job(ledger)
    continue_job(ledger)
    assert ledger.get_job().remaining_rho_units == (40 if must_wait else 2)


def test_repeat_of_a_void_query_costs_what_most_residents_can_pay(ledger):
    void_query(ledger, 60)
    ledger.grant_consent(0, allowance=70)
    continue_job(ledger)
    assert ledger.state.jobs.get_reserved_rho_units(1) == 40
    assert ledger.open_query(rho_units=41).error is ErrorCode.INVALID
    ledger.run_step(rho_units=40, progress=1.0)
    assert (ledger.spent[:2].tolist(), list(ledger.get_job().refused)) == ([60, 100], [0])


def test_job_fails_if_nobody_can_pay_for_the_repeat():
    ledger = Ledger()
    ledger.submit_job(rho_units=100)
    void_query(ledger, 100)
    continue_job(ledger)
    assert ledger.get_job().state is JobState.FAILED
    assert "no allowance left" in ledger.get_job().reason
