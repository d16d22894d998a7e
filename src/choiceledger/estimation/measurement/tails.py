"""What a fit reads from a release of scores: their capped mean, and the residents in their tail."""

import math
from dataclasses import dataclass, replace

import numpy as np

from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.blocks import Release
from choiceledger.queries.clipped_mean import ClippedMean, estimate_clipped_mean
from choiceledger.queries.radial_code import FloatArray

# The layers up to about twice the root mean square norm hold most residents (Chebyshev).
BULK_LAYER_COUNT = 2
# A separate group is distant if it ends in this layer or a later one. It shows in about that many.
_DISTANT_LAYER_COUNT, _GROUP_LAYER_COUNT = 5, 4
# In standard deviations of one resident's score. No Newton step can follow a noisier mean.
_MAX_GROUP_ERROR = 0.3
# With fewer other values, separate bounds only widen the variances' intervals.
_MIN_UNSKEWED_COUNT = 16


@dataclass(frozen=True)
class MeanEstimate:
    """A capped mean, and the release that it came from.

    Attributes:
        omits_outliers: whether mean leaves out a distant group, which may move any parameter.
        parts: if any, orthonormal columns that together span all values, each with its own mean.
    """

    mean: ClippedMean
    release: Release
    omits_outliers: bool = False
    parts: tuple[tuple[FloatArray, ClippedMean], ...] = ()

    @property
    def values(self) -> FloatArray:
        values: FloatArray = np.sum([axes @ mean.values for axes, mean in self._list_parts()], 0)
        return values

    @property
    def covariance(self) -> FloatArray:
        """That of the error in values."""
        matrices = [axes @ mean.compute_covariance() @ axes.T for axes, mean in self._list_parts()]
        covariance: FloatArray = np.sum(matrices, axis=0)
        return covariance

    @property
    def layer_count(self) -> int:
        """The layers up to the last in which residents were detected."""
        return max(self.mean.layer_count, BULK_LAYER_COUNT)

    @property
    def relative_cap(self) -> float:
        """The cap over the knot that holds the bulk, which is at least 1."""
        return self.mean.cap / float(self.release.knots[BULK_LAYER_COUNT - 1])

    @property
    def variance(self) -> float:
        """The mean over the values."""
        return float(np.mean(np.concatenate([mean.error for _, mean in self._list_parts()]) ** 2))

    @property
    def max_norm(self) -> float:
        """The knot of the last layer in which residents were detected."""
        return float(self.release.knots[self.layer_count - 1])

    def measure_biases(self, loadings: FloatArray) -> FloatArray:
        """As `ClippedMean.measure_biases`."""
        biases = [mean.measure_biases(loadings @ axes) for axes, mean in self._list_parts()]
        total: FloatArray = np.linalg.norm(biases, axis=0)
        return total

    def measure_opposing_norm(self, direction: FloatArray) -> float:
        """Return the knot of the farthest detected layer that opposes direction, or the bulk's."""
        indices = np.flatnonzero(self.release.layers[: self.layer_count] @ direction < 0)
        return float(self.release.knots[indices.max(initial=0)])

    def compute_tail_products(
        self, signal_ratio: float = TUNING.marginal_signal_ratio
    ) -> tuple[FloatArray, FloatArray]:
        """Return a lower bound on the detected tail's mean outer product, in two parts.

        The first is of layers over signal_ratio times their noise, and the second of marginal ones.
        A matrix has a fraction of the scores' budget, so it misses a marginal layer's residents.
        """
        tail = slice(BULK_LAYER_COUNT, self.layer_count)
        layers, norms = self.release.layers[tail], self._compute_signal_norms()[tail]
        directions = layers / np.linalg.norm(layers, axis=1, keepdims=True)
        variances = self.release.knots[tail] * norms
        ratios = norms / (self.release.noise[tail] * math.sqrt(layers.shape[1]))
        marginal = variances / (1 + (ratios / signal_ratio) ** 4)
        return directions.T * (
            variances - marginal
        ) @ directions, directions.T * marginal @ directions

    def compute_outlier_part(self) -> FloatArray:
        """Return the sum of the tail's layers that a separate group of residents makes."""
        norms = self._compute_signal_norms()[1 : self.layer_count]
        is_separate = 1 + norms.argmax() > BULK_LAYER_COUNT
        total: FloatArray = self.release.layers[BULK_LAYER_COUNT : self.layer_count].sum(axis=0)
        return total * float(is_separate)

    def _list_parts(self) -> tuple[tuple[FloatArray, ClippedMean], ...]:
        return self.parts or ((np.eye(len(self.mean.values)), self.mean),)

    def _compute_signal_norms(self) -> FloatArray:
        excess = self.release.layers**2 - self.release.noise[:, None] ** 2
        norms: FloatArray = np.sqrt(np.maximum(excess.sum(axis=1), 0))
        return norms


def estimate_mean(
    release: Release,
    norms: Release | None = None,
    capped_share: float = 0.0,
    has_unknown_unit: bool = False,
    skewed_directions: FloatArray | None = None,
) -> MeanEstimate:
    """The release's first knot should be near the root mean square of the residents' norms.

    With capped_share, a distant group counts only as the excess if a cap at its norm leaves nothing
    but noise, or if its size is too uncertain for that cap. So it does with has_unknown_unit, as it
    is then probably the few residents who have that attribute.

    skewed_directions are the columns along which a variance's score has its long side. Clipping
    biases those far more than the others, so the two get separate bounds (journal/capacity.md).
    """

    def estimate_from_layers(count: int | None, axes: FloatArray | None = None) -> ClippedMean:
        part = release if axes is None else replace(release, layers=release.layers @ axes)
        return estimate_clipped_mean(
            part.select_layers(count),
            norms and norms.select_layers(count),
            capped_share=TUNING.capped_share_ratio * capped_share,
            min_cap=release.knots[BULK_LAYER_COUNT - 1],
        )

    mean = estimate_from_layers(None)
    whole = MeanEstimate(mean, release)
    is_unusable = mean.error.max() > _MAX_GROUP_ERROR or mean.cap < whole.max_norm / 4
    has_outliers = bool(capped_share and is_unusable and whole.compute_outlier_part().any())
    if (
        skewed_directions is not None
        and 0 < skewed_directions.shape[1] <= len(mean.values) - _MIN_UNSKEWED_COUNT
    ):
        rotation = np.linalg.qr(skewed_directions, "complete")[0]
        subspaces = np.hsplit(rotation, [skewed_directions.shape[1]])
        parts = tuple((axes, estimate_from_layers(None, axes)) for axes in subspaces)
        # A layer that only the whole detects must not be lost, nor a far one get two more tests.
        if max(item.layer_count for _, item in parts) - mean.layer_count in (0, 1):
            whole = replace(whole, parts=parts)
    if not (has_unknown_unit or has_outliers) or mean.layer_count < _DISTANT_LAYER_COUNT:
        return whole
    lengths = np.linalg.norm(release.layers, axis=1) / release.noise
    # An ordinary tail falls by more over two layers.
    if lengths[mean.layer_count - 3] > 2 * lengths[mean.layer_count - 2 :].max():
        return whole
    near = estimate_from_layers(max(mean.layer_count - _GROUP_LAYER_COUNT, BULK_LAYER_COUNT + 1))
    total, noise = release.sum_layers(mean.layer_count)
    near = replace(near, excess=total - near.values, excess_noise=noise)
    return MeanEstimate(near, release, not has_unknown_unit)
