import hashlib
import io

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger import entries
from choiceledger.ledger.audit.export import AuditError, ExportReader, sign_head, write_export
from choiceledger.ledger.audit.query_history import list_queries
from choiceledger.ledger.audit.state_digest import compute_state_digest
from choiceledger.ledger.audit.verifier import Replay, verify_export
from choiceledger.ledger.cohorts import encode_indices
from choiceledger.queries.records import MAX_WORD_COUNT, QueryPlan
from choiceledger.transport.identity import Role
from tests.audit.ledger_builder import JOB_ID, LedgerBuilder, chain_entries, export_log

REVOKED_INDEX = 7


@pytest.fixture
def builder(tmp_path):
    """Steps 1 and 3 accept. A revocation and a void query precede step 2."""
    builder = LedgerBuilder(tmp_path)
    builder.commit_step(gain=5)
    builder.revoke_consent(REVOKED_INDEX)
    builder.append_entry(entries.QueryVoided(builder.seal_query(), "lost keys"))
    builder.commit_step(gain=-5)
    builder.commit_step(gain=5)
    return builder


def export_ledger(builder):
    return export_log(builder.log, builder.operator)


def falsify_last_entry(builder, entry_type, **changes):
    """Return the log, correctly re-hashed, with the last entry of entry_type changed."""
    records = list(builder.records)
    index = max(i for i, (entry, _) in enumerate(records) if isinstance(entry, entry_type))
    records[index] = (replace(records[index][0], **changes), None)
    return chain_entries(records)


def test_valid_export_is_summarized(builder):
    builder.append_entry(entries.QueryAbandoned(1, "a delayed entry"))
    report = verify_export(export_ledger(builder), builder.state.genesis_hash)
    assert (report.entry_count, report.head_hash) == (len(builder.log), builder.log[-1].hash.hex())
    assert (report.cohort_count, report.step_count, report.rejected_entry_count) == (4, 3, 1)
    assert (report.signed_by, report.is_genesis_pinned) == ("north", True)
    assert report.jobs[0].parameters == {"b_cost": 2.0}


def test_every_changed_byte_and_every_truncation_fails(builder):
    data = export_ledger(builder).getvalue()
    masks = np.random.default_rng(1).integers(1, 256, len(data))
    for index, mask in enumerate(masks):
        changed = data[:index] + bytes([data[index] ^ mask]) + data[index + 1 :]
        for damaged in (changed, data[:index]):
            with pytest.raises(AuditError):
                verify_export(io.BytesIO(damaged))


def test_appended_byte_fails(builder):
    with pytest.raises(AuditError, match="checksum"):
        verify_export(io.BytesIO(export_ledger(builder).getvalue() + b"\0"))


@pytest.mark.parametrize("is_truncated", [False, True])
def test_rehashed_forgery_fails_without_an_operator_key(builder, is_truncated):
    head = ExportReader(export_ledger(builder)).head
    log = (
        builder.log[:-1]
        if is_truncated
        else falsify_last_entry(builder, entries.QueryVoided, reason="")
    )
    forgery = io.BytesIO()
    write_export(forgery, replace(head, index=log[-1].index, hash=log[-1].hash), log)
    with pytest.raises(AuditError, match="signature of operator north is invalid"):
        verify_export(forgery)


@pytest.mark.parametrize(
    ("role", "message"), [(Role.AUDITOR, "not an operator"), (Role.OPERATOR, "not a member")]
)
def test_only_a_member_can_sign_an_export(builder, role, message):
    signer = builder.factory.issue_credentials(role, "south")
    with pytest.raises(AuditError, match=message):
        verify_export(export_log(builder.log, signer))


def test_another_consortium_can_neither_sign_nor_substitute_a_ledger(builder, tmp_path):
    other = LedgerBuilder(tmp_path / "other")
    with pytest.raises(AuditError, match="not issued by this consortium"):
        verify_export(export_log(builder.log, other.operator))
    with pytest.raises(AuditError, match="another ledger"):
        verify_export(export_ledger(other), builder.state.genesis_hash)


