"""The highest committed position that a node or client has seen, which guards against rollback."""

import msgspec


class Checkpoint(msgspec.Struct, frozen=True, array_like=True):
    """A ledger extends a checkpoint if it has hash at index, or has had a forced recovery since."""

    index: int
    hash: bytes
    recovery_count: int
