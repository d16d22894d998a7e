"""Revocations by keys that no resident has cannot grow the ledger quickly, or block real ones."""

import asyncio
from unittest import mock

import pytest
from nacl.signing import SigningKey

from choiceledger.api.residents import SignedRequest
from choiceledger.ledger.outcomes import ErrorCode, RejectedError
from choiceledger.operator.http import resident_routes
from choiceledger.operator.http.errors import HttpError
from tests.ledger.harness import Ledger, get_key


def count_submissions(service, public_key, source, request_count):
    signed = SignedRequest(public_key, b'{"action":"revoke","request_id":"x"}', b"")
    call = mock.Mock(service=service, decode_body=lambda _: signed)
    call.request.protocol.source = source
    service.submit = mock.AsyncMock(side_effect=RejectedError(ErrorCode.REFUSED, ""))
    for _ in range(request_count):
        with pytest.raises((RejectedError, HttpError)) as raised:
            asyncio.run(resident_routes.revoke_consent(call))
        assert raised.value.code in ("refused", "rate_limited")
    return service.submit.call_count


@pytest.mark.parametrize(
    ("unenrolled_count", "resident_index", "expected_count"),
    [(1, 9000, 50), (2, 9000, 10), (2, 7, 50)],
)
def test_limit_slows_only_unknown_keys_of_the_flooding_address(
    monkeypatch, unenrolled_count, resident_index, expected_count
):
    monkeypatch.setattr(resident_routes, "_MAX_UNENROLLED_REQUEST_COUNT", 2)
    monkeypatch.setattr(resident_routes, "_verify_signature", mock.Mock())
    ledger = Ledger()
    ledger.revoke_consent(8)
    for _ in range(unenrolled_count):
        ledger.revoke_consent(8000, "repeated")
    service = mock.Mock(state=ledger.state)
    assert count_submissions(service, get_key(resident_index), "flood", 50) == expected_count
    assert count_submissions(service, bytes(SigningKey(bytes(32)).verify_key), "other", 1) == 1
