"""Downloads a ledger for `ledger.audit` to verify offline."""

from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from choiceledger.api.audit import ENTRIES_PATH, HEAD_PATH
from choiceledger.client.config import ClientConfig
from choiceledger.client.connection import Connection
from choiceledger.client.reporting.output_files import require_replaceable
from choiceledger.consensus.entries import LogEntry
from choiceledger.ledger.audit.export import AuditError, SignedHead, write_export
from choiceledger.transport.credentials import (
    CREDENTIALS_DIRECTORY_NAME,
    PROFILE_FILE_NAME,
    read_profile,
)
from choiceledger.transport.files import open_file_atomically

# Long enough for an election, so that a failover does not restart a large download.
_RETRY_SECONDS = 15
_EXPORT_SIGNATURE = "choiceledger ledger export "


def export_ledger(
    connection: Connection, path: Path, report_progress: Callable[[int, int], None] | None = None
) -> SignedHead:
    """Write every entry that was committed before this call. A failure leaves path unchanged.

    connection holds an auditor's certificate. report_progress receives the number of entries
    downloaded and the total.
    """
    require_replaceable(path, "a ledger export", _EXPORT_SIGNATURE)
    head = connection.request_document("GET", HEAD_PATH, SignedHead, retry_seconds=_RETRY_SECONDS)

    def download_entries() -> Iterator[LogEntry]:
        entry_count = 0
        while page := _download_page(connection, entry_count + 1, head.index + 1):
            entry_count += len(page)
            if report_progress:
                report_progress(entry_count, head.index)
            yield from page

    with open_file_atomically(path) as file:
        write_export(file, head, download_entries())
    return head


def read_genesis_hash(config: ClientConfig) -> bytes:
    """Return the genesis hash that was issued with the configured credentials."""
    path = config.get_directory(None) / CREDENTIALS_DIRECTORY_NAME / PROFILE_FILE_NAME
    return bytes.fromhex(read_profile(path).genesis_hash)


def _download_page(connection: Connection, start_index: int, stop_index: int) -> list[LogEntry]:
    query = {"start": start_index, "stop": stop_index}
    page = connection.request_bytes("GET", ENTRIES_PATH, query=query, retry_seconds=_RETRY_SECONDS)
    try:
        return msgspec.msgpack.decode(page, type=list[LogEntry])
    except msgspec.DecodeError as error:
        raise AuditError(f"the page from entry {start_index} is malformed: {error}") from error
