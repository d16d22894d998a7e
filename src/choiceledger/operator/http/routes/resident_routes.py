"""Residents' requests. A signature is the only credential, and statements are signed as receipts.

A request is classified before admission. Only one that an enrolled resident has signed, within
that key's own rate, counts against the limits that other residents depend on. Signed changes are
in the log, where auditors read them, so one that can no longer take effect does not use that rate.
"""

import contextlib
import functools
from typing import TypeVar

import msgspec

from choiceledger.api.protocol import CHECKPOINT_HEADER, HttpErrorCode, parse_checkpoint
from choiceledger.api.receipts import Receipt, create_receipt
from choiceledger.api.residents import (
    Choices,
    Confirmation,
    JobRange,
    RecordRequest,
    ResidentRecord,
    SignedRequest,
)
from choiceledger.ledger.entries import Grant, ResidentSigned, Revocation
from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require
from choiceledger.ledger.residents.increases import DAY_MS, YEAR_MS
from choiceledger.ledger.verification import verify_resident_signature
from choiceledger.operator.http.connections import get_connection
from choiceledger.operator.http.documents.resident_choices import create_choices
from choiceledger.operator.http.documents.resident_records import (
    JOB_BATCH_SIZE,
    create_confirmation,
    create_resident_record,
    get_resident_index,
    require_current_link,
)
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.limits.admission import RequestClass
from choiceledger.operator.http.limits.key_rates import KeyRates
from choiceledger.operator.http.limits.resident_budgets import charge_grant, charge_revocation
from choiceledger.operator.http.routing import PUBLIC, Call, Route
from choiceledger.operator.http.service import HttpService
from choiceledger.privacy.accounting import convert_epsilon_to_rho_units
from choiceledger.transport.decoding import DECODE_ERRORS

_MAX_REQUEST_AGE_MS = 300_000
# The log stores a message as it was signed, so this also bounds what one revocation appends.
_MAX_SHORT_BODY_BYTES = 1024
_KEY_REQUESTS_PER_SECOND = 10
_KEY_BURST_COUNT = 100

_Request = TypeVar("_Request", bound=Revocation | Grant | RecordRequest)
_decode_message = msgspec.json.Decoder(Revocation | Grant | RecordRequest).decode
# A read is verified when it is classified, and again by its handler.
_verify_signature = functools.lru_cache(1024)(verify_resident_signature)


class _ReceiptQuery(msgspec.Struct):
    commit_index: int


async def revoke_consent(call: Call) -> Receipt:
    signed, revocation = _decode_request(call, Revocation)
    receipt = await _commit_request(call, signed, revocation, 0)
    await _require_same_history(call)
    return receipt


async def _require_same_history(call: Call) -> None:
    """A revocation commits on any ledger, but one that was rolled back gives no receipt."""
    if (text := call.request.headers.get(CHECKPOINT_HEADER)) is None:
        return None
    service, checkpoint = call.service, parse_checkpoint(text)
    with contextlib.suppress(RejectedError):
        return service.require_checkpoint(checkpoint)
    try:
        await service.confirm_read()  # This operator may only be behind.
        service.require_checkpoint(checkpoint)
    except RejectedError as error:
        if error.code is ErrorCode.DIVERGED:
            advice = "The revocation is on this ledger only; repeat it once the ledger is repaired"
            raise RejectedError(error.code, f"{error}. {advice}") from None


async def grant_consent(call: Call) -> Receipt:
    signed, grant = _decode_request(call, Grant)
    state = call.service.state
    # An unenrolled key's grant must not reach the log.
    get_resident_index(state, signed.public_key)
    if (grant.rule.next_increase_at_ms or 0) > call.service.get_time_ms() + YEAR_MS + DAY_MS:
        raise HttpError(HttpErrorCode.BAD_REQUEST, "next_increase_at_ms is over a year ahead")
    allowance = convert_epsilon_to_rho_units(grant.rule.epsilon_allowance, state.genesis.delta)
    return await _commit_request(call, signed, grant, allowance)


async def read_record(call: Call) -> Receipt:
    public_key = _authenticate_read(call)
    record = await create_resident_record(call.service, public_key, call.decode_query(JobRange))
    return _sign_statement(call.service, record)


async def read_choices(call: Call) -> Choices:
    return create_choices(call.service.state, _authenticate_read(call))


async def read_receipt(call: Call) -> Receipt:
    service, public_key = call.service, _authenticate_read(call)
    commit_index = call.decode_query(_ReceiptQuery).commit_index
    if commit_index not in service.state.list_request_indices(public_key):
        raise HttpError(HttpErrorCode.NOT_FOUND, f"this key has no change at {commit_index=}")
    return _sign_statement(service, create_confirmation(service, public_key, commit_index))


def _authenticate_read(call: Call) -> bytes:
    """Return the public key that signed the request."""
    signed, request = _decode_request(call, RecordRequest)
    _verify_signature(signed.public_key, signed.message, signed.signature)
    require_current_link(call.service.state, signed.public_key)
    time_ms = call.service.get_time_ms()
    require(
        abs(request.time_ms - time_ms) <= _MAX_REQUEST_AGE_MS,
        ErrorCode.FORBIDDEN,
        f"the request's time_ms is more than {_MAX_REQUEST_AGE_MS // 1000} s from the ledger's "
        f"clock, {time_ms}; check this device's clock",
    )
    return signed.public_key


