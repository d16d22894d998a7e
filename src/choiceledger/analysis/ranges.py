"""Finds the range of a trip's predicted values, such as its revenue, which `outliers` needs.

A random search evaluates synthetic trips within the data dictionary's ranges, so it serves every
model family and measure, and reads no diary (journal/analysis-jobs.md). An open range is searched
at several widths. A value that still grows at the widest has no limit, and so no valid interval.
"""

import dataclasses
import math
from collections.abc import Mapping, Sequence

import numpy as np

from choiceledger.analysis.models import ModelAnalysis, iterate_leaves
from choiceledger.analysis.predicted_sums import TripValues
from choiceledger.analysis.ratio_sums import UNLIMITED, Limits, Ratio
from choiceledger.analysis.synthetic_trips import generate_trips
from choiceledger.model.diaries import Diaries
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import (
    CONDITION_OPERATORS,
    Column,
    Expression,
    LabelMatch,
    Number,
    Operation,
)
from choiceledger.model.prediction import Scenario
from choiceledger.queries.radial_code import FloatArray

_ROUND_COUNT, _TRIP_COUNT, _DRAW_COUNT = 32, 512, 8
# The probability that a column of an extreme trip moves toward a new value, and how far it moves.
_MUTATION_PROBABILITY, _MUTATION_FRACTIONS = 0.3, (1, 1, 1 / 4, 1 / 32)
# The widths at which an open range is searched, and the one that tests whether a value has a limit.
_OPEN_WIDTHS, _TEST_WIDTH = (1e1, 1e3, 1e5), 1e10
# A logarithm doubles between the last two widths.
_MAX_GROWTH = 1.5


