"""Sends each node its residents' rule changes and spending, for use after a forced recovery.

A node's request waits here until there is something new for it. A rule change is sent at once.
Spending changes with every seal, so while a job is active the nodes get it in turn, at a rate that
does not depend on the number of queries.
"""

import contextlib
from collections.abc import Callable
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from choiceledger.ledger.cohorts import decode_indices, encode_indices
from choiceledger.ledger.outcomes import RejectedError
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.protocol.messages import OperatorToRelay
from choiceledger.protocol.sync import HistoryPage, HistoryRequest

# Work is counted in units of about 0.1 microseconds: per page, per resident, and per byte of
# changes. One tick does _TICK_WORK, and at most one page more.
_PAGE_WORK = 1024
_TICK_WORK = 32 * 1024
_MAX_PAGE_ROW_COUNT = 8192
# While a job is active: the least age of a node's spending, and the rates of all nodes together.
_CHARGE_INTERVAL_MS = 5000
_MS_PER_PAGE, _MS_PER_ROW = 20, 0.04


class _Request(NamedTuple):
    """rows are those of the message's residents that are on its node."""

    relay_name: str
    message: HistoryRequest
    rows: NDArray[np.intp]
    received_ms: float


class HistoryServer:
    """Exists for one term of leadership."""

    def __init__(self, ledger: LocalLedger, send: Callable[[str, OperatorToRelay], None]) -> None:
        self._ledger = ledger
        self._send = send
        self._requests: dict[str, _Request] = {}
        # Ordered sets of the names whose requests lack a rule change or page, and lack spending.
        self._urgent_names: dict[str, None] = {}
        self._outdated_names: dict[str, None] = {}
        # The names whose requests lacked no spending at _checked_index.
        self._current_names: dict[str, None] = {}
        self._checked_index = ledger.state.applied_index
        self._charges_due_ms = 0.0

    def enqueue_request(self, relay_name: str, message: HistoryRequest) -> None:
        state, name = self._ledger.state, message.node_name
        node, histories = state.registry.nodes_by_name.get(name), state.histories
        if (
            node is None
            or message.recovery_number != histories.recovery_number
            or message.known_index > state.applied_index
        ):
            return
        with contextlib.suppress(RejectedError):
            rows = decode_indices(message.resident_indices, len(state.consent)).astype(np.intp)
            rows = rows.compress(state.consent["node_index"][rows] == node.index)
            request = _Request(relay_name, message, rows, self._ledger.now_ms)
            if earlier := self._requests.get(name):
                request = request._replace(received_ms=earlier.received_ms)
            self._requests[name] = request
            if message.is_urgent or len(histories.select_changed_rows(rows, message.known_index)):
                self._urgent_names[name] = None
            elif message.known_index < histories.last_charge_index:
                self._outdated_names[name] = None
            else:
                self._current_names[name] = None

    def tick(self) -> None:
        self._classify_requests()
        work, now_ms = 0, self._ledger.now_ms
        while work < _TICK_WORK and (names := self._urgent_names or self._outdated_names):
            request = self._requests[next(iter(names))]
            if not self._urgent_names and self._ledger.state.jobs.active:
                if now_ms < max(self._charges_due_ms, request.received_ms + _CHARGE_INTERVAL_MS):
                    return
                self._charges_due_ms = now_ms + max(_MS_PER_PAGE, _MS_PER_ROW * len(request.rows))
            work += self._send_page(request)

    def _classify_requests(self) -> None:
        state, index = self._ledger.state, self._checked_index
        self._checked_index, histories = state.applied_index, state.histories
        if histories.last_change_index > index:
            rows = histories.list_changed_rows(index)
            for node_index in np.unique(state.consent["node_index"][rows]).tolist():
                if (name := state.registry.nodes[node_index].name) in self._requests:
                    self._urgent_names[name] = None
        if histories.last_charge_index > index:
            self._outdated_names |= self._current_names
            self._current_names = {}

    def _send_page(self, request: _Request) -> int:
        """Return the work done."""
        state, message = self._ledger.state, request.message
        del self._requests[message.node_name]
        for names in (self._urgent_names, self._outdated_names, self._current_names):
            names.pop(message.node_name, None)
        if message.node_name in state.revoked_names:
            return 0
        histories, rows = state.histories, request.rows[:_MAX_PAGE_ROW_COUNT]
        changes, change_bytes = [], 0
        for row in histories.select_changed_rows(rows, message.known_index).tolist():
            if change_bytes >= _TICK_WORK:
                rows = rows[rows < row]
                break
            changes.append(
                histories.read_changes(state.consent.public_keys[row], self._ledger.read_entry)
            )
            change_bytes += len(msgspec.msgpack.encode(changes[-1]))
        charges = {
            recovery_number: column.astype("<i8").tobytes()
            for recovery_number, column in histories.compute_charges(rows).items()
            if recovery_number == histories.recovery_number
            or message.known_index < histories.last_merge_index
        }
        page = HistoryPage(
            message.node_name,
            message.request_id,
            state.applied_index,
            encode_indices(rows),
            len(rows) == len(request.rows),
            charges,
            tuple(changes),
        )
        self._send(request.relay_name, page)
        return _PAGE_WORK + len(rows) + change_bytes
