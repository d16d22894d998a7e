"""Which limits a resident's read counts against."""

from collections import Counter
from unittest import mock

import msgspec
import pytest
from nacl.signing import SigningKey

from choiceledger.api.residents import RecordRequest, SignedRequest
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.routes.resident_routes import ROUTES
from choiceledger.operator.http.routing import Call

[RECORD_ROUTE] = (route for route in ROUTES if route.path == "/v1/resident/record")


def create_call(query, job_count=2000, resident_index=0):
    service, key = mock.Mock(), SigningKey(bytes(32))
    service.state.jobs.summaries = range(job_count)
    service.state.consent.find_resident.return_value = resident_index
    service.state.consent.is_replaced.return_value = False
    message = msgspec.json.encode(RecordRequest(0))
    body = SignedRequest(bytes(key.verify_key), message, key.sign(message).signature)
    return Call(service, mock.Mock(query=query), None, msgspec.json.encode(body))


@pytest.mark.parametrize(
    ("arguments", "expected_counts"),
    [
        (({"job_count": "10"},), {"resident read": 100, "frequent read": 50}),
        (({}, 10), {"resident read": 100, "frequent read": 50}),
        (({},), {"long record": 100, "surplus resident": 50}),
        (({"job_count": "10"}, 2000, None), {"surplus resident": 150}),
    ],
)
def test_burst_of_one_key_is_divided_among_classes(monkeypatch, arguments, expected_counts):
    monkeypatch.setattr(
        "choiceledger.operator.http.limits.key_rates.time", mock.Mock(monotonic=lambda: 0)
    )
    call = create_call(*arguments)
    assert Counter(RECORD_ROUTE.request_class(call) for _ in range(150)) == expected_counts


@pytest.mark.parametrize("value", ["-1", "ten", "1.5", ""])
def test_invalid_job_count_is_named(value):
    with pytest.raises(HttpError, match="job_count"):
        RECORD_ROUTE.request_class(create_call({"job_count": value}))


@pytest.mark.parametrize(("resident_index", "expected_count"), [(0, 1), (None, 0)])
def test_only_an_enrolled_key_gives_its_address_priority(resident_index, expected_count):
    call = create_call({}, resident_index=resident_index)
    RECORD_ROUTE.request_class(call)
    expected = mock.call(call.request.protocol.source, bytes(SigningKey(bytes(32)).verify_key))
    assert call.service.source_history.record_resident.mock_calls == [expected] * expected_count
