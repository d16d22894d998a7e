"""Copies the residents' rule changes and spending, and returns them after a forced recovery.

The copy follows the ledger of one recovery number. Once the ledger has a later number, the node
returns the whole copy before it enrols anyone or starts a session, and only then follows again.
Nobody leaves the copy, because a restored ledger may have them on another node, or on none.
"""

from collections.abc import Callable, Iterator, Sequence

import numpy as np
from pyroaring import BitMap

from choiceledger.ledger.entries import HistoriesReturned
from choiceledger.ledger.residents.consent import extend_column
from choiceledger.ledger.residents.history_copies import HistoryCopy
from choiceledger.ledger.residents.resident_histories import batch_histories
from choiceledger.protocol.sync import HistoryPage, HistoryRequest

# The leader holds a request until it has news, so only an urgent one is repeated soon.
_RETRY_INTERVAL_MS, _URGENT_RETRY_INTERVAL_MS = 15_000, 3000


class HistoryReplica:
    """revision advances whenever the caller must save copy."""

    def __init__(
        self,
        copy: HistoryCopy,
        send: Callable[[HistoryRequest], None],
        random_bytes: Callable[[int], bytes],
    ) -> None:
        self.copy = copy
        self.revision = 0
        self._send = send
        self._random_bytes = random_bytes
        self._positions = {key: position for position, key in enumerate(copy.public_keys)}
        self._positions_by_row: dict[int, int] = {}
        self._view_id = b""
        self._request: HistoryRequest | None = None
        self._due_ms = 0.0
        # The lowest log index of the pages so far, if more pages follow.
        self._partial_index: int | None = None
        self._returned_recovery_number = copy.recovery_number
        self._statements: Iterator[HistoriesReturned] = iter(())
        self._statement: HistoriesReturned | None = None

    def get_return(self, recovery_number: int) -> HistoriesReturned | None:
        """Return the next statement that the ledger of recovery_number has yet to confirm."""
        if recovery_number != self._returned_recovery_number:
            self._returned_recovery_number, self._request = recovery_number, None
            self._positions_by_row = {}
            self._statements = map(HistoriesReturned, batch_histories(self.copy.list_histories()))
            self.confirm_return()
        return self._statement

    def confirm_return(self) -> None:
        self._statement = next(self._statements, None)

    def follow_roster(self, roster: Sequence[tuple[str, int, bytes]], now_ms: float) -> None:
        """Call this with the node's complete roster, whenever get_return has returned None."""
        copy, rows = self.copy, BitMap(row for _, row, _ in roster)
        if rows == BitMap(self._positions_by_row):
            return
        for _, _, public_key in roster:
            if public_key not in self._positions:
                self._positions[public_key] = len(copy.public_keys)
                copy.public_keys.append(public_key)
        self._positions_by_row = {row: self._positions[key] for _, row, key in roster}
        if (copy.recovery_number, copy.rows) != (self._returned_recovery_number, rows):
            copy.recovery_number, copy.rows, copy.known_index = (
                self._returned_recovery_number,
                rows,
                0,
            )
        self._start_request(rows, None, now_ms)

    def set_view(self, view_id: bytes, now_ms: float) -> None:
        """view_id is empty unless the leader and the relay accept a HistoryRequest."""
        if view_id != self._view_id:
            self._view_id, self._due_ms = view_id, now_ms
            self.tick(now_ms)

    def tick(self, now_ms: float) -> None:
        if self._request and self._view_id and now_ms >= self._due_ms:
            is_urgent = self._request.is_urgent
            self._due_ms = now_ms + (_URGENT_RETRY_INTERVAL_MS if is_urgent else _RETRY_INTERVAL_MS)
            self._send(self._request)

    def handle_page(self, page: HistoryPage, now_ms: float) -> None:
        if self._request is None or page.request_id != self._request.request_id:
            return
        copy, rows = self.copy, BitMap.deserialize(page.resident_indices)
        positions = np.fromiter(map(self._positions_by_row.__getitem__, rows), np.intp, len(rows))
        for recovery_number, content in page.charges.items():
            column = copy.charges.get(recovery_number, np.zeros(0, np.int64))
            column = copy.charges[recovery_number] = extend_column(column, len(copy.public_keys))
            column[positions] = np.maximum(column[positions], np.frombuffer(content, "<i8"))
        # The ledger has merged this node's changes, so its own supersede them.
        copy.changes.update((each.public_key, each) for each in page.changes)
        self.revision += bool(page.is_last or page.changes)
        index = min(page.applied_index, self._partial_index or page.applied_index)
        if page.is_last:
            copy.known_index = index
            self._start_request(copy.rows, None, now_ms)
        else:
            self._start_request(copy.rows[copy.rows.rank(rows.max()) :], index, now_ms)

    def _start_request(self, rows: BitMap, partial_index: int | None, now_ms: float) -> None:
        copy, encoded_rows = self.copy, BitMap(rows, optimize=True).serialize()
        is_urgent = partial_index is not None or not copy.known_index
        self._request = HistoryRequest(
            self._random_bytes(8), copy.recovery_number, encoded_rows, copy.known_index, is_urgent
        )
        self._partial_index, self._due_ms = partial_index, now_ms
        self.tick(now_ms)
