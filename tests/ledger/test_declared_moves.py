"""Declared moves, retirements, and the diary version that each job reads."""

import numpy as np
import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.cohorts import encode_indices
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.operator.http.documents.job_coverage import (
    create_coverage,
    list_coverage_warnings,
)
from choiceledger.operator.http.routes.move_routes import list_revoked_nodes
from tests.ledger.harness import CERTIFICATES, NODE_SIZE, Ledger, get_key

COLUMN_NAMES = ("choice", "cost")
NEW_INDEX = 4


def revoke_first_node(ledger):
    ledger.commit_entry(entries.CredentialRevoked("node-0", "administrator"))


def start_new_node(ledger, import_counter=1):
    ledger.commit_entry(entries.NodeRegistered(CERTIFICATES[NEW_INDEX]))
    ledger.apply_statement(NEW_INDEX, entries.DiariesImported(import_counter, COLUMN_NAMES))
    ledger.start_session(NEW_INDEX)


def accept_move(ledger, move_index, count=NODE_SIZE, node_index=NEW_INDEX, import_counter=1):
    statement = entries.MoveAccepted(move_index, 0, import_counter, count)
    return ledger.apply_statement(node_index, statement).error


def list_retained_counters(ledger, node_index):
    ledger.restore_from_snapshot()
    node = ledger.state.registry.nodes[node_index]
    return {
        x.job_id: x.import_counter for x in ledger.state.diary_versions.list_retained_versions(node)
    }


def run_next_step(ledger, job_id="job"):
    ledger.restore_from_snapshot()
    ledger.run_step(job_id)
    step = ledger.get_job(job_id).steps[-1]
    return step.eligible_count, step.changed_count


@pytest.fixture
def ledger():
    return Ledger(node_count=4)


@pytest.fixture
def running(ledger):
    ledger.submit_job()
    ledger.run_step()
    return ledger


def test_charges_revocations_and_erasures_follow_the_residents(ledger):
    ledger.submit_job("first")
    ledger.run_step("first", progress=1.0)
    ledger.revoke_consent(7)
    ledger.apply_statement(0, entries.DiariesErased(("r8",)))
    revoke_first_node(ledger)
    move_index = ledger.declare_move(0, NEW_INDEX).index
    ledger.restore_from_snapshot()
    start_new_node(ledger)
    assert accept_move(ledger, move_index, NODE_SIZE - 1) is None
    ledger.submit_job("second")
    assert run_next_step(ledger, "second") == (1198, 0)
    assert ledger.spent[[0, 7, 8, NODE_SIZE]].tolist() == [20, 10, 10, 20]


def test_only_the_target_accepts_a_move_and_only_as_a_whole(ledger):
    assert ledger.declare_move(0, NEW_INDEX).error is ErrorCode.FORBIDDEN
    revoke_first_node(ledger)
    assert ledger.declare_move(0, NEW_INDEX, [NODE_SIZE]).error is ErrorCode.STALE
    move_index = ledger.declare_move(0, NEW_INDEX, range(100)).index
    start_new_node(ledger)
    assert accept_move(ledger, move_index, 100, node_index=1) is ErrorCode.STALE
    assert accept_move(ledger, move_index, 99) is ErrorCode.STALE
    assert accept_move(ledger, move_index, 100, import_counter=0) is ErrorCode.STALE
    assert accept_move(ledger, 0, NODE_SIZE, node_index=1) is ErrorCode.STALE
    assert accept_move(ledger, move_index, 100) is None
    assert accept_move(ledger, move_index, 100) is ErrorCode.STALE
    assert list(ledger.state.consent.get_roster(NEW_INDEX).values()) == list(range(100))


