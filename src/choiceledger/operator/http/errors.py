"""Turns every failure of a request into the one JSON error document."""

import logging
from http import HTTPStatus

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from choiceledger.api.protocol import ErrorDetail, ErrorDocument, HttpErrorCode
from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger.outcomes import ErrorCode, RejectedError

_logger = logging.getLogger(__name__)

INTERNAL_MESSAGE = "internal error; see the operator's log"
_STATUS_BY_CODE: dict[str, HTTPStatus] = {
    HttpErrorCode.UNAUTHENTICATED: HTTPStatus.UNAUTHORIZED,
    ErrorCode.FORBIDDEN: HTTPStatus.FORBIDDEN,
    HttpErrorCode.NOT_FOUND: HTTPStatus.NOT_FOUND,
    ErrorCode.UNKNOWN_JOB: HTTPStatus.NOT_FOUND,
    ErrorCode.UNKNOWN_RESIDENT: HTTPStatus.NOT_FOUND,
    HttpErrorCode.METHOD_NOT_ALLOWED: HTTPStatus.METHOD_NOT_ALLOWED,
    ErrorCode.DIVERGED: HTTPStatus.CONFLICT,
    ErrorCode.STALE: HTTPStatus.CONFLICT,
    ErrorCode.TOO_FEW_RESIDENTS: HTTPStatus.CONFLICT,
    ErrorCode.LINK_REPLACED: HTTPStatus.FORBIDDEN,
    ErrorCode.TOO_MANY_JOBS: HTTPStatus.CONFLICT,
    ErrorCode.QUOTA_EXCEEDED: HTTPStatus.CONFLICT,
    ErrorCode.UPGRADE_REQUIRED: HTTPStatus.CONFLICT,
    ErrorCode.VERSION_CONFLICT: HTTPStatus.CONFLICT,
    HttpErrorCode.TOO_LARGE: HTTPStatus.REQUEST_ENTITY_TOO_LARGE,
    HttpErrorCode.RATE_LIMITED: HTTPStatus.TOO_MANY_REQUESTS,
    HttpErrorCode.INTERNAL: HTTPStatus.INTERNAL_SERVER_ERROR,
    ErrorCode.REFUSED: HTTPStatus.SERVICE_UNAVAILABLE,
    ErrorCode.UNCONFIRMED: HTTPStatus.GATEWAY_TIMEOUT,
}


class HttpError(ChoiceLedgerError):
    def __init__(self, code: HttpErrorCode, message: str) -> None:
        super().__init__(message)
        self.code = code


@web.middleware
async def convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Any ChoiceLedgerError without a code of its own is a bad request."""
    code: str
    try:
        return await handler(request)
    except (HttpError, RejectedError) as error:
        code, message = error.code, str(error)
    except ChoiceLedgerError as error:
        code, message = HttpErrorCode.BAD_REQUEST, str(error)
    except web.HTTPNotFound:
        if request.headers.get("Sec-Fetch-Mode") == "navigate":
            raise web.HTTPFound("/") from None  # The browser keeps the fragment, with the key.
        code, message = HttpErrorCode.NOT_FOUND, f"no route matches {request.path!r}"
    except web.HTTPMethodNotAllowed:
        code = HttpErrorCode.METHOD_NOT_ALLOWED
        message = f"{request.path!r} does not accept {request.method}"
    except web.HTTPException:
        raise
    except Exception:
        _logger.exception("an HTTP handler failed")
        code, message = HttpErrorCode.INTERNAL, INTERNAL_MESSAGE
    return create_error_response(code, message)


def create_error_response(code: str, message: str) -> web.Response:
    return web.Response(
        status=_STATUS_BY_CODE.get(code, HTTPStatus.BAD_REQUEST),
        body=msgspec.json.encode(ErrorDocument(ErrorDetail(code, message))),
        content_type="application/json",
    )
