"""A consumer surplus over a lognormal cost coefficient b.

Most of the mean of 1 / b lies beyond the reach of a trip's few draws. So half of the draws
come from the density that is tilted by 1 / b, which has shifted means. With the weights of that
mixture (Veach and Guibas 1995), a draw's value f / b becomes 2 f / (b + h), where h is the harmonic
mean of b. That is bounded both for a change of time and for one of money, whose f grows with b.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from choiceledger.model.data.diaries import Diaries
from choiceledger.model.families.correlated import compute_covariance_factor
from choiceledger.model.formulas import apply_to_parameters
from choiceledger.model.prediction import ChoicePredictor, Scenario, TripPredictions
from choiceledger.model.structure import Coefficient, Model
from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.queries.radial_code import FloatArray
from choiceledger.tasks.common.models import ModelAnalysis

_PARAMETER_DRAW_COUNT = 4096
# In standard errors of the parameters.
_GRADIENT_STEP = 1e-3
_MAX_EXPONENT = 50


class TiltedPredictor(ChoicePredictor):
    """Its logsums have the plain and the tilted draws. Its only coefficient is (b + h) / 2."""

    def __init__(self, model: Model, scenarios: Sequence[Scenario], cost: Coefficient) -> None:
        super().__init__(model, scenarios)
        self._cost = cost
        self._plain = ChoicePredictor(model, scenarios)

    def predict_trips(
        self,
        trips: Diaries,
        parameters: FloatArray,
        draw_count: int,
        generator: np.random.Generator,
    ) -> TripPredictions:
        plain = self._plain.predict_trips(trips, parameters, draw_count, generator)
        tilted = super().predict_trips(trips, parameters, draw_count, generator)
        logarithms = _compute_log_inverse_means(self._model, self._cost, parameters)
        means = self._cost.exponential_sign * np.exp(-logarithms).reshape(-1, 1, 1)
        costs = np.hstack([item.coefficients[self._cost.name] for item in (plain, tilted)])
        return replace(
            plain,
            logsums=list(map(np.hstack, zip(plain.logsums, tilted.logsums, strict=True))),
            coefficients={self._cost.name: (costs + means) / 2},
        )

    def _draw_coefficients(
        self,
        parameters: FloatArray,
        draw_count: int,
        trip_count: int,
        generator: np.random.Generator,
    ) -> dict[str, FloatArray]:
        coefficients = super()._draw_coefficients(parameters, draw_count, trip_count, generator)
        values = self._model.name_values(parameters.T[..., None, None])
        factor = compute_covariance_factor(apply_to_parameters, self._model, values)
        for item in self._model.random_coefficients:
            row, draws = factor[item.name], coefficients[item.name]
            covariance = sum(x * row.get(key, 0.0) for key, x in factor[self._cost.name].items())
            coefficients[item.name] = (
                draws * np.exp(-covariance) if item.exponential_sign else draws - covariance
            )
        return coefficients


def compute_skew_margins(
    analysis: ModelAnalysis, cost: Coefficient, gradients: FloatArray
) -> FloatArray:
    """Return what the delta method omits on each side, since 1 / cost is exponential in the fit.

    The last axis of gradients is that of the covariance root. The result's has size 2.
    """
    root, values = analysis.covariance_root, np.array(analysis.parameter_values)

    def compute_changes(steps: FloatArray) -> FloatArray:
        parameters = np.vstack([values, values + steps @ root.T])
        logarithms = _compute_log_inverse_means(analysis.model, cost, parameters)
        return np.asarray(logarithms[1:] - logarithms[0])

    direction = compute_changes(_GRADIENT_STEP * np.eye(root.shape[1])) / _GRADIENT_STEP
    if not (deviation := float(np.linalg.norm(direction))):
        return np.zeros((*gradients.shape[:-1], 2))
    draws = np.random.default_rng(0).standard_normal((_PARAMETER_DRAW_COUNT, root.shape[1]))
    exponent = min(np.quantile(compute_changes(draws), 0.975), _MAX_EXPONENT)
    excess = max(np.expm1(exponent) - INTERVAL_Z * deviation, 0)
    derivatives = gradients @ direction / deviation**2
    return np.asarray(excess * derivatives[..., np.newaxis] * [-1, 1]).clip(0)


def _compute_log_inverse_means(
    model: Model, cost: Coefficient, parameters: FloatArray
) -> FloatArray:
    """Return the logarithm of the mean of 1 / |cost| for each row of parameters."""
    assert cost.standard_deviation is not None
    values = model.name_values(parameters.T)
    logarithms = values[cost.standard_deviation.name] ** 2 / 2 - values[cost.location.name]
    return np.broadcast_to(logarithms, len(parameters))
