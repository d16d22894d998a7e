"""The messages between an operator's consensus process and its HTTP processes.

After the settings, the consensus process sends only replies, so a stalled HTTP process cannot make
it queue messages without bound.
"""

from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from choiceledger.operator.status import OperatorStatus


@dataclass(frozen=True)
class HttpSettings:
    """The first message to an HTTP process.

    Attributes:
        descriptors: those of the listening sockets, which all the HTTP processes inherit.
        public_certificates: (chain, private key) pairs of PEM files that browsers trust.
        public_addresses: all the operators' addresses under such certificates.
        process_index: process 0 announces the operator's readiness and logs its health.
    """

    directory: Path
    descriptors: tuple[int, ...]
    public_certificates: tuple[tuple[Path, Path], ...]
    public_addresses: tuple[str, ...]
    process_count: int
    process_index: int = 0


class LedgerPosition(NamedTuple):
    """What the consensus process has applied, and the index of its stored snapshot."""

    applied_index: int
    applied_hash: bytes
    snapshot_index: int


class OperatorView(NamedTuple):
    """What the consensus process knows besides the ledger.

    Attributes:
        ready_nodes: as in PeerHeartbeat.
        revoked_names: also those that are logged, but not yet applied.
        links: the operators that each one hears.
    """

    status: OperatorStatus
    peer_states: dict[str, str]
    ready_nodes: bytes | None
    revoked_names: frozenset[str]
    links: dict[str, tuple[str, ...]]


class RemoteCall(NamedTuple):
    """Calls a method of `ConsensusInterface`."""

    call_id: int
    method_name: str
    arguments: tuple[object, ...]


class RemoteReply(NamedTuple):
    """clock_offset_ms is the ledger's time minus the machine's monotonic clock."""

    call_id: int
    result: Any
    position: LedgerPosition
    clock_offset_ms: float
