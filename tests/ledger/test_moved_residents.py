"""A revoked node's residents keep their record when its host enrols them under a new name."""

import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.outcomes import RejectedError
from choiceledger.ledger.verification import validate_node_statement
from tests.ledger.harness import ALLOWANCE, CERTIFICATES, NODE_SIZE, RULE, Ledger, get_key


def replace_first_node(ledger):
    ledger.commit_entry(entries.CredentialRevoked("node-0", "administrator"))
    ledger.commit_entry(entries.NodeRegistered(CERTIFICATES[2]))
    ledger.apply_statement(2, entries.DiariesImported(1, ("choice", "cost")))
    ledger.start_session(2)


def test_charges_and_revocations_follow_the_residents():
    ledger = Ledger()
    ledger.submit_job("first")
    ledger.run_step("first", progress=1.0)
    ledger.revoke_consent(7)
    replace_first_node(ledger)
    ledger.enrol_residents(2, range(NODE_SIZE))
    assert ledger.submit_job("second").error is None
    ledger.run_step("second", progress=1.0)
    assert len(ledger.state.consent) == 2 * NODE_SIZE
    assert ledger.spent[[0, 7, NODE_SIZE]].tolist() == [20, 10, 20]


def test_snapshot_keeps_the_order_of_a_roster_with_moved_residents():
    ledger = Ledger()
    replace_first_node(ledger)
    for batch in ([900], [5, 901, 3], [1], [902, 0]):
        ledger.enrol_residents(2, batch)
    expected = [list(ledger.state.consent.get_roster(index).items()) for index in range(3)]
    assert [name for name, _ in expected[2]] == ["r900", "r5", "r3", "r901", "r1", "r0", "r902"]
    ledger.restore_from_snapshot()
    assert [list(ledger.state.consent.get_roster(index).items()) for index in range(3)] == expected


def test_only_a_revoked_nodes_resident_with_the_same_identifier_moves():
    ledger = Ledger()
    replace_first_node(ledger)
    ledger.enrol_residents(2, [NODE_SIZE])
    ledger.enrol_residents(2, [0], id_prefix="other")
    assert not ledger.state.consent.get_roster(2)


def test_erasures_and_the_import_counter_follow_the_residents():
    ledger = Ledger()
    ledger.apply_statement(0, entries.DiariesImported(7, ("choice", "cost")))
    ledger.apply_statement(0, entries.DiariesErased(("r1", "r2")))
    replace_first_node(ledger)
    ledger.enrol_residents(2, [0, 1])
    ledger.restore_from_snapshot()
    registry = ledger.state.registry
    assert (registry.nodes[2].import_counter, registry.nodes[2].erased_indices) == (7, (1,))
    assert sorted(registry.get_erased_rows()) == [1, 2]


def test_new_name_that_enrolled_a_resident_first_gets_the_import_counter():
    ledger = Ledger()
    ledger.apply_statement(0, entries.DiariesImported(7, ("choice", "cost")))
    replace_first_node(ledger)
    ledger.enrol_residents(2, [len(ledger.state.consent)])
    ledger.enrol_residents(2, [0, 1])
    assert len(ledger.state.consent.get_roster(2)) == 3
    assert ledger.state.registry.nodes[2].import_counter == 7


def test_node_with_residents_of_its_own_keeps_its_import_counter():
    ledger = Ledger()
    expected = ledger.state.registry.nodes[1].import_counter
    ledger.apply_statement(0, entries.DiariesImported(expected + 7, ("choice", "cost")))
    replace_first_node(ledger)
    ledger.enrol_residents(1, [0])
    assert "r0" in ledger.state.consent.get_roster(1)
    assert ledger.state.registry.nodes[1].import_counter == expected


def test_enrolment_that_commits_after_the_revocation_moves_nobody_out_of_an_open_query():
    ledger = Ledger()
    ledger.submit_job()
    ledger.open_query()
    replace_first_node(ledger)
    ledger.enrol_residents(2, [0])
    assert not ledger.state.consent.get_roster(2)


def test_move_waits_for_the_queries_that_may_include_the_resident():
    ledger = Ledger()
    ledger.submit_job()
    index = ledger.open_query().index
    replace_first_node(ledger)
    batch = entries.ResidentsEnrolled(("r0",), (get_key(0),), (0,), (RULE,), (ALLOWANCE,))
    entry = entries.NodeSigned("node-2", entries.encode_entry(batch), b"")
    with pytest.raises(RejectedError, match="still open"):
        validate_node_statement(ledger.state, entry)
    ledger.commit_entry(entries.QueryAbandoned(index, ""))
    validate_node_statement(ledger.state, entry)


@pytest.mark.xfail(strict=True, reason="nothing on the ledger links two keys of one person")
def test_resident_with_a_new_key_keeps_the_allowance():
    ledger = Ledger()
    replace_first_node(ledger)
    ledger.enrol_residents(2, [0], key_offset=1000)
    assert len(ledger.state.consent) == 2 * NODE_SIZE


@pytest.mark.xfail(strict=True, reason="the ledger cannot tell this node from a backup")
def test_running_node_that_takes_over_more_residents_keeps_its_import_counter():
    ledger = Ledger()
    ledger.apply_statement(0, entries.DiariesImported(7, ("choice", "cost")))
    replace_first_node(ledger)
    ledger.enrol_residents(2, [len(ledger.state.consent)])
    ledger.apply_statement(2, entries.DiariesImported(9, ("choice", "cost")))
    ledger.enrol_residents(2, [0, 1])
    assert ledger.state.registry.nodes[2].import_counter == 9
