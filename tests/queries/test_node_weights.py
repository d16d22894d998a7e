"""The weights by which present nodes stand for absent ones."""

import math

import numpy as np
import pytest

from choiceledger.queries.node_weights import (
    MAX_WEIGHT,
    WeightCalibration,
    calibrate_weights,
    measure_imbalance,
)

COUNTS = np.array([100, 200, 300, 400] + [1000] * 9)
PERCENTS = np.array([30.0] * 4 + [0] * 9)


def compute_factors(absent_indices, percents=PERCENTS, counts=COUNTS):
    """Return each node's weight and replicate factor, which are 0 if it is absent."""
    is_present = ~np.isin(np.arange(len(counts)), absent_indices)
    calibration = calibrate_weights(counts, percents, is_present)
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


def compute_imbalance(absent_indices, percents, undetected_indices=()):
    """All nodes have 100 residents. The calibration takes undetected_indices as present."""
    counts, indices = np.full(len(percents), 100), np.arange(len(percents))
    is_present = ~np.isin(indices, absent_indices)
    calibration = calibrate_weights(counts, percents, is_present)
    has_answered = is_present & ~np.isin(indices, undetected_indices)
    return measure_imbalance(counts, percents, has_answered, calibration, outage_percent=5)


def test_complete_consortium_has_no_imbalance():
    imbalance = compute_imbalance([], PERCENTS)
    assert (imbalance.node_scale, imbalance.outage_share) == (0, 0)


def test_usual_absence_has_the_error_of_independent_nodes():
    imbalance = compute_imbalance(range(30), np.full(1000, 3.0))
    assert imbalance.node_scale**2 == pytest.approx(1 / 970 - 1 / 1000)
    assert imbalance.replicate_scale**2 == pytest.approx(1 / 970)
    assert imbalance.outage_share == 0


def test_usual_absence_has_the_exact_error_of_unequal_nodes():
    counts, percents = np.r_[600, 100, 100, np.full(200, 100)], np.full(203, 4.0)
    is_present = np.arange(203) >= 3
    calibration = calibrate_weights(counts, percents, is_present)
    imbalance = measure_imbalance(counts, percents, is_present, calibration, outage_percent=5)
    errors = is_present * counts / 20_000 - counts / counts.sum()
    assert imbalance.node_scale**2 == pytest.approx(errors @ errors)


def test_independent_absences_rarely_count_as_an_outage():
    draws = np.random.default_rng(0).random((500, 2000)) < 0.03
    imbalances = [compute_imbalance(np.flatnonzero(each), np.full(2000, 3.0)) for each in draws]
    assert np.mean([each.outage_share > 0 for each in imbalances]) < 0.01


@pytest.mark.parametrize(
    ("percents", "absent_count", "expected_share"),
    [
        pytest.param([0] * 1000, 20, 0.02, id="reliable nodes"),
        pytest.param([np.nan] * 20 + [0] * 980, 20, 0.02, id="after a failover"),
        pytest.param([0] * 180 + [30] * 20, 4, 0.02, id="beside unreliable nodes"),
        pytest.param([3] * 2000, 98, 0.019, id="improbable surplus"),
        pytest.param([3] * 50, 4, 0.05, id="over the tolerance"),
        pytest.param([30] * 3 + [0] * 197, 3, 0.015, id="all unreliable nodes"),
    ],
)
def test_outage_share_is_the_absence_that_no_present_node_stands_for(
    percents, absent_count, expected_share
):
    imbalance = compute_imbalance(range(absent_count), np.array(percents, float))
    assert imbalance.outage_share == pytest.approx(expected_share, abs=0.003)


def test_surplus_counts_as_one_node():
    assert compute_imbalance(range(70), np.zeros(1000)).node_scale == pytest.approx(0.07, rel=0.05)


def test_imbalance_includes_a_node_that_froze_during_the_query():
    imbalance = compute_imbalance([], np.r_[[30.0] * 10, np.zeros(90)], undetected_indices=[0])
    assert (imbalance.node_scale, imbalance.outage_share) == pytest.approx((0.01, 0.009), rel=0.02)


@pytest.mark.parametrize("value", [-1e9, 0, 1e9, math.nan])
def test_weight_is_bounded_whatever_the_leader_sends(value):
    weight, factor = WeightCalibration(value, value, value, value).compute_node_factors(30)
    assert 1 / MAX_WEIGHT <= weight <= MAX_WEIGHT and 0 <= factor <= MAX_WEIGHT
