"""The moves of format 4, which its ledgers replay. test_declared_moves.py has the current ones."""

import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.outcomes import ErrorCode, RejectedError
from tests.ledger.harness import CERTIFICATES, NODE_SIZE, Ledger, get_key


def replace_first_node(ledger):
    ledger.commit_entry(entries.CredentialRevoked("node-0", "administrator"))
    ledger.commit_entry(entries.NodeRegistered(CERTIFICATES[2]))
    ledger.apply_statement(2, entries.DiariesImported(1, ("choice", "cost")))
    ledger.start_session(2)


def create_move(residents, source_index=0, import_counter=1):
    return entries.ResidentsMoved(source_index, import_counter, tuple(map(get_key, residents)))


def test_charges_and_revocations_follow_the_residents():
    ledger = Ledger(format_version=4)
    ledger.submit_job("first")
    ledger.run_step("first", progress=1.0)
    ledger.revoke_consent(7)
    replace_first_node(ledger)
    ledger.apply_statement(2, create_move(range(NODE_SIZE)))
    assert ledger.submit_job("second").error is None
    ledger.run_step("second", progress=1.0)
    assert len(ledger.state.consent) == 2 * NODE_SIZE
    assert ledger.spent[[0, 7, NODE_SIZE]].tolist() == [20, 10, 20]


def test_snapshot_keeps_the_order_of_a_roster_with_moved_residents():
    ledger = Ledger(format_version=4)
    replace_first_node(ledger)
    for batch in ([900], [5, 901, 3], [1], [902, 0]):
        ledger.apply_statement(2, create_move(batch))
        ledger.enrol_residents(2, batch)
    expected = [list(ledger.state.consent.get_roster(index).items()) for index in range(3)]
    assert [name for name, _ in expected[2]] == ["r900", "r5", "r3", "r901", "r1", "r0", "r902"]
    ledger.restore_from_snapshot()
    assert [list(ledger.state.consent.get_roster(index).items()) for index in range(3)] == expected


def test_only_a_revoked_nodes_resident_with_a_free_identifier_moves():
    ledger = Ledger(format_version=4)
    replace_first_node(ledger)
    ledger.enrol_residents(2, [0], key_offset=1000)
    ledger.enrol_residents(2, [1, NODE_SIZE])
    ledger.apply_statement(2, create_move([0, NODE_SIZE]))
    assert ledger.apply_statement(2, create_move([NODE_SIZE], 1)).error is ErrorCode.STALE
    assert ledger.state.consent.get_roster(2) == {"r0": 2 * NODE_SIZE}


@pytest.mark.parametrize("source_index", [-1, 0, 3])
@pytest.mark.parametrize("import_counter", [1, 7])
def test_move_needs_an_import_since_the_revoked_nodes_last(source_index, import_counter):
    ledger = Ledger(format_version=4)
    ledger.apply_statement(0, entries.DiariesImported(7, ("choice", "cost")))
    replace_first_node(ledger)
    outcome = ledger.apply_statement(2, create_move([0], source_index, import_counter))
    assert outcome.error is ErrorCode.STALE
    assert not ledger.state.consent.get_roster(2)


def test_erased_resident_never_moves():
    ledger = Ledger(format_version=4)
    ledger.apply_statement(0, entries.DiariesErased(("r1",)))
    replace_first_node(ledger)
    ledger.apply_statement(2, entries.CopiesErased((get_key(2), get_key(1000))))
    ledger.restore_from_snapshot()
    ledger.apply_statement(2, create_move([0, 1, 2]))
    assert list(ledger.state.consent.get_roster(2)) == ["r0"]
    assert list(ledger.state.registry.get_erased_rows()) == [1]


@pytest.mark.parametrize("statement", [create_move([0]), entries.CopiesErased((get_key(0),))])
def test_earlier_format_has_no_moves(statement):
    ledger = Ledger(format_version=3)
    replace_first_node(ledger)
    assert ledger.apply_statement(2, statement).error is ErrorCode.INVALID


def test_move_that_commits_after_the_revocation_takes_nobody_out_of_an_open_query():
    ledger = Ledger(format_version=4)
    ledger.submit_job()
    ledger.open_query()
    replace_first_node(ledger)
    ledger.apply_statement(2, create_move([0]))
    assert not ledger.state.consent.get_roster(2)


def test_move_waits_for_the_queries_that_may_include_the_resident():
    ledger = Ledger(format_version=4)
    ledger.submit_job()
    index = ledger.open_query().index
    replace_first_node(ledger)
    entry = entries.NodeSigned("node-2", entries.encode_entry(create_move([0])), b"")
    with pytest.raises(RejectedError, match="still open"):
        ledger.state.statements.validate_statement(entry)
    ledger.commit_entry(entries.QueryAbandoned(index, ""))
    ledger.state.statements.validate_statement(entry)


def test_running_node_that_takes_over_more_residents_keeps_its_import_counter():
    ledger = Ledger(format_version=4)
    ledger.apply_statement(0, entries.DiariesImported(7, ("choice", "cost")))
    replace_first_node(ledger)
    ledger.enrol_residents(2, [len(ledger.state.consent)])
    ledger.apply_statement(2, entries.DiariesImported(9, ("choice", "cost")))
    ledger.apply_statement(2, create_move([0, 1], import_counter=7))
    assert len(ledger.state.consent.get_roster(2)) == 3
    assert ledger.state.registry.nodes[2].import_counter == 9
