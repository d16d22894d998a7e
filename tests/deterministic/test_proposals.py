"""The leader appends and sends only what every peer can receive and accept."""

import msgspec
import pytest
from msgspec.structs import replace

from choiceledger.ledger import entries
from choiceledger.ledger.jobs.records import JobState
from choiceledger.node.store.diary_store import StoredResident
from choiceledger.protocol.queries import PartialSum
from choiceledger.protocol.sync import SyncReply, SyncRequest
from choiceledger.queries.records import MAX_WORD_COUNT
from choiceledger.transport.links import MAX_FRAME_BYTES
from tests.deterministic import fixtures, promise_checker
from tests.deterministic.actions import start_system, submit_job, wait_until_finished


@pytest.fixture
def system():
    return start_system()


@pytest.mark.parametrize(
    ("method_name", "changes"),
    [
        ("record_result", {"warnings": ("w" * MAX_FRAME_BYTES,)}),
        ("propose_query", {"statistic": bytes(MAX_FRAME_BYTES)}),
        ("propose_query", {"word_count": MAX_WORD_COUNT + 1}),
        ("propose_query", {"clip_norm": float("nan")}),
        ("propose_query", {"rho_units": 2**60}),
        ("propose_query", {"candidates": bytes(4) + b"\2" * 4}),
    ],
    ids=["large_step", "large_plan", "word_count", "clip_norm", "rho_units", "incumbent"],
)
def test_unacceptable_entry_fails_its_job_and_is_never_appended(
    system, monkeypatch, method_name, changes
):
    method = getattr(fixtures.ScriptedPlanner, method_name)
    monkeypatch.setattr(
        fixtures.ScriptedPlanner, method_name, lambda *each: replace(method(*each), **changes)
    )
    monkeypatch.setattr(promise_checker, "_EXPECTED_FAILURE_REASONS", ("the ledger cannot accept",))
    job = submit_job(system, step_count=20)
    system.wait_until(lambda: job.state is JobState.FAILED, "failed job")
    assert max(len(entry.payload) for entry in system.log.entries) < 100_000
    system.commit_command(system.create_revocation(fixtures.SIGNER_IDS[0]))


def test_sum_with_an_ineligible_resident_is_never_sealed(system):
    send_message = system.send_message

    def include_everyone(sender, recipient, message):
        if isinstance(message, PartialSum):
            message = replace(message, included=b"\xff" * len(message.included))
        send_message(sender, recipient, message)

    system.send_message = include_everyone
    job = submit_job(system)
    system.wait_until(lambda: system.list_entries(entries.QueryAbandoned), "abandoned query")
    assert not system.list_entries(entries.CohortSealed)
    del system.send_message
    wait_until_finished(system, job)


@pytest.mark.parametrize("is_session", [False, True])
def test_invalid_node_statement_is_never_appended(system, is_session):
    node, registry = system.nodes[0], system.promises.reference.registry
    statement = entries.ResidentsEnrolled(("resident",), (), (), (), ())
    if is_session:
        session_index = registry.nodes_by_name[node.name].last_session_index
        statement = entries.NodeSessionStarted(session_index, registry.key_version, ())
    message = entries.encode_entry(statement)
    signature = fixtures.NodeSigner(node.name, system.genesis_entry.hash).sign(message)
    entry = entries.NodeSigned(node.name, message, signature)
    for relay in system.relays.values():
        request = SyncRequest(b"request", None, 0, entry)
        relay.handle_event(relay.core.receive_from_node, node.name, request)
    system.run_for(2000)
    assert entry not in system.list_entries(entries.NodeSigned)


def test_restarted_node_receives_its_roster_in_pages(system):
    residents = tuple(
        StoredResident(f"{index:0128}", index.to_bytes(32), ("other",), 1.0)
        for index in range(4500)
    )
    node, consent, reply_sizes = system.nodes[-1], system.promises.reference.consent, []
    expected_count = len(consent) + len(residents)
    node.import_store(fixtures.Store(2, residents))
    system.wait_until(lambda: len(consent) == expected_count, "enrolment")
    system.run_for(1000)
    statement_count = len(system.list_entries(entries.NodeSigned))

    def record_reply(_sender, _recipient, message):
        if isinstance(message, SyncReply):
            reply_sizes.append(len(msgspec.msgpack.encode(message)))
        return True

    system.filter_message = record_reply
    system.crash([node])
    system.run_for(4000)
    node.start()
    system.wait_for_nodes(len(system.nodes))
    assert max(reply_sizes) < 200_000
    assert node.core.sync.readiness.rows.tolist() == list(range(len(residents)))
    assert len(system.list_entries(entries.NodeSigned)) == statement_count + 1
