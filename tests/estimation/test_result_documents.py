"""Every committed result can be read through the HTTP API's types."""

import math
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from benchmarks.cases.families import FAMILIES
from choiceledger.api.jobs import JobStatus
from choiceledger.client.reporting.fit_statistics import create_fit_tables
from choiceledger.estimation.inference.correlations import add_correlation_table
from choiceledger.operator.http.documents.job_documents import create_status
from choiceledger.queries.records import Estimate
from choiceledger.queries.results import ResultRow, ResultTable
from tests.ledger.harness import Ledger


def read_status(estimate):
    ledger = Ledger()
    ledger.submit_job()
    status = create_status(replace(ledger.get_job(), estimate=estimate), b"")
    return msgspec.json.decode(msgspec.json.encode(status), type=JobStatus)


@pytest.mark.parametrize("number", [math.nan, math.inf])
def test_stored_rows_with_undefined_numbers_are_readable(number):
    rows = (
        ResultRow("value", ("a",), number, 0.0, number, number, number),
        ResultRow("noise", ("b",), 1.0, number),
        ResultRow("error", ("c",), 2.0, 0.5, number, -number, number),
    )
    status = read_status(Estimate(1.0, tables=(ResultTable("Title", ("key",), rows),)))
    assert [row.value for row in status.tables[0].rows] == [None, None, 2.0]
    assert {name: item.value for name, item in status.statistics.items()} == {"error": 2.0}


def test_correlation_with_a_zero_standard_deviation_is_reported_as_undefined():
    model = FAMILIES["correlated"].model
    values = np.where(
        np.array(model.parameter_names) == "b_time.sd", 0, FAMILIES["correlated"].truth
    )
    covariance = 0.25 * np.eye(len(values))[np.tril_indices(len(values))]
    estimate = Estimate(1.0, converged=True, covariance=covariance.tobytes())
    status = read_status(add_correlation_table(model, values, estimate))
    assert "correlation[b_cost,b_time]" not in status.statistics
    assert create_fit_tables(status)[0].rows[-1][3:] == ["undefined", "", "", ""]
