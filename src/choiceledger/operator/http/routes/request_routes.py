"""Gives each submission and change of settings an identifier, and withdraws one by it."""

import re
import secrets

import msgspec

from choiceledger.api import protocol
from choiceledger.ledger.entries import RequestWithdrawn
from choiceledger.ledger.outcomes import RejectedError
from choiceledger.ledger.requests import RequestEntry
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.limits.admission import RequestClass
from choiceledger.operator.http.limits.submission_budgets import charge_entry
from choiceledger.operator.http.routing import Call, Route
from choiceledger.transport.identity import Role


def find_effect_index(call: Call) -> int | None:
    """Return where another copy of the request took effect, or raise the error that it had."""
    outcome = call.service.state.requests.find_outcome(call.caller.name, _read_request_id(call))
    if outcome and outcome.error:
        raise RejectedError(outcome.error, outcome.message)
    return outcome.index if outcome else None


async def submit_request(call: Call, entry: RequestEntry) -> int:
    """Commit entry unless another copy of the request is decided, and return its index."""
    if index := find_effect_index(call):
        return index
    request_id = _read_request_id(call) or secrets.token_hex(16)
    return await call.service.submit(msgspec.structs.replace(entry, request_id=request_id))


async def withdraw_request(call: Call) -> protocol.WithdrawalResult:
    caller, request_id = call.caller.name, call.decode_body(protocol.Withdrawal).request_id
    if call.service.state.requests.find_outcome(caller, request_id) is None:
        entry = RequestWithdrawn(caller, request_id)
        charge_entry(call, entry)
        await call.service.submit(entry)
    outcome = call.service.state.requests.find_outcome(caller, request_id)
    return protocol.WithdrawalResult(outcome is not None and outcome.error is None)


def _read_request_id(call: Call) -> str:
    request_id = call.request.headers.get(protocol.REQUEST_HEADER, "")
    if request_id and not re.match(protocol.REQUEST_ID_PATTERN, request_id):
        raise HttpError(
            protocol.HttpErrorCode.BAD_REQUEST,
            f"{protocol.REQUEST_HEADER} is not 16 to 64 letters, digits, _ and -",
        )
    return request_id


_ROLES = frozenset({Role.RESEARCHER, Role.ADMINISTRATOR})
ROUTES = (
    Route("POST", protocol.WITHDRAWALS_PATH, withdraw_request, _ROLES, RequestClass.JOB_CONTROL),
)