@pytest.mark.parametrize(
    ("entry_type", "changes", "message"),
    [
        (entries.StepCommitted, {"accepted_index": 0}, "rule gives 1"),
        (entries.StepCommitted, {"sums": bytes(24)}, "check words"),
        (
            entries.CohortSealed,
            {"cohort_delta": encode_indices(np.array([REVOKED_INDEX]))},
            "ineligible resident",
        ),
        (
            entries.CohortSealed,
            {"cohort_delta": encode_indices(np.arange(10, 20))},
            "cohort_size=499",
        ),
        (entries.JobSubmitted, {"epsilon": 0.99}, "exceeds epsilon=0.99"),
        (entries.JobSubmitted, {"rho_units": 3500}, "rho_units=1000 is outside"),
        (entries.ResidentSigned, {"signature": bytes(64)}, "resident's signature"),
        (entries.NodeSigned, {"signature": b""}, "signature of node"),
        (entries.NodeRegistered, {"certificate": b"certificate"}, "malformed"),
    ],
)
def test_invalid_entry_fails_even_under_an_operator_signature(
    builder, entry_type, changes, message
):
    log = falsify_last_entry(builder, entry_type, **changes)
    with pytest.raises(AuditError, match=rf"entry \d+ is invalid: .*{message}"):
        verify_export(export_log(log, builder.operator))


def test_download_that_misses_the_head_is_rejected(builder):
    head = ExportReader(export_ledger(builder)).head
    with pytest.raises(AuditError, match=f"entry {head.index} is missing"):
        write_export(io.BytesIO(), head, builder.log[:-1])
    with pytest.raises(AuditError, match="do not lead to the signed hash"):
        write_export(
            io.BytesIO(), head, falsify_last_entry(builder, entries.QueryVoided, reason="")
        )


def test_queries_report_steps_and_membership(builder):
    records = list_queries(Replay(export_ledger(builder)), JOB_ID, f"r{REVOKED_INDEX}")
    assert [(r.step, r.cohort_size, r.accepted, r.parameters, r.included) for r in records] == [
        (1, 510, True, {"b_cost": 1.0}, True),
        (None, 509, None, None, False),
        (2, 509, False, {"b_cost": 1.0}, False),
        (3, 509, True, {"b_cost": 2.0}, False),
    ]
    assert [r.opened_index for r in records if r.step] == [
        s.opened_index for s in builder.job.steps
    ]


def test_queries_add_up_to_the_charge_with_its_minimum(tmp_path):
    builder = LedgerBuilder(tmp_path, entries.FORMAT_VERSION)
    builder.commit_step(gain=5)
    [record] = list_queries(Replay(export_ledger(builder)), JOB_ID)
    assert record.rho_units < record.minimum_charge_rho_units == builder.state.consent["spent"][0]


def test_queries_report_offline_residents_and_the_plan(builder):
    builder.seal_query(offline_count=4)
    record = list_queries(Replay(export_ledger(builder)), JOB_ID)[-1]
    assert (record.cohort_size, record.offline_count) == (505, 4)
    assert (record.candidate_count, record.move_count, record.temperature) == (2, 1, 0.0)


@pytest.mark.parametrize(
    ("job_id", "resident_id", "message"),
    [("job-2", None, "unknown job 'job-2'"), (JOB_ID, "r999", "unknown resident 'r999'")],
)
def test_unknown_job_or_resident_is_named(builder, job_id, resident_id, message):
    with pytest.raises(ChoiceLedgerError, match=message):
        list_queries(Replay(export_ledger(builder)), job_id, resident_id)


def test_identifier_on_two_nodes_needs_a_node_name(builder):
    node = builder.factory.issue_credentials(Role.NODE, "node-2")
    builder.append_entry(entries.NodeRegistered(node.certificate_der))
    rules = (entries.Rule(("planning",), 0.0),)
    enrolment = entries.ResidentsEnrolled(("r1",), (b"k" * 32,), (0,), rules, (0,))
    builder.append_node_statement(enrolment, node)
    file = export_ledger(builder)
    with pytest.raises(ChoiceLedgerError, match="enrolled on nodes node-1, node-2"):
        list_queries(Replay(file), JOB_ID, "r1")
    for node_name, expected in [("node-1", True), ("node-2", False)]:
        assert {r.included for r in list_queries(Replay(file), JOB_ID, "r1", node_name)} == {
            expected
        }


