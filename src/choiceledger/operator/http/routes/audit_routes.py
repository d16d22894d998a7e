"""Serves the committed log to auditors. Any operator can serve any page of one export."""

import msgspec
from aiohttp import web

from choiceledger.api.audit import ENTRIES_PATH, HEAD_PATH, EntryRange
from choiceledger.api.protocol import HttpErrorCode
from choiceledger.ledger.audit.export import SignedHead, sign_head
from choiceledger.ledger.audit.state_digest import compute_state_digest
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.limits.admission import RequestClass
from choiceledger.operator.http.routing import Call, Route
from choiceledger.transport.identity import Role

# A page is read on the event loop that serves revocations, so it must take a few milliseconds.
_MAX_PAGE_BYTES = 2**20
_MAX_PAGE_ENTRY_COUNT = 512

_AUDITORS = frozenset({Role.AUDITOR})


async def get_head(call: Call) -> SignedHead:
    state, credentials = call.service.state, call.service.credentials
    return sign_head(
        state.applied_index,
        state.applied_hash,
        credentials.certificate_der,
        credentials.sign,
        compute_state_digest(state),
    )


async def get_entries(call: Call) -> web.Response:
    requested = call.decode_query(EntryRange)
    start, applied_index = requested.start, call.service.state.applied_index
    if not start < requested.stop <= applied_index + 1:
        raise HttpError(
            HttpErrorCode.BAD_REQUEST,
            f"[{start}, {requested.stop}) is not a range of the {applied_index} committed entries",
        )
    stop = min(requested.stop, start + _MAX_PAGE_ENTRY_COUNT)
    page = call.service.read_entries(start, stop, _MAX_PAGE_BYTES)
    return web.Response(body=msgspec.msgpack.encode(page), content_type="application/msgpack")


ROUTES = (
    Route("GET", HEAD_PATH, get_head, _AUDITORS, RequestClass.BULK),
    Route("GET", ENTRIES_PATH, get_entries, _AUDITORS, RequestClass.BULK),
)
