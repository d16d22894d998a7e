"""Declares moves of a revoked node's residents, retires them, and lists those who remain."""

from pyroaring import BitMap

from choiceledger.api import moves as api
from choiceledger.ledger.entries import MoveDeclared, ResidentsRetired
from choiceledger.ledger.nodes import Node
from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require
from choiceledger.ledger.residents import moves
from choiceledger.ledger.state import LedgerState
from choiceledger.operator.http.limits.admission import RequestClass
from choiceledger.operator.http.routes.request_routes import find_effect_index, submit_request
from choiceledger.operator.http.routing import Call, Route
from choiceledger.transport.identity import Role, validate_name


async def list_moves(call: Call) -> api.MovesDocument:
    return api.MovesDocument(list_revoked_nodes(call.service.state))


async def declare_move(call: Call) -> api.MovesDocument:
    request, state = call.decode_body(api.MoveRequest), call.service.state
    validate_name(request.target)
    if not find_effect_index(call):
        source = moves.get_revoked_node(state.registry, request.source)
        state.require_valid_credential(request.target)
        target = state.registry.nodes_by_name.get(request.target)
        if rows := _select_rows(state, source, request.resident_ids, target):
            entry = MoveDeclared(source.name, request.target, rows.serialize(), call.caller.name)
            await submit_request(call, entry)
    return await list_moves(call)


async def retire_residents(call: Call) -> api.MovesDocument:
    request, state = call.decode_body(api.RetirementRequest), call.service.state
    if not find_effect_index(call):
        node = moves.get_revoked_node(state.registry, request.node)
        if rows := _select_rows(state, node, request.resident_ids):
            await submit_request(
                call, ResidentsRetired(node.name, rows.serialize(), call.caller.name)
            )
    return await list_moves(call)


def list_revoked_nodes(state: LedgerState) -> tuple[api.RevokedNode, ...]:
    """Return those that still have residents."""
    nodes = (describe_revoked_node(state, each) for each in state.registry.nodes if each.is_revoked)
    return tuple(node for node in nodes if node.awaited_count or node.retired_count or node.moves)


def describe_revoked_node(state: LedgerState, node: Node) -> api.RevokedNode:
    registry = state.registry
    rows = moves.list_remaining_rows(state.consent, registry, node) - registry.erased_copy_rows
    retired_count = len(rows & registry.retired_rows)
    pending_moves = tuple(
        api.PendingMove(
            move.target_name, len(move.rows), move.target_name in registry.nodes_by_name
        )
        for move in registry.declared_moves.values()
        if move.source_index == node.index
    )
    return api.RevokedNode(node.name, len(rows) - retired_count, retired_count, pending_moves)


def _select_rows(
    state: LedgerState,
    source: Node,
    resident_ids: tuple[str, ...] | None,
    target: Node | None = None,
) -> BitMap:
    """Skip erased residents, and those whom target has, so that a request is safe to repeat."""
    rows = moves.list_remaining_rows(state.consent, state.registry, source)
    if resident_ids is None:
        return rows - state.registry.erased_copy_rows
    require(resident_ids, ErrorCode.FORBIDDEN, "the list of residents is empty")
    roster = state.consent.get_roster(source.index)
    target_roster = state.consent.get_roster(target.index) if target else {}
    if unknown_ids := [x for x in resident_ids if x not in roster and x not in target_roster]:
        raise RejectedError(
            ErrorCode.UNKNOWN_RESIDENT,
            f"{len(unknown_ids)} of the listed residents are not on node {source.name!r}, such as "
            f"{unknown_ids[0][:128]!r}; nothing was changed",
        )
    return rows & BitMap(roster[each] for each in resident_ids if each in roster)


_ROLES, _CLASS = frozenset({Role.ADMINISTRATOR}), RequestClass.ADMINISTRATION
_LIMIT = api.MAX_REQUEST_BYTES
ROUTES = (
    Route("GET", api.MOVES_PATH, list_moves, _ROLES, _CLASS),
    Route("POST", api.MOVES_PATH, declare_move, _ROLES, _CLASS, max_body_bytes=_LIMIT),
    Route("POST", api.RETIREMENTS_PATH, retire_residents, _ROLES, _CLASS, max_body_bytes=_LIMIT),
)
