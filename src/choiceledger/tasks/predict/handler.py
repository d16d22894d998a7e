"""The task `predict`: a fit's mode shares and other `measures`, as recorded and under scenarios."""

import functools
import itertools
import math
import re
from collections.abc import Mapping, Sequence

import numpy as np

from choiceledger.model.data.columns import ColumnReader
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import ONE
from choiceledger.model.prediction import ChoicePredictor, Scenario, TripPredictions
from choiceledger.queries.blocks import Block, compute_sum_noise
from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.queries.minimum import MINIMUM_RESIDENT_COUNT
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import Estimate, JobContext
from choiceledger.queries.results import ResultTable, get_prefix
from choiceledger.tasks.common import norms, rows
from choiceledger.tasks.common.minimum_count import COUNT_STAGE, confirm_count
from choiceledger.tasks.common.models import (
    ModelAnalysis,
    merge_column_names,
    parse_mode_expressions,
    select_columns,
)
from choiceledger.tasks.common.predicted_sums import (
    UNDEFINED_NAME,
    USABLE_NAME,
    PredictionAccumulator,
    SimulationSize,
    plan_local_simulation,
)
from choiceledger.tasks.common.segments import Segmentation
from choiceledger.tasks.handlers import (
    TOO_NOISY_ESTIMATE,
    Answer,
    BlockSource,
    Query,
    QuerySequence,
    Rows,
    TaskKind,
)
from choiceledger.tasks.predict import measures
from choiceledger.tasks.predict.lognormal_surplus import TiltedPredictor, compute_skew_margins
from choiceledger.tasks.predict.new_modes import PRIVATE_PREFIX, NewModes
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.ratios.estimates import RatioEstimate, create_empty_estimate
from choiceledger.tasks.ratios.estimator import RatioEstimator
from choiceledger.tasks.ratios.queries import validate_size
from choiceledger.tasks.ratios.sums import (
    SHARE_LIMITS,
    SIZE_NAME,
    Ratio,
    RatioSource,
)

MAX_SCENARIO_COUNT = 16

# One trip's simulated probability is then within about 0.01.
_TRIP_DRAW_COUNT, _CHUNK_ELEMENT_COUNT = 256, 2**16
_SCENARIO_NAME = re.compile(r"\w[\w %+-]{0,63}")
_UNDEFINED_RATIO = Ratio(UNDEFINED_NAME, USABLE_NAME, (1, 1), cost=0.1, is_reported=False)
_MIN_REPORTED_UNDEFINED_SHARE = 5e-4
# Whether a resident has an undefined trip. It needs no clip bound, so it is always measured.
_OMISSION_BLOCK = Block("omissions", 1, 0.5)
# Its query takes the share of the budget, within these limits, that gives it this noise.
_OMISSION_SHARE_LIMITS, _OMISSION_NOISE = (0.002, 0.08), 0.003
# A job warns if it cannot exclude that a larger share of the residents has undefined trips.
_MAX_UNRESOLVED_SHARE = 0.05
_TOO_FEW_ESTIMATE = Estimate(
    1.0,
    warnings=(
        "the results are withheld: trips without a value in a scenario or an amount are left out, "
        f"and the noised count of residents with other trips is below {MINIMUM_RESIDENT_COUNT} "
        "plus a margin for its noise",
    ),
)


