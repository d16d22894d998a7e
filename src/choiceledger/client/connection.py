"""Keep-alive HTTPS to the operators, with failover.

Any operator serves any request, and every request is idempotent. A connection starts at a random
operator and stays with the last one that answered. A paused or partitioned operator gives no
error, so a request that is still unanswered after a short delay also goes to the next operator,
and the first conclusive answer wins.

A rejection of a write is not conclusive while another copy may still take effect. The write is then
withdrawn through the ledger, and reported as unconfirmed if that fails.
"""

import contextlib
import functools
import queue
import random
import secrets
import ssl
import time
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple, Self, TypeVar

import httpx
import msgspec

from choiceledger.api import protocol
from choiceledger.api.protocol import ErrorDocument, HttpErrorCode
from choiceledger.client.config import ClientConfig
from choiceledger.client.errors import ApiError, ConfigError, DivergedError, UnavailableError
from choiceledger.client.http.connection_pool import ConnectionPool
from choiceledger.client.http.ledger_view import LedgerView
from choiceledger.client.http.request_threads import start_task
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.transport import credentials
from choiceledger.transport.credentials import ConsortiumProfile, Credentials
from choiceledger.transport.identity import Role

# An operator answers within 8 s, and a revocation must be answered within 10 s.
REQUEST_TIMEOUT_SECONDS = 9.0
# A handshake may wait in a busy operator's queue. Its timeout ends before the request's, so that
# a request that was never sent is reported as refused.
_MIN_CONNECT_TIMEOUT_SECONDS = 3.0
_CONNECT_MARGIN_SECONDS = 1.0
_MAX_CONNECT_COUNT = 3
_HEDGE_DELAY_SECONDS = 0.4
_RETRY_DELAY_SECONDS = 0.25
_NO_EFFECT_CODES = (ErrorCode.REFUSED, HttpErrorCode.RATE_LIMITED)
_UNKNOWN_EFFECT_CODES = (ErrorCode.UNCONFIRMED, HttpErrorCode.INTERNAL)
# Every copy of a request gets the same one of these, whenever it arrives.
_PERMANENT_CODES = (ErrorCode.DIVERGED, HttpErrorCode.TOO_LARGE)
# For a resident's request, these are permanent too.
_RESIDENT_PERMANENT_CODES = (
    HttpErrorCode.BAD_REQUEST,
    ErrorCode.FORBIDDEN,
    ErrorCode.VERSION_CONFLICT,
)

_Document = TypeVar("_Document")

# The hook converts NumPy scalars, which a researcher may pass as epsilon or iterations.
_encoder = msgspec.json.Encoder(enc_hook=lambda value: value.item())


class _Request(NamedTuple):
    method: str
    path: str
    content: bytes | None
    query: Mapping[str, str | int] | None
    timeout_seconds: float
    request_id: str  # Empty unless the request can be withdrawn.

    @property
    def is_write(self) -> bool:
        return self.method != "GET" and not protocol.READ_ONLY_PATHS.fullmatch(self.path)

    def is_final(self, error: ApiError) -> bool:
        """Whether error settles the request even if another copy of it is unanswered."""
        return (
            not self.is_write
            or error.code in _PERMANENT_CODES
            or (self.path.startswith("/v1/resident/") and error.code in _RESIDENT_PERMANENT_CODES)
        )


class _Failure(NamedTuple):
    """An attempt that another operator may still complete."""

    has_answered: bool
    may_have_effect: bool
    message: str
    is_dropped: bool = False  # The operator's handshake queue was full or too slow.


_Outcome = bytes | _Failure | Exception
# A name and an address. One name has two addresses if the credentials and the stored view differ.
_Operator = tuple[str, str]


