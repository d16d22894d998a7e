"""Revocations by keys that no resident has cannot grow the ledger quickly, or block real ones."""

import asyncio
from unittest import mock

import pytest
from nacl.signing import SigningKey

from choiceledger.api.residents import SignedRequest
from choiceledger.ledger.outcomes import ErrorCode, RejectedError
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.limits import key_rates, resident_budgets
from choiceledger.operator.http.routes import resident_routes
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
    monkeypatch.setattr(resident_budgets, "_MAX_UNENROLLED_REQUEST_COUNT", 2)
    monkeypatch.setattr(resident_routes, "_verify_signature", mock.Mock())
    ledger = Ledger()
    ledger.revoke_consent(8)
    for _ in range(unenrolled_count):
        ledger.revoke_consent(8000, "repeated")
    service = mock.Mock(state=ledger.state, confirm_read=mock.AsyncMock())
    assert count_submissions(service, get_key(resident_index), "flood", 50) == expected_count
    assert count_submissions(service, bytes(SigningKey(bytes(32)).verify_key), "other", 1) == 1


@pytest.fixture
def ledger(monkeypatch):
    monkeypatch.setattr(resident_budgets, "_MAX_UNENROLLED_REQUEST_COUNT", 0)
    monkeypatch.setattr(resident_routes, "_verify_signature", mock.Mock())
    monkeypatch.setattr(key_rates, "time", mock.Mock(**{"monotonic.return_value": 1000.0}))
    return Ledger()


@pytest.fixture
def service(ledger):
    return mock.Mock(state=ledger.state, confirm_read=mock.AsyncMock())


def test_many_addresses_have_a_common_bound_that_recovers_after_their_flood(service):
    def revoke_from(sources):
        return sum(count_submissions(service, get_key(9000), source, 10) for source in sources)

    assert revoke_from(f"10.0.0.{index}" for index in range(20)) == 100
    assert revoke_from(f"10.1.{index}.1" for index in range(120)) == 900
    assert revoke_from(["10.2.0.1"] * 2) == 0
    assert count_submissions(service, get_key(7), "10.0.0.1", 1) == 1
    key_rates.time.monotonic.return_value += 10
    assert revoke_from(["10.2.0.1"]) == 1


def test_repeated_revocations_are_bounded_but_one_after_a_grant_never_fails(
    ledger, service, monkeypatch
):
    monkeypatch.setattr(resident_budgets, "DAILY_BYTES", 20 * resident_budgets.MIN_REQUEST_BYTES)
    ledger.revoke_consent(7)
    assert count_submissions(service, get_key(7), "home", 50) in (19, 20)

    def apply_grant():
        ledger.state.consent["is_revoked"][ledger.state.consent.find_resident(get_key(7))] = False

    service.confirm_read.side_effect = apply_grant  # This operator was behind.
    assert count_submissions(service, get_key(7), "home", 50) == 50
