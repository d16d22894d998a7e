"""The checks that precede an append and that an audit repeats: signatures and conversions.

They are outside the state machine because signatures are slow to check on every operator, and
because a conversion from epsilon may differ between machines in its last bits.
"""

from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger import entries
from choiceledger.ledger.outcomes import ErrorCode, RejectedError, require
from choiceledger.ledger.state import LedgerState
from choiceledger.privacy.accounting import convert_epsilon_to_rho_units
from choiceledger.transport.decoding import DECODE_ERRORS
from choiceledger.transport.identity import (
    CredentialError,
    Role,
    verify_certificate,
    verify_signature,
)


def verify_entry(state: LedgerState, entry: entries.Entry) -> None:
    """Raise RejectedError unless entry's signature and its conversions from epsilon are valid."""
    try:
        match entry:
            case entries.ResidentSigned():
                verify_resident_signature(entry.public_key, entry.message, entry.signature)
                request = entries.decode_resident_request(entry.message)
                if isinstance(request, entries.Grant):
                    epsilon = request.rule.epsilon_allowance
                    _verify_conversion(entry.allowance_rho_units, epsilon, state.genesis.delta)
            case entries.AllowancesIncreased():
                for epsilon, rho_units in entry.conversions:
                    _verify_conversion(rho_units, epsilon, state.genesis.delta)
            case entries.HistoriesMerged():
                _verify_histories(state, entry.histories)
            case entries.NodeRegistered():
                role = verify_certificate(
                    entry.certificate, state.genesis.authority_certificate
                ).role
                require(
                    role is Role.NODE, ErrorCode.FORBIDDEN, f"a {role} cannot register as a node"
                )
            case entries.NodeSigned():
                _verify_node_statement(state, entry)
            case entries.JobSubmitted():
                _verify_conversion(entry.rho_units, entry.epsilon, entry.delta)
            case entries.QuotaSet() if entry.rho_units is not None:
                _verify_conversion(entry.rho_units, entry.epsilon or 0.0, state.genesis.delta)
    except RejectedError:
        raise
    except (ChoiceLedgerError, *DECODE_ERRORS) as error:
        raise RejectedError(ErrorCode.INVALID, str(error)) from error


def is_redundant_return(state: LedgerState, entry: entries.NodeSigned) -> bool:
    """Return whether the verified statement returns only what the ledger already has."""
    statement = entries.decode_node_statement(entry.message)
    return isinstance(statement, entries.HistoriesReturned) and not any(
        map(state.histories.has_effect, statement.histories)
    )


def verify_resident_signature(public_key: bytes, message: bytes, signature: bytes) -> None:
    try:
        VerifyKey(public_key).verify(message, signature)
    except CryptoError as error:
        raise RejectedError(ErrorCode.FORBIDDEN, "the resident's signature is invalid") from error


def _verify_node_statement(state: LedgerState, entry: entries.NodeSigned) -> None:
    node = state.registry.nodes_by_name.get(entry.node_name)
    if node is None:
        raise RejectedError(ErrorCode.FORBIDDEN, f"node {entry.node_name!r} is not registered")
    # A renewal may commit between a statement's check and its own commit.
    for certificate in reversed(node.certificates):
        try:
            verify_signature(certificate, entry.message, entry.signature)
            break
        except CredentialError:
            continue
    else:
        raise RejectedError(ErrorCode.FORBIDDEN, f"the signature of node {node.name!r} is invalid")
    statement = entries.decode_node_statement(entry.message)
    if isinstance(statement, entries.ResidentsEnrolled):
        for rule, allowance in zip(statement.rules, statement.allowances, strict=False):
            _verify_conversion(allowance, rule.epsilon_allowance, state.genesis.delta)
    elif isinstance(statement, entries.HistoriesReturned):
        _verify_histories(state, statement.histories)


def _verify_histories(state: LedgerState, histories: tuple[entries.ResidentHistory, ...]) -> None:
    for history in histories:
        for change in filter(None, (history.grant, history.revocation)):
            verify_entry(state, change.request)


def _verify_conversion(rho_units: int, epsilon: float, delta: float) -> None:
    limit = convert_epsilon_to_rho_units(epsilon, delta)
    require(
        rho_units <= limit + limit // 10**9 + 1,
        ErrorCode.INVALID,
        f"{rho_units=} exceeds {epsilon=} at {delta=}",
    )
