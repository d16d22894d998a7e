"""Sums a fit's predictions over each resident's trips, with derivatives in the parameters."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from choiceledger.base.bounded_memory import count_as_bounded_memory
from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.design import build_design
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.data.weights import compute_trip_weights
from choiceledger.model.expressions import ONE
from choiceledger.model.prediction import ChoicePredictor, TripPredictions
from choiceledger.privacy.clipping import clear_values
from choiceledger.queries.radial_code import FloatArray
from choiceledger.tasks.common.models import ModelAnalysis, select_columns, select_terms
from choiceledger.tasks.common.segments import Segmentation, SegmentSums
from choiceledger.tasks.handlers import Flags, Rows
from choiceledger.tasks.ratios.sums import SIZE_NAME, ResidentSums

# Simulation errors average out over the cohort, so these are totals for the cohort. The draws are
# for one trip of each resident (journal/client-commands.md).
_COHORT_DRAW_COUNT, _MIN_DRAW_COUNT, _MAX_DRAW_COUNT = 2**16, 2, 512
_COHORT_GRADIENT_TRIP_COUNT = 2**15
# The same totals for trips that the user holds. Their segments may be far smaller than a job's.
_LOCAL_DRAW_COUNT, _LOCAL_GRADIENT_TRIPS_PER_SEGMENT = 2**20, 2**11
# In standard errors of the parameters.
_GRADIENT_STEP = 1e-3
_CHUNK_ELEMENT_COUNT, _MAX_CHUNK_TRIP_COUNT = 2**18, 2**13
# Bounds a chunk's `TripValues`, which grow with the numbers of scenarios and measures.
_CHUNK_VALUE_COUNT = 2**20

# Sums besides the `TripValues` and SIZE_NAME: the observed minus the predicted choices, the trips
# that some scenario leaves without probabilities or a value, and those with all counted trips.
DIFFERENCE_NAME, UNDEFINED_NAME, USABLE_NAME = "difference", "undefined", "usable trips"

# Returns arrays of shape (category_count, set_count, trip_count) to sum, by name. A trip with a
# non-finite value is undefined. One of them is "share", the probabilities as recorded.
TripValues = Callable[[TripPredictions], Mapping[str, FloatArray]]


class SimulationSize(NamedTuple):
    """The draws for each trip, and the trips of each diary at which gradients are evaluated."""

    draw_count: int
    sample_size: int


def plan_cohort_simulation(cohort_size: int) -> SimulationSize:
    draw_count = min(max(_COHORT_DRAW_COUNT // cohort_size, _MIN_DRAW_COUNT), _MAX_DRAW_COUNT)
    return SimulationSize(draw_count, math.ceil(_COHORT_GRADIENT_TRIP_COUNT / cohort_size))


def plan_local_simulation(trip_count: int, segment_count: int) -> SimulationSize:
    """The trips are one diary."""
    draw_count = min(max(_LOCAL_DRAW_COUNT // trip_count, _MIN_DRAW_COUNT), _MAX_DRAW_COUNT)
    sample_size = _COHORT_GRADIENT_TRIP_COUNT + _LOCAL_GRADIENT_TRIPS_PER_SEGMENT * segment_count
    return SimulationSize(draw_count, sample_size)


class PredictionAccumulator:
    """Sums the arrays that compute_values returns. category_counts has the length of each.

    The columns of directions, by default the analysis's covariance root, are those of the
    gradients. size is by default that for the analysis's cohort.
    """

    def __init__(
        self,
        analysis: ModelAnalysis,
        predictor: ChoicePredictor,
        compute_values: TripValues,
        category_counts: Mapping[str, int],
        diaries: Diaries,
        generator: np.random.Generator,
        *,
        directions: FloatArray | None = None,
        size: SimulationSize | None = None,
    ) -> None:
        self._analysis, self._predictor, self._generator = analysis, predictor, generator
        self._compute_values, self._category_counts = compute_values, category_counts
        self._directions = analysis.covariance_root if directions is None else directions
        cohort_size = max(analysis.cohort_size, diaries.resident_count, 1)
        self._size = size or plan_cohort_simulation(cohort_size)
        self._weights = compute_trip_weights(
            diaries, analysis.model.weight_column, analysis.model.max_weight
        )
        self._diaries = select_columns(diaries, analysis.column_names)

    def compute_sums(
        self, segmentations: Sequence[Segmentation], *, needs_choice: bool = True
    ) -> ResidentSums:
        """Sum over the trips that the fit would use. Without needs_choice, its filter decides.

        The keys are those of `Segmentation.format_key`. Undefined trips are in no other sum.
        """
        analysis, diaries = self._analysis, self._diaries
        # The predictor evaluates the utilities, so this design has only the choices and the filter.
        model = replace(select_terms(analysis.fitted_model, ()), weight_column=None, max_weight=1.0)
        design = build_design(model, diaries)
        targets = [SegmentSums(segmentation, diaries) for segmentation in segmentations]
        is_selected = design.is_usable
        if not needs_choice:
            is_selected = np.abs(ColumnReader(diaries).evaluate_expression(model.filter or ONE)) > 0
        predictions, is_usable, is_counted = self._sum_predictions(targets, is_selected)
        # Trips that the user holds must not be left out unnoticed.
        is_usable = is_usable if needs_choice else is_selected
        gradients = self._sum_gradients(targets, is_counted)
        sums, weights = ResidentSums({}), self._weights * is_counted
        for item, target, *predicted in zip(
            segmentations, targets, predictions, gradients, strict=True
        ):
            values, derivatives = map(self._split_categories, predicted)
            choices = target.sum_bins(weights, design.chosen, len(analysis.alternative_names))
            values[DIFFERENCE_NAME] = choices - values["share"]
            values[SIZE_NAME] = target.sum_trips(weights)
            values[UNDEFINED_NAME] = target.sum_trips(self._weights * (is_usable & ~is_counted))
            values[USABLE_NAME] = values[SIZE_NAME] + values[UNDEFINED_NAME]
            sums.values.update({item.format_key(name): x for name, x in values.items()})
            sums.gradients.update({item.format_key(name): x for name, x in derivatives.items()})
        return sums

    def _split_categories(self, sums: FloatArray) -> dict[str, FloatArray]:
        stops = np.cumsum(list(self._category_counts.values()))
        return dict(zip(self._category_counts, np.split(sums, stops[:-1], axis=2), strict=True))

    def _sum_predictions(
        self, targets: Sequence[SegmentSums], is_usable: Flags
    ) -> tuple[list[FloatArray], Flags, Flags]:
        """Also flag the trips that are usable as recorded, and those usable in every scenario."""
        parameters, draw_count = np.array([self._analysis.parameter_values]), self._size.draw_count
        is_usable, is_counted = is_usable.copy(), is_usable.copy()

        def compute_chunk(trips: Rows) -> FloatArray:
            values, is_defined = self._predict_trips(trips, parameters, draw_count)
            is_usable[trips] &= is_defined[0]
            is_counted[trips] &= is_defined.sum(axis=0) == len(is_defined)
            weighted: FloatArray = values[:, 0] * (self._weights[trips] * is_counted[trips])
            return weighted

        trips, chunk_size = np.arange(len(is_usable)), self._compute_chunk_size(draw_count)
        sums = self._accumulate_chunks(targets, compute_chunk, trips, chunk_size)
        return sums, is_usable, is_counted

    def _sum_gradients(self, targets: Sequence[SegmentSums], is_counted: Flags) -> list[FloatArray]:
        """A standard error needs few digits, so each resident contributes a sample of trips."""
        root = self._directions
        steps = np.vstack([np.zeros(len(root)), _GRADIENT_STEP * root.T])
        parameters = np.array(self._analysis.parameter_values) + steps
        offsets = self._diaries.offsets
        sample, factors = _sample_trips(offsets, self._size.sample_size, self._generator)
        factors = np.repeat(factors / _GRADIENT_STEP, np.diff(offsets)) * is_counted * self._weights

        def compute_chunk(trips: Rows) -> FloatArray:
            values, _ = self._predict_trips(trips, parameters, _MIN_DRAW_COUNT)
            differences: FloatArray = (values[:, 1:] - values[:, :1]) * factors[trips]
            return differences

        trips = sample if root.size else sample[:0]
        chunk_size = self._compute_chunk_size(_MIN_DRAW_COUNT, len(steps))
        return self._accumulate_chunks(targets, compute_chunk, trips, chunk_size, root.shape[1])

    def _compute_chunk_size(self, draw_count: int, set_count: int = 1) -> int:
        model = self._analysis.model
        size = (
            len(model.alternatives) * set_count * (draw_count if model.random_coefficients else 1)
        )
        value_count = set_count * sum(self._category_counts.values())
        return min(
            math.ceil(_CHUNK_ELEMENT_COUNT / size),
            math.ceil(_CHUNK_VALUE_COUNT / value_count),
            _MAX_CHUNK_TRIP_COUNT,
        )

    def _predict_trips(
        self, trips: Rows, parameters: FloatArray, draw_count: int
    ) -> tuple[FloatArray, Flags]:
        columns = {name: values[trips] for name, values in self._diaries.columns.items()}
        chunk = Diaries(np.array([0, len(trips)]), columns, self._diaries.labels)
        predictions = self._predictor.predict_trips(chunk, parameters, draw_count, self._generator)
        named_values = self._compute_values(predictions)
        values = np.concatenate([named_values[name] for name in self._category_counts])
        is_finite = np.isfinite(values).sum(axis=(0, 1)) == math.prod(values.shape[:2])
        return clear_values(values, is_finite), np.vstack([predictions.is_defined, is_finite])

    def _accumulate_chunks(
        self,
        targets: Sequence[SegmentSums],
        compute_chunk: Callable[[Rows], FloatArray],
        trips: Rows,
        chunk_size: int,
        *trailing_shape: int,
    ) -> list[FloatArray]:
        shape = sum(self._category_counts.values()), *trailing_shape
        totals = [(target, target.create_totals(*shape)) for target in targets]

        def add_chunk(chunk: Rows) -> None:
            values = compute_chunk(chunk)
            for target, array in totals:
                target.add_values(array, chunk, values)

        growth_factor = max(chunk_size / max(len(trips), 1), 1)
        # A chunk can span all residents, and `add_values` has a temporary row for each.
        total_bytes = max((array.nbytes for _, array in totals), default=0)
        with count_as_bounded_memory(growth_factor, total_bytes):
            for start in range(0, len(trips), chunk_size):
                add_chunk(trips[start : start + chunk_size])
        return [target.split_totals(array) for target, array in totals]


def _sample_trips(
    offsets: Rows, sample_size: int, generator: np.random.Generator
) -> tuple[Rows, FloatArray]:
    """Sample up to sample_size trips of each diary, evenly spaced from a random start.

    Returns:
        The sampled trips' indexes, and for each diary the reciprocal of a trip's probability.
    """
    lengths = np.diff(offsets)
    counts = np.minimum(lengths, sample_size)
    intervals = lengths / np.maximum(counts, 1)
    owners = np.repeat(np.arange(len(lengths)), counts)
    sample_offsets = np.cumulative_sum(counts, include_initial=True)
    positions = np.arange(len(owners)) - sample_offsets[owners]
    starts = generator.integers(np.maximum(lengths, 1))
    indexes = (positions * lengths[owners] + starts[owners]) // counts[owners]
    return offsets[owners] + indexes, intervals
