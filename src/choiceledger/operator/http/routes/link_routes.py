"""A host replaces a resident's private link. The request is safe to repeat."""

from choiceledger.api.protocol import HttpErrorCode
from choiceledger.api.residents import LINKS_PATH, LinkRequest
from choiceledger.ledger.entries import LinkReplaced, NodeSigned, decode_node_statement
from choiceledger.ledger.outcomes import ErrorCode, require
from choiceledger.ledger.residents.links import LinkReplacement
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.limits.admission import RequestClass
from choiceledger.operator.http.limits.submission_budgets import charge_entry
from choiceledger.operator.http.routing import Call, Route
from choiceledger.transport.decoding import DECODE_ERRORS
from choiceledger.transport.identity import Role

_MAX_CLOCK_DIFFERENCE_MS = 300_000


async def replace_link(call: Call) -> LinkReplacement:
    request, service = call.decode_body(LinkRequest), call.service
    try:
        statement = decode_node_statement(request.message)
    except DECODE_ERRORS as error:
        raise HttpError(HttpErrorCode.BAD_REQUEST, f"invalid signed message: {error}") from error
    if not isinstance(statement, LinkReplaced):
        raise HttpError(HttpErrorCode.BAD_REQUEST, "expected a LinkReplaced statement")
    require(
        abs(statement.time_ms - service.get_time_ms()) <= _MAX_CLOCK_DIFFERENCE_MS,
        ErrorCode.FORBIDDEN,
        f"the request's time_ms is more than {_MAX_CLOCK_DIFFERENCE_MS // 1000} s from the "
        "ledger's clock; check this machine's clock",
    )
    row = service.state.statements.validate_link(
        service.state.get_node(call.caller.name), statement
    )
    if service.state.consent.find_resident(statement.public_key) is None:
        entry = NodeSigned(call.caller.name, request.message, request.signature)
        charge_entry(call, entry)
        await service.submit(entry)
    return service.state.list_link_replacements(row)[0]


ROUTES = (
    Route("POST", LINKS_PATH, replace_link, frozenset({Role.NODE}), RequestClass.JOB_CONTROL),
)
