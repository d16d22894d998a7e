"""Residents' public keys by row, in 40 bytes each. A list and a dictionary would take 130."""

from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from choiceledger.ledger.entries import PUBLIC_KEY_SIZE

_KEY_TYPE = f"S{PUBLIC_KEY_SIZE}"


@dataclass(eq=False, repr=False)
class KeyTable:
    """content is the concatenated keys, and sorted_rows lists the rows in order of their keys."""

    content: bytearray = field(default_factory=bytearray)
    sorted_rows: NDArray[np.int64] = field(default_factory=lambda: np.zeros(0, np.int64))

    def __getitem__(self, row: int) -> bytes:
        start = range(len(self.sorted_rows))[row] * PUBLIC_KEY_SIZE
        return bytes(self.content[start : start + PUBLIC_KEY_SIZE])

    def find_row(self, public_key: bytes) -> int | None:
        rank = self._rank_keys(np.array([public_key], _KEY_TYPE)).item()
        if rank < len(self.sorted_rows) and self[row := int(self.sorted_rows[rank])] == public_key:
            return row
        return None

    def append_keys(self, public_keys: Sequence[bytes]) -> None:
        """public_keys must be distinct, new and PUBLIC_KEY_SIZE bytes long."""
        keys = np.array(public_keys, _KEY_TYPE)
        order = np.argsort(keys)
        ranks = self._rank_keys(keys[order])
        self.sorted_rows = np.insert(self.sorted_rows, ranks, len(self.sorted_rows) + order)
        self.content += keys.tobytes()

    def _rank_keys(self, keys: NDArray[np.bytes_]) -> NDArray[np.intp]:
        return np.frombuffer(self.content, _KEY_TYPE).searchsorted(keys, sorter=self.sorted_rows)
