"""Reads and writes the export format of docs/auditors.md, without the product's code."""

import hashlib
import io
import struct
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from msgspec import msgpack

_MAGIC = b"choiceledger ledger export 1\n"
_LENGTH = struct.Struct("!I")
_FIELD_NAMES = {
    "Genesis": "format_version authority_certificate delta nonce",
    "OperatorKeyPublished": "operator_name epoch public_key",
    "CredentialRevoked": "name administrator time_ms",
    "RequestWithdrawn": "caller request_id",
    "ResidentSigned": "public_key message signature allowance",
    "AllowancesIncreased": "time_ms conversions",
    "LinkReplaced": "resident_id public_key time_ms",
    "NodeRegistered": "certificate",
    "NodeSigned": "node_name message signature",
    "DiariesImported": "import_counter column_names keeps_diaries",
    "DiariesErased": "resident_ids",
    "ResidentsEnrolled": "resident_ids public_keys rule_indices rules allowances",
    "ResidentsMoved": "source_index source_import_counter public_keys",
    "MoveAccepted": "move_index source_index source_import_counter resident_count",
    "DiaryVersionLost": "import_counter",
    "MoveDeclared": "source_name target_name resident_indices administrator request_id",
    "ResidentsRetired": "node_name resident_indices administrator request_id",
    "CopiesErased": "public_keys",
    "NodeSessionStarted": "replaces_index key_version sealed_keys",
    "JobSubmitted": "job_id researcher institution name purpose task parameter_names column_names "
    "epsilon delta rho_units seed time_ms timeout_ms participation_percent "
    "sample waits_for_reservations constraints outage_limits allows_refusals request_id "
    "request_hash instalment_rho_units base_job_id",
    "OutageLimitsSet": "job_id researcher replaces limits excluded_node_indices request_id "
    "read_index keeps_hold",
    "HistoriesReturned": "histories",
    "HistoriesMerged": "administrator histories",
    "RollbackDetected": "node_name checkpoint_index",
    "FaultRecorded": "name fault_kind query_index time_ms",
    "QuarantineEnded": "name fault_count administrator time_ms",
    "AbsentNodesListed": "node_indices time_ms",
    "DictionaryPublished": "replaces_version dictionary administrator request_id",
    "ConsentFormPublished": "replaces_version content administrator request_id",
    "JobShared": "job_id researcher institution request_id",
    "QuotaSet": "institution epsilon rho_units administrator time_ms request_id",
    "NodeSuspensionSet": "node_name is_suspended administrator request_id",
    "JobCancelled": "job_id researcher time_ms",
    "JobPaused": "job_id reason time_ms missing_node_indices",
    "JobFailed": "job_id reason time_ms",
    "QueryOpened": "job_id step plan minimum_node_count collusion_bound time_ms quorum_percent",
    "CohortSealed": "query_index cohort_delta node_indices session_digest masked_sum time_ms "
    "late_node_indices imbalance",
    "QueryAbandoned": "query_index reason",
    "QueryVoided": "query_index reason",
    "StepCommitted": "query_index sums accepted_index estimate time_ms",
}


class ExportError(Exception):
    """An export is not a hash chain that leads to its head."""


@dataclass
class Entry:
    """payload has `kind` and that kind's fields. An empty payload has kind "Empty"."""

    index: int
    term: int
    payload: SimpleNamespace
    membership: list[Any] | None
    hash: str


def decode_payload(encoded: bytes) -> SimpleNamespace:
    if not encoded:
        return SimpleNamespace(kind="Empty")
    kind, *values = msgpack.decode(encoded)
    if kind == "DiariesImported" and len(values) == 2:
        values.append(False)
    if kind == "CredentialRevoked" and len(values) == 2:
        values.append(0)
    return SimpleNamespace(kind=kind, **dict(zip(_FIELD_NAMES[kind].split(), values, strict=True)))


def write_export(path: Path, head: dict[str, Any], rows: list[list[Any]]) -> None:
    records = map(msgpack.encode, [head, *rows])
    content = _MAGIC + b"".join(_LENGTH.pack(len(record)) + record for record in records)
    path.write_bytes(content + hashlib.sha256(content).digest())


def read_rows(path: Path) -> tuple[dict[str, Any], list[list[Any]]]:
    """Return the head and the undecoded entries."""
    data = path.read_bytes()
    content, checksum = data[:-32], data[-32:]
    if not content.startswith(_MAGIC) or hashlib.sha256(content).digest() != checksum:
        raise ExportError(f"{path.name} has a wrong magic line or checksum")
    stream, records = io.BytesIO(content[len(_MAGIC) :]), []
    while prefix := stream.read(_LENGTH.size):
        records.append(msgpack.decode(stream.read(_LENGTH.unpack(prefix)[0])))
    return records[0], records[1:]


def read_export(path: Path) -> list[Entry]:
    """Return the entries after recomputing the hash chain."""
    head, rows = read_rows(path)
    entries, previous_hash, previous_term = [], bytes(32), 0
    for expected_index, (index, term, payload, membership, entry_hash) in enumerate(rows, 1):
        content = [
            b"choiceledger/log-entry/v1",
            previous_hash,
            struct.pack(">QQQ", index, term, len(payload)),
            payload,
            b"" if membership is None else msgpack.encode(membership),
        ]
        is_chained = hashlib.sha256(b"".join(content)).digest() == entry_hash
        if index != expected_index or term < previous_term or not is_chained:
            raise ExportError(f"entry {expected_index} of {path.name} does not extend the chain")
        entries.append(Entry(index, term, decode_payload(payload), membership, entry_hash.hex()))
        previous_hash, previous_term = entry_hash, term
    if (len(entries), previous_hash) != (head["index"], head["hash"]):
        raise ExportError(f"the entries of {path.name} do not lead to its head")
    return entries
