"""Credentials, membership, forced recovery, limits and cancellation. All are idempotent."""

import difflib
import logging
import re

from choiceledger.api import administration as api
from choiceledger.api.protocol import CHECKPOINT_HEADER, ReadPosition, parse_checkpoint
from choiceledger.api.times import read_wall_clock_ms
from choiceledger.consensus.forced_recovery import compute_recovery_number
from choiceledger.consortium import validate_added_operators
from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger.entries import (
    CredentialRevoked,
    HistoriesMerged,
    JobCancelledByAdministrator,
    JobLimitsSet,
    QuarantineEnded,
)
from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require
from choiceledger.ledger.state import LedgerState
from choiceledger.operator.http.documents.job_requests import validate_label
from choiceledger.operator.http.limits.admission import RequestClass
from choiceledger.operator.http.routes.move_routes import describe_revoked_node
from choiceledger.operator.http.routes.request_routes import submit_request
from choiceledger.operator.http.routing import Call, Route
from choiceledger.transport.identity import Role, validate_name

_logger = logging.getLogger(__name__)

_ADMINISTRATORS = frozenset({Role.ADMINISTRATOR})
_MAX_HISTORY_BATCH_BYTES = 256 * 1024


async def get_membership(call: Call) -> api.MembershipDocument:
    return _describe_membership(call.service.state)


async def change_membership(call: Call) -> api.MembershipDocument:
    service = call.service
    change = call.decode_body(api.MembershipChange)
    options = call.decode_query(api.MembershipQuery)
    validate_added_operators(
        service.state.membership.members, change.operators, service.credentials.operators
    )

    def is_applied() -> bool:
        return set(service.state.membership.members) == set(change.operators)

    if not is_applied():
        epoch = service.state.membership.epoch
        require(
            change.replaces_epoch == epoch,
            ErrorCode.STALE,
            f"the change replaces epoch {change.replaces_epoch}, but the current one is {epoch}",
        )
        for member in change.operators:
            service.state.require_valid_credential(member.name)
        _logger.info("%s changes the operators to %s", call.caller, change.operators)
        try:
            await service.change_membership(change.operators, options.vouch, options.successor)
        except ChoiceLedgerError:
            # A client repeats a slow request at other operators, and one of those may have won.
            if not is_applied():
                raise
    return _describe_membership(service.state)


async def revoke_credential(call: Call) -> api.RevocationResult:
    name = call.decode_body(api.CredentialRevocation).name
    validate_name(name)
    require(
        name != call.caller.name,
        ErrorCode.FORBIDDEN,
        f"{name!r} cannot revoke its own credential; use another administrator's",
    )
    entry = CredentialRevoked(name, call.caller.name, call.service.get_time_ms())
    commit_index = await call.service.submit(entry)
    state = call.service.state
    known_names = {*state.registry.nodes_by_name}
    known_names.update(job.researcher for job in state.jobs.list_summaries())
    if name in known_names:
        node = state.registry.nodes_by_name.get(name)
        count = describe_revoked_node(state, node).awaited_count if node else 0
        return api.RevocationResult(name, commit_index, True, (), count)
    similar_names = find_similar_names(name, known_names - state.revoked_names)
    return api.RevocationResult(name, commit_index, False, similar_names)


async def reinstate_process(call: Call) -> api.ReinstatementResult:
    service, name = call.service, call.decode_body(api.Reinstatement).name
    if (history := service.state.faults.histories.get(name)) is None:
        message = f"no fault is recorded for {name!r}; `choiceledger status` lists the faults"
        raise RejectedError(ErrorCode.STALE, message)
    entry = QuarantineEnded(name, history.fault_count, call.caller.name, service.get_time_ms())
    return api.ReinstatementResult(name, entry.fault_count, await service.submit(entry))


def find_similar_names(name: str, known_names: set[str]) -> tuple[str, ...]:
    """Return what name may misspell. Names with other numbers belong to other holders."""
    numbers = list(map(int, re.findall("[0-9]+", name)))
    candidates = {
        each.casefold(): each
        for each in known_names
        if list(map(int, re.findall("[0-9]+", each))) == numbers
    }
    matches = difflib.get_close_matches(name.casefold(), candidates, cutoff=0.8)
    return tuple(candidates[match] for match in matches)


