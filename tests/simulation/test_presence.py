import numpy as np
import pytest

from choiceledger.simulation.presence import PresenceModel


def sample_at_times(offline_fraction, times, resident_count=100_000):
    model = PresenceModel(offline_fraction, seed=1, get_time=iter(times).__next__)
    return [model.sample_presence(resident_count) for _ in times]


def test_offline_share_holds_at_all_times():
    for is_online in sample_at_times(0.03, [0, 20, 61, 3600]):
        assert 1 - is_online.mean() == pytest.approx(0.03, abs=0.002)


def test_presence_changes_gradually_and_is_independent_after_a_minute():
    first, after_second, after_minute = sample_at_times(0.5, [0, 1, 61])
    assert np.mean(first != after_second) == pytest.approx(0.5 / 60, abs=0.002)
    assert np.mean(first != after_minute) == pytest.approx(0.5, abs=0.01)


def test_result_follows_the_resident_count():
    model = PresenceModel(1.0)
    assert model.sample_presence(0).shape == (0,)
    assert model.sample_presence(3).tolist() == [False] * 3
