"""The administrator's requests to a running consortium."""

import contextlib
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import TypeVar

import msgspec

from choiceledger.api import administration as api
from choiceledger.api import governance, moves
from choiceledger.api.status import OperatorReport
from choiceledger.api.times import read_wall_clock_ms
from choiceledger.client.config import ClientConfig
from choiceledger.client.connection import Connection
from choiceledger.client.errors import ApiError, UnavailableError
from choiceledger.consensus.entries import Member
from choiceledger.consensus.forced_recovery import compute_recovery_number
from choiceledger.consortium import ConsortiumError, validate_added_operators
from choiceledger.ledger.entries import ResidentHistory
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.ledger.residents.resident_histories import batch_histories
from choiceledger.transport.identity import Role

# A membership change waits for queries in flight, and may be followed by an election.
_RETRY_SECONDS = 30
_POLL_INTERVAL_SECONDS = 0.25

_Document = TypeVar("_Document")


class Administrator(contextlib.AbstractContextManager["Administrator"]):
    def __init__(self, config: ClientConfig, operator_name: str | None = None) -> None:
        self._config = config
        self._connection = Connection.from_config(config, Role.ADMINISTRATOR, operator_name)

    def __exit__(self, *exception: object) -> None:
        self._connection.close()

    @property
    def genesis_hash(self) -> bytes:
        return self._connection.genesis_hash

    def get_membership(self) -> api.MembershipDocument:
        return self._request("GET", api.MEMBERSHIP_PATH, api.MembershipDocument)

    def revoke_credential(self, name: str) -> api.RevocationResult:
        """Bar every certificate issued to name, for ever."""
        revocation = api.CredentialRevocation(name)
        return self._request("POST", api.REVOCATIONS_PATH, api.RevocationResult, revocation)

    def reinstate_process(self, name: str) -> api.ReinstatementResult:
        """End the quarantine of a node, relay or operator. Its next fault counts as its first."""
        request = api.Reinstatement(name)
        return self._request("POST", api.REINSTATEMENTS_PATH, api.ReinstatementResult, request)

    def list_moves(self) -> moves.MovesDocument:
        """Return the revoked nodes that still have residents, with their declared moves."""
        return self._request("GET", moves.MOVES_PATH, moves.MovesDocument)

    def move_residents(
        self, source: str, target: str, resident_ids: Iterable[str] | None = None
    ) -> moves.MovesDocument:
        """Assign a revoked node's residents, by default all, to target.

        They move once target holds their diaries. This replaces their earlier assignments.
        """
        request = moves.MoveRequest(source, target, _collect_ids(resident_ids))
        return self._request("POST", moves.MOVES_PATH, moves.MovesDocument, request)

    def retire_residents(
        self, node: str, resident_ids: Iterable[str] | None = None
    ) -> moves.MovesDocument:
        """Let jobs stop waiting for a revoked node's residents, by default all, until they move."""
        request = moves.RetirementRequest(node, _collect_ids(resident_ids))
        return self._request("POST", moves.RETIREMENTS_PATH, moves.MovesDocument, request)

    def get_limits(self) -> api.LimitsDocument:
        return self._request("GET", api.LIMITS_PATH, api.LimitsDocument)

    def change_limits(self, **changes: float) -> api.LimitsDocument:
        """Replace the given fields of JobLimits. Started jobs continue, at their minimum charge."""
        current = self.get_limits().limits
        limits = msgspec.structs.replace(current, **changes)
        return self._connection.request_document(
            "POST",
            api.LIMITS_PATH,
            api.LimitsDocument,
            api.LimitsChange(current, limits),
            query={"read_index": self._connection.view.checkpoint.index},
            retry_seconds=_RETRY_SECONDS,
        )

    def set_quota(self, institution: str, epsilon: float | None) -> governance.QuotaResult:
        """Limit what the institution's jobs spend in all, earlier ones included. None lifts it."""
        change = governance.QuotaChange(institution, epsilon)
        return self._request("POST", governance.QUOTAS_PATH, governance.QuotaResult, change)

    def suspend_node(self, name: str) -> list[governance.SuspendedNode]:
        """Leave the node out of the jobs that start from now on. Return all suspended nodes."""
        return self._set_suspension(governance.SuspensionChange(name, True))

    def restore_node(self, name: str) -> list[governance.SuspendedNode]:
        """End the node's suspension, and return the nodes that are still suspended."""
        return self._set_suspension(governance.SuspensionChange(name, False))

    def cancel_job(self, job_id: str, reason: str = "") -> api.CancellationResult:
        """Cancel any researcher's job. What it has charged stays charged."""
        cancellation = api.JobCancellation(job_id, reason)
        return self._request("POST", api.CANCELLATIONS_PATH, api.CancellationResult, cancellation)

    def add_operator(self, member: Member, is_forced: bool = False) -> api.MembershipDocument:
        """is_forced, here and in the other changes, lets a recent membership become a minority."""
        membership = self.get_membership()
        if member in membership.operators:
            return membership
        self._validate_addition(membership, membership.operators, member)
        return self._change_membership(membership, [*membership.operators, member], is_forced)

    def remove_operator(self, name: str, is_forced: bool = False) -> api.MembershipDocument:
        """Remove an operator and revoke its credential, which could otherwise copy the log."""
        membership = self.get_membership()
        command = f"`consortium revoke {name}`"
        remaining = _exclude_operator(membership, name, command)
        with _report_unconfirmed_removal(name, command):
            self._change_membership(membership, remaining, is_forced)
        with _report_partial_removal(name, command):
            self.revoke_credential(name)
            return self.get_membership()

    def replace_operator(
        self, name: str, member: Member, is_forced: bool = False
    ) -> api.MembershipDocument:
        """Replace the operator called name, or change its addresses if member has that name.

        Removal comes first: adding first would raise the majority while a dead operator counts.
        """
        membership = self.get_membership()
        commands = f"`operator add {member.name} {member.peer_address} {member.http_address}"
        commands += " --vouch`" if is_forced else "`"
        if member.name != name:
            commands += f" and `consortium revoke {name}`"
        remaining = _exclude_operator(membership, name, commands)
        self._validate_addition(membership, remaining, member)
        if member in membership.operators:
            return membership
        with _report_unconfirmed_removal(name, commands):
            membership = self._change_membership(membership, remaining, is_forced, member.name)
        with _report_partial_removal(name, commands):
            # The removal was checked for both steps, so no other leader may refuse the second.
            self._change_membership(membership, [*remaining, member], is_forced=True)
            if member.name != name:
                self.revoke_credential(name)
            return self.get_membership()

    def force_recovery(self, names: Sequence[str]) -> api.MembershipDocument:
        """Let the named operators recover from one another alone, and wait until they have."""
        self._wait_until_connected(names)
        request = api.ForcedRecovery(tuple(names))
        known_number = self._connection.view.checkpoint.recovery_count
        query = {"number": compute_recovery_number(read_wall_clock_ms(), known_number)}
        accepted_names = []
        try:
            for name in names:
                with self._connect_operator(name) as connection:
                    connection.request_bytes(
                        "POST",
                        api.FORCED_RECOVERY_PATH,
                        request,
                        query=query,
                        retry_seconds=_RETRY_SECONDS,
                    )
                accepted_names.append(name)
            return self.get_membership()
        except ApiError as error:
            if not accepted_names:
                raise
            raise UnavailableError(
                ErrorCode.UNCONFIRMED,
                f"{', '.join(accepted_names)} accepted the vouch, so it may have taken effect, but "
                f"a later request failed ({error.code}); see `choiceledger status`",
            ) from error

    def merge_histories(self, histories: Iterable[ResidentHistory]) -> api.MergeResult:
        """Add the rule changes and charges that a forced recovery lost. It is idempotent."""
        results = [
            self._request("POST", api.HISTORIES_PATH, api.MergeResult, api.HistoryBatch(batch))
            for batch in batch_histories(histories)
        ]
        return api.MergeResult(
            sum(each.resident_count for each in results), sum(each.merged_count for each in results)
        )

    def _set_suspension(
        self, change: governance.SuspensionChange
    ) -> list[governance.SuspendedNode]:
        document_type = list[governance.SuspendedNode]
        return self._request("POST", governance.SUSPENSIONS_PATH, document_type, change)

    def _validate_addition(
        self, membership: api.MembershipDocument, operators: Sequence[Member], member: Member
    ) -> None:
        if member.name in membership.revoked_names:
            raise ConsortiumError(
                f"the credential of {member.name!r} is revoked; choose a new name"
            )
        validate_added_operators(operators, [*operators, member], self._connection.issued_operators)

    def _connect_operator(self, name: str) -> Connection:
        return Connection.from_config(self._config, Role.ADMINISTRATOR, name)

    def _wait_until_connected(self, names: Sequence[str]) -> None:
        """Raise UnavailableError unless the named operators all run and reach one another."""
        deadline = time.monotonic() + _RETRY_SECONDS
        while silent_names := {n for name in names for n in self._list_unreachable(name, names)}:
            if time.monotonic() >= deadline:
                raise UnavailableError(
                    ErrorCode.REFUSED,
                    "refused: not all of the named operators reach "
                    f"{', '.join(sorted(silent_names))}, so nothing was vouched for",
                )
            time.sleep(_POLL_INTERVAL_SECONDS)

    def _list_unreachable(self, name: str, names: Sequence[str]) -> set[str]:
        with self._connect_operator(name) as connection:
            report = connection.request_document(
                "GET", "/v1/status", OperatorReport, retry_seconds=_RETRY_SECONDS
            )
        return set(names) - set(report.reachable_operators)

    def _change_membership(
        self,
        membership: api.MembershipDocument,
        operators: Sequence[Member],
        is_forced: bool,
        successor_name: str = "",
    ) -> api.MembershipDocument:
        change = api.MembershipChange(membership.epoch, tuple(operators))
        return self._connection.request_document(
            "POST",
            api.MEMBERSHIP_PATH,
            api.MembershipDocument,
            change,
            query={"vouch": int(is_forced), "successor": successor_name},
            retry_seconds=_RETRY_SECONDS,
        )

    def _request(
        self, method: str, path: str, document_type: type[_Document], body: object = None
    ) -> _Document:
        return self._connection.request_document(
            method, path, document_type, body, retry_seconds=_RETRY_SECONDS
        )


