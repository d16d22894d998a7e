"""Infers the unclipped mean of a vector from the layers of its release.

A far layer holds few residents and has much noise. Taking it at face value would swamp the mean,
and ignoring it would bias the mean. So each layer is predicted from the one before,

    layer[k + 1] = decay * (correlation * layer[k] + an innovation),

with the innovation sized so that the norm falls by the factor `decay`. The decay is lognormal
around one value in a heavy tail and another in a light one, and a heavy tail may turn light at any
layer. A Kalman filter averages over these cases and keeps two moments after each layer. Its
variance includes what the noise hides, so intervals allow for residents who were not detected.

The residents of a tail are those of a rare choice or attribute, so they lie in a few directions.
The outer layers of the Hessian show which, and the innovations are larger along them.
"""

import math
from dataclasses import dataclass

import numpy as np
import scipy

from choiceledger.fit.matrices import count_detected_layers
from choiceledger.fit.statistics import NORM_BIN_EDGES
from choiceledger.fit.tuning import TUNING
from choiceledger.model.formulas import compute_sandwich_covariance
from choiceledger.queries.blocks import Release
from choiceledger.queries.radial_code import FloatArray, create_radial_code

# The layers up to about twice the root mean square norm hold most residents (Chebyshev).
BULK_LAYER_COUNT = 2
# From this layer on, the innovations are concentrated no further.
_MAX_SHAPE_INDEX = 5
# Quadrature grids: the decay, and the index and scale of a multivariate t distribution.
_DECAYS = np.geomspace(1 / 16, 2, 11)
_TAIL_INDICES = np.geomspace(1, 16, 16)
_SCALES = np.geomspace(1 / 16, 2, 64)


@dataclass(frozen=True)
class TailShape:
    """The parts of the negative Hessian that lie beyond its first knot, and beyond its second."""

    outer: FloatArray
    far: FloatArray

    def convert_to_axes(self, score_axes: FloatArray) -> "TailShape":
        """score_axes maps a release's values to the present axes."""
        inverse = np.linalg.inv(score_axes).astype(np.float64)
        return TailShape(*compute_sandwich_covariance(inverse, np.array([self.outer, self.far])))

    def decompose(self) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return orthogonal directions, the tail's relative weight along each, and far's values."""
        values, vectors = np.linalg.eigh(self.outer)
        values = values.clip(0) + 1e-9
        far_values = np.vecdot(vectors.T @ self.far, vectors.T).clip(0)
        return vectors, values + TUNING.isotropic_tail_ratio * values.mean(), far_values


@dataclass(frozen=True)
class MeanEstimate:
    """A posterior mean, and the release that it came from.

    Attributes:
        covariance: that of the error in values.
        hidden_tail: the sum of the layers that noise hides, if each points as the estimate of the
            one before. It is the direction in which the mean is most uncertain.
        layer_count: the layers up to the last in which residents were detected.
    """

    values: FloatArray
    covariance: FloatArray
    hidden_tail: FloatArray
    release: Release
    layer_count: int

    @property
    def variance(self) -> float:
        """The mean over the values."""
        return float(np.diag(self.covariance).mean())

    @property
    def max_norm(self) -> float:
        """The knot of the last layer in which residents were detected."""
        return float(self.release.knots[self.layer_count - 1])

    def measure_opposing_norm(self, direction: FloatArray) -> float:
        """Return the knot of the farthest detected layer that opposes direction, or the bulk's."""
        indices = np.flatnonzero(self.release.layers[: self.layer_count] @ direction < 0)
        return float(self.release.knots[indices.max(initial=0)])

    def compute_tail_products(self) -> tuple[FloatArray, FloatArray]:
        """Return a lower bound on the detected tail's mean outer product, in two parts.

        The first is of layers far above their noise, and the second of marginal ones. A matrix has
        a fraction of the scores' budget, so it misses the residents of a marginal layer.
        """
        tail = slice(BULK_LAYER_COUNT, self.layer_count)
        layers, norms = self.release.layers[tail], self._compute_signal_norms()[tail]
        directions = layers / np.linalg.norm(layers, axis=1, keepdims=True)
        variances = self.release.knots[tail] * norms
        ratios = norms / (self.release.noise[tail] * math.sqrt(layers.shape[1]))
        marginal = variances / (1 + (ratios / TUNING.marginal_signal_ratio) ** 4)
        return directions.T * (
            variances - marginal
        ) @ directions, directions.T * marginal @ directions

    def compute_outlier_part(self) -> FloatArray:
        """Return the sum of the tail's layers that a separate group of residents makes."""
        norms = self._compute_signal_norms()[1 : self.layer_count]
        is_separate = 1 + norms.argmax() > BULK_LAYER_COUNT
        total: FloatArray = self.release.layers[BULK_LAYER_COUNT : self.layer_count].sum(axis=0)
        return total * float(is_separate) + self.find_far_group()

    def find_far_group(self) -> FloatArray:
        """Return the sum of the undetected layers of a significant group with one norm, or zero.

        A resident's code word spans several layers, and a test along it detects a group that is
        about 60% as large as each layer's own test needs. The first undetected layer is left out,
        since it holds the end of an ordinary tail.
        """
        release, start = self.release, self.layer_count + 1
        layer_count, size = release.layers.shape
        if start >= layer_count:
            return np.zeros(size)
        code = create_radial_code(layer_count, release.knots[1] / release.knots[0])
        words = code.code_words[start:, start:]
        words = words / np.linalg.norm(words, axis=1, keepdims=True)
        projections = words @ (release.layers / release.noise[:, None])[start:]
        p_values = scipy.special.chdtrc(size, np.vecdot(projections, projections))
        index = np.linalg.norm(projections, axis=1).argmax()
        total: FloatArray = words[index] @ release.noise[start:] * projections[index]
        return total * float(p_values[index] < TUNING.significance_level / len(words))

    def _compute_signal_norms(self) -> FloatArray:
        excess = self.release.layers**2 - self.release.noise[:, None] ** 2
        norms: FloatArray = np.sqrt(np.maximum(excess.sum(axis=1), 0))
        return norms


