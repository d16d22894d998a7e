"""The weights by which present nodes stand for absent ones."""

import math

import numpy as np
import pytest

from choiceledger.queries.node_weights import MAX_WEIGHT, WeightCalibration, calibrate_weights

COUNTS = np.array([100, 200, 300, 400] + [1000] * 9)
PERCENTS = np.array([30.0] * 4 + [0] * 9)


def compute_factors(absent_indices, percents=PERCENTS, counts=COUNTS):
    """Return each node's weight and replicate factor, which are 0 if it is absent."""
    is_present = ~np.isin(np.arange(len(counts)), absent_indices)
    calibration = calibrate_weights(counts, percents, is_present, outage_percent=5)
    factors = [calibration.compute_node_factors(int(each)) for each in np.nan_to_num(percents)]
    return np.transpose(factors) * is_present


@pytest.mark.parametrize("absent_indices", [[], [0], [0, 1, 3], [12], [2, 12]])
def test_each_kind_of_node_keeps_its_share_whichever_nodes_are_absent(absent_indices):
    totals = compute_factors(absent_indices)[0] * COUNTS
    assert totals.sum() == pytest.approx(np.delete(COUNTS, absent_indices).sum())
    assert totals[:4].sum() / totals.sum() == pytest.approx(0.1)


def test_absent_node_without_a_reported_history_counts_as_unreliable():
    unknown = np.r_[np.nan, PERCENTS[1:]]
    assert compute_factors([0], unknown) == pytest.approx(compute_factors([0]))


def test_weights_are_equal_if_no_relay_reports_a_history():
    assert compute_factors([0], np.full(13, np.nan))[0][1:] == pytest.approx(1)


def test_capped_weights_still_add_up_to_the_present_residents():
    weights, _ = compute_factors([1, 2, 3])
    assert weights[0] == pytest.approx(MAX_WEIGHT)
    assert weights @ COUNTS == pytest.approx(9100)


@pytest.mark.parametrize(
    ("absent_counts", "independent_counts"),
    [([600, 100, 100], [600, 100, 100]), ([600, 600, 600], [1800])],
)
def test_replicates_have_the_variance_of_the_error_and_treat_an_outage_as_one_node(
    absent_counts, independent_counts
):
    counts = np.r_[absent_counts, np.full(200, 100)]
    weights, factors = compute_factors([0, 1, 2], np.zeros(203), counts)
    shares = weights * counts / 20_000
    errors = np.r_[shares[3:] - 100 / counts.sum(), independent_counts / counts.sum()]
    assert np.square(factors * shares).sum() == pytest.approx(errors @ errors)


@pytest.mark.parametrize("value", [-1e9, 0, 1e9, math.nan])
def test_weight_is_bounded_whatever_the_leader_sends(value):
    weight, factor = WeightCalibration(value, value, value, value).compute_node_factors(30)
    assert 1 / MAX_WEIGHT <= weight <= MAX_WEIGHT and 0 <= factor <= MAX_WEIGHT
