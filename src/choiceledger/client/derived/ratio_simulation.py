"""The mean or median over residents of a ratio that has no closed form.

Many simulated residents give the statistic at the estimates. Fewer give its change with each draw
of the parameters, in which their own error nearly cancels.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from choiceledger.model.families.correlated import compute_coefficients, compute_covariance_factor
from choiceledger.model.formulas import apply_to_parameters
from choiceledger.model.restrictions import FloatArray
from choiceledger.model.structure import Model

_RESIDENT_COUNT = 2**20
_DRAW_RESIDENT_COUNT = 2**12
_DRAW_BATCH_SIZE = 100
# The median of a sample moves with one resident, and the mean of its middle tenth with hundreds.
_MEDIAN_BAND = 0.05

_Values = Mapping[str, FloatArray]


class Term(NamedTuple):
    """factor times the coefficient or parameter with this name, or times 1 if name is None."""

    name: str | None
    factor: float


def simulate_ratios(
    model: Model,
    parameters: _Values,
    numerator: Sequence[Term],
    denominator: Sequence[Term],
    is_mean: bool,
) -> FloatArray:
    """Return the statistic for each draw. A drawn parameter has shape (draw_count, 1).

    Draw 0 is the estimate. For a mean, all terms of denominator must have one sign.
    """
    from scipy.stats import qmc

    sample = _Sample(model, _select_draws(parameters, slice(1)), numerator, denominator)
    sampler = qmc.MultivariateNormalQMC(np.zeros(len(sample.normal_names)), seed=0)
    normals = sampler.random(_RESIDENT_COUNT).T
    compute_statistic: Callable[[_Values, FloatArray], FloatArray]
    if is_mean:
        compute_statistic = sample.compute_means
        estimate = compute_statistic(sample.estimates, normals).item()
    else:
        compute_statistic = sample.compute_band_means
        estimate = float(np.median(sample.compute_ratios(sample.estimates, normals)))
    batches = [
        compute_statistic(
            _select_draws(parameters, slice(start, start + _DRAW_BATCH_SIZE)),
            normals[:, :_DRAW_RESIDENT_COUNT],
        )
        for start in range(0, max(map(np.size, parameters.values())), _DRAW_BATCH_SIZE)
    ]
    statistics = np.concatenate(batches)
    ratios: FloatArray = estimate + (statistics - statistics[0])
    return ratios


def _select_draws(parameters: _Values, draws: slice) -> _Values:
    return {name: x[draws] if np.ndim(x) else x for name, x in parameters.items()}


class _Sample:
    """normals has a row of standard normals for each of normal_names, and a column per resident."""

    def __init__(
        self,
        model: Model,
        estimates: _Values,
        numerator: Sequence[Term],
        denominator: Sequence[Term],
    ) -> None:
        self._model, self.estimates = model, estimates
        self._numerator, self._denominator = numerator, denominator
        self._factor = compute_covariance_factor(apply_to_parameters, model, estimates)
        rows = (self._factor.get(term.name or "", {}) for term in (*numerator, *denominator))
        self.normal_names = list(dict.fromkeys(name for row in rows for name in row))

    def compute_ratios(
        self, parameters: _Values, normals: FloatArray, terms: Sequence[Term] | None = None
    ) -> FloatArray:
        """Return shape (draw, resident). terms replaces the numerator."""
        values = self._compute_values(parameters, normals)
        dividends, divisors = (
            sum(factor * (values[name] if name else 1.0) for name, factor in side)
            for side in (terms or self._numerator, self._denominator)
        )
        return np.atleast_2d(np.divide(dividends, divisors))

    def compute_band_means(self, parameters: _Values, normals: FloatArray) -> FloatArray:
        ratios = self.compute_ratios(parameters, normals)
        start = round((0.5 - _MEDIAN_BAND) * ratios.shape[1])
        return np.asarray(np.sort(ratios, axis=1)[:, start:-start].mean(axis=1))

    def compute_means(self, parameters: _Values, normals: FloatArray) -> FloatArray:
        """A lognormal's tail holds much of a mean, so each term has its own importance sample.

        The shift of that sample cancels the term's exponential and that of the dominant divisor,
        which leaves an integrand with light tails.
        """
        medians = self._compute_values(self.estimates, np.zeros((len(normals), 1)))

        def compute_harmonic_mean(term: Term) -> float:
            median = term.factor * (np.ravel(medians[term.name])[0] if term.name else 1.0)
            return float(abs(median) * np.exp(-np.square(self._get_exponent(term)).sum() / 2))

        divisor = max(self._denominator, key=compute_harmonic_mean)
        means = []
        for term in self._numerator:
            shift = self._get_exponent(term) - self._get_exponent(divisor)
            weights = np.exp(-shift @ normals - shift @ shift / 2)
            ratios = self.compute_ratios(parameters, normals + shift[:, np.newaxis], [term])
            means.append((ratios * weights).mean(axis=1))
        return np.asarray(sum(means))

    def _get_exponent(self, term: Term) -> FloatArray:
        """Return the loadings of a lognormal term's logarithm, and zeros for another term."""
        lognormal_names = {x.name for x in self._model.coefficients if x.exponential_sign}
        row = self._factor[term.name] if term.name in lognormal_names else {}
        return np.array([np.ravel(row.get(name, 0.0))[0] for name in self.normal_names])

    def _compute_values(self, parameters: _Values, normals: FloatArray) -> _Values:
        rows = {item.name: np.zeros(()) for item in self._model.random_coefficients}
        rows.update(zip(self.normal_names, normals, strict=True))
        return {
            **parameters,
            **compute_coefficients(apply_to_parameters, self._model, parameters, rows),
        }