def estimate_heavy_tail_probability(
    histogram: Release, size: int, nonzero_fraction: float = 1.0
) -> float:
    """Return the probability that the vectors in a histogram of norms have no third moment.

    A wide bulk predicts a long tail, and is visible at a hundredth of the tail's privacy cost.
    """
    ratios = nonzero_fraction * (NORM_BIN_EDGES / _SCALES[:, None, None]) ** 2
    expected = np.diff(
        scipy.special.fdtr(size, _TAIL_INDICES[:, None], ratios), prepend=0, append=1
    )
    expected *= nonzero_fraction
    expected[..., 0] += 1 - nonzero_fraction
    masses, noise = histogram.sum_layers()
    # Real norms follow that family only to within about a tenth.
    squares = (expected - masses) ** 2 / (noise**2 + (masses / 10) ** 2)
    posterior = scipy.special.softmax(-squares.sum(axis=2) / 2)
    return float(posterior[:, _TAIL_INDICES.round() <= 3].sum())


def estimate_mean(
    release: Release, heavy_tail_probability: float = 0.0, shape: TailShape | None = None
) -> MeanEstimate:
    """The release's first knot should be near the root mean square of the residents' norms."""
    size, correlation = release.layers.shape[1], TUNING.layer_correlation
    shape = shape or TailShape(np.eye(size), np.zeros((size, size)))
    vectors, tail_weights, far_curvatures = shape.decompose()
    layers, noise_variances = release.layers @ vectors, release.noise**2
    mean_squares = np.mean(layers**2, axis=1)
    p_values = scipy.special.chdtrc(size, size * mean_squares / noise_variances)
    layer_count = max(count_detected_layers(p_values), BULK_LAYER_COUNT)
    typical_decays = np.array([[TUNING.heavy_tail_decay], [TUNING.light_tail_decay]])
    deviations = np.log(_DECAYS / typical_decays) / TUNING.decay_log_stddev
    decay_priors = scipy.special.softmax(-(deviations**2) / 2, axis=1)
    class_weights = np.array([heavy_tail_probability, 1 - heavy_tail_probability])
    class_weights = class_weights + math.sqrt(TUNING.significance_level)

    # Along each of vectors, the state is a column of the latest layer and the running total.
    # The second layer starts it, with a Wiener gain. Near the optimum it cancels the first.
    signal = max(mean_squares[1] - noise_variances[1], mean_squares[0] / 2)
    gain = signal / (signal + noise_variances[1])
    state = (gain * layers[1, :, None] + np.outer(layers[0], [0, 1]))[..., None]
    covariance = np.tile(gain * noise_variances[1] + np.diag([0, noise_variances[0]]), (size, 1, 1))
    transitions = np.zeros((len(_DECAYS), 1, 2, 2))
    transitions[..., 0], transitions[..., 1, 1] = correlation * _DECAYS[:, None, None], 1
    hidden_tail = np.zeros(size)
    for index in range(BULK_LAYER_COUNT, len(layers)):
        mean_square = np.mean(state[:, 0, 0] ** 2 + covariance[:, 0, 0])
        # The farther a layer, the fewer its directions.
        shares = tail_weights ** ((min(index, _MAX_SHAPE_INDEX) - 1) / 2)
        shares *= (1 - correlation**2) * mean_square / shares.mean()
        # If a logit's curvature c comes from scores of norm r, their mean can be about c / r.
        far_means = TUNING.far_score_ratio * far_curvatures / release.knots[index]
        process_variances = np.outer(_DECAYS**2, shares) + heavy_tail_probability * far_means**2
        priors = class_weights[:, None] * decay_priors
        if index < layer_count and p_values[index] < TUNING.significance_level:
            # A group of outliers need not follow from the layers before it.
            process_variances[-1] += mean_squares[index]
            priors[0, -1] += 1 / len(_DECAYS)
        states = transitions @ state
        covariances = transitions @ covariance @ transitions.mT + process_variances[..., None, None]
        innovations = layers[index, :, None, None] - states[..., :1, :]
        variances = covariances[..., :1, :1] + noise_variances[index]
        gains = covariances[..., :1] / variances
        states += gains * innovations
        covariances -= gains * covariances[..., :1, :]
        deviances = np.sum(innovations**2 / variances + np.log(variances), axis=(1, 2, 3))
        posterior = priors * scipy.special.softmax(-deviances / 2)
        posterior /= posterior.sum()
        weights = posterior.sum(axis=0)
        heavy_weight = posterior[0].sum() * math.exp(-(2**index) / TUNING.tail_end_norm)
        class_weights = np.array([heavy_weight, 1 - heavy_weight])
        hidden_tail += (weights * _DECAYS) @ (1 - gains[..., 0, 0]) * state[:, 0, 0]
        state = np.tensordot(weights, states, 1)
        covariances += (states - state) @ (states - state).mT
        covariance = np.tensordot(weights, covariances, 1)
    return MeanEstimate(
        vectors @ state[:, 1, 0],
        vectors * covariance[:, 1, 1] @ vectors.T,
        vectors @ hidden_tail,
        release,
        layer_count,
    )
