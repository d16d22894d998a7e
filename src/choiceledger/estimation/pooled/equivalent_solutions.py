"""Selects the same one of several equivalent solutions as a private fit does."""

from dataclasses import dataclass, field

import numpy as np

from choiceledger.base.names import NameMap
from choiceledger.estimation.nonlinear.equivalent_solutions import select_canonical_values
from choiceledger.estimation.nonlinear.reference_trips import (
    ColumnDistribution,
    draw_reference_trips,
    list_inputs,
)
from choiceledger.estimation.nonlinear.utilities import find_member_utilities
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.expressions import Column
from choiceledger.model.formulas import Array
from choiceledger.model.structure import Model
from choiceledger.queries.records import ColumnRange

_MAX_SAMPLE_SIZE = 100_000


@dataclass(frozen=True)
class _EmpiricalDistribution(ColumnDistribution):
    """Uniform over a column's distinct values, so that a rare indicator is not constant."""

    distinct_values: Array = field(kw_only=True)

    def compute_values(self, quantiles: Array) -> Array:
        return np.asarray(np.quantile(self.distinct_values, quantiles, method="inverted_cdf"))


def select_canonical_parameters(model: Model, diaries: Diaries, parameters: Array) -> Array:
    """model has no random coefficients. Return parameters itself if it is canonical."""
    utilities = find_member_utilities(model)
    if len(utilities.names) == utilities.linear_count:
        return parameters
    column_names = NameMap(diaries.columns, str)
    columns = {
        item.name: _describe_values(diaries.columns[column_names[item.name]])
        for item in list_inputs(utilities)
        if isinstance(item, Column)
    }
    trips, values = draw_reference_trips(utilities, columns, {}), parameters[utilities.indices]
    canonical = select_canonical_values(model, trips, values)
    return parameters if canonical is values else utilities.insert_values(parameters, canonical)


def _describe_values(values: Array) -> _EmpiricalDistribution:
    sample = values[:: 1 + len(values) // _MAX_SAMPLE_SIZE]
    sample = np.unique(sample[np.isfinite(sample)])
    return _EmpiricalDistribution(
        ColumnRange(), distinct_values=sample if len(sample) else np.ones(1)
    )
