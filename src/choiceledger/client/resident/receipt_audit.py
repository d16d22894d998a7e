"""Compares a receipt with an export of the ledger.

Whoever holds a revoked operator's key can sign any statement with any date, so only the ledger
tells that operator's earlier receipts from forgeries.
"""

import math
from typing import BinaryIO, SupportsInt

import msgspec

from choiceledger.api.receipts import ReceiptError
from choiceledger.api.residents import (
    Change,
    Confirmation,
    ResidentRecord,
    Study,
)
from choiceledger.api.studies import create_study
from choiceledger.ledger import entries
from choiceledger.ledger.audit.verifier import Replay
from choiceledger.ledger.jobs.records import Participation
from choiceledger.ledger.state import LedgerState
from choiceledger.privacy.accounting import convert_rho_units_to_epsilon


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
    signer_keys: list[bytes] = []
    for entry in replay.replay_log():
        if state.applied_index != index:
            continue
        if state.genesis.authority_certificate != authority_der:
            raise ReceiptError("the export is of another consortium")
        if signer_name in state.revoked_names:
            raise ReceiptError(f"operator {signer_name} was revoked before entry {index}")
        if isinstance(statement, Confirmation):
            signer_keys = _list_signer_keys(statement.request, entry, state)
        elif _is_recorded(statement, state):
            signer_keys = [statement.public_key]
        if state.applied_hash.hex() != statement.entry_hash:
            signer_keys = []
        was_enrolled = state.consent.find_resident(statement.public_key) is not None
    # The receipt may have been requested with a link that was issued after the entry.
    get_enrolled_key = state.consent.get_enrolled_key
    if get_enrolled_key(statement.public_key) not in map(get_enrolled_key, signer_keys):
        raise ReceiptError(f"the receipt contradicts the ledger at entry {index}")
    # A key can be enrolled between its revocation and the statement.
    row = state.consent.find_resident(statement.public_key)
    resident_id = None if row is None else state.consent.resident_ids[row]
    if statement.resident_id != resident_id and (was_enrolled or statement.resident_id is not None):
        raise ReceiptError(
            f"the receipt names {statement.resident_id!r}, but its key is that of {resident_id!r}"
        )


def _list_signer_keys(
    request: entries.Grant | entries.Revocation, entry: entries.Entry | None, state: LedgerState
) -> list[bytes]:
    """Return the keys for which request took effect through entry."""
    if isinstance(entry, entries.ResidentSigned):
        return [entry.public_key] * (entries.decode_resident_request(entry.message) == request)
    return [
        key
        for key in state.histories.returned_changes
        if request in state.histories.find_returned_requests(key, state.applied_index)
    ]


def _is_recorded(record: ResidentRecord, state: LedgerState) -> bool:
    """A record lists a page of its studies and changes, so each listed one is compared."""
    consent, delta = state.consent, state.genesis.delta
    if (row := consent.find_resident(record.public_key)) is None:
        return False
    rule, spent, allowance = consent.get_rule(row), consent["spent"][row], consent["allowance"][row]
    reserved = min(max(0, allowance - spent), state.jobs.get_reserved_rho_units(row))
    participations = {each.job.job_id: each for each in state.jobs.list_participations(row) if each}
    indices = state.get_requests(record.public_key)
    changes = {Change.from_request_key(key, index) for key, index in indices.items()}
    restored_fraction = state.histories.get_returned_charge(row) / max(1, allowance)
    return (
        (record.rule, record.version, record.is_revoked, record.delta)
        == (rule, consent["version"][row], consent["is_revoked"][row], delta)
        and record.node == state.registry.nodes[consent["node_index"][row]].name
        and (not record.is_erased or state.registry.is_diary_erased(row))
        and record.is_expired
        == (rule.expires_at_ms is not None and rule.expires_at_ms <= record.time_ms)
        and _is_epsilon_of(record.epsilon_spent, spent, delta)
        and _is_epsilon_of(record.epsilon_left, max(0, allowance - spent), delta)
        and math.isclose(record.spent_fraction, spent / allowance if spent < allowance else 1)
        and (
            record.reserved_fraction is None
            or math.isclose(record.reserved_fraction, reserved / max(1, allowance))
        )
        and math.isclose(record.restored_fraction, restored_fraction)
        and set(state.list_link_replacements(row)).issuperset(record.link_replacements)
        and changes.issuperset(record.changes)
        and record.revoked_at_ms in (None, *(change.time_ms for change in record.changes))
        and all(
            _is_study_of(each, participations.get(each.job_id), int(allowance), delta)
            for each in record.studies
        )
    )


def _is_study_of(
    study: Study, participation: Participation | None, allowance: int, delta: float
) -> bool:
    """A field at its default makes no claim, since the receipts of earlier releases lack it."""
    if participation is None:
        return False
    expected_study = create_study(participation, allowance, delta)
    for field in msgspec.structs.fields(Study):
        value, expected = getattr(study, field.name), getattr(expected_study, field.name)
        are_floats = isinstance(value, float) and isinstance(expected, float)
        if value not in (expected, field.default) and not (
            are_floats and math.isclose(value, expected)
        ):
            return False
    return True


def _is_epsilon_of(epsilon: float, rho_units: SupportsInt, delta: float) -> bool:
    return math.isclose(epsilon, convert_rho_units_to_epsilon(int(rho_units), delta))
