"""Log entries and the hash chain that links them."""

import hashlib
import struct
from collections.abc import Iterable

import msgspec

GENESIS_INDEX = 1
GENESIS_PREVIOUS_HASH = bytes(32)

_HASH_DOMAIN = b"choiceledger/log-entry/v1"


class Member(msgspec.Struct, frozen=True, array_like=True):
    """An operator. The addresses are "host:port" strings that consensus does not interpret."""

    name: str
    peer_address: str
    http_address: str


class Membership(msgspec.Struct, frozen=True, array_like=True):
    """The set of operators. Every change or forced recovery increases epoch.

    recovery_count is the number of the latest forced recovery, or 0. It can skip values.
    """

    members: tuple[Member, ...]
    epoch: int
    recovery_count: int

    @property
    def names(self) -> tuple[str, ...]:
        return tuple(member.name for member in self.members)


class LogEntry(msgspec.Struct, frozen=True, array_like=True):
    """One log record. A new leader's no-op and a membership change have an empty payload.

    hash covers the other fields and the previous entry's hash, so two logs with the same hash at
    one index are identical up to that index.
    """

    index: int
    term: int
    payload: bytes
    membership: Membership | None
    hash: bytes


def compute_entry_hash(
    previous_hash: bytes, index: int, term: int, payload: bytes, membership: Membership | None
) -> bytes:
    """Return the SHA-256 digest that chains an entry to its predecessor."""
    digest = hashlib.sha256(_HASH_DOMAIN + previous_hash)
    digest.update(struct.pack(">QQQ", index, term, len(payload)))
    digest.update(payload)
    if membership is not None:
        digest.update(msgspec.msgpack.encode(membership))
    return digest.digest()


def is_successor(previous_hash: bytes, entry: LogEntry) -> bool:
    """Return whether entry is intact and follows the entry whose hash is previous_hash."""
    return entry.hash == compute_entry_hash(
        previous_hash, entry.index, entry.term, entry.payload, entry.membership
    )


def create_entry(
    previous_hash: bytes, index: int, term: int, payload: bytes, membership: Membership | None
) -> LogEntry:
    entry_hash = compute_entry_hash(previous_hash, index, term, payload, membership)
    return LogEntry(index, term, payload, membership, entry_hash)


def create_genesis_entry(members: Iterable[Member], payload: bytes) -> LogEntry:
    """Return the first entry of a ledger. Its hash is the ledger's identity."""
    membership = Membership(tuple(members), epoch=1, recovery_count=0)
    return create_entry(GENESIS_PREVIOUS_HASH, GENESIS_INDEX, 0, payload, membership)
