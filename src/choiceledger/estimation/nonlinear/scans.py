"""Measures, in one query, how much each of many shapes of a term would raise the likelihood."""

import math
from dataclasses import dataclass

import numpy as np

from choiceledger.estimation.nonlinear.atlas import Atlas
from choiceledger.estimation.nonlinear.comparisons import (
    PAIR_COUNT,
    STEP_LENGTH,
    compute_term_steps,
    measure_pairs,
)
from choiceledger.estimation.search.optimizer import SearchResult
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.queries.radial_code import FloatArray

# A scan that is divided among more terms has too few shapes for each.
MAX_TERM_COUNT = 6
# The fraction of a slope's variance that the correlations on the reference trips do not explain.
_OWN_VARIANCE = 0.02


@dataclass(frozen=True)
class Scan:
    """Each shape adds steps to bases, which are the anchor's values without one term.

    Attributes:
        owners: per shape, the index of the one that is the anchor's own shape of the same term.
        gradients: of the mean log-likelihood along steps, which have a whitened length of 1.
    """

    bases: FloatArray
    steps: FloatArray
    owners: list[int]
    gradients: FloatArray
    noise: float

    @property
    def optima(self) -> FloatArray:
        """The values at which each shape has its best size."""
        return self.bases + self.gradients[:, None] * self.steps


def scan_shapes(
    session: FitSession,
    atlas: Atlas,
    search: SearchResult,
    terms: list[int],
    noise: float,
    optimum: FloatArray,
) -> Procedure[Scan]:
    """Scan the terms of these outer members at the search's point, aiming for noise in a slope.

    optimum holds the members' best values at the anchor's shape. A base that lay further from it
    than the removal of its term requires would have a gradient, which would pass for a slope.
    """
    chart, utilities = atlas.chart, atlas.trips.utilities
    owners = np.resize(np.arange(len(terms)), PAIR_COUNT)
    members, shaped = np.take(terms, owners).tolist(), utilities.list_shaped_members()
    is_redrawn = utilities.conflicts[members] & ~utilities.is_outer
    # Terms that share an inner member change with it, so they are removed together.
    is_removed = (is_redrawn @ utilities.conflicts)[:, shaped]
    anchors = np.tile(chart.anchor, (len(shaped), 1))
    steps = compute_term_steps(chart.trips, chart.weights, anchors, shaped)
    divisors = np.diag(steps[:, shaped])
    sizes = optimum[shaped] / np.where(divisors, divisors, np.inf)
    is_redrawn[: len(terms)] = False
    bases = optimum - is_removed * sizes @ steps
    bases = np.where(is_redrawn, np.resize(atlas.shapes, bases.shape), bases)
    bases[:, shaped] *= ~is_removed
    steps = compute_term_steps(chart.trips, chart.weights, bases, members)
    # Without standard deviations, the many distant candidates need no draws.
    has_draws = [item.is_standard_deviation for item in session.model.parameters]
    parameters = np.where(has_draws, 0, search.point)
    pairs = utilities.insert_values(parameters, np.array([bases, bases + STEP_LENGTH * steps]))
    norm = STEP_LENGTH * math.sqrt(PAIR_COUNT * np.mean(search.basis.score_scales**2))
    gains, noise = yield from measure_pairs(session, pairs, norm, STEP_LENGTH * noise)
    # The second-order part of a step's gain is -STEP_LENGTH**2 / 2.
    gradients = gains / STEP_LENGTH + STEP_LENGTH / 2
    changes = chart.trips.compute_contrasts(np.array([bases + steps, bases]))
    terms = np.nan_to_num(np.subtract(*changes)) * np.sqrt(chart.weights)
    gradients = _smooth_gradients(gradients, noise / STEP_LENGTH, terms @ terms.T)
    return Scan(bases, steps, owners.tolist(), gradients, noise / STEP_LENGTH)


def _smooth_gradients(gradients: FloatArray, noise: float, correlations: FloatArray) -> FloatArray:
    """Return the posterior means, if the true slopes are correlated as their terms are."""
    variance = max(float(np.mean(gradients**2)), 2**2 * noise**2)
    covariance = variance * (correlations + _OWN_VARIANCE * np.eye(len(gradients)))
    means: FloatArray = covariance @ np.linalg.solve(
        covariance + noise**2 * np.eye(len(gradients)), gradients
    )
    return means