def test_later_declaration_replaces_an_earlier_one(ledger):
    revoke_first_node(ledger)
    first_index = ledger.declare_move(0, 1).index
    second_index = ledger.declare_move(0, 2, range(100)).index
    assert accept_move(ledger, first_index, NODE_SIZE, node_index=1) is ErrorCode.STALE
    assert accept_move(ledger, first_index, NODE_SIZE - 100, node_index=1) is None
    ledger.commit_entry(entries.CredentialRevoked("node-2", "administrator"))
    assert second_index not in ledger.state.registry.declared_moves
    assert ledger.declare_move(0, 2).error is ErrorCode.FORBIDDEN


def test_move_to_a_node_with_other_people_of_the_same_identifiers_is_refused(ledger):
    ledger.enrol_residents(1, [0], key_offset=5000)
    revoke_first_node(ledger)
    assert "such as 'r0'" in ledger.declare_move(0, 1).message
    assert accept_move(ledger, 0, node_index=1) is ErrorCode.FORBIDDEN


@pytest.mark.parametrize("is_declared", [False, True])
def test_resident_whom_the_target_has_erased_counts_as_erased_until_a_move(ledger, is_declared):
    revoke_first_node(ledger)
    move_index = ledger.declare_move(0, NEW_INDEX).index if is_declared else 0
    start_new_node(ledger)
    ledger.apply_statement(NEW_INDEX, entries.CopiesErased((get_key(2),)))
    assert accept_move(ledger, move_index, NODE_SIZE - 1) is None
    ledger.submit_job()
    assert run_next_step(ledger) == (1199, 0)
    assert create_coverage(ledger.get_job()).erased == 1 / 1200
    assert ledger.state.registry.is_diary_erased(2) and not list_revoked_nodes(ledger.state)
    assert accept_move(ledger, 0, 1, node_index=1) is ErrorCode.STALE
    assert accept_move(ledger, ledger.declare_move(0, 1, [2]).index, 1, node_index=1) is None
    assert not ledger.state.registry.is_diary_erased(2)


def test_one_retired_resident_is_reported_without_a_warning(ledger):
    revoke_first_node(ledger)
    ledger.retire_residents(0, [0])
    move_index = ledger.declare_move(0, 1, range(1, NODE_SIZE)).index
    assert accept_move(ledger, move_index, NODE_SIZE - 1, node_index=1) is None
    ledger.submit_job()
    ledger.run_step()
    coverage = create_coverage(ledger.get_job())
    assert (coverage.retired, list_coverage_warnings(ledger.get_job(), coverage)) == (1 / 1200, [])


@pytest.mark.parametrize(
    ("format_version", "statement", "expected_error"),
    [
        (4, entries.MoveAccepted(0, 0, 1, NODE_SIZE), ErrorCode.INVALID),
        (4, entries.DiaryVersionLost(1), ErrorCode.INVALID),
        (5, entries.ResidentsMoved(0, 1, (get_key(0),)), ErrorCode.FORBIDDEN),
    ],
)
def test_each_format_has_only_its_own_statements(format_version, statement, expected_error):
    ledger = Ledger(format_version=format_version)
    revoke_first_node(ledger)
    assert ledger.apply_statement(1, statement).error is expected_error


def test_revoked_nodes_residents_are_an_outage_until_they_are_retired(ledger):
    revoke_first_node(ledger)
    ledger.commit_entry(entries.AbsentNodesListed(encode_indices(np.array([0])), 0))
    time_ms = 30 * 24 * 3_600_000
    ledger.submit_job(outage_limits=entries.OutageLimits(), time_ms=time_ms)
    query_index = ledger.open_query(time_ms=time_ms).index
    cohort = ledger.get_job().query.eligible.copy()
    cohort[:NODE_SIZE] = False
    seal = ledger.create_seal(cohort=cohort, time_ms=time_ms)
    assert "unreachable_count=300" in ledger.apply_entry(seal).message
    ledger.commit_entry(entries.QueryAbandoned(query_index, ""))
    ledger.retire_residents(0)
    assert run_next_step(ledger) == (900, 0)
    coverage = create_coverage(ledger.get_job())
    assert (coverage.included, coverage.retired) == (1, 0.25)
    assert "omits 25.0%" in list_coverage_warnings(ledger.get_job(), coverage)[0]
    start_new_node(ledger)
    assert accept_move(ledger, 0) is None
    ledger.submit_job("next", rho_units=20)
    assert run_next_step(ledger, "next") == (1200, 0)


