"""Jobs under informative absence, compared with the answer for all eligible residents."""

import numpy as np
import pytest

from benchmarks.accuracy import absence


def run_methods(task, scenario):
    arguments = ["--task", task, "--scenarios", scenario, "--methods", "none", "weights"]
    records = absence.run_seed(absence.create_parser().parse_args(arguments), seed=0)
    assert all(record["converged"] for record in records)
    return [np.array([each[key][0] for each in records]) for key in ("errors", "standard_errors")]


@pytest.mark.parametrize("task", ["table", "fit"])
def test_weights_remove_the_bias_from_offline_residents(task):
    errors, standard_errors = run_methods(task, "offline-8")
    unweighted, weighted = np.abs(errors / standard_errors)
    assert unweighted > 6
    assert weighted < 2.5


@pytest.mark.parametrize("task", ["table", "fit"])
def test_replicates_widen_the_interval_when_unreliable_nodes_differ(task):
    errors, standard_errors = run_methods(task, "unreliable")
    assert standard_errors[1] > 2 * standard_errors[0]
    assert abs(errors[1]) < 3 * standard_errors[1]


def test_count_of_trips_is_that_of_all_eligible_residents():
    """Of about 1.9 million transit trips, the offline residents make over 150,000."""
    errors, standard_errors = run_methods("count", "offline-8")
    assert abs(errors[1]) < min(19_000, 2 * standard_errors[1])
    assert errors[0] < errors[1] - standard_errors[1]
