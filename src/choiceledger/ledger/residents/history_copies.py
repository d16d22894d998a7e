"""A node's copy of its residents' rule changes and spending, and the format of its file.

magic      b"choiceledger resident histories 1\\n"; the number is the format version
checksum   the SHA-256 digest of the content
content    a HistoryCopy as MessagePack
"""

import hashlib
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from pyroaring import BitMap

from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger.encoding import decode_record, encode_record
from choiceledger.ledger.entries import ResidentHistory

HISTORY_FILE_NAME = "resident-histories"
HISTORY_FILE_MAGIC = b"choiceledger resident histories 1\n"
_CONTENT_OFFSET = len(HISTORY_FILE_MAGIC) + hashlib.sha256().digest_size


class HistoryFileError(ChoiceLedgerError):
    """A file of resident histories is damaged, or is of another ledger or format version."""


@dataclass(eq=False, repr=False)
class HistoryCopy:
    """It holds nothing that depends on a diary's values.

    Attributes:
        recovery_number: that of the copy's ledger, which has merged all earlier parts.
        rows, known_index: the copy is complete for these residents of that ledger, to this index.
        charges: by recovery number, the spending of public_keys. A column may be shorter.
        changes: by key, a history without charges.
    """

    genesis_hash: bytes
    recovery_number: int = 0
    rows: BitMap = field(default_factory=BitMap)
    known_index: int = 0
    public_keys: list[bytes] = field(default_factory=list)
    charges: dict[int, NDArray[np.int64]] = field(default_factory=dict)
    changes: dict[bytes, ResidentHistory] = field(default_factory=dict)

    def list_histories(self) -> Iterator[ResidentHistory]:
        """Yield the history of each resident who has a charge or a change."""
        for position, public_key in enumerate(self.public_keys):
            charges = {
                recovery_number: int(column[position])
                for recovery_number, column in self.charges.items()
                if position < len(column) and column[position]
            }
            if changes := self.changes.get(public_key):
                yield replace(changes, charges=charges)
            elif charges:
                yield ResidentHistory(public_key, charges)


def encode_history_copy(copy: HistoryCopy) -> bytes:
    content = encode_record(copy)
    return HISTORY_FILE_MAGIC + hashlib.sha256(content).digest() + content


def decode_history_copy(encoded: bytes, genesis_hash: bytes) -> HistoryCopy:
    content = memoryview(encoded)[_CONTENT_OFFSET:]
    if encoded[:_CONTENT_OFFSET] != HISTORY_FILE_MAGIC + hashlib.sha256(content).digest():
        raise HistoryFileError("it does not match its checksum, or is not of format version 1")
    copy = decode_record(content, HistoryCopy)
    if copy.genesis_hash != genesis_hash:
        raise HistoryFileError("it is of another consortium")
    return copy
