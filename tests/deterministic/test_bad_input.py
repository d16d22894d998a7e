"""Input that must fail one request or one job, and never an operator."""

import msgspec
import numpy as np
import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.node.store.diary_store import StoredResident
from choiceledger.protocol.sync import SyncReply, SyncRequest
from tests.deterministic import fixtures
from tests.deterministic.actions import start_system, submit_job
from tests.deterministic.scheduler import InvariantError


@pytest.fixture
def system():
    return start_system()


def test_grant_with_a_nested_unknown_field_is_never_appended(system):
    """Whether nesting can be decoded depends on the depth of the decoder's call stack."""
    grant = system.create_grant(fixtures.SIGNER_IDS[0], 1.0)
    message = grant.message[:-1] + b',"extra":' + b"[" * 800 + b"]" * 800 + b"}"
    signature = fixtures.get_signing_key(fixtures.SIGNER_IDS[0]).sign(message).signature
    command = msgspec.structs.replace(grant, message=message, signature=signature)
    outcomes = system.submit_command(system.wait_for_leader(), command)
    system.wait_until(lambda: outcomes, "outcome")
    assert outcomes[0].error is ErrorCode.INVALID
    assert not system.list_entries(entries.ResidentSigned)


IMPORT_MESSAGE = entries.encode_entry(entries.DiariesImported(5, ("column",)))


@pytest.mark.parametrize(
    "message",
    [
        IMPORT_MESSAGE.replace(b"column", b"\xff" * 6),
        b"\x94" + IMPORT_MESSAGE[1:] + b"\x91" * 100_000 + b"\0",
    ],
    ids=["invalid_utf8", "nested_extra_field"],
)
def test_malformed_node_statement_is_rejected(system, message):
    node, replies = system.nodes[0], []
    signature = fixtures.NodeSigner(node.name, system.genesis_entry.hash).sign(message)
    request = SyncRequest(b"request", None, 0, entries.NodeSigned(node.name, message, signature))

    def record_reply(_sender, _recipient, sent):
        if isinstance(sent, SyncReply) and sent.request_id == request.request_id:
            replies.append(sent)
        return True

    system.filter_message = record_reply
    for relay in system.relays.values():
        relay.handle_event(relay.core.receive_from_node, node.name, request)
    system.wait_until(lambda: replies, "reply")
    assert replies[0].outcome.error is ErrorCode.INVALID


@pytest.mark.parametrize("converged", [np.True_, 1], ids=["unencodable", "undecodable"])
def test_planner_result_of_the_wrong_type_fails_only_its_job(system, monkeypatch, converged):
    record_result = fixtures.ScriptedPlanner.record_result
    monkeypatch.setattr(
        fixtures.ScriptedPlanner,
        "record_result",
        lambda *arguments: msgspec.structs.replace(record_result(*arguments), converged=converged),
    )
    job = submit_job(system)
    with pytest.raises(InvariantError, match="job failed: the search failed"):
        system.run_for(5000)
    assert job.state is JobState.FAILED


def test_enrolment_of_many_long_rules_is_split_into_statements_that_fit(system):
    columns = tuple(f"travel_time_by_mode_{index}" for index in range(60))
    residents = tuple(
        StoredResident(
            f"new-{index}", index.to_bytes(32), ("other",), 1.0, None, columns, 2**50 + index
        )
        for index in range(1000)
    )
    consent = system.promises.reference.consent
    expected_count = len(consent) + len(residents)
    system.nodes[-1].import_store(fixtures.Store(2, residents))
    system.wait_until(lambda: len(consent) == expected_count, "enrolment")
