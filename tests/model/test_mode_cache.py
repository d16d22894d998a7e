import numpy as np
import pytest

from choiceledger.model.mode_cache import ModeCache

ROWS = np.arange(2)
CANDIDATES = np.array([[0.0, 0.0], [5.0, 5.0]])
MODES = np.array([[[1], [2]], [[3], [4]]], np.float32)


def create_cache(axes):
    cache = ModeCache(resident_count=2, random_count=1, parameter_count=2)
    cache.set_axes(np.array(axes, float))
    assert not cache.find_starts(CANDIDATES, ROWS)[1].any()
    cache.store_modes(CANDIDATES, ROWS, MODES)
    return cache


def test_candidate_starts_at_the_mode_of_a_near_one_in_whitened_units():
    cache = create_cache([[100, 0], [0, 1]])
    starts, is_kept = cache.find_starts(np.array([[1, 5], [0, 0.1], [0, 0.01]]), ROWS)
    assert starts[..., 0].tolist() == [[2, 0, 1], [4, 0, 3]]
    assert is_kept.tolist() == [[True, False, True]] * 2


def test_mode_of_an_absent_resident_expires_as_small_moves_add_up():
    cache = create_cache(np.eye(2))
    cache.store_modes(np.array([[0.04, 0]]), ROWS[:1], MODES[:1, :1])
    assert cache.find_starts(np.array([[0.08, 0]]), ROWS)[1].tolist() == [[True], [False]]


@pytest.mark.parametrize("axes", [[[1, 0]], [[1, 1], [1, 1]], [[np.nan, 0], [0, 1]]])
def test_only_an_equal_candidate_is_near_unless_the_axes_span_the_parameters(axes):
    _, is_kept = create_cache(axes).find_starts(np.array([[5, 5], [1e-9, 0]]), ROWS)
    assert is_kept.tolist() == [[True, False]] * 2
