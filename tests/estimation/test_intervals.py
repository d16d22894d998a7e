"""Asymmetric, one-sided and unbounded intervals, from the ledger to JSON, tables and Python."""

import math

import msgspec
import pytest

from choiceledger.api.jobs import ParameterEstimate
from choiceledger.client.results import FitResult
from choiceledger.queries.intervals import compute_interval, replace_intervals
from choiceledger.queries.records import Estimate
from tests.client.documents import create_details, create_model_text


def test_recorded_limits_replace_the_symmetric_interval():
    estimate = Estimate(1.0, standard_errors=(1.0, None, 2.0, None))
    estimate = replace_intervals(estimate, {1: (-math.inf, 3.0), 2: (-1.0, 4.0)})
    decoded = msgspec.json.decode(msgspec.json.encode(estimate), type=Estimate)
    intervals = [
        compute_interval("b", 0.0, error, recorded)
        for error, recorded in zip(decoded.standard_errors, decoded.intervals, strict=True)
    ]
    assert intervals[0] == pytest.approx((-1.96, 1.96), abs=0.001)
    assert intervals[1:] == [(None, 3.0), (-1.0, 4.0), (None, None)]


def test_interval_of_a_standard_deviation_ends_at_zero():
    assert compute_interval("b.sd", 0.1, 1.0)[0] == 0
    assert compute_interval("b.sigma", 0.1, None) == (0, None)


def test_table_and_data_frame_show_the_intervals_and_their_estimand():
    details = create_details(create_model_text(), [-9, -2, -1], [None, 0.5, 0.1])
    parameters = details.job.parameters | {
        "asc": ParameterEstimate(-9, None, None, -5.5),
        "b_time": ParameterEstimate(-2, 0.5, -2.98, -1.5),
    }
    job = msgspec.structs.replace(details.job, parameters=parameters, estimand="a capped estimate")
    result = FitResult(msgspec.structs.replace(details, job=job))
    limits = result.to_dataframe()[["lower", "upper"]].to_numpy()
    assert limits.ravel() == pytest.approx([-math.inf, -5.5, -2.98, -1.5, -1.196, -0.804], abs=1e-3)
    rows = {line.split()[0]: line.split()[1:] for line in result.summary().splitlines() if line}
    assert rows["asc"] == ["undetermined", "-", "-", "-inf", "-5.5"]
    assert rows["b_time"][-2:] == ["-2.980", "-1.500"]
    assert " ".join(rows["Intervals"]) == f"for {result.estimand}" == "for a capped estimate"