def test_upgrade_retires_the_residents_of_nodes_that_are_revoked_already():
    ledger = Ledger(node_count=4, format_version=4)
    revoke_first_node(ledger)
    ledger.commit_entry(entries.FormatUpgraded(5, 0))
    ledger.submit_job()
    assert run_next_step(ledger) == (900, 0)
    assert create_coverage(ledger.get_job()).retired == 0.25


def test_every_consenting_resident_is_under_one_heading():
    ledger = Ledger(node_count=5)
    revoke_first_node(ledger)
    ledger.retire_residents(0)
    ledger.apply_statement(1, entries.DiariesImported(2, ("choice",)))
    ledger.apply_statement(1, entries.DiariesErased(("r300",)))
    ledger.grant_consent(600, allowance=1)
    ledger.revoke_consent(601)
    ledger.submit_job()
    ledger.run_step()
    limits, node_indices = entries.NO_OUTAGE_LIMITS, encode_indices(np.array([4]))
    ledger.commit_entry(entries.OutageLimitsSet("job", "lab", limits, limits, node_indices))
    ledger.enrol_residents(2, range(1500, 1507))
    eligible_count, _ = run_next_step(ledger)
    coverage = create_coverage(ledger.get_job())
    expected = {"retired": 300, "missing_column": 299, "erased": 1, "refused": 1}
    expected |= {"not_expected": 300, "joined_late": 7}
    assert {name: round(1506 * getattr(coverage, name), 6) for name in expected} == expected
    assert eligible_count + sum(expected.values()) == 1506


@pytest.mark.parametrize("first_heading", ["not_expected", "missing_column"])
@pytest.mark.parametrize("heading", ["retired", "erased", "joined_late"])
def test_residents_who_change_their_heading_in_mid_job_count_once(ledger, first_heading, heading):
    if first_heading == "missing_column":
        ledger.apply_statement(0, entries.DiariesImported(2, ("choice",)))
    ledger.submit_job()
    ledger.run_step()
    if first_heading == "not_expected":
        limits, node_indices = entries.NO_OUTAGE_LIMITS, encode_indices(np.array([0]))
        ledger.commit_entry(entries.OutageLimitsSet("job", "lab", limits, limits, node_indices))
    run_next_step(ledger)
    assert getattr(create_coverage(ledger.get_job()), first_heading) == 0.25
    if heading == "erased":
        ledger.apply_statement(0, entries.DiariesErased(tuple(ledger.state.consent.get_roster(0))))
    revoke_first_node(ledger)
    if heading == "retired":
        ledger.retire_residents(0)
    elif heading == "joined_late":
        start_new_node(ledger, 2)
        counter = ledger.state.registry.nodes[0].import_counter
        assert accept_move(ledger, 0, import_counter=counter) is None
    run_next_step(ledger)
    coverage = create_coverage(ledger.get_job())
    assert (getattr(coverage, heading), getattr(coverage, first_heading)) == (0.25, 0)


def test_refused_resident_who_is_then_retired_counts_once(ledger):
    ledger.grant_consent(0, allowance=1)
    ledger.submit_job()
    ledger.run_step()
    revoke_first_node(ledger)
    ledger.retire_residents(0)
    run_next_step(ledger)
    coverage = create_coverage(ledger.get_job())
    assert (coverage.refused, coverage.retired) == (0, 0.25)


