"""The table of covariances and correlations in the result of a fit with correlated coefficients."""

import math

import msgspec
import numpy as np

from choiceledger.estimation.inference.convergence import INTERVAL_Z
from choiceledger.estimation.measurement.matrices import unpack_triangle
from choiceledger.model.families.correlated import summarize_covariance
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate
from choiceledger.queries.results import ResultRow, ResultTable, withhold_undefined_rows


def add_correlation_table(model: Model, values: FloatArray, estimate: Estimate) -> Estimate:
    if not (model.correlated_names and estimate.converged):
        return estimate
    covariance, rows = unpack_triangle(np.frombuffer(estimate.covariance, "<f8")), []
    for keys, (value, error) in summarize_covariance(model, values, covariance).items():
        kind, first, second = keys
        upper_limit = 1.0 if kind == "correlation" else math.inf
        lower = max(value - INTERVAL_Z * error, 0.0 if first == second else -upper_limit)
        upper = min(value + INTERVAL_Z * error, upper_limit)
        rows.append(ResultRow(f"{kind}[{first},{second}]", keys, value, 0.0, error, lower, upper))
    # A correlation is undefined if either standard deviation is 0.
    table = ResultTable("Random coefficients", ("moment", "first", "second"), tuple(rows))
    return msgspec.structs.replace(estimate, tables=(withhold_undefined_rows(table),))