async def force_recovery(call: Call) -> api.ForcedRecovery:
    request = call.decode_body(api.ForcedRecovery)
    number = call.decode_query(api.ForcedRecoveryQuery).number
    await call.service.force_recovery(
        request.names, number or compute_recovery_number(read_wall_clock_ms(), 0)
    )
    _logger.warning("%s vouched for the disks of %s", call.caller, ", ".join(request.names))
    return request


async def found_ledger(call: Call) -> dict[str, str]:
    text = call.request.headers.get(CHECKPOINT_HEADER)
    await call.service.found_ledger(parse_checkpoint(text).index if text else 0)
    _logger.info("%s asked to found the consortium", call.caller)
    return {}


async def merge_histories(call: Call) -> api.MergeResult:
    state, histories = call.service.state, call.decode_body(api.HistoryBatch).histories
    require(
        state.recovery_count,
        ErrorCode.FORBIDDEN,
        "the ledger has had no vouch, so it lacks nothing",
    )
    state.validate_histories(histories)
    if missing := tuple(filter(state.histories.has_effect, histories)):
        await call.service.submit(HistoriesMerged(call.caller.name, missing))
    return api.MergeResult(len(histories), len(missing))


async def get_limits(call: Call) -> api.LimitsDocument:
    state = call.service.state
    return api.LimitsDocument(state.jobs.limits, state.genesis.delta)


async def change_limits(call: Call) -> api.LimitsDocument:
    change, time_ms = call.decode_body(api.LimitsChange), call.service.get_time_ms()
    read_index = call.decode_query(ReadPosition).read_index
    await submit_request(
        call,
        JobLimitsSet(
            change.replaces, change.limits, call.caller.name, time_ms, read_index=read_index
        ),
    )
    return await get_limits(call)


async def cancel_job(call: Call) -> api.CancellationResult:
    service, request = call.service, call.decode_body(api.JobCancellation)
    job_id, reason = request.job_id, validate_label("reason", request.reason)
    if job_id in service.state.jobs.active:
        await service.submit(
            JobCancelledByAdministrator(job_id, call.caller.name, reason, service.get_time_ms()),
        )
    job = service.state.jobs.get_job(job_id)
    return api.CancellationResult(job_id, job.submission.researcher, job.state, job.reason)


def _describe_membership(state: LedgerState) -> api.MembershipDocument:
    membership = state.membership
    return api.MembershipDocument(
        membership.epoch,
        state.recovery_count,
        membership.members,
        tuple(sorted(state.revoked_names)),
        tuple(sorted(state.former_operator_names)),
    )


_CLASS = RequestClass.ADMINISTRATION
ROUTES = (
    Route("GET", api.MEMBERSHIP_PATH, get_membership, _ADMINISTRATORS, _CLASS),
    Route("POST", api.MEMBERSHIP_PATH, change_membership, _ADMINISTRATORS, _CLASS),
    Route("POST", api.REVOCATIONS_PATH, revoke_credential, _ADMINISTRATORS, _CLASS),
    Route("POST", api.REINSTATEMENTS_PATH, reinstate_process, _ADMINISTRATORS, _CLASS),
    Route("GET", api.LIMITS_PATH, get_limits, _ADMINISTRATORS, _CLASS),
    Route("POST", api.LIMITS_PATH, change_limits, _ADMINISTRATORS, _CLASS),
    Route("POST", api.CANCELLATIONS_PATH, cancel_job, _ADMINISTRATORS, _CLASS),
    Route(
        "POST",
        api.HISTORIES_PATH,
        merge_histories,
        _ADMINISTRATORS,
        _CLASS,
        max_body_bytes=_MAX_HISTORY_BATCH_BYTES,
    ),
    # These are needed exactly when no majority can confirm a read.
    Route("POST", api.FOUNDING_PATH, found_ledger, _ADMINISTRATORS, _CLASS, has_read_barrier=False),
    Route(
        "POST",
        api.FORCED_RECOVERY_PATH,
        force_recovery,
        _ADMINISTRATORS,
        _CLASS,
        has_read_barrier=False,
    ),
)