def _collect_ids(resident_ids: Iterable[str] | None) -> tuple[str, ...] | None:
    if isinstance(resident_ids, str):
        raise TypeError(f"resident_ids={resident_ids!r} must be a collection of identifiers")
    return None if resident_ids is None else tuple(map(str, resident_ids))


@contextlib.contextmanager
def _report_unconfirmed_removal(name: str, commands: str) -> Iterator[None]:
    """Once the removal has taken effect, a repetition cannot tell name from a misspelling."""
    try:
        yield
    except ApiError as error:
        if error.code != ErrorCode.UNCONFIRMED:
            raise
        raise UnavailableError(
            ErrorCode.UNCONFIRMED,
            f"unconfirmed: operator {name!r} may have been removed; repeat this command, and if "
            f"that no longer knows the operator, finish with {commands}",
        ) from error


@contextlib.contextmanager
def _report_partial_removal(name: str, commands: str) -> Iterator[None]:
    """The error of a later request must not say that the whole command had no effect."""
    try:
        yield
    except ApiError as error:
        raise ApiError(
            ErrorCode.UNCONFIRMED,
            f"operator {name!r} is removed, but a later request failed ({error.code}); "
            f"finish with {commands}",
        ) from error


def _exclude_operator(membership: api.MembershipDocument, name: str, commands: str) -> list[Member]:
    """commands finish the change if an earlier attempt has already removed name."""
    names = [member.name for member in membership.operators]
    if name not in names:
        message = f"unknown operator {name!r}; the operators are {', '.join(names)}"
        if name in membership.former_operator_names and name not in membership.revoked_names:
            message += f"; an earlier attempt has removed it, so finish with {commands}"
        raise ConsortiumError(message)
    if len(names) == 1:
        raise ConsortiumError(f"{name!r} is the only operator; add another one first")
    return [member for member in membership.operators if member.name != name]


def found_consortium(config: ClientConfig) -> api.MembershipDocument:
    """Let the operators start from their first directories, and wait until they have a leader.

    It changes nothing in a running consortium. Each request carries the highest entry that config
    has seen, and this call stores one beyond the genesis. So the operators refuse a repetition on
    copies of their first directories.
    """
    with Connection.from_config(config, Role.ADMINISTRATOR) as connection:
        for name in connection.view.get_addresses():
            with Connection.from_config(config, Role.ADMINISTRATOR, name) as operator:
                operator.request_bytes("POST", api.FOUNDING_PATH, retry_seconds=_RETRY_SECONDS)
        return connection.request_document(
            "GET", api.MEMBERSHIP_PATH, api.MembershipDocument, retry_seconds=_RETRY_SECONDS
        )
