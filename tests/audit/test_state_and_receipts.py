"""An export is compared with its signer's state, and a receipt with an export."""

import io

import pytest
from msgspec.structs import replace

from choiceledger.api.receipts import ReceiptError
from choiceledger.api.residents import Confirmation
from choiceledger.client.resident.receipt_audit import audit_receipt
from choiceledger.ledger import entries
from choiceledger.ledger.audit.export import AuditError, sign_head, write_export
from choiceledger.ledger.audit.state_digest import compute_state_digest
from choiceledger.ledger.audit.verifier import verify_export
from choiceledger.ledger.snapshot import decode_snapshot, encode_snapshot
from tests.audit.ledger_builder import LedgerBuilder, export_log, get_resident_key
from tests.ledger.harness import Ledger


@pytest.fixture
def builder(tmp_path):
    builder = LedgerBuilder(tmp_path, entries.FORMAT_VERSION)
    builder.commit_step(gain=5)
    builder.revocation_index = builder.revoke_consent(7)
    return builder


def export_with_state(builder, state):
    file, log, signer = io.BytesIO(), builder.log, builder.operator
    digest = compute_state_digest(state)
    write_export(
        file, sign_head(len(log), log[-1].hash, signer.certificate_der, signer.sign, digest), log
    )
    return file


@pytest.mark.parametrize(
    "damage_state",
    [
        lambda state: state.consent["is_revoked"].fill(False),
        lambda state: state.consent["spent"].put(3, 0),
        lambda state: state.consent["allowance"].put(3, 1),
        lambda state: state.consent.scopes.insert(0, state.consent.scopes[0]._replace(columns=())),
        lambda state: state.revoked_names.add("lab"),
        lambda state: state.jobs.active["job-1"].steps.clear(),
    ],
)
def test_audit_fails_if_the_operators_snapshot_is_not_the_replayed_state(builder, damage_state):
    state = decode_snapshot(encode_snapshot(builder.state), builder.state.jobs.archive)
    assert verify_export(export_with_state(builder, state)).step_count == 1
    damage_state(state)
    with pytest.raises(AuditError, match="state of operator north differs from the replay"):
        verify_export(export_with_state(builder, state))


def test_state_digest_does_not_depend_on_snapshots():
    digests = set()
    for takes_snapshots in (False, True):
        ledger = Ledger()
        ledger.submit_job("job")
        for row in range(12):
            ledger.grant_consent(row % 3, 100, purposes=(f"purpose {row}",))
            if takes_snapshots:
                ledger.restore_from_snapshot()
        digests.add(compute_state_digest(ledger.state))
    assert len(digests) == 1 and b"" not in digests


def test_receipt_of_a_revoked_operator_must_agree_with_the_export(builder):
    builder.append_entry(entries.CredentialRevoked("stolen", "administrator"))
    later_index, log = builder.revoke_consent(8), builder.log

    def audit_confirmation(row, index, **changes):
        statement = Confirmation(
            log[0].hash.hex(),
            bytes(get_resident_key(row).verify_key),
            index,
            log[index - 1].hash.hex(),
            0,
            entries.Revocation("request-1"),
            f"r{row}",
        )
        export = export_log(log, builder.operator)
        audit_receipt(
            "stolen", replace(statement, **changes), export, builder.operator.authority_der
        )

    audit_confirmation(7, builder.revocation_index)
    with pytest.raises(ReceiptError, match="contradicts the ledger"):
        audit_confirmation(9, builder.revocation_index)
    with pytest.raises(ReceiptError, match="contradicts the ledger"):
        audit_confirmation(7, builder.revocation_index, entry_hash="00" * 32)
    with pytest.raises(ReceiptError, match="operator stolen was revoked"):
        audit_confirmation(8, later_index)
    with pytest.raises(ReceiptError, match="lacks entry 1000"):
        audit_confirmation(7, builder.revocation_index, commit_index=1000)
