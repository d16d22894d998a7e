"""Carries a client's command from any operator to the log, and reports what became of it.

A command is appended only after a majority has just confirmed the leader, so without a majority it
is `refused`: it is in no log. Once it has been appended or forwarded, a timeout is `unconfirmed`.
"""

import functools
from collections.abc import Callable
from dataclasses import dataclass

from choiceledger.consensus.membership import MembershipError, require_connected_majority
from choiceledger.ledger.entries import JobSubmitted
from choiceledger.ledger.outcomes import ErrorCode, Outcome, RejectedError, require
from choiceledger.ledger.verification import verify_entry
from choiceledger.operator.local_ledger import LocalLedger, OutcomeCallback
from choiceledger.operator.messages import (
    Command,
    CommandReply,
    ForwardedCommand,
    MembershipChange,
    PeerMessage,
)
from choiceledger.operator.peers import MAX_CLOCK_DIFFERENCE_MS, PeerMonitor

COMMAND_TIMEOUT_MS = 8000
_RETRY_INTERVAL_MS = 1500
_FORWARDED_READ_TIMEOUT_MS = 1000
# How long a membership change lets open queries be sealed. Ending those costs nothing.
_DRAIN_TIMEOUT_MS = 3000
# A sealed query is paid for, so a change waits for its step, or is given up after this long.
_CHANGE_TIMEOUT_MS = 30_000

_REFUSED = Outcome(0, ErrorCode.REFUSED, "no majority of operators is reachable; nothing changed")
_UNCONFIRMED = Outcome(
    0, ErrorCode.UNCONFIRMED, "the majority was lost; the request may still take effect"
)


@dataclass
class _Request:
    """retry_ms is None while a read is being confirmed for the request."""

    command: Command
    callback: OutcomeCallback
    deadline_ms: float
    retry_ms: float | None = None
    sent_term: int | None = None
    outcome: Outcome | None = None


@dataclass
class _PendingChange:
    """No seal is appended after last_seal_index, which is set at drain_deadline_ms."""

    change: MembershipChange
    callback: OutcomeCallback
    term: int
    drain_deadline_ms: float
    last_seal_index: int | None = None


