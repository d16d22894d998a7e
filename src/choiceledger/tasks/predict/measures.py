"""What `predict` reports about scenarios: mode shares, revenue, distance and consumer surplus."""

import math
from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from choiceledger.base.names import NameKey, compute_name_key
from choiceledger.model.data.arithmetic import clip_values
from choiceledger.model.data.columns import evaluate_constant
from choiceledger.model.data.design import MAX_FEATURE_MAGNITUDE
from choiceledger.model.errors import ModelError
from choiceledger.model.expressions import (
    CONDITION_OPERATORS,
    Column,
    Expression,
    Number,
    Operation,
    iterate_column_names,
    parse_utility,
)
from choiceledger.model.formulas import transform_normals
from choiceledger.model.prediction import Scenario, TripPredictions
from choiceledger.queries.radial_code import FloatArray
from choiceledger.tasks.common.models import ModelAnalysis
from choiceledger.tasks.ratios.sums import (
    SHARE_DIFFERENCE_LIMITS,
    SHARE_LIMITS,
    UNLIMITED,
    Limits,
)

# By the suffix of a scenario's statistics: ".NAME", or "" for the unnamed scenario.
Scenarios = Mapping[str, Scenario]

# A mode with a lower probability is unavailable, so its values may be missing.
_MIN_PROBABILITY = 1e-20
# Of a quantity as recorded, which only gives the scale of its changes.
_RECORDED_QUANTITY_COST = 0.3
_POSITIVE_OPERATORS = "add", "multiply", "divide", "minimum", "maximum"
# Beyond this, much of the mean of a lognormal coefficient's reciprocal is in clipped draws.
_MAX_UNTILTED_SIGMA = 1.5


@dataclass(frozen=True)
class Output:
    """Values per trip that a job sums. limits are those of their mean; see `Ratio` for the rest."""

    name: str
    category_count: int
    total: float | None = None
    limits: Limits = UNLIMITED
    cost: float = 1.0


@dataclass(frozen=True)
class TableLayout:
    """A result table: the sum of some outputs, in rows named PREFIX.MODE, or PREFIX alone."""

    title: str
    prefix: str
    modes: Sequence[str]
    output_names: Sequence[str]
    limits: Limits = UNLIMITED


class Measure(ABC):
    """expressions are those that it evaluates under each scenario."""

    def __init__(self, scenarios: Scenarios, expressions: Sequence[Expression] = ()) -> None:
        self.expressions = expressions
        self.outputs: list[Output] = []
        self.tables: list[TableLayout] = []
        self._titles = {suffix: f"under {suffix[1:] or 'the scenario'}" for suffix in scenarios}

    @abstractmethod
    def compute_values(self, predictions: TripPredictions) -> dict[str, FloatArray]:
        """Return the `TripValues` of outputs. Scenario 0 of predictions is the recorded one."""

    def _add_output(self, output: Output, title: str, modes: Sequence[str]) -> None:
        self.outputs.append(output)
        self.tables.append(TableLayout(title, output.name, modes, [output.name], output.limits))


class ModeShares(Measure):
    def __init__(self, modes: Sequence[str], scenarios: Scenarios) -> None:
        super().__init__(scenarios)
        self._add_output(Output("share", len(modes), 1.0, SHARE_LIMITS), "Predicted shares", modes)
        for suffix, title in self._titles.items():
            change = Output(f"change{suffix}", len(modes), 0.0, SHARE_DIFFERENCE_LIMITS)
            prefix, names = f"scenario_share{suffix}", ["share", change.name]
            self.tables.append(TableLayout(f"Shares {title}", prefix, modes, names, SHARE_LIMITS))
            self._add_output(change, f"Changes {title}", modes)

    def compute_values(self, predictions: TripPredictions) -> dict[str, FloatArray]:
        recorded, *changed = predictions.probabilities
        values = [recorded, *(shares - recorded for shares in changed)]
        return {output.name: item for output, item in zip(self.outputs, values, strict=True)}


class ModeQuantity(Measure):
    """An amount that a trip has if it uses a mode, such as its fare or its distance.

    With has_surcharges, a scenario that changes the amounts also gives their increase on the trips
    that then use each mode: the revenue of a toll that is added to a cost column.
    """

    def __init__(
        self,
        analysis: ModelAnalysis,
        scenarios: Scenarios,
        name: str,
        amounts: Mapping[str, Expression],
        column_ranges: Mapping[str, Limits],
        *,
        has_surcharges: bool = False,
    ) -> None:
        super().__init__(scenarios, list(amounts.values()))
        modes = list(amounts)
        self._name, self._indexes = name, list(map(analysis.alternative_names.index, modes))
        columns = [
            set(map(compute_name_key, iterate_column_names(item))) for item in self.expressions
        ]
        # By scenario, the indexes among modes of those whose amounts it changes.
        self._surcharged = {
            suffix: [
                index
                for index, names in enumerate(columns)
                if has_surcharges and not names.isdisjoint(map(compute_name_key, scenario))
            ]
            for suffix, scenario in scenarios.items()
        }
        minima = {compute_name_key(column): lower for column, (lower, _) in column_ranges.items()}
        is_positive = all(_is_never_negative(item, minima) for item in self.expressions)
        limits = (0.0, math.inf) if is_positive else UNLIMITED
        cost = _RECORDED_QUANTITY_COST if scenarios else 1.0
        recorded = Output(name, len(modes), limits=limits, cost=cost)
        self._add_output(recorded, f"{name.capitalize()} per trip", modes)
        for suffix, title in self._titles.items():
            change = Output(f"{name}_change{suffix}", len(modes))
            self._add_output(change, f"Change in {name} per trip {title}", modes)
            if surcharged := [modes[index] for index in self._surcharged[suffix]]:
                surcharge = Output(f"surcharge{suffix}", len(surcharged))
                self._add_output(surcharge, f"Surcharge collected per trip {title}", surcharged)

    @np.errstate(all="ignore")
    def compute_values(self, predictions: TripPredictions) -> dict[str, FloatArray]:
        shares = predictions.probabilities[:, self._indexes]
        values = np.array(
            [list(map(evaluate, self.expressions)) for evaluate in predictions.evaluators]
        )[:, :, np.newaxis]
        amounts = clip_values(values, -MAX_FEATURE_MAGNITUDE, MAX_FEATURE_MAGNITUDE)
        is_valid = amounts == values
        amounts *= is_valid
        # Dividing by false marks the trip as undefined.
        expected = shares * amounts / (is_valid | (shares < _MIN_PROBABILITY))
        results = {self._name: expected[0]}
        for index, suffix in enumerate(self._titles, 1):
            results[f"{self._name}_change{suffix}"] = expected[index] - expected[0]
            if surcharged := self._surcharged[suffix]:
                surcharges = shares[index] * (amounts[index] - amounts[0])
                results[f"surcharge{suffix}"] = surcharges[surcharged]
        return results


