"""The export format: a committed prefix of the log under an operator's signature.

    magic      b"choiceledger ledger export 1\\n"; the number is the format version
    head       one record: a SignedHead
    entries    head.index records: each LogEntry from the genesis entry on
    checksum   the SHA-256 digest of all preceding bytes

A record is a big-endian uint32 length and that many bytes of MessagePack. The signature covers the
last entry's hash, which covers every entry. A record has only one accepted encoding, so no byte can
change unnoticed.
"""

import hashlib
import struct
from collections.abc import Callable, Iterable, Iterator
from typing import BinaryIO, TypeVar

import msgspec

from choiceledger.consensus.entries import (
    GENESIS_INDEX,
    GENESIS_PREVIOUS_HASH,
    LogEntry,
    is_successor,
)
from choiceledger.errors import ChoiceLedgerError

_MAGIC = b"choiceledger ledger export 1\n"
_SIGNATURE_DOMAIN = b"choiceledger/ledger-head/v1"
_LENGTH = struct.Struct("!I")
_MAX_RECORD_BYTES = 2**30  # The largest frame in which an entry can be replicated.

_Record = TypeVar("_Record")


class AuditError(ChoiceLedgerError):
    """An export is damaged or forged, or records something that no correct operator does."""


class SignedHead(msgspec.Struct, frozen=True, omit_defaults=True):
    """An operator's statement that the entry with this hash is committed at index.

    state_digest is that of the operator's state at index, or empty.
    """

    index: int
    hash: bytes
    certificate: bytes
    signature: bytes
    state_digest: bytes = b""


def encode_head_message(index: int, entry_hash: bytes, state_digest: bytes) -> bytes:
    """Return the bytes that the signature of a SignedHead covers."""
    return b"%s %d %s%s" % (_SIGNATURE_DOMAIN, index, entry_hash, state_digest)


def sign_head(
    index: int,
    entry_hash: bytes,
    certificate: bytes,
    sign: Callable[[bytes], bytes],
    state_digest: bytes = b"",
) -> SignedHead:
    signature = sign(encode_head_message(index, entry_hash, state_digest))
    return SignedHead(index, entry_hash, certificate, signature, state_digest)


def write_export(file: BinaryIO, head: SignedHead, entries: Iterable[LogEntry]) -> None:
    """Write the first head.index of entries, or raise AuditError if they do not lead to head."""
    checksum = hashlib.sha256()

    def write_bytes(data: bytes) -> None:
        checksum.update(data)
        file.write(data)

    def write_record(record: SignedHead | LogEntry) -> None:
        encoded = msgspec.msgpack.encode(record)
        write_bytes(_LENGTH.pack(len(encoded)) + encoded)

    write_bytes(_MAGIC)
    write_record(head)
    remaining = iter(entries)
    for entry in _verify_chain(head, lambda _: next(remaining, None)):
        write_record(entry)
    file.write(checksum.digest())


class ExportReader:
    """Reads an export from its start, in constant memory. It does not check the signature."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self._checksum = hashlib.sha256(_MAGIC)
        file.seek(0)
        if file.read(len(_MAGIC)) != _MAGIC:
            raise AuditError("the file is not a ledger export of format version 1")
        self.head = self._read_record(SignedHead, "the signed head")

    def read_entries(self) -> Iterator[LogEntry]:
        """Yield the entries. They are known to lead to the head only once the iterator ends."""
        yield from _verify_chain(
            self.head, lambda index: self._read_record(LogEntry, f"entry {index}")
        )
        if self._file.read(self._checksum.digest_size + 1) != self._checksum.digest():
            raise AuditError("the export does not end with the checksum of its content")

    def _read_record(self, record_type: type[_Record], description: str) -> _Record:
        (length,) = _LENGTH.unpack(self._read_bytes(_LENGTH.size, description))
        if length > _MAX_RECORD_BYTES:
            raise AuditError(f"{description} is damaged: {length=} exceeds {_MAX_RECORD_BYTES}")
        encoded = self._read_bytes(length, description)
        try:
            record = msgspec.msgpack.decode(encoded, type=record_type)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise AuditError(f"{description} is damaged: {error}") from error
        if msgspec.msgpack.encode(record) != encoded:
            raise AuditError(f"{description} is damaged: it has content that no hash covers")
        return record

    def _read_bytes(self, size: int, description: str) -> bytes:
        data = self._file.read(size)
        if len(data) < size:
            raise AuditError(f"the export is truncated or damaged at {description}")
        self._checksum.update(data)
        return data


def _verify_chain(
    head: SignedHead, read_entry: Callable[[int], LogEntry | None]
) -> Iterator[LogEntry]:
    previous_hash = GENESIS_PREVIOUS_HASH
    for index in range(GENESIS_INDEX, head.index + 1):
        entry = read_entry(index)
        if entry is None or entry.index != index:
            raise AuditError(f"entry {index} is missing")
        if entry.term < 0 or not is_successor(previous_hash, entry):
            raise AuditError(f"entry {index} does not match its hash")
        previous_hash = entry.hash
        yield entry
    if head.index < GENESIS_INDEX or previous_hash != head.hash:
        raise AuditError(f"the entries do not lead to the signed hash of entry {head.index}")
