"""Residents without trips do not fill the minimum of 500, on a running cluster."""

import pandas as pd
import pytest

from choiceledger.client.errors import JobEndedError
from choiceledger.privacy.accounting import convert_epsilon_to_rho_units
from choiceledger.queries.records import JobContext
from choiceledger.tasks.common.minimum_count import can_confirm_cohort
from tests.cluster.population import MODEL_TEXT, PURPOSE, write_small_population

BUDGET = {"purpose": PURPOSE, "epsilon": 200.0}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster, tmp_path_factory):
    """Of 2,400 residents 700 have trips, so each half of the sample has about 350 diaries."""
    directory = write_small_population(tmp_path_factory.mktemp("p") / "p", resident_count=2400)
    for path in (directory / "diaries").iterdir():
        trips = pd.read_csv(path)
        trips[trips.resident_id.str[1:].astype(int) < 700].to_csv(path, index=False)
    return start_shared_cluster(population=directory)


def test_analysis_needs_500_residents_with_trips(cluster):
    fit = cluster.client.fit(MODEL_TEXT, **BUDGET)
    assert fit.converged
    assert cluster.client.predict(fit, **BUDGET).statistics
    with pytest.raises(JobEndedError, match="too few residents have usable trips"):
        cluster.client.predict(fit, sample="holdout", **BUDGET)


@pytest.mark.parametrize(("resident_count", "expected"), [(520, False), (700, False), (1500, True)])
def test_cohort_that_noise_could_fail_needs_no_margin(resident_count, expected):
    rho_units = convert_epsilon_to_rho_units(1, 1e-7)
    assert can_confirm_cohort(JobContext(0, rho_units, resident_count, 1.25)) == expected