class ConsumerSurplus(Measure):
    """The change of the logsum over the marginal utility of money (Small and Rosen 1981).

    cost_text is the utility of paying one unit of money. Each draw is divided by its own value.

    Attributes:
        lognormal_costs: the lognormal coefficients in cost_text.
        tilted_cost: its only coefficient, if that is lognormal. See `lognormal_surplus`.
    """

    def __init__(self, analysis: ModelAnalysis, scenarios: Scenarios, cost_text: str) -> None:
        try:
            self._terms = _parse_cost_utility(analysis, cost_text)
        except ModelError as error:
            raise ModelError(f"surplus: {error}") from None
        if not scenarios:
            raise ModelError("only a change in consumer surplus has a meaning; give a scenario")
        super().__init__(scenarios, list(self._terms.values()))
        self.lognormal_costs = [
            item
            for item in analysis.model.random_coefficients
            if item.name in self._terms and item.exponential_sign
        ]
        self.tilted_cost = next(iter(self.lognormal_costs), None) if len(self._terms) == 1 else None
        for suffix, title in self._titles.items():
            change = Output(f"surplus_change{suffix}", 1)
            self._add_output(change, f"Change in consumer surplus per trip {title}", ())

    @np.errstate(all="ignore")
    def compute_values(self, predictions: TripPredictions) -> dict[str, FloatArray]:
        recorded, *changed = predictions.logsums
        money_utilities = -sum(
            predictions.coefficients[name] * predictions.evaluators[0](expression)
            for name, expression in self._terms.items()
        )
        # A trip on which money has no positive utility is undefined.
        factors = 1 / np.maximum(money_utilities, 0)
        return {
            output.name: predictions.average_draws((logsums - recorded) * factors)[np.newaxis]
            for output, logsums in zip(self.outputs, changed, strict=True)
        }


def _is_never_negative(expression: Expression, minima: Mapping[NameKey, float]) -> bool:
    """Return False unless the columns' minima and the operators clearly exclude negative values."""
    match expression:
        case Number():
            return expression.value >= 0
        case Column():
            return minima.get(compute_name_key(expression.name), -1) >= 0
        case Operation() if expression.operator not in CONDITION_OPERATORS:
            return expression.operator in _POSITIVE_OPERATORS and all(
                _is_never_negative(item, minima) for item in expression.operands
            )
    return True


def _parse_cost_utility(analysis: ModelAnalysis, text: str) -> dict[str, Expression]:
    coefficients = {item.name: item for item in analysis.model.coefficients}
    estimates = dict(zip(analysis.parameter_names, analysis.parameter_values, strict=True))
    classes = analysis.model.family.get_classes()
    terms, medians, sigmas = {}, np.zeros(len(classes.class_names) if classes else 1), []
    for name, expression in parse_utility(text, coefficients).items():
        if name is None:
            raise ModelError(
                f"{text!r} is not the utility of paying one unit of money, such as b_cost or "
                f"b_cost / 100; the model's coefficients are {', '.join(coefficients)}"
            )
        coefficient, terms[name] = coefficients[name], expression
        if coefficient.distribution == "normal":
            raise ModelError(
                f"a surplus over the normal coefficient {name} has no mean; "
                "make that coefficient lognormal or not random"
            )
        locations = map(coefficient.get_location, range(len(medians)))
        values = np.array([estimates.get(item.name, item.value) for item in locations])
        values, _ = transform_normals(values, coefficient.exponential_sign)
        medians += values * evaluate_constant(expression)
        if deviation := coefficient.standard_deviation:
            sigmas.append(abs(estimates.get(deviation.name, deviation.value)))
    if len(terms) > 1 and max(sigmas, default=0) > _MAX_UNTILTED_SIGMA:
        raise ModelError(
            f"a surplus over several coefficients needs a sigma of at most "
            f"{_MAX_UNTILTED_SIGMA}, not {max(sigmas):.3g}; use one coefficient, or fix the sigma"
        )
    if (median := medians.max()) >= 0:
        raise ModelError(f"{text!r} is {median:.3g}, but the utility of paying must be negative")
    return terms
