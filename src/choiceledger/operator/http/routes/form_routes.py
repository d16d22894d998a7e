"""The administrator's routes for the consent form."""

import msgspec

from choiceledger.api.consent_form import (
    CONSENT_FORM_PATH,
    MAX_FORM_BYTES,
    VersionedForm,
    decode_form,
)
from choiceledger.dictionary.errors import suggest_name
from choiceledger.ledger.entries import ConsentFormPublished
from choiceledger.ledger.outcomes import ErrorCode, RejectedError
from choiceledger.operator.http.limits.admission import RequestClass
from choiceledger.operator.http.routes.request_routes import submit_request
from choiceledger.operator.http.routing import Call, Route
from choiceledger.transport.identity import Role


async def get_form(call: Call) -> VersionedForm:
    state = call.service.state
    return VersionedForm(state.consent_form_version, decode_form(state.consent_form))


async def publish_form(call: Call) -> VersionedForm:
    request = call.decode_body(VersionedForm)
    node_names = [node.name for node in call.service.state.registry.nodes]
    for name in sorted(request.form.holders.keys() - node_names):
        raise RejectedError(
            ErrorCode.INVALID,
            f"holders names {name!r}, which is not a data node{suggest_name(name, node_names)}; "
            "correct the name, or add this holder after the node's first start",
        )
    content = msgspec.json.encode(request.form)
    await submit_request(call, ConsentFormPublished(request.version, content, call.caller.name))
    return await get_form(call)


_ROLES, _CLASS = frozenset({Role.ADMINISTRATOR}), RequestClass.ADMINISTRATION
ROUTES = (
    Route("GET", CONSENT_FORM_PATH, get_form, _ROLES, _CLASS),
    Route("POST", CONSENT_FORM_PATH, publish_form, _ROLES, _CLASS, max_body_bytes=MAX_FORM_BYTES),
)
