"""Jobs under informative absence, compared with the answer for all eligible residents."""

import numpy as np
import pytest

from benchmarks.accuracy import absence


def run_methods(task, scenario, seed=0):
    arguments = ["--task", task, "--scenarios", scenario, "--methods", "none", "weights"]
    records = absence.run_seed(absence.create_parser().parse_args(arguments), seed)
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
    """The widening follows the absent nodes that a seed draws, so one seed says little."""
    errors, standard_errors = np.stack([run_methods(task, "unreliable", x) for x in range(3)], 1)
    ratios = standard_errors[:, 1] / standard_errors[:, 0]
    assert ratios.min() > 2 and ratios.mean() > 4
    assert (abs(errors[:, 1]) < 2 * standard_errors[:, 1]).all()


def test_count_of_trips_is_that_of_all_eligible_residents():
    """Of about 1.9 million transit trips, the offline residents make over 150,000."""
    errors, standard_errors = run_methods("count", "offline-8")
    assert abs(errors[1]) < min(19_000, 2 * standard_errors[1])
    assert errors[0] < errors[1] - standard_errors[1]


@pytest.mark.parametrize("task", ["table", "fit"])
@pytest.mark.parametrize(
    "arguments",
    [
        "--scenarios outage --residents 20000 --nodes 80 --outage-percent 7",
        "--scenarios outage --residents 20000 --nodes 16 --outage-percent 9",
        "--scenarios outage-distinct --outage-percent 4",
        "--scenarios outage-churn --outage-percent 2",
        "--scenarios offline-8 --history-hours 0.05",
    ],
)
def test_interval_covers_all_residents_during_a_regional_outage(task, arguments):
    options = absence.create_parser().parse_args(["--task", task, *arguments.split()])
    [record] = absence.run_seed(options, seed=0)
    assert record["converged"]
    assert (np.abs(record["errors"]) < 1.96 * np.array(record["standard_errors"])).all()