class RangeSearch:
    """expressions are those that the values depend on, besides the model's and the scenarios'.

    Attributes:
        open_names: the columns without a minimum or a maximum, unless they are only in conditions.
        unlimited_names: the values for which `limit_ratios` found no limit.
    """

    def __init__(
        self,
        analysis: ModelAnalysis,
        column_ranges: Mapping[str, Limits],
        scenarios: Sequence[Scenario],
        expressions: Sequence[Expression] = (),
    ) -> None:
        self._ranges = {name.casefold(): limits for name, limits in column_ranges.items()}
        scenarios = [{k: self._replace_conditions(v) for k, v in x.items()} for x in scenarios]
        self._predictor = analysis.create_predictor(scenarios, shares_draws=True)
        self._parameters = np.array([analysis.parameter_values])
        self._terms = [*expressions, *(term for item in scenarios for term in item.values())]
        for item in analysis.model.alternatives:
            self._terms += filter(None, [item.available, *item.utility.values()])
        names = {
            leaf.name
            for term in self._terms
            for leaf in iterate_leaves(term, CONDITION_OPERATORS)
            if isinstance(leaf, Column)
        }
        self.open_names = sorted(x for x in names if not np.isfinite(self._get_range(x)).all())
        self.unlimited_names: set[str] = set()

    def limit_ratios(self, ratios: Mapping[Ratio, str], compute_values: TripValues) -> list[Ratio]:
        """Return ratios with the ranges of the values that they map to, where those are found."""
        widths = (*_OPEN_WIDTHS, _TEST_WIDTH) if self.open_names else _OPEN_WIDTHS[:1]
        searches = [self._find_extremes(compute_values, width) for width in widths]
        results = []
        for ratio, name in ratios.items():
            extremes = np.array([search[name] for search in searches])
            magnitudes = np.abs(extremes).max(axis=2)
            if (magnitudes[-1] > _MAX_GROWTH * magnitudes[: len(_OPEN_WIDTHS)].max(axis=0)).any():
                self.unlimited_names.add(name)
            if name not in self.unlimited_names and (magnitude := float(magnitudes.max())):
                lowers, uppers = extremes.min(axis=(0, 2)), extremes.max(axis=(0, 2))
                limits = tuple(zip(lowers.tolist(), uppers.tolist(), strict=True))
                results.append(dataclasses.replace(ratio, category_limits=limits, unit=magnitude))
            else:
                results.append(ratio)
        return results

    def list_warnings(self) -> list[str]:
        """Only a job that an earlier release accepted can have unlimited values."""
        return bool(self.unlimited_names) * [
            f"the data dictionary gives no range for {', '.join(self.open_names)}, so "
            "intervals other than those of shares may miss a few residents with extreme values"
        ]

    def check_limits(self, remedy: str = "") -> None:
        """Raise ModelError if `limit_ratios` found an unlimited value."""
        if self.unlimited_names:
            raise ModelError(
                f"no interval holds for {', '.join(sorted(self.unlimited_names))}, because the "
                f"data dictionary lacks a minimum or a maximum of {', '.join(self.open_names)}; "
                f"ask the administrator to publish it{remedy}"
            )

    def _get_range(self, name: str) -> Limits:
        return self._ranges.get(name.casefold(), UNLIMITED)

    def _replace_conditions(self, expression: Expression) -> Expression:
        """Make each condition an indicator column, since few random trips may satisfy it."""
        if isinstance(expression, Operation) and expression.operator not in CONDITION_OPERATORS:
            operands = tuple(map(self._replace_conditions, expression.operands))
            return Operation(expression.operator, operands)
        if not isinstance(expression, Operation | LabelMatch):
            return expression
        self._ranges[name := repr(expression).casefold()] = 0.0, 1.0
        return Operation("greater", (Column(name), Number(0.5)))

    @np.errstate(all="ignore")
    def _find_extremes(self, compute_values: TripValues, width: float) -> dict[str, FloatArray]:
        """Return shape (category_count, 2) by name. Every range includes 0."""
        generator, extremes = np.random.default_rng(0), dict[str, FloatArray]()
        trips = self._draw_trips(generator, width)
        for index in range(_ROUND_COUNT + 1):
            draw_count = max(_DRAW_COUNT * _TRIP_COUNT // trips.trip_count, _DRAW_COUNT)
            predictions = self._predictor.predict_trips(
                trips, self._parameters, draw_count, np.random.default_rng(0)
            )
            best = []
            for name, item in compute_values(predictions).items():
                is_defined = predictions.is_defined.all(axis=0) & np.isfinite(item[:, 0])
                values = np.where(is_defined, item[:, 0], 0)
                extremes[name] = np.c_[values.min(axis=1, initial=0), values.max(axis=1, initial=0)]
                best += [*values.argmin(axis=1), *values.argmax(axis=1)]
            columns = {name: values[np.unique(best)] for name, values in trips.columns.items()}
            # The last round evaluates only the extreme trips, with more draws.
            new_count = _TRIP_COUNT * (index < _ROUND_COUNT - 1)
            parents = generator.choice(best, new_count)
            fractions = generator.choice(_MUTATION_FRACTIONS, new_count)
            for name, values in self._draw_trips(generator, width).columns.items():
                is_mutated = generator.random(new_count) < _MUTATION_PROBABILITY
                steps = is_mutated * (1 if name in trips.labels else fractions)
                children = (1 - steps) * trips.columns[name][parents] + steps * values[:new_count]
                columns[name] = np.r_[columns[name], children]
            trips = Diaries(np.array([0, len(set(best)) + new_count]), columns, trips.labels)
        return extremes

    def _draw_trips(self, generator: np.random.Generator, width: float) -> Diaries:
        """Draw each value at an end of its range, within it, or near a number in an expression."""
        trips = generate_trips(self._terms, _TRIP_COUNT, generator)
        for name, values in trips.columns.items():
            if name not in trips.labels:
                lower, upper = self._get_range(name)
                limits = (
                    lower if math.isfinite(lower) else min(upper, 0) - width,
                    upper if math.isfinite(upper) else max(lower, 0) + width,
                )
                interior = generator.uniform(*limits, _TRIP_COUNT)
                options = np.broadcast_arrays(*limits, interior, values.clip(lower, upper))
                values[:] = generator.integers(len(options), size=_TRIP_COUNT).choose(options)
        return trips
