"""Which nodes must return before a query that was sealed before a vouch is unmasked."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from choiceledger.ledger import entries
from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.operator.queries.witnesses import SealStatus, SealWitnesses
from tests.ledger.harness import CERTIFICATES, NODE_SIZE, Ledger, get_key


def vouch_after_seal(ledger, node_indices, minimum_node_count=2):
    """Return a function that admits more nodes, lets the timeout pass and assesses the seal."""
    ledger.submit_job(outage_limits=entries.OutageLimits(10))
    ledger.open_query(minimum_node_count=minimum_node_count)
    query, state = ledger.get_job().query, ledger.state
    cohort = query.eligible & np.isin(state.consent["node_index"], node_indices)
    ledger.commit_entry(ledger.create_seal(cohort=cohort, node_indices=node_indices))
    ledger.apply_entry(None, replace(state.membership, vouch_count=1))
    local = SimpleNamespace(state=state, now_ms=0, replica=SimpleNamespace(get_hash=lambda _: b"h"))
    witnesses = SealWitnesses(local)

    def assess_seal(*witness_indices):
        for index in witness_indices:
            assert witnesses.admit_node(f"node-{index}", Checkpoint(1, b"h", 0))
        local.now_ms += 61_000
        return witnesses.assess_seal(query)

    return assess_seal


@pytest.mark.parametrize("is_revoked", [False, True])
def test_one_node_with_most_residents_does_not_decide(is_revoked):
    ledger = Ledger(node_count=4)
    ledger.enrol_residents(0, range(2000, 4000))
    assess_seal = vouch_after_seal(ledger, [0, 1, 2, 3])
    assert assess_seal(0) is SealStatus.UNDECIDED
    if is_revoked:
        for index in (1, 2, 3):
            assert assess_seal() is SealStatus.UNDECIDED
            ledger.commit_entry(entries.CredentialRevoked(f"node-{index}", "administrator"))
        assert assess_seal() is SealStatus.UNPROVEN
    else:
        ledger.enrol_residents(1, range(4000, 4100))
        assert assess_seal(1) is SealStatus.UNDECIDED, "the query's residents count, not new ones"
        assert assess_seal(2) is SealStatus.UNIQUE


def test_only_node_of_a_cohort_decides():
    ledger = Ledger(node_count=2)
    ledger.enrol_residents(0, range(2000, 5000))
    assert vouch_after_seal(ledger, [0], minimum_node_count=1)(0) is SealStatus.UNIQUE


def test_residents_who_moved_before_the_query_count_for_their_new_node():
    ledger = Ledger(node_count=2)
    ledger.enrol_residents(0, range(2000, 5000))
    ledger.commit_entry(entries.CredentialRevoked("node-0", "administrator"))
    ledger.commit_entry(entries.NodeRegistered(CERTIFICATES[2]))
    ledger.apply_statement(2, entries.DiariesImported(1, ("choice", "cost")))
    keys = tuple(map(get_key, [*range(NODE_SIZE), *range(2000, 5000)]))
    assert ledger.apply_statement(2, entries.ResidentsMoved(0, 1, keys)).error is None
    ledger.start_session(2)
    assert vouch_after_seal(ledger, [2], minimum_node_count=1)(2) is SealStatus.UNIQUE


def test_nodes_outside_the_cohort_do_not_let_one_node_decide():
    ledger = Ledger(node_count=5)
    for index in range(3):
        ledger.enrol_residents(index, range(2000 * (index + 1), 2000 * (index + 2)))
    assess_seal = vouch_after_seal(ledger, [0, 1, 2])
    assert assess_seal(0, 3, 4) is SealStatus.UNDECIDED
    assert assess_seal(1) is SealStatus.UNIQUE


@pytest.mark.xfail(strict=True, reason="a checkpoint does not show when the node received it")
def test_node_that_was_rebuilt_after_a_vouch_is_no_witness_for_a_later_leader():
    ledger = Ledger(node_count=4)
    vouch_after_seal(ledger, [0, 1, 2, 3])
    local = SimpleNamespace(
        state=ledger.state, now_ms=0, replica=SimpleNamespace(get_hash=lambda _: b"h")
    )
    for checkpoint in None, Checkpoint(1, b"h", 1):
        witnesses = SealWitnesses(local)
        for index in range(4):
            witnesses.admit_node(f"node-{index}", checkpoint)
        assert witnesses.assess_seal(ledger.get_job().query) is SealStatus.UNPROVEN