def _decode_request(call: Call, request_type: type[_Request]) -> tuple[SignedRequest, _Request]:
    signed = call.decode_body(SignedRequest)
    try:
        # Decoding the union makes "action" mandatory, so a signature is valid on one route only.
        request = _decode_message(signed.message)
    except DECODE_ERRORS as error:
        raise HttpError(HttpErrorCode.BAD_REQUEST, f"invalid signed message: {error}") from error
    if not isinstance(request, request_type):
        expected_action = request_type.__struct_config__.tag
        raise HttpError(HttpErrorCode.BAD_REQUEST, f"expected action {expected_action!r}")
    return signed, request


async def _commit_request(
    call: Call, signed: SignedRequest, request: Revocation | Grant, allowance: int
) -> Receipt:
    service = call.service
    _verify_signature(signed.public_key, signed.message, signed.signature)
    require_current_link(service.state, signed.public_key)
    commit_index = _find_commit_index(service, signed, request)
    if commit_index is None:
        if isinstance(request, Grant):  # Its route has a read barrier.
            service.state.require_applicable_grant(signed.public_key, request)
            charge_grant(service, signed)
        else:
            await charge_revocation(call, signed)
        entry = ResidentSigned(signed.public_key, signed.message, signed.signature, allowance)
        commit_index = await service.submit(entry, str(request.__struct_config__.tag))
    confirmation = create_confirmation(service, signed.public_key, commit_index, type(request))
    return _sign_statement(service, confirmation)


def _find_commit_index(
    service: HttpService, signed: SignedRequest, request: Revocation | Grant
) -> int | None:
    """Return the index at which request has already taken effect, if any."""
    indices = service.state.get_requests(signed.public_key)
    return indices.get((type(request).__name__, request.request_id))


def _sign_statement(service: HttpService, statement: Confirmation | ResidentRecord) -> Receipt:
    credentials = service.credentials
    return create_receipt(statement, credentials.certificate_der, credentials.sign)


@functools.cache
def _get_key_rates(service: HttpService, request_class: RequestClass) -> KeyRates:
    return KeyRates(_KEY_REQUESTS_PER_SECOND, _KEY_BURST_COUNT)


def _is_replay(call: Call, request_type: type[Revocation | Grant]) -> bool:
    """Return whether the change has taken effect, or is a grant that cannot take effect."""
    signed, request = _decode_request(call, request_type)
    is_enrolled = call.service.state.consent.find_resident(signed.public_key) is not None
    if isinstance(request, Grant) and is_enrolled:
        try:
            call.service.state.require_applicable_grant(signed.public_key, request)
        except RejectedError:
            return True
    return _find_commit_index(call.service, signed, request) is not None


def _classify_call(
    regular: RequestClass, surplus: RequestClass, unenrolled: RequestClass, call: Call
) -> RequestClass:
    signed = call.decode_body(SignedRequest)
    consent = call.service.state.consent
    if consent.find_resident(signed.public_key) is None or consent.is_replaced(signed.public_key):
        return unenrolled
    # Otherwise anyone who knows a public key could use up that resident's rate.
    _verify_signature(signed.public_key, signed.message, signed.signature)
    call.service.source_history.record_resident(
        get_connection(call.request).source, signed.public_key
    )
    is_within_rate = _get_key_rates(call.service, regular).record_request(signed.public_key)
    return regular if is_within_rate else surplus


def _classify_revocation(call: Call) -> RequestClass:
    if _is_replay(call, Revocation):
        return RequestClass.REPEATED_CHANGE
    surplus = RequestClass.SURPLUS_REVOCATION
    return _classify_call(RequestClass.REVOCATION, surplus, surplus, call)


def _classify_grant(call: Call) -> RequestClass:
    if _is_replay(call, Grant):
        return RequestClass.REPEATED_CHANGE
    surplus = RequestClass.SURPLUS_RESIDENT
    return _classify_call(RequestClass.WRITE, surplus, surplus, call)


def _classify_read(call: Call) -> RequestClass:
    _decode_request(call, RecordRequest)
    return _classify_call(
        RequestClass.RESIDENT_READ, RequestClass.FREQUENT_READ, RequestClass.SURPLUS_RESIDENT, call
    )


def _classify_record_read(call: Call) -> RequestClass:
    """Long records wait for each other, so they must not hold the slots of short ones."""
    job_indices = call.decode_query(JobRange).select_indices(len(call.service.state.jobs.summaries))
    if len(job_indices) <= JOB_BATCH_SIZE:
        return _classify_read(call)
    _decode_request(call, RecordRequest)
    surplus = RequestClass.SURPLUS_RESIDENT
    return _classify_call(RequestClass.LONG_RECORD, surplus, surplus, call)


ROUTES = (
    Route(
        "POST",
        "/v1/resident/revoke",
        revoke_consent,
        PUBLIC,
        _classify_revocation,
        has_read_barrier=False,
        max_body_bytes=_MAX_SHORT_BODY_BYTES,
    ),
    Route("POST", "/v1/resident/grant", grant_consent, PUBLIC, _classify_grant),
    *(
        Route("POST", path, handler, PUBLIC, classify_call, max_body_bytes=_MAX_SHORT_BODY_BYTES)
        for path, handler, classify_call in (
            ("/v1/resident/record", read_record, _classify_record_read),
            ("/v1/resident/choices", read_choices, _classify_read),
            ("/v1/resident/receipt", read_receipt, _classify_read),
        )
    ),
)
