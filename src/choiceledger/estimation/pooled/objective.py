"""The log-likelihood of all diaries, evaluated in batches on a pool of threads."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from choiceledger.estimation.pooled.derivatives import (
    Derivatives,
    RowDerivatives,
    merge_derivatives,
    sum_row_derivatives,
)
from choiceledger.estimation.pooled.kernel import Indexes
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.design import Design, build_design, build_terms
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.data.weights import find_varying_diaries
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import iterate_column_names
from choiceledger.model.formulas import Array
from choiceledger.model.structure import Model

# Called with the name of a pass over the diaries, its completed batches and its batch count.
ProgressCallback = Callable[[str, int, int], None]

# Large batches keep the threads from waiting for the global interpreter lock.
_BATCH_ELEMENT_COUNT = 1 << 25
_MIN_BATCH_TRIP_COUNT = 2000

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


@dataclass(frozen=True)
class Workers:
    executor: Executor
    thread_count: int
    report_progress: ProgressCallback

    def map_batches(
        self, description: str, function: Callable[[_Item], _Result], items: Sequence[_Item]
    ) -> list[_Result]:
        self.report_progress(description, 0, len(items))
        results = []
        for result in self.executor.map(function, items):
            results.append(result)
            self.report_progress(description, len(results), len(items))
        return results


class Objective:
    """The weighted log-likelihood of the residents in rows. The mean weight of a trip is 1.

    Attributes:
        usable_rows: those of rows that have a usable trip.
        attribute_units: by coefficient, 1 over the standard deviation of its term within a trip.
    """

    def __init__(self, model: Model, diaries: Diaries, rows: Indexes, workers: Workers) -> None:
        self._workers, terms = workers, build_terms(model)
        self._model, self.diaries, self._pass_count = model, diaries, 0

        max_trip_count = _BATCH_ELEMENT_COUNT // (terms.coefficient_count * len(model.alternatives))
        shifts = np.random.default_rng(0).random((len(rows), 1 + terms.random_count))
        batches = workers.map_batches(
            "Evaluating the utilities",
            lambda indexes: _Batch(model, diaries.select_residents(rows[indexes]), shifts[indexes]),
            _split_residents(np.diff(diaries.offsets)[rows], max_trip_count, workers.thread_count),
        )
        self.dropped_counts = sum((item.design.dropped_counts for item in batches), Counter[str]())
        self.usable_rows = rows[np.concatenate([batch.has_usable_trip for batch in batches])]
        self._batches = [batch for batch in batches if batch.has_usable_trip.any()]
        if not self._batches:
            causes = [f"{cause}: {count}" for cause, count in self.dropped_counts.items()]
            raise ModelError(f"the diaries have no usable trip ({'; '.join(causes) or 'empty'})")
        designs = [batch.design for batch in batches]
        self.trip_count = sum(int(design.usable_trip_counts.sum()) for design in designs)
        scale = self.trip_count / sum(item.weights @ item.usable_trip_counts for item in designs)
        for design in designs:
            design.weights[:] *= scale
        self.null_log_likelihood = float(scale * sum(item.null_log_likelihood for item in batches))
        variances = np.sum([batch.attribute_variances for batch in batches], axis=0)
        self.attribute_units: Array = (
            np.where(variances > 0, variances / self.trip_count, 1) ** -0.5
        )

    @property
    def designs(self) -> list[Design]:
        return [batch.design for batch in self._batches]

    def create_sample(self, max_trip_count: int) -> "Objective":
        """Return the objective of evenly spaced residents with about that many usable trips."""
        rows = self.usable_rows[:: -(-self.trip_count // max_trip_count)]
        return Objective(self._model, self.diaries, rows, self._workers)

    def map_designs(self, function: Callable[[Design], _Result]) -> list[_Result]:
        description = f"Scoring {len(self.usable_rows):,} residents"
        return self._workers.map_batches(description, function, self.designs)

    def sum_derivatives(
        self,
        stage: str,
        differentiate: Callable[..., Iterable[RowDerivatives]],
        value_count: int,
        is_selected: NDArray[np.bool] | None,
    ) -> Derivatives:
        """Call differentiate(design, shifts=shifts) for every batch, and sum the results.

        is_selected flags those of usable_rows whose own Hessians are returned (default: none).
        """
        self._pass_count += 1
        if is_selected is None:
            is_selected = np.zeros(len(self.usable_rows), np.bool)
        ends = np.cumsum([batch.has_usable_trip.sum() for batch in self._batches])
        selections = np.split(is_selected, ends[:-1])

        def evaluate_batch(index: int) -> Derivatives:
            batch = self._batches[index]
            chunks = differentiate(batch.design, shifts=batch.shifts)
            return sum_row_derivatives(
                chunks, value_count, batch.design.weights, batch.residents, selections[index]
            )

        description = f"Pass {self._pass_count} over {len(self.usable_rows):,} residents: {stage}"
        indexes = range(len(self._batches))
        return merge_derivatives(self._workers.map_batches(description, evaluate_batch, indexes))


class _Batch:
    """The design of some residents, and their share of the totals of `Objective`.

    Attributes:
        residents: for each row of design, its resident's index among those with a usable trip.
    """

    def __init__(self, model: Model, diaries: Diaries, shifts: Array) -> None:
        self.design = design = build_design(model, diaries)
        self.shifts, self.has_usable_trip = shifts, design.usable_trip_counts > 0
        variances = design.compute_attribute_variances(build_terms(model))
        self.attribute_variances = variances.sum(axis=0)
        self.residents = np.maximum(np.cumsum(self.has_usable_trip) - 1, 0)
        for expression in model.resident_expressions:
            values = ColumnReader(diaries).evaluate_expression(expression)
            if find_varying_diaries(
                design.offsets, np.where(design.is_usable, values, np.nan)
            ).any():
                raise ModelError(
                    f"a class's membership reads {', '.join(iterate_column_names(expression))}, "
                    "which differs between the trips of one diary"
                )
        factors = design.relative_weights
        if factors is not None and find_varying_diaries(design.offsets, factors).any():
            if not model.has_trip_weights:
                raise ModelError(
                    f"the weight {model.weight_column!r} differs between the trips of one diary, "
                    "but a model with random coefficients or classes needs one weight per resident"
                )
            self._split_diaries(factors * np.repeat(design.weights, np.diff(design.offsets)))
        self.null_log_likelihood = self.design.weights @ self.design.compute_null_log_likelihoods()

    def _split_diaries(self, weights: Array) -> None:
        """Give each run of equal weights a row, as a multinomial logit allows."""
        design = self.design
        offsets = np.union1d(design.offsets, 1 + np.flatnonzero(np.diff(weights)))
        counts = np.add.reduceat(design.is_usable, offsets[:-1], dtype=np.int64)
        weights = weights[offsets[:-1]] * (counts > 0)
        self.design = replace(
            design,
            offsets=offsets,
            usable_trip_counts=counts,
            weights=weights,
            relative_weights=None,
        )
        self.residents = self.residents[np.searchsorted(design.offsets, offsets[:-1], "right") - 1]


def _split_residents(trip_counts: Indexes, max_trip_count: int, thread_count: int) -> list[Indexes]:
    """Return consecutive ranges of indexes into trip_counts, with similar numbers of trips."""
    offsets = np.cumulative_sum(trip_counts, include_initial=True)
    trip_count = int(offsets[-1])
    batch_count = thread_count * -(-trip_count // (max_trip_count * thread_count))
    batch_count = max(1, min(batch_count, trip_count // _MIN_BATCH_TRIP_COUNT))
    targets = trip_count * np.arange(1, batch_count) / batch_count
    return np.split(np.arange(len(trip_counts)), np.unique(np.searchsorted(offsets, targets)))