class Connection(contextlib.AbstractContextManager["Connection"]):
    """Thread-safe. If operator_name is given, no other operator is contacted."""

    def __init__(
        self,
        profile: ConsortiumProfile,
        ssl_context: ssl.SSLContext,
        *,
        operator_name: str | None = None,
        view_path: Path | None = None,
    ) -> None:
        self.genesis_hash = bytes.fromhex(profile.genesis_hash)
        self.issued_operators = profile.operators
        self.view = LedgerView(profile, view_path)
        self._pinned_name = operator_name
        self._preferred_name: str | None = None
        self._pool = ConnectionPool(ssl_context)

    @classmethod
    def from_config(
        cls, config: ClientConfig, role: Role | None, operator_name: str | None = None
    ) -> Self:
        """Connect with the certificate of role, or for None without one, as residents do."""
        directory = config.get_directory(role)
        source = directory / credentials.CREDENTIALS_DIRECTORY_NAME
        profile = credentials.read_profile(source / credentials.PROFILE_FILE_NAME)
        if role is None:
            ssl_context = create_anonymous_context(source / credentials.AUTHORITY_FILE_NAME)
        else:
            ssl_context = Credentials.load(directory, role).create_client_context()
        return cls(profile, ssl_context, operator_name=operator_name, view_path=config.view_path)

    @property
    def has_reached_operator(self) -> bool:
        """Whether any request has had a conclusive answer."""
        return self._preferred_name is not None

    def close(self) -> None:
        self._pool.close()
        self.view.save_view()

    def __exit__(self, *exception: object) -> None:
        self.close()

    def request_document(
        self,
        method: str,
        path: str,
        document_type: type[_Document],
        body: object = None,
        *,
        query: Mapping[str, str | int] | None = None,
        retry_seconds: float = 0,
    ) -> _Document:
        """Like `request_bytes`, and decode the JSON response."""
        content = self.request_bytes(method, path, body, query=query, retry_seconds=retry_seconds)
        try:
            return msgspec.json.decode(content, type=document_type)
        except msgspec.DecodeError as error:
            message = f"the response to {path} is from an incompatible release: {error}"
            raise ApiError(HttpErrorCode.INTERNAL, message) from error

    def request_bytes(
        self,
        method: str,
        path: str,
        body: object = None,
        *,
        query: Mapping[str, str | int] | None = None,
        retry_seconds: float = 0,
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
    ) -> bytes:
        """Send body as JSON, and return the response body or raise ApiError.

        One pass sends the request to each operator once, and takes at most timeout_seconds. Further
        passes start until retry_seconds have elapsed; then UnavailableError is raised.
        """
        try:
            content = None if body is None else _encoder.encode(body)
        except UnicodeEncodeError as error:
            raise ApiError(HttpErrorCode.BAD_REQUEST, f"invalid request: {error}") from error
        is_withdrawable = method == "POST" and protocol.WITHDRAWABLE_PATHS.fullmatch(path)
        request_id = secrets.token_hex(16) if is_withdrawable else ""
        request = _Request(method, path, content, query, timeout_seconds, request_id)
        failures: list[_Failure] = []
        try:
            return self._repeat_request(request, failures, retry_seconds)
        except UnavailableError:
            raise
        except ApiError as error:
            if request.is_final(error) or not any(each.may_have_effect for each in failures):
                raise
            return self._resolve_write(request, error, retry_seconds)

    def _resolve_write(self, request: _Request, rejection: ApiError, retry_seconds: float) -> bytes:
        """Raise rejection once no copy can take effect, or return the response if one has."""
        has_taken_effect = True
        # A revoked credential cannot withdraw, and a copy may have preceded the revocation.
        with contextlib.suppress(ApiError):
            if request.request_id:
                has_taken_effect = self.request_document(
                    "POST",
                    protocol.WITHDRAWALS_PATH,
                    protocol.WithdrawalResult,
                    protocol.Withdrawal(request.request_id),
                    retry_seconds=retry_seconds,
                ).has_taken_effect
                if has_taken_effect:
                    return self._repeat_request(request, [], retry_seconds)
        if not has_taken_effect:
            raise rejection
        cause = f"one operator rejected the request ({rejection}), but another has not answered"
        raise _summarize_failures(request, [_Failure(True, True, cause)]) from rejection

    def _repeat_request(
        self, request: _Request, failures: list[_Failure], retry_seconds: float
    ) -> bytes:
        retry_deadline = time.monotonic() + retry_seconds
        while (response := self._try_operators(request, failures)) is None:
            if time.monotonic() >= retry_deadline:
                raise _summarize_failures(request, failures)
            time.sleep(_RETRY_DELAY_SECONDS)
        return response

    def _order_operators(self) -> list[_Operator]:
        addresses, fallbacks = self.view.get_addresses(), self.view.get_fallback_addresses()
        if self._pinned_name is not None:
            known = addresses | dict(fallbacks)
            if self._pinned_name not in known:
                names = ", ".join(known)
                raise ConfigError(f"unknown operator {self._pinned_name!r}; expected {names}")
            operators = [*addresses.items(), *fallbacks]
            return [operator for operator in operators if operator[0] == self._pinned_name]
        operators = random.sample(list(addresses.items()), len(addresses))
        operators.sort(key=lambda operator: operator[0] != self._preferred_name)
        return [*operators, *fallbacks]

    def _try_operators(self, request: _Request, failures: list[_Failure]) -> bytes | None:
        """Make one pass, and return None if it is inconclusive.

        Every attempt without a response or a rejection is appended to failures.
        """
        rejection: ApiError | None = None
        deadline = time.monotonic() + request.timeout_seconds
        untried = self._order_operators()
        failure_counts = dict.fromkeys(untried, 0)
        pending: set[_Operator] = set()
        outcomes: queue.SimpleQueue[tuple[_Operator, _Outcome]] = queue.SimpleQueue()

        def run_attempt(operator: _Operator) -> None:
            try:
                outcomes.put((operator, self._send_request(request, *operator, deadline)))
            except Exception as error:
                outcomes.put((operator, error))

        while (untried or pending) and (wait_seconds := deadline - time.monotonic()) > 0:
            if untried:
                pending.add(operator := untried.pop(0))
                start_task(functools.partial(run_attempt, operator))
                wait_seconds = min(wait_seconds, _HEDGE_DELAY_SECONDS)
            try:
                operator, outcome = outcomes.get(timeout=wait_seconds)
            except queue.Empty:
                continue
            pending.remove(operator)
            if isinstance(outcome, _Failure):
                failures.append(outcome)
                failure_counts[operator] += 1
                has_time = deadline - time.monotonic() > _MIN_CONNECT_TIMEOUT_SECONDS
                may_reconnect = failure_counts[operator] < _MAX_CONNECT_COUNT and not rejection
                if outcome.is_dropped and has_time and may_reconnect:
                    untried.append(operator)
                continue
            self._preferred_name = operator[0]
            if isinstance(outcome, ApiError) and not request.is_final(outcome):
                rejection, untried = outcome, []
                if request.request_id:  # A withdrawal is quicker than a paused operator.
                    deadline = min(deadline, time.monotonic() + _HEDGE_DELAY_SECONDS)
            elif isinstance(outcome, Exception):
                raise outcome
            else:
                return outcome
        failures += [_Failure(False, True, f"{name} timed out") for name, _ in pending]
        if rejection:
            raise rejection
        return None

    def _send_request(
        self, request: _Request, name: str, address: str, deadline: float
    ) -> bytes | _Failure:
        remaining_seconds = min(deadline - time.monotonic(), REQUEST_TIMEOUT_SECONDS)
        connect_seconds = max(
            _MIN_CONNECT_TIMEOUT_SECONDS, remaining_seconds - _CONNECT_MARGIN_SECONDS
        )
        timeout = httpx.Timeout(request.timeout_seconds, connect=connect_seconds)
        headers = {**self.view.create_headers(), "Content-Type": "application/json"}
        if request.request_id:
            headers[protocol.REQUEST_HEADER] = request.request_id
        try:
            with self._pool.borrow_client(address) as client:
                response = client.request(
                    request.method,
                    f"https://{address}{request.path}",
                    content=request.content,
                    params=request.query,
                    headers=headers,
                    timeout=timeout,
                )
        except httpx.TransportError as error:
            was_sent = not isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
            is_dropped = not was_sent and _is_closed_by_peer(error)
            if is_dropped:
                time.sleep(_RETRY_DELAY_SECONDS)
            return _Failure(False, was_sent, f"{name} at {address}: {error}", is_dropped)
        if response.is_success:
            if not self._pool.is_closed:  # A late hedged attempt must write no file.
                self.view.record_headers(response.headers)
            return response.content
        try:
            detail = msgspec.json.decode(response.content, type=ErrorDocument).error
        except msgspec.DecodeError:
            return _Failure(True, True, f"{name} returned HTTP status {response.status_code}")
        if detail.code in _NO_EFFECT_CODES + _UNKNOWN_EFFECT_CODES:
            return _Failure(True, detail.code in _UNKNOWN_EFFECT_CODES, detail.message)
        error_type = DivergedError if detail.code == ErrorCode.DIVERGED else ApiError
        is_unknown = detail.message.startswith("no route") or "unknown field" in detail.message
        advice = f"; if {name} runs an earlier release, finish the upgrade first" * is_unknown
        raise error_type(detail.code, detail.message + advice)


def create_anonymous_context(authority_path: Path) -> ssl.SSLContext:
    """Trust the consortium's authority alone, and present no certificate."""
    try:
        context = ssl.create_default_context(cafile=authority_path)
    except OSError as error:
        raise ConfigError(f"cannot load {authority_path}: {error}") from error
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.hostname_checks_common_name = False
    return context


def _is_closed_by_peer(error: BaseException | None) -> bool:
    # Some builds of Python 3.11 report an unexpected end of file as SSLZeroReturnError.
    closed_types = ConnectionResetError, ssl.SSLEOFError, ssl.SSLZeroReturnError
    while error and not isinstance(error, closed_types):
        error = error.__cause__ or error.__context__
    return error is not None


def _summarize_failures(request: _Request, failures: list[_Failure]) -> UnavailableError:
    answers = [failure.message for failure in failures if failure.has_answered]
    cause = answers[-1] if answers else f"no operator is reachable ({failures[-1].message})"
    if request.is_write and any(failure.may_have_effect for failure in failures):
        message = f"unconfirmed: {cause}; the request may still take effect and is safe to repeat"
        return UnavailableError(ErrorCode.UNCONFIRMED, message)
    return UnavailableError(ErrorCode.REFUSED, f"refused: {cause}")