class Prediction(ModelAnalysis):
    def __init__(self, task: PredictionTask, *, is_private: bool = True) -> None:
        """Without is_private, only the methods for trips that need no privacy may be called."""
        super().__init__(task.fits[0], task.weight)
        self._new_modes = modes = NewModes(
            task.fits[0].model_text, self.model, _list_scenarios(task)
        )
        self.model, self._scenarios = modes.model, modes.scenarios
        self.alternative_names = tuple(item.name for item in self.model.alternatives)
        self._surplus: measures.ConsumerSurplus | None = None
        self._measures = self._create_measures(task)
        expressions = [item for measure in self._measures for item in measure.expressions]
        modes.validate_columns(expressions)
        expressions += [item for scenario in self._scenarios.values() for item in scenario.values()]
        self._segmentations = self.add_segmentations("Predicted shares", task.segmentations)
        names = merge_column_names(self.column_names, expressions)
        self.column_names = tuple(x for x in names if not x.startswith(PRIVATE_PREFIX))
        self._outputs = [output for measure in self._measures for output in measure.outputs]
        self._ratios = [
            self.create_ratio(x.name, item, x.category_count, total=x.total, cost=x.cost)
            for item in self._segmentations
            for x in self._outputs
        ]
        self._ratios += [_UNDEFINED_RATIO] * bool(expressions)
        if is_private:
            validate_size(self._ratios)

    def run_queries(self, context: JobContext) -> QuerySequence[Estimate]:
        estimator = RatioEstimator(self._ratios)
        if not (yield from estimator.measure_scales()):
            return TOO_NOISY_ESTIMATE
        omissions = None
        if _UNDEFINED_RATIO in self._ratios:
            noise = compute_sum_noise(context, context.rho_units) / (2 * context.resident_count)
            share = float(np.clip((noise / _OMISSION_NOISE) ** 2, *_OMISSION_SHARE_LIMITS))
            omissions = yield Query(_OMISSION_BLOCK.name, share, (_OMISSION_BLOCK,))
            release = omissions.releases[_OMISSION_BLOCK.name]
            if norms.detect_fraction(release, omissions.cohort_size) and not (
                yield from confirm_count(COUNT_STAGE, 1.0)
            ):
                return _TOO_FEW_ESTIMATE
        yield from estimator.measure_centres()
        yield from estimator.choose_caps()
        yield from estimator.measure_sums()
        tables = self._create_tables(estimator.estimates)
        warnings = rows.list_cap_warnings(estimator.list_caps())
        if omissions:
            warnings[:0] = _list_warnings(estimator.estimates[_UNDEFINED_RATIO.name], omissions)
        return rows.create_estimate(tables, estimator.last_answer, warnings)

    def create_block_source(self, diaries: Diaries, generator: np.random.Generator) -> BlockSource:
        sums = self._create_accumulator(diaries, generator).compute_sums(self._segmentations)
        source = RatioSource(self._ratios, sums)
        words = {
            _OMISSION_BLOCK.name: np.sign(sums.values[UNDEFINED_NAME]) - 0.5,
            COUNT_STAGE: np.sign(sums.values[SIZE_NAME]) - 0.5,
        }

        def compute_blocks(query: Query, rows: Rows) -> Mapping[str, FloatArray]:
            if query.stage in words:
                return {query.stage: words[query.stage][rows]}
            return source(query, rows)

        return compute_blocks

    def compute_exact_tables(self, diaries: Diaries) -> tuple[list[ResultTable], float]:
        """Return the tables of trips that need no privacy, and the share of them that is undefined.

        The trips are one diary, and need no choice.
        """
        segment_count = max(item.segment_count for item in self._segmentations)
        size = plan_local_simulation(diaries.trip_count, segment_count)
        accumulator = self._create_accumulator(diaries, np.random.default_rng(0), size)
        sums = accumulator.compute_sums(self._segmentations, needs_choice=False)
        estimates = {ratio.name: create_empty_estimate(ratio) for ratio in self._ratios}
        for ratio in (item for item in self._ratios if item.name in sums.gradients):
            counts, estimate = sums.values[ratio.denominator].sum(axis=0), estimates[ratio.name]
            counts = np.where(counts > 0, counts, np.nan)
            estimate.values = sums.values[ratio.name].sum(axis=0) / counts
            estimate.gradients = sums.gradients[ratio.name].sum(axis=0) / counts[..., np.newaxis]
        defined, undefined = (sums.values[name].sum() for name in (SIZE_NAME, UNDEFINED_NAME))
        fraction = float(undefined / (defined + undefined)) if defined else 1.0
        return self._create_tables(estimates), fraction

    def compute_probabilities(self, diaries: Diaries) -> dict[str, FloatArray]:
        """Return each trip's probabilities by the names of the shares, or NaN if it has none."""
        model, generator = self.model, np.random.default_rng(0)
        predictor = ChoicePredictor(model, [self._new_modes.recorded, *self._scenarios.values()])
        draw_count = _TRIP_DRAW_COUNT if model.random_coefficients else 1
        parameters, parts = np.array([self.parameter_values]), []
        chunk_size = _CHUNK_ELEMENT_COUNT // draw_count
        diaries = select_columns(diaries, self.column_names)
        for start in range(0, diaries.trip_count, chunk_size):
            columns = {x: y[start : start + chunk_size] for x, y in diaries.columns.items()}
            offsets = np.array([0, min(chunk_size, diaries.trip_count - start)])
            chunk = Diaries(offsets, columns, diaries.labels)
            result = predictor.predict_trips(chunk, parameters, draw_count, generator)
            is_kept = np.abs(ColumnReader(chunk).evaluate_expression(model.filter or ONE)) > 0
            is_defined = (result.is_defined & is_kept)[:, np.newaxis]
            parts.append(np.where(is_defined, result.probabilities[:, :, 0], np.nan))
        prefixes = "share", *(f"scenario_share{suffix}" for suffix in self._scenarios)
        names = [f"{x}.{mode}" for x in prefixes for mode in self.alternative_names]
        return dict(zip(names, np.concatenate(parts, axis=2).reshape(len(names), -1), strict=True))

    def _create_accumulator(
        self, diaries: Diaries, generator: np.random.Generator, size: SimulationSize | None = None
    ) -> PredictionAccumulator:
        return PredictionAccumulator(
            self,
            self._create_predictor([self._new_modes.recorded, *self._scenarios.values()]),
            self._compute_values,
            {output.name: output.category_count for output in self._outputs},
            diaries,
            generator,
            size=size,
        )

    def _create_tables(self, estimates: Mapping[str, RatioEstimate]) -> list[ResultTable]:
        if surplus := self._surplus:
            items = self._segmentations, surplus.outputs, surplus.lognormal_costs
            for segmentation, output, cost in itertools.product(*items):
                estimate = estimates[segmentation.format_key(output.name)]
                estimate.margins += compute_skew_margins(self, cost, estimate.gradients)
        return [
            _create_table(
                layout, item, [estimates[item.format_key(x)] for x in layout.output_names]
            )
            for item in self._segmentations
            for measure in self._measures
            for layout in measure.tables
        ]

    def _create_predictor(self, scenarios: Sequence[Scenario]) -> ChoicePredictor:
        if self._surplus and (cost := self._surplus.tilted_cost):
            return TiltedPredictor(self.model, scenarios, cost)
        return ChoicePredictor(self.model, scenarios)

    def _create_measures(self, task: PredictionTask) -> list[measures.Measure]:
        scenarios = self._scenarios
        items: list[measures.Measure] = [measures.ModeShares(self.alternative_names, scenarios)]
        if task.surplus is not None:
            self._surplus = measures.ConsumerSurplus(self, scenarios, task.surplus)
            items.append(self._surplus)
        for name, texts in ("revenue", task.revenue), ("distance", task.distance):
            if isinstance(texts, str):
                texts = dict.fromkeys(self.alternative_names, texts)
            if texts:
                is_money = name == "revenue"
                amounts = parse_mode_expressions(self.model, name, texts)
                amounts = {x: self._new_modes.rename_columns(x, y) for x, y in amounts.items()}
                items.append(
                    measures.ModeQuantity(
                        self, scenarios, name, amounts, task.column_ranges, has_surcharges=is_money
                    )
                )
        return items

    def _compute_values(self, predictions: TripPredictions) -> dict[str, FloatArray]:
        groups = (measure.compute_values(predictions) for measure in self._measures)
        return {name: values for group in groups for name, values in group.items()}


