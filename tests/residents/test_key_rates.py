from types import SimpleNamespace

import pytest

from choiceledger.operator.http.limits import key_rates


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=64.0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(key_rates, "time", clock)
    return clock


def test_each_key_has_its_own_burst_and_rate(clock):
    rates = key_rates.KeyRates(requests_per_second=2, burst_count=3)
    assert [rates.record_request(b"a") for _ in range(5)] == [True] * 3 + [False] * 2
    assert rates.record_request(b"b")
    clock.seconds += 0.5
    assert [rates.record_request(b"a") for _ in range(2)] == [True, False]


def test_idle_keys_are_not_stored(clock):
    rates = key_rates.KeyRates(requests_per_second=2, burst_count=3)
    for index in range(1000):
        clock.seconds += 0.25
        rates.record_request(index.to_bytes(2))
    assert len(rates._restore_times) == 2
