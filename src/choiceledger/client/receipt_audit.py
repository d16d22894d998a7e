"""Compares a receipt with an export of the ledger.

Whoever holds a revoked operator's key can sign any statement with any date, so only the ledger
tells that operator's earlier receipts from forgeries.
"""

from typing import BinaryIO

from choiceledger.api.receipts import ReceiptError
from choiceledger.api.residents import Confirmation, ResidentRecord
from choiceledger.ledger import entries
from choiceledger.ledger.audit import Replay
from choiceledger.ledger.state import LedgerState


def audit_receipt(
    signer_name: str,
    statement: Confirmation | ResidentRecord,
    export: BinaryIO,
    authority_der: bytes,
) -> None:
    """Raise ReceiptError or AuditError unless the export bears out a verified statement."""
    replay = Replay(export, bytes.fromhex(statement.ledger_id))
    state, index = replay.state, statement.commit_index
    if not 0 < index <= replay.head.index:
        raise ReceiptError(f"the export ends at entry {replay.head.index}, and lacks entry {index}")
    for entry in replay.replay_log():
        if state.applied_index != index:
            continue
        if state.genesis.authority_certificate != authority_der:
            raise ReceiptError("the export is of another consortium")
        if signer_name in state.revoked_names:
            raise ReceiptError(f"operator {signer_name} was revoked before entry {index}")
        if state.applied_hash.hex() != statement.entry_hash or not _agrees(statement, state, entry):
            raise ReceiptError(f"the receipt contradicts the ledger at entry {index}")


def _agrees(
    statement: Confirmation | ResidentRecord, state: LedgerState, entry: entries.Entry | None
) -> bool:
    if isinstance(statement, Confirmation):
        return (
            isinstance(entry, entries.ResidentSigned)
            and entry.public_key == statement.public_key
            and entries.decode_resident_request(entry.message) == statement.request
        )
    consent = state.consent
    row = consent.find_resident(statement.public_key)
    return row is not None and (statement.rule, statement.version, statement.is_revoked) == (
        consent.get_rule(row),
        consent["version"][row],
        consent["is_revoked"][row],
    )
