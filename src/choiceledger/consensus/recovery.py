"""Recovery: what a replica does at every start, because its disk may be old or empty.

1. Survey. The replica announces a new incarnation. Each responder stores it and then reports its
   term and durable log. A responder that knows a higher incarnation of this replica causes a new
   announcement above that one.
2. Quorum. Against the membership of the most advanced log seen, the reports must come from a
   majority's worth of other, recovered operators, or from all the others, or from every operator
   that a forced recovery names. Reports from all the others count only in a second round,
   begun after the first was complete, with no new incarnation since: otherwise an entry could
   move to an operator that has reported, and be lost by one that has yet to report. They do not
   count if a disk is known to be stale, or if most leases have expired (see `leases`), because
   their membership may now be a minority.
3. Fetch. The replica copies the most advanced log. On a timeout it surveys again.

The quorum intersects every majority that counted a vote or acknowledgement of an earlier
incarnation. The operator in the intersection either acted before reporting, so its report covers
what this replica forgot, or acted afterwards, so its message carries the new incarnation and
cancels the earlier one.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass

from choiceledger.consensus.entries import GENESIS_INDEX, Member, Membership
from choiceledger.consensus.forced_recovery import (
    MAX_RECOVERY_NUMBER,
    compute_first_term,
    get_recovery_number,
    is_restored_term,
)
from choiceledger.consensus.leases import LEASE_DURATION_HOURS
from choiceledger.consensus.membership import (
    MembershipError,
    check_recovery_names,
    get_majority_size,
    is_majority,
)
from choiceledger.consensus.messages import (
    MAX_BATCH_BYTES,
    MAX_IN_FLIGHT_BYTES,
    FetchReply,
    FetchRequest,
    RecoveryReport,
    RecoveryRequest,
)
from choiceledger.consensus.state import ReplicaState
from choiceledger.consensus.storage import get_entry_size
from choiceledger.consensus.timing import (
    FORCED_RECOVERY_TIMEOUT_MS,
    HEARTBEAT_INTERVAL_MS,
    RECOVERY_TIMEOUT_MS,
)


@dataclass
class _Fetch:
    source_name: str
    target: RecoveryReport
    next_index: int
    deadline_ms: float = 0.0


class Recovery:
    """One incarnation's recovery. When is_complete, the replica may adopt minimum_term and vote.

    was_recovered means that this process has recovered before, and only needs a new incarnation.
    It has forgotten nothing since, so it still counts as recovered in every quorum.

    For contact_timeout_ms, reports from all the others do not suffice if none has recovered.
    """

    def __init__(
        self,
        state: ReplicaState,
        bootstrap_members: Sequence[Member],
        contact_timeout_ms: float = 0,
        was_recovered: bool = False,
    ) -> None:
        self._state = state
        self.was_recovered = was_recovered
        self._contact_deadline_ms = state.clock.elapsed_ms + contact_timeout_ms
        self._bootstrap_membership = Membership(tuple(bootstrap_members), epoch=0, recovery_count=0)
        self.is_complete = False
        self.minimum_term = 0
        self.known_members = {member.name: member for member in bootstrap_members}
        self._contact_names = dict.fromkeys(self.known_members)
        self._reports: dict[str, RecoveryReport] = {}
        self._report_times_ms: dict[str, float] = {}
        self._recovery_names: frozenset[str] = frozenset()
        self._recovery_number = 0
        self._recovery_deadline_ms = 0.0
        self._fetch: _Fetch | None = None
        self._next_poll_ms = 0.0
        self._poll_round = 0
        self._is_confirming = False
        self._learn_members(state.log.membership)
        state.start_incarnation()

    def tick(self) -> None:
        now_ms = self._state.clock.elapsed_ms
        if self._fetch is not None:
            if now_ms < self._fetch.deadline_ms:
                return
            self._fetch = None
        if now_ms >= self._next_poll_ms:
            self._next_poll_ms = now_ms + HEARTBEAT_INTERVAL_MS
            for name in list(self._reports):
                if now_ms - self._report_times_ms[name] >= RECOVERY_TIMEOUT_MS:
                    self.discard_report(name)
            self._request_reports()
            self._evaluate_reports()

    def restart(self) -> None:
        """Start again above an incarnation of this replica that another one remembers."""
        self._state.start_incarnation()
        self._reports.clear()
        self._is_confirming = False
        self._fetch = None
        self._next_poll_ms = 0.0

    def add_contact(self, name: str) -> None:
        """Survey name too. An old disk may know none of the present operators."""
        self._contact_names[name] = None

    def discard_report(self, name: str) -> None:
        self._reports.pop(name, None)
        self._is_confirming = False

    def force_recovery(self, names: Collection[str], minimum_number: int) -> None:
        if minimum_number > MAX_RECOVERY_NUMBER:
            raise MembershipError(
                f"the vouch number {minimum_number} exceeds {MAX_RECOVERY_NUMBER}; check the clock"
            )
        membership = self._get_newest_membership()
        check_recovery_names(names, membership)
        if empty_names := _list_needed_empty_logs(names, self._get_all_reports(), membership):
            raise MembershipError(f"cannot vouch for {empty_names[0]}: its ledger is empty")
        self._recovery_names, self._recovery_number = frozenset(names), minimum_number
        self._recovery_deadline_ms = self._state.clock.elapsed_ms + FORCED_RECOVERY_TIMEOUT_MS

    def found_ledger(self, known_index: int) -> bool:
        """Renew the lease of a log that holds only the genesis, as every member's must.

        known_index is the highest that the administrator has seen. Return False while a report is
        missing, or while the others have started and this replica has yet to follow.
        """
        membership, reports = self._get_newest_membership(), self._get_all_reports()
        if self._fetch or any(name not in reports for name in membership.names):
            return False
        if any(report.is_recovered for report in self._reports.values()):
            return False
        last_index = max(known_index, *(report.position.last_index for report in reports.values()))
        if last_index > GENESIS_INDEX or any(report.is_stale for report in reports.values()):
            raise MembershipError(
                f"the consortium was founded before, and has had {last_index} entries; start the "
                "operators on their latest directories or backups, and vouch for those if they wait"
            )
        if self._state.log.last_index:
            self._state.renew_lease()
        return True

    def handle_report(self, sender_name: str, report: RecoveryReport) -> None:
        if self._fetch is None and report.poll_round == self._poll_round:
            self._reports[sender_name] = report
            self._report_times_ms[sender_name] = self._state.clock.elapsed_ms
            self._learn_members(report.membership)
            self._evaluate_reports()

    def handle_fetch_reply(self, reply: FetchReply) -> None:
        fetch, log = self._fetch, self._state.log
        if (
            fetch is None
            or reply.target_hash != fetch.target.last_hash
            or reply.previous_index != fetch.next_index - 1
        ):
            return
        if not log.merge(
            reply.previous_index, reply.previous_hash, reply.entries, reply.commit_index
        ):
            fetch.next_index = log.get_retry_index(reply.previous_index) + 1
            self._request_entries(fetch)
            return
        fetch.next_index += len(reply.entries)
        if self.minimum_term:  # A forced recovery outlasts the copy that it has started.
            self._recovery_deadline_ms = self._state.clock.elapsed_ms + FORCED_RECOVERY_TIMEOUT_MS
        fetch.deadline_ms = self._state.clock.elapsed_ms + RECOVERY_TIMEOUT_MS
        if fetch.next_index > fetch.target.position.last_index:
            self.is_complete = True
        elif reply.is_last:
            self._request_entries(fetch)

    def describe_wait(self) -> tuple[tuple[str, ...], str]:
        """Return the operators that recovery waits for, and a sentence for an administrator."""
        if fetch := self._fetch:
            return (fetch.source_name,), (
                f"copying entries {fetch.next_index} to {fetch.target.position.last_index} "
                f"from {fetch.source_name}"
            )
        membership, reports = self._get_newest_membership(), self._get_all_reports()
        if silent_names := tuple(name for name in membership.names if name not in reports):
            return silent_names, (
                f"waiting for {', '.join(silent_names)}: recovery needs replies from "
                f"{get_majority_size(membership)} other recovered operators or from all the "
                "others, unless an administrator vouches for a majority of disks"
            )
        if stale_names := tuple(self._list_stale_operators(reports, membership)):
            return stale_names, (
                f"the ledgers of {', '.join(stale_names)} are backups or out of date: recovery "
                f"needs {get_majority_size(membership)} other recovered operators, unless an "
                "administrator vouches for a majority of disks"
            )
        if _have_most_leases_expired(reports, membership):
            expired_names = tuple(n for n in membership.names if reports[n].has_lease_expired)
            if all(report.position.last_index <= GENESIS_INDEX for report in reports.values()):
                return expired_names, (
                    f"no leader for over {LEASE_DURATION_HOURS} h since `consortium create`, so "
                    "these directories may be old copies: if the consortium has never run, an "
                    "administrator starts it with `choiceledger operator found`"
                )
            return expired_names, (
                f"{', '.join(expired_names)} had no leader for over {LEASE_DURATION_HOURS} h by "
                "their clocks, so their disks may be old images: recovery needs an administrator "
                "to vouch for a majority of disks"
            )
        if empty_names := tuple(n for n in membership.names if reports[n].membership is None):
            return empty_names, (
                f"the ledgers of {', '.join(empty_names)} are empty: a majority of disks is lost"
            )
        return (), "starting"

    def _learn_members(self, membership: Membership | None) -> None:
        for member in membership.members if membership else ():
            self.known_members[member.name] = member
            self.add_contact(member.name)

    def _get_all_reports(self) -> dict[str, RecoveryReport]:
        # The local report is first, so that it wins a tie for the most advanced log.
        return {self._state.name: create_report(self._state, self.was_recovered)} | self._reports

    def _get_newest_membership(self) -> Membership:
        newest = max(self._get_all_reports().values(), key=lambda report: report.position)
        return newest.membership or self._bootstrap_membership

    def _evaluate_reports(self) -> None:
        reports = self._get_all_reports()
        source_name, target = max(reports.items(), key=lambda item: item[1].position)
        if target.membership is None:
            return
        recovered_names = [name for name in reports if reports[name].is_recovered]
        if not is_majority(recovered_names, target.membership):
            if self._has_every_report(reports, target.membership):
                if self._awaits_unknown_operators(recovered_names, target):
                    return
                if not self._is_confirming and len(reports) > 1:
                    self._start_confirmation()
                if not self._has_every_confirmation(target.membership):
                    return
            elif self._has_recovery_quorum(reports, target.membership):
                self.minimum_term = self._compute_recovery_term(reports, target.membership)
            else:
                return
        self._is_confirming = False
        if source_name == self._state.name:
            self.is_complete = True
            return
        next_index = min(self._state.log.last_index + 1, target.position.last_index)
        self._fetch = _Fetch(source_name, target, next_index)
        self._reports.clear()
        self._request_entries(self._fetch)

    def _awaits_unknown_operators(self, recovered_names: list[str], target: RecoveryReport) -> bool:
        return (
            self._state.clock.elapsed_ms < self._contact_deadline_ms
            and target.position.last_index > GENESIS_INDEX
            and not (target.membership and set(recovered_names) & set(target.membership.names))
        )

    def _start_confirmation(self) -> None:
        # The first round's reports stay until they expire. Without them, a recovered quorum that
        # answers first would complete the recovery and ignore another operator's longer log.
        self._poll_round += 1
        self._is_confirming = True
        self._request_reports()

    def _request_reports(self) -> None:
        for name in self._contact_names:
            if name != self._state.name:
                self._state.queue_message(name, RecoveryRequest(self._poll_round))

    def _has_every_report(self, reports: dict[str, RecoveryReport], membership: Membership) -> bool:
        # An empty log is known to have lost everything, and a majority of them may have been the
        # only holders of a committed entry.
        empty_names = [name for name in reports if reports[name].membership is None]
        has_every_report = all(name in reports for name in membership.names)
        return (
            has_every_report
            and not is_majority(empty_names, membership)
            and not self._list_stale_operators(reports, membership)
            and not _have_most_leases_expired(reports, membership)
        )

    def _list_stale_operators(
        self, reports: dict[str, RecoveryReport], membership: Membership
    ) -> list[str]:
        """Return the members whose logs are known to be old. Every member must have reported."""
        target = max(reports.values(), key=lambda report: report.position)
        # A retired operator has a commit that every member lacks, so a majority has lost it.
        if all(reports[n].position.last_index < target.commit_index for n in membership.names):
            return list(membership.names)
        return [name for name in membership.names if reports[name].is_stale]

    def _compute_recovery_term(
        self, reports: dict[str, RecoveryReport], membership: Membership
    ) -> int:
        number, term = self._recovery_number, self._state.term
        if number == membership.recovery_count > 0 and any(
            report.is_recovered and report.membership == membership for report in reports.values()
        ):
            return 0  # The other survivors have recorded this forced recovery already.
        intact_names = [name for name, r in reports.items() if r.membership and not r.is_stale]
        is_pending = get_recovery_number(term) > membership.recovery_count
        is_restored = not is_majority(intact_names, membership) or (
            is_pending and is_restored_term(term)
        )
        number = max(number, membership.recovery_count + 1, get_recovery_number(term))
        return compute_first_term(number, is_restored)

    def _has_every_confirmation(self, membership: Membership) -> bool:
        return all(
            report.poll_round == self._poll_round
            for name, report in self._reports.items()
            if name in membership.names
        )

    def _has_recovery_quorum(
        self, reports: dict[str, RecoveryReport], membership: Membership
    ) -> bool:
        if self._state.clock.elapsed_ms >= self._recovery_deadline_ms:
            return False
        return (
            is_majority(self._recovery_names, membership)
            and self._recovery_names <= reports.keys()
            and not _list_needed_empty_logs(self._recovery_names, reports, membership)
        )

    def _request_entries(self, fetch: _Fetch) -> None:
        fetch.deadline_ms = self._state.clock.elapsed_ms + RECOVERY_TIMEOUT_MS
        target = fetch.target
        request = FetchRequest(fetch.next_index, target.position.last_index, target.last_hash)
        self._state.queue_message(fetch.source_name, request)


def create_report(state: ReplicaState, is_recovered: bool, poll_round: int = 0) -> RecoveryReport:
    log = state.log
    return RecoveryReport(
        is_recovered,
        log.position,
        log.last_hash,
        log.membership,
        poll_round,
        state.is_stale,
        log.commit_index,
        state.lease.has_expired,
    )


def _list_needed_empty_logs(
    names: Collection[str], reports: dict[str, RecoveryReport], membership: Membership
) -> list[str]:
    """A forced recovery of every member needs as few logs as a recovery from all the others."""
    empty_names = sorted(n for n in names if n in reports and reports[n].membership is None)
    is_complete = set(membership.names) <= set(names)
    return [] if is_complete and not is_majority(empty_names, membership) else empty_names


def _have_most_leases_expired(reports: dict[str, RecoveryReport], membership: Membership) -> bool:
    expiries = [reports[name].has_lease_expired for name in membership.names]
    return expiries.count(True) > expiries.count(False)


def answer_fetch_request(state: ReplicaState, sender_name: str, request: FetchRequest) -> None:
    """Queue one window of entries. If the target was overwritten, the requester times out."""
    log = state.log
    previous_index = request.start_index - 1
    previous_hash = log.get_hash(previous_index)
    if previous_hash is None or log.get_hash(request.target_index) != request.target_hash:
        return
    remaining_bytes = MAX_IN_FLIGHT_BYTES
    is_last = False
    while not is_last:
        entries = log.read_entries(previous_index + 1, request.target_index + 1, MAX_BATCH_BYTES)
        remaining_bytes -= sum(map(get_entry_size, entries))
        is_last = remaining_bytes <= 0 or entries[-1].index == request.target_index
        reply = FetchReply(
            request.target_hash, previous_index, previous_hash, entries, log.commit_index, is_last
        )
        state.queue_message(sender_name, reply)
        previous_index, previous_hash = entries[-1].index, entries[-1].hash