class CommandRouter:
    def __init__(
        self,
        ledger: LocalLedger,
        peers: PeerMonitor,
        send: Callable[[str, PeerMessage], None],
        random_bytes: Callable[[int], bytes],
    ) -> None:
        self._ledger = ledger
        self._peers = peers
        self._send = send
        self._random_bytes = random_bytes
        self._requests: dict[bytes, _Request] = {}
        self._answered_ids: list[bytes] = []
        self._pending_change: _PendingChange | None = None

    @property
    def is_changing_membership(self) -> bool:
        return self._pending_change is not None

    @property
    def permits_seals(self) -> bool:
        return self._pending_change is None or self._pending_change.last_seal_index is None

    def submit(self, command: Command, callback: OutcomeCallback) -> None:
        """Call callback exactly once, within COMMAND_TIMEOUT_MS."""
        request_id = self._random_bytes(12)
        deadline_ms = self._ledger.now_ms + COMMAND_TIMEOUT_MS
        self._requests[request_id] = _Request(command, callback, deadline_ms)
        self._ledger.confirm_read(functools.partial(self._route_request, request_id))

    def handle_forwarded_command(self, sender_name: str, message: ForwardedCommand) -> None:
        def send_reply(outcome: Outcome) -> None:
            self._send(sender_name, CommandReply(message.request_id, outcome))

        def append_if_confirmed(is_confirmed: bool) -> None:
            ledger = self._ledger
            is_member = sender_name in ledger.state.membership.names
            is_timely = ledger.now_ms < deadline_ms
            if not (is_confirmed and is_timely and is_member and ledger.replica.is_leader):
                return
            if self._needs_upgrade(message.command):
                reason = self._peers.describe_pending_upgrade()
                send_reply(Outcome(0, ErrorCode.UPGRADE_REQUIRED, reason))
            else:
                self._append_command(message.command, send_reply)

        deadline_ms = self._ledger.now_ms + _FORWARDED_READ_TIMEOUT_MS
        self._ledger.confirm_read(append_if_confirmed, _FORWARDED_READ_TIMEOUT_MS)

    def record_outcome(self, request_id: bytes, outcome: Outcome) -> None:
        if (request := self._requests.get(request_id)) and request.outcome is None:
            request.outcome = outcome
            self._answered_ids.append(request_id)

    def advance(self) -> None:
        """Report the outcomes that this operator's state now reflects."""
        answered_ids, self._answered_ids = self._answered_ids, []
        for request_id in answered_ids:
            if (request := self._requests.get(request_id)) and request.outcome:
                if request.outcome.index <= self._ledger.state.applied_index:
                    self._finish_request(request_id, request.outcome)
                else:
                    self._answered_ids.append(request_id)
        if self._pending_change:
            self._advance_membership_change(self._pending_change)

    def tick(self) -> None:
        now_ms, term = self._ledger.now_ms, self._ledger.replica.term
        for request_id, request in list(self._requests.items()):
            if now_ms >= request.deadline_ms:
                was_sent = request.sent_term is not None
                self._finish_request(request_id, _UNCONFIRMED if was_sent else _REFUSED)
            elif request.retry_ms and (now_ms >= request.retry_ms or request.sent_term != term):
                request.retry_ms = None
                self._ledger.confirm_read(functools.partial(self._route_request, request_id))

    def _route_request(self, request_id: bytes, is_confirmed: bool) -> None:
        ledger, request = self._ledger, self._requests.get(request_id)
        if request is None or request.outcome or ledger.now_ms >= request.deadline_ms:
            return
        request.retry_ms = ledger.now_ms + _RETRY_INTERVAL_MS
        if request.sent_term is None:
            if not is_confirmed:
                self._finish_request(request_id, _REFUSED)
                return
            try:
                if self._needs_upgrade(request.command):
                    message = self._peers.describe_pending_upgrade()
                    raise RejectedError(ErrorCode.UPGRADE_REQUIRED, message)
                self._require_agreed_time(request.command)
                if not isinstance(request.command, MembershipChange):
                    verify_entry(ledger.state, request.command)
            except RejectedError as error:
                self._finish_request(request_id, Outcome(0, error.code, str(error)))
                return
        if not is_confirmed or ledger.replica.leader_name is None:
            return
        request.sent_term = ledger.replica.term
        if ledger.replica.is_leader:
            callback = functools.partial(self.record_outcome, request_id)
            self._append_command(request.command, callback)
        else:
            self._send(ledger.replica.leader_name, ForwardedCommand(request_id, request.command))

    def _needs_upgrade(self, command: Command) -> bool:
        rules = self._ledger.state.rules
        return not (isinstance(command, MembershipChange) or rules.permits_command(command))

    def _require_agreed_time(self, command: Command) -> None:
        """A job that starts at a wrong time would count the wrong residents and nodes."""
        if isinstance(command, JobSubmitted):
            time_ms = self._peers.compute_time_ms()
            require(
                time_ms is not None and command.time_ms <= time_ms + MAX_CLOCK_DIFFERENCE_MS,
                ErrorCode.REFUSED,
                "no majority of the operators' clocks agrees on the time",
            )

    def _finish_request(self, request_id: bytes, outcome: Outcome) -> None:
        self._requests.pop(request_id).callback(outcome)

    def _append_command(self, command: Command, callback: OutcomeCallback) -> None:
        ledger = self._ledger
        if not isinstance(command, MembershipChange):
            try:
                ledger.propose(command, callback)
            except RejectedError as error:
                callback(Outcome(0, error.code, str(error)))
        elif set(command.members) == set(ledger.state.membership.members):
            callback(Outcome(ledger.state.applied_index))
        elif command.epoch != ledger.state.membership.epoch:
            callback(Outcome(0, ErrorCode.MEMBERSHIP, "the membership has changed meanwhile"))
        elif job_ids := self._list_jobs_with_held_seals():
            message = (
                f"job {job_ids[0]!r} has paid for a query that the change would void, and which "
                "needs its own release during an upgrade; start "
                "that, or run `consortium cancel`; nothing changed"
            )
            callback(Outcome(0, ErrorCode.REFUSED, message))
        elif not self._pending_change and ledger.replica.membership == ledger.state.membership:
            self._pending_change = _PendingChange(
                command, callback, ledger.replica.term, ledger.now_ms + _DRAIN_TIMEOUT_MS
            )

    def _list_jobs_with_held_seals(self) -> list[str]:
        jobs = self._ledger.state.jobs.active.values()
        return [job.job_id for job in jobs if job.query and job.query.seal and job.is_legacy]

    def _advance_membership_change(self, pending: _PendingChange) -> None:
        ledger = self._ledger
        if not ledger.replica.is_leader or ledger.replica.term != pending.term:
            self._pending_change = None
            return
        is_drained = ledger.state.applied_index == ledger.replica.last_index and not any(
            job.query for job in ledger.state.jobs.active.values()
        )
        if ledger.now_ms >= pending.drain_deadline_ms:
            pending.last_seal_index = pending.last_seal_index or ledger.replica.last_index
            is_drained = ledger.state.applied_index >= pending.last_seal_index and not any(
                job.query and job.query.seal for job in ledger.state.jobs.active.values()
            )
        if not is_drained and ledger.now_ms >= pending.drain_deadline_ms + _CHANGE_TIMEOUT_MS:
            self._pending_change = None
        elif is_drained:
            self._pending_change = None
            try:
                members, peers = pending.change.members, self._peers
                if all(member.name != ledger.replica.name for member in members):
                    require_connected_majority(
                        members, peers.list_reachable_peers(), peers.get_links()
                    )
                log_entry = ledger.replica.propose_membership(
                    members, pending.change.is_forced, pending.change.successor_name
                )
                ledger.watch_entry(log_entry, pending.callback)
            except MembershipError as error:
                pending.callback(Outcome(0, ErrorCode.MEMBERSHIP, str(error)))
