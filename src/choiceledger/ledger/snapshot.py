"""A copy of the state machine that spares an operator from replaying the whole log.

    magic      b"choiceledger state snapshot 5\\n"; the number is CACHE_FORMAT_VERSION
    checksum   the SHA-256 digest of the content
    content    the replicated attributes as MessagePack; indexes and caches are rebuilt

A snapshot is usable only with a log that holds its last entry, and an archive that holds its jobs.
"""

import hashlib

import msgspec

from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger.encoding import (
    CACHE_FORMAT_VERSION,
    decode_record,
    encode_record,
    encode_record_parts,
)
from choiceledger.ledger.jobs.archive import JobArchive
from choiceledger.ledger.state import LedgerState

_MAGIC = b"choiceledger state snapshot %d\n" % CACHE_FORMAT_VERSION
_CONTENT_OFFSET = len(_MAGIC) + hashlib.sha256().digest_size


class SnapshotError(ChoiceLedgerError):
    """A snapshot is damaged or has another format version."""


def encode_snapshot(state: LedgerState) -> bytes:
    return b"".join(_prepend_header([encode_record(state)]))


def encode_snapshot_parts(state: LedgerState, marker: bytes) -> list[bytes | memoryview]:
    """See `encode_record_parts`. The parts are valid only until state changes."""
    return _prepend_header(encode_record_parts(state, marker))


def _prepend_header(parts: list[bytes | memoryview]) -> list[bytes | memoryview]:
    checksum = hashlib.sha256()
    for part in parts:
        checksum.update(part)
    return [_MAGIC + checksum.digest(), *parts]


def decode_snapshot(encoded: bytes, archive: JobArchive) -> LedgerState:
    if not encoded.startswith(_MAGIC):
        raise SnapshotError(f"it is not a snapshot of format version {CACHE_FORMAT_VERSION}")
    content = memoryview(encoded)[_CONTENT_OFFSET:]
    if hashlib.sha256(content).digest() != encoded[len(_MAGIC) : _CONTENT_OFFSET]:
        raise SnapshotError("it does not match its checksum")
    try:
        state = decode_record(content, LedgerState)
    except msgspec.DecodeError as error:
        raise SnapshotError(f"it cannot be decoded: {error}") from error
    state.jobs.archive = archive
    return state
