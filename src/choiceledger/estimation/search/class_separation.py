"""Measures whether a private fit can separate its latent classes.

The statistic is the *class gain*: the mean log-likelihood that the model loses if its two nearest
classes are merged. See journal/class-separation.md.
"""

import itertools
import math
from dataclasses import dataclass

import numpy as np
import scipy

from choiceledger.estimation.budget.targets import compute_noise_variance, format_epsilon
from choiceledger.estimation.measurement.basis import (
    create_hessian_block,
    create_outer_product_block,
    create_score_block,
)
from choiceledger.estimation.measurement.matrices import estimate_matrix
from choiceledger.estimation.measurement.measurements import measure_move
from choiceledger.estimation.measurement.statistics import FitStatistic
from choiceledger.estimation.measurement.tails import estimate_mean
from choiceledger.estimation.nonlinear.comparisons import fill_pair_candidates
from choiceledger.estimation.search.optimizer import SearchResult
from choiceledger.estimation.search.scaling import Mask, Scales
from choiceledger.estimation.session import FitSession, Procedure
from choiceledger.model.families.latent_class import ClassMixture
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.queries.blocks import Block
from choiceledger.queries.radial_code import FloatArray

# The required gain, over the variance of the mean score to the power 2/3. A gain grows as the
# square of the variance between the classes, and the information on their shares as its cube.
_REQUIRED_GAIN_FACTOR = 4.0
# Noise must also leave the Hessian resolved, so its variance counts this many times.
_NOISE_WEIGHT = 6.0
# Most fits converge with this multiple of the required gain.
_SAFE_GAIN_RATIO = 2.0
# The budget fractions of the score, the Hessian and the outer product at equal classes.
_SCORE_FRACTION, _HESSIAN_FRACTION, _PRODUCT_FRACTION = 0.002, 0.014, 0.024
# The least variance between a start's classes. A search cannot leave equal ones.
_MIN_START_VARIANCE = 0.2
# The noise that a class gain's first layer aims for, over the required gain, and its most cost.
_RELATIVE_GAIN_NOISE, _MAX_GAIN_FRACTION = 1 / 12, 0.02
_MIN_GAIN_NORM, _LAYER_COUNT = 0.1, 8


@dataclass(frozen=True)
class Heterogeneity:
    """The scores' outer product minus the negative Hessian, at the estimate with equal classes.

    To first order, that is the covariance of the classes' coefficients in whitened units. Vectors
    are in the class model's parameters.

    Attributes:
        variances: its eigenvalues within the discrete coefficients, in descending order.
        directions: its eigenvectors, as rows of whitened length 1.
        noise: about the largest of variances, if the classes are equal.
    """

    point: FloatArray
    negative_hessian: FloatArray
    variances: FloatArray
    directions: FloatArray
    noise: float

    def create_splits(self, mixture: ClassMixture) -> FloatArray:
        """Return two mirrored starts with equal shares, and with the variances beyond noise."""
        count = len(mixture.class_jacobians)
        rank = min(count - 1, len(self.variances))
        loadings = math.sqrt(count) * scipy.fft.dct(np.eye(count), norm="ortho")[:, 1 : 1 + rank]
        stddevs = np.sqrt(np.maximum(self.variances[:rank] - self.noise / 2, _MIN_START_VARIANCE))
        changes = loadings * stddevs @ self.directions[:rank]
        return mixture.shift_classes(mixture.tie_classes(self.point), np.array([changes, -changes]))


