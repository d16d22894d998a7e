"""Revocations by keys that no resident has cannot grow the ledger without bound."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from choiceledger.api.residents import SignedRequest
from choiceledger.ledger.outcomes import ErrorCode, RejectedError
from choiceledger.operator.http import resident_routes
from tests.ledger.harness import Ledger, get_key


@pytest.mark.parametrize(
    ("unenrolled_count", "resident_index", "is_submitted"),
    [(1, 9000, True), (2, 9000, False), (2, 7, True)],
)
def test_limit_refuses_only_unknown_keys(
    monkeypatch, unenrolled_count, resident_index, is_submitted
):
    monkeypatch.setattr(resident_routes, "_MAX_UNENROLLED_REQUEST_COUNT", 2)
    ledger = Ledger()
    ledger.revoke_consent(8)
    for _ in range(unenrolled_count):
        ledger.revoke_consent(8000, "repeated")
    submit = AsyncMock(side_effect=RejectedError(ErrorCode.REFUSED, ""))
    signed = SignedRequest(get_key(resident_index), b'{"action":"revoke","request_id":"x"}', b"")
    service = SimpleNamespace(state=ledger.state, confirm_read=AsyncMock(), submit=submit)
    call = SimpleNamespace(service=service, decode_body=lambda _: signed)
    with pytest.raises(RejectedError) as raised:
        asyncio.run(resident_routes.revoke_consent(call))
    assert raised.value.code is (ErrorCode.REFUSED if is_submitted else ErrorCode.UNKNOWN_RESIDENT)
