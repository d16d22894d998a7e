"""A wrong host raises both alarms, and honest neighbourhoods neither."""

import numpy as np
import pytest

from benchmarks.accuracy.wrong_hosts import create_parser, run_case, summarize_case
from choiceledger.queries.node_weights import choose_min_replicate_count


def run_cases(case, seed_count, *arguments):
    options = create_parser().parse_args(["--residents", "6000", "--epsilon", "8", *arguments])
    return [run_case(case, seed, options) for seed in range(seed_count)]


@pytest.mark.parametrize(("case", "name"), [("inverted", "b_rain"), ("rescaled", "b_cost")])
def test_wrong_column_is_named_in_the_result_and_on_its_node_alone(case, name):
    for result, wrong_index, node_names in run_cases(case, 2, "--wrong-share", "0.2"):
        assert any(f"disagree on {name} far" in each for each in result.estimate.warnings)
        assert name in node_names.pop(wrong_index)
        assert not any(node_names)


def test_honest_differences_are_measured_without_an_alarm():
    """The nodes' constants have a standard deviation of 0.55, and b_rain one of 0.12."""
    outcomes = run_cases("varied", 3, "--nodes", "60", "--residents", "12000", "--variation", ".15")
    summary = summarize_case("varied", outcomes)
    assert (summary["warning_count"], summary["honest_node_alarms"]) == (0, "0 of 180")
    name = "node_disagreement.asc_transit.mean"
    values = [result.estimate.statistics[name][0] for result, _, _ in outcomes]
    assert np.mean(values) == pytest.approx(0.55, abs=0.2)


@pytest.mark.parametrize(
    ("resident_counts", "expected"),
    [
        ([600, 700, 0], 600),
        ([300, 300, 600, 900], 600),
        ([100, 600, 900], 900),
        ([100, 600, 600], 0),
        ([400] * 10, 0),
        ([5000], 0),
    ],
)
def test_small_consortium_exposes_no_sum_of_under_500_residents(resident_counts, expected):
    assert choose_min_replicate_count(np.array(resident_counts)) == expected


def test_mean_that_clipping_leaves_on_every_node_is_no_disagreement():
    outcomes = run_cases("skewed", 3, "--nodes", "3", "--trips", "3", "--epsilon", "20")
    assert summarize_case("skewed", outcomes)["warning_count"] == 0