@dataclass(frozen=True)
class ClassGain:
    """A measured class gain.

    Attributes:
        required: the least gain with which the fit is likely to converge.
        noise_ratio: the weighted variance of the noise at the job's cap, over the sampling one.
        names: those of the two merged classes.
    """

    value: float
    noise: float
    required: float
    noise_ratio: float
    names: str

    @property
    def is_sufficient(self) -> bool:
        return self.value - self.noise > _SAFE_GAIN_RATIO * self.required

    @property
    def is_insufficient(self) -> bool:
        """A large negative value shows that the search is far from a maximum, and nothing else."""
        return abs(self.value) + self.noise < self.required

    def describe_requirement(self, session: FitSession) -> str:
        """Return the warning of a fit that stops because the gain is insufficient."""
        # So cheap a search may have missed a gain of about half of the required one.
        gain_ratio = max((self.value + self.noise) / self.required, 1 / 2) / _SAFE_GAIN_RATIO
        # The variance that would suffice, over the sampling variance.
        target = (1 + self.noise_ratio) * gain_ratio**1.5
        # At the same epsilon, the noise's variance falls as the square of the resident count.
        factor = (1 + math.sqrt(1 + 4 * target * self.noise_ratio)) / (2 * target)
        advice = f"{float(f'{factor * session.context.resident_count:.2g}'):,.0f} residents"
        if target > 1:
            units = session.cap_units * self.noise_ratio / (target - 1)
            advice += f" or an epsilon of {format_epsilon(units)}"
        return (
            f"not identified by these data at this epsilon: {{}} (stopped early; the classes "
            f"{self.names} cannot be told apart: fit fewer classes or, if they differ, use at "
            f"least {advice})"
        )


def measure_heterogeneity(
    session: FitSession, scales: Scales, search: SearchResult, is_discrete: Mask
) -> Procedure[Heterogeneity]:
    """session and scales are the class model's, and search has ended near its optimum."""
    size = len(search.point)
    blocks = [
        create_score_block(size, _SCORE_FRACTION, scales.active_fraction),
        create_hessian_block(search.basis, _HESSIAN_FRACTION),
        create_outer_product_block(search.basis, _PRODUCT_FRACTION),
    ]
    measurement = yield from measure_move(
        session, scales, search.point, search.basis, blocks, has_linear_weights=True
    )
    basis, hessian = measurement.basis, measurement.negative_hessian
    products = estimate_matrix(measurement.releases["score_outer_product"])
    steps, metric = basis.convert_step(np.eye(size)), hessian.floor_matrix(2)
    scaling = np.outer(basis.score_scales, basis.score_scales)
    excess = scaling * products.compose_matrix(products.values)
    excess -= hessian.compose_matrix(hessian.values)
    values, vectors = scipy.linalg.eigh(
        *compute_sandwich_covariance(steps[is_discrete], np.array([excess, metric]))
    )
    variance = np.mean(scaling**2 * products.variances + hessian.variances)
    return Heterogeneity(
        measurement.centre,
        compute_sandwich_covariance(steps, metric),
        values[::-1],
        vectors.T[::-1] @ np.eye(size)[is_discrete],
        2 * math.sqrt(len(values) * variance) / float(np.mean(np.diag(metric))),
    )


def measure_class_gain(
    session: FitSession,
    mixture: ClassMixture,
    point: FloatArray,
    shares: FloatArray,
    negative_hessian: FloatArray,
) -> Procedure[ClassGain]:
    """shares are the classes' at point, and negative_hessian is the class model's."""
    class_values = mixture.split_candidates(point[np.newaxis])[:, 0]

    def compute_variance(pair: list[int]) -> float:
        difference = np.subtract(*class_values[pair])
        return float(difference @ negative_hessian @ difference / np.sum(1 / shares[pair]))

    pair = min(map(list, itertools.combinations(range(len(shares)), 2)), key=compute_variance)
    norm = max(1 - 1 / (1 + compute_variance(pair)), _MIN_GAIN_NORM)
    count, budget_ratio = (
        session.context.resident_count,
        session.context.rho_units / session.cap_units,
    )
    noise_ratio = _NOISE_WEIGHT * compute_noise_variance(session) * budget_ratio
    required = _REQUIRED_GAIN_FACTOR * ((1 + noise_ratio) / count) ** (2 / 3)
    fraction = session.compute_budget_fraction(norm, _RELATIVE_GAIN_NOISE * required)
    block = Block(
        "pair_gains", 1, norm, min(fraction, _MAX_GAIN_FRACTION), _LAYER_COUNT, is_weighted=True
    )
    points = map(session.round_parameters, [mixture.merge_classes(point, shares, pair), point])
    candidates = fill_pair_candidates(np.array([[item] for item in points]))
    releases, _ = yield from session.run_query(FitStatistic((block,)), candidates)
    mean = estimate_mean(releases[block.name])
    names = " and ".join(mixture.classes.class_names[index] for index in pair)
    return ClassGain(float(mean.values[0]), math.sqrt(mean.variance), required, noise_ratio, names)