@pytest.mark.parametrize("node_name", [None, "node-1", "node-2"])
@pytest.mark.parametrize("format_version", [4, 5])
def test_either_name_of_a_moved_residents_node_finds_the_earlier_queries(
    tmp_path, node_name, format_version
):
    builder = LedgerBuilder(tmp_path, format_version)
    builder.commit_step(1)
    builder.append_entry(entries.CredentialRevoked("node-1", "administrator"))
    node = builder.factory.issue_credentials(Role.NODE, "node-2")
    builder.append_entry(entries.NodeRegistered(node.certificate_der))
    builder.append_node_statement(entries.DiariesImported(1, ("choice",)), node)
    keys = (builder.state.consent.public_keys[1],)
    statement = entries.ResidentsMoved(0, 1, keys)
    if format_version == 5:
        rows = BitMap([1]).serialize()
        builder.append_entry(entries.MoveDeclared("node-1", "node-2", rows, "administrator"))
        statement = entries.MoveAccepted(builder.state.applied_index, 0, 1, 1)
    builder.append_node_statement(statement, node)
    assert builder.state.consent.get_roster(1) == {"r1": 1}
    [record] = list_queries(Replay(export_ledger(builder)), JOB_ID, "r1", node_name)
    assert record.included is True
    assert bool(record.diary_version) == (format_version == 5)


@pytest.mark.parametrize("format_version", [1, 2, 3, 4, 5])
def test_malformed_proposals_pass_only_in_the_formats_whose_leaders_appended_them(
    tmp_path, format_version
):
    builder = LedgerBuilder(tmp_path, format_version)
    plan = QueryPlan(bytes(4), 1, (), 0.0, b"", MAX_WORD_COUNT + 1, 1.0, 1000)
    builder.append_entry(entries.QueryOpened(JOB_ID, 1, plan, 1, 0, time_ms=0))
    builder.append_node_statement(entries.ResidentsEnrolled(("r",), (), (), (), ()))
    builder.commit_step(gain=5)
    if format_version < 4:
        report = verify_export(export_ledger(builder))
        assert (report.step_count, report.rejected_entry_count) == (1, 2)
    else:
        with pytest.raises(AuditError, match="malformed"):
            verify_export(export_ledger(builder))


@pytest.mark.parametrize("record_index", [0, 1, -1])
def test_added_field_fails_under_a_recomputed_checksum(builder, record_index):
    data = export_ledger(builder).getvalue()
    magic, _, rest = data[:-32].partition(b"\n")
    file, records = io.BytesIO(rest), []
    while header := file.read(4):
        records.append(msgspec.msgpack.decode(file.read(int.from_bytes(header))))
    record = records[record_index]
    records[record_index] = record | {"added": 1} if isinstance(record, dict) else [*record, 1]
    parts = (len(each).to_bytes(4) + each for each in map(msgspec.msgpack.encode, records))
    content = magic + b"\n" + b"".join(parts)
    with pytest.raises(AuditError, match="no hash covers"):
        verify_export(io.BytesIO(content + hashlib.sha256(content).digest()))


def test_step_with_a_flipped_bit_takes_no_effect_and_fails_a_signer_that_applied_it(tmp_path):
    builder = LedgerBuilder(tmp_path, entries.FORMAT_VERSION)
    builder.commit_step(gain=5)
    assert verify_export(export_ledger(builder)).checked_step_count == 1
    sums = builder.records[-1][0].sums
    log = falsify_last_entry(builder, entries.StepCommitted, sums=b"\4" + sums[1:])
    report = verify_export(export_log(log, builder.operator))
    assert (report.step_count, report.corrupt_entry_count, report.jobs[0].parameters) == (0, 1, {})
    signer, digest = builder.operator, compute_state_digest(builder.state)
    head = sign_head(log[-1].index, log[-1].hash, signer.certificate_der, signer.sign, digest)
    write_export(file := io.BytesIO(), head, log)
    with pytest.raises(AuditError, match="differs from the replay"):
        verify_export(file)