def test_job_keeps_the_version_of_its_first_paid_query(running):
    ledger = running
    for import_counter in (2, 3):
        ledger.apply_statement(1, entries.DiariesImported(import_counter, ("choice", "cost", "x")))
        ledger.submit_job(f"job-{import_counter}", rho_units=20)
        ledger.run_step(f"job-{import_counter}")
    assert list_retained_counters(ledger, 1) == {"job": 1, "job-2": 2}
    assert list_retained_counters(ledger, 2) == {}
    ledger.apply_statement(1, entries.DiariesImported(4, ("choice",)))
    assert run_next_step(ledger) == (1200, 0)
    versions = [ledger.get_job(x).population.diary_version for x in ("job", "job-2", "job-3")]
    assert 0 < versions[0] < versions[1] < versions[2]
    ledger.run_step(progress=1.0)
    assert list_retained_counters(ledger, 1) == {"job-2": 2, "job-3": 3}


def test_jobs_share_a_version_until_a_diary_changes(running):
    running.apply_statement(1, entries.DiariesImported(2, COLUMN_NAMES, keeps_diaries=True))
    running.submit_job("next", rho_units=20)
    running.run_step("next")
    assert list_retained_counters(running, 1) == {}
    first, second = (running.get_job(x).population.diary_version for x in ("job", "next"))
    assert first == second > 0


def test_job_that_has_paid_nothing_takes_the_newest_version(ledger):
    ledger.submit_job()
    query_index = ledger.open_query().index
    ledger.apply_statement(1, entries.DiariesImported(2, COLUMN_NAMES))
    assert list_retained_counters(ledger, 1) == {"job": 1}
    ledger.commit_entry(entries.QueryAbandoned(query_index, ""))
    ledger.run_step()
    assert list_retained_counters(ledger, 1) == {}


def test_lost_version_ends_the_open_queries_and_counts_as_a_change(running):
    running.apply_statement(1, entries.DiariesImported(2, COLUMN_NAMES))
    running.open_query()
    running.apply_statement(1, entries.DiaryVersionLost(1))
    assert not running.get_job().queries
    assert list_retained_counters(running, 1) == {}
    assert run_next_step(running) == (1200, NODE_SIZE)
    assert not running.get_job().population.diary_version


@pytest.mark.parametrize("import_counter", [1, 2])
def test_renamed_node_continues_a_job_with_its_version(running, import_counter):
    revoke_first_node(running)
    running.open_query()
    start_new_node(running, import_counter)
    assert accept_move(running, 0) is None
    assert not running.get_job().queries
    assert list_retained_counters(running, NEW_INDEX) == ({"job": 1} if import_counter > 1 else {})
    assert run_next_step(running) == (1200, 0)
    assert running.get_job().population.diary_version


@pytest.mark.parametrize(("keeps_diaries", "own_count"), [(True, 0), (False, NODE_SIZE)])
def test_merge_during_a_job_counts_the_changed_diaries_once(running, keeps_diaries, own_count):
    running.apply_statement(1, entries.DiariesImported(2, COLUMN_NAMES, keeps_diaries))
    revoke_first_node(running)
    assert accept_move(running, running.declare_move(0, 1).index, node_index=1) is None
    assert list_retained_counters(running, 1) == {}
    assert run_next_step(running) == run_next_step(running) == (1200, NODE_SIZE + own_count)


def test_import_ends_the_session_of_a_twin_with_the_previous_store(ledger):
    delayed_session = ledger.create_session(1)
    message = entries.encode_entry(entries.DiariesImported(2, COLUMN_NAMES))
    ledger.commit_entry(entries.NodeSigned("node-1", message, b""))
    assert ledger.apply_statement(1, delayed_session).error is ErrorCode.STALE
    assert 1 not in ledger.state.registry.sessions


def test_lost_version_ends_the_session_that_a_twin_may_hold(running):
    """The twin still has that version, and would answer the queries that follow from it."""
    running.apply_statement(1, entries.DiariesImported(2, COLUMN_NAMES))
    loss_index = running.apply_statement(1, entries.DiaryVersionLost(1)).index
    assert (session := running.state.registry.sessions[1]).index > loss_index
    running.apply_statement(1, entries.DiaryVersionLost(1))
    assert running.state.registry.sessions[1] == session
