"""Bounds how fast residents' requests, which need no credential, can grow the log.

No budget refuses a revocation that changes an enrolled resident's consent. Each of those follows a
grant, so the budget of grants bounds them too.
"""

import functools

from choiceledger.api.protocol import HttpErrorCode
from choiceledger.api.residents import SignedRequest
from choiceledger.ledger.state import LedgerState
from choiceledger.operator.http.connections import get_connection
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.limits.key_rates import KeyRates
from choiceledger.operator.http.routing import Call
from choiceledger.operator.http.service import HttpService
from choiceledger.transport.source_history import get_network

# For one key in one HTTP process: for its grants, and again for its repeated revocations.
DAILY_BYTES = 2**20
MIN_REQUEST_BYTES = 2**9
_HOUR_SECONDS, _DAY_SECONDS = 3600, 86_400
# Anyone can make a key and revoke it, and each such entry stays in the log and in memory. Beyond
# this count, each address gets a rate that suits a person, and all together get a bounded one.
_MAX_UNENROLLED_REQUEST_COUNT = 100_000


class _Budgets:
    def __init__(self) -> None:
        self.grants = KeyRates(DAILY_BYTES / _DAY_SECONDS, DAILY_BYTES)
        self.repeated_revocations = KeyRates(DAILY_BYTES / _DAY_SECONDS, DAILY_BYTES)
        self.unenrolled_by_source = KeyRates(1 / _HOUR_SECONDS, 10)
        self.unenrolled_by_network = KeyRates(10 / _HOUR_SECONDS, 100)
        self.unenrolled = KeyRates(360 / _HOUR_SECONDS, 1000)


def charge_grant(service: HttpService, signed: SignedRequest) -> None:
    """Raise HttpError if the verified, applicable grant exceeds its key's budget."""
    if not _get_budgets(service).grants.record_request(signed.public_key, _measure_bytes(signed)):
        raise HttpError(
            HttpErrorCode.RATE_LIMITED,
            f"too many changes: the limit is {DAILY_BYTES // MIN_REQUEST_BYTES:,} grants or "
            f"{DAILY_BYTES >> 20} MiB a day for each resident; revoking still works",
        )


async def charge_revocation(call: Call, signed: SignedRequest) -> None:
    """Raise HttpError if the verified revocation affects no consent and exceeds a budget."""
    service, public_key = call.service, signed.public_key
    if _has_consent(service.state, public_key):
        return
    if service.state.consent.find_resident(public_key) is None:
        refusal = _charge_unenrolled_key(service, get_connection(call.request).source)
    elif _get_budgets(service).repeated_revocations.record_request(
        public_key, _measure_bytes(signed)
    ):
        return
    else:
        refusal = "this resident has already revoked, and has repeated that too often today"
    if refusal:
        await service.confirm_read()  # This operator may not have seen an enrolment or a grant.
        if not _has_consent(service.state, public_key):
            raise HttpError(HttpErrorCode.RATE_LIMITED, refusal)


def _charge_unenrolled_key(service: HttpService, source: str) -> str:
    """Return why the request is refused, or an empty string."""
    budgets = _get_budgets(service)
    if service.state.unenrolled_request_count < _MAX_UNENROLLED_REQUEST_COUNT:
        return ""
    limits = (
        (budgets.unenrolled_by_source, source, "this address has", "an hour"),
        (budgets.unenrolled_by_network, get_network(source), "this network has", "6 minutes"),
        (budgets.unenrolled, "", "all callers together have", "10 s"),
    )
    # A request that one limit refuses is charged to none, so that its repetition can succeed.
    for rates, key, subject, delay in limits:
        if not rates.is_within_rate(key.encode()):
            return (
                f"this key is not enrolled, and {subject} revoked too many such keys; "
                f"repeat the request in {delay}"
            )
    for rates, key, *_ in limits:
        rates.record_request(key.encode())
    return ""


def _has_consent(state: LedgerState, public_key: bytes) -> bool:
    row = state.consent.find_resident(public_key)
    return row is not None and not state.consent["is_revoked"][row]


def _measure_bytes(signed: SignedRequest) -> int:
    return max(len(signed.message), MIN_REQUEST_BYTES)


@functools.cache
def _get_budgets(_service: HttpService) -> _Budgets:
    return _Budgets()