def _list_scenarios(task: PredictionTask) -> dict[str, dict[str, str]]:
    """Return the changes by the suffix of their statistics."""
    if len(task.scenarios) > MAX_SCENARIO_COUNT:
        raise ModelError(
            f"{len(task.scenarios)} scenarios exceed the limit of {MAX_SCENARIO_COUNT}"
        )
    for name, changes in task.scenarios.items():
        if not _SCENARIO_NAME.fullmatch(name):
            raise ModelError(
                f"scenario name {name!r} is not 1 to 64 letters, digits, spaces and _ % + -"
            )
        if not changes:
            raise ModelError(f"scenario {name!r} changes no column")
    if task.changes and task.scenarios:
        raise ModelError("give either unnamed changes or named scenarios, not both")
    return {"": task.changes} if task.changes else {f".{x}": y for x, y in task.scenarios.items()}


def _create_table(
    layout: measures.TableLayout, segmentation: Segmentation, terms: Sequence[RatioEstimate]
) -> ResultTable:
    estimate = functools.reduce(RatioEstimate.add, terms)
    if layout.limits == SHARE_LIMITS:
        estimate = estimate.constrain_shares()
    table_rows = []
    for segment, index in np.ndindex(estimate.values.shape):
        mode = layout.modes[index : index + 1]
        name = segmentation.format_name(".".join([layout.prefix, *mode]), segment)
        keys = (*segmentation.keys[segment], *(mode or ["all"]))
        table_rows.append(
            rows.create_cell_row(name, keys, estimate, (segment, index), layout.limits)
        )
    key_names = (*segmentation.column_names, "mode")
    title = segmentation.format_title(layout.title)
    estimands = rows.describe_estimands({get_prefix(layout.prefix): estimate})
    return ResultTable(title, key_names, tuple(table_rows), estimands)


def _list_warnings(undefined: RatioEstimate, omissions: Answer) -> list[str]:
    share, noise = undefined.values.item(), math.sqrt(undefined.noise_variances.item())
    release = omissions.releases[_OMISSION_BLOCK.name]
    [offset], resident_noise = release.sum_layers()
    max_resident_share = min(offset + 0.5 + INTERVAL_Z * resident_noise, 1)
    resident_share = norms.detect_fraction(release, omissions.cohort_size)
    if share > max(norms.MIN_SIGNAL_RATIO * noise, _MIN_REPORTED_UNDEFINED_SHARE):
        subject = f"about {min(share, 1):.1%} of the trips are left out"
    elif resident_share > _MIN_REPORTED_UNDEFINED_SHARE:
        subject = f"about {resident_share:.1%} of the residents have trips that are left out"
    elif max_resident_share > _MAX_UNRESOLVED_SHARE:
        subject = f"noise may hide that up to {max_resident_share:.0%} of the residents have trips "
        subject += "that are left out"
    else:
        return []
    return [
        f"{subject}: as recorded or in a scenario, they have a missing value, no available "
        "alternative or no positive utility of money"
    ]


TASK_KIND = TaskKind(PredictionTask, Prediction)
