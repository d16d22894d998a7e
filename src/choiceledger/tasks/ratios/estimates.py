"""A measured table of ratios, with each source of its error."""

import math
from dataclasses import dataclass, fields, replace

import numpy as np

from choiceledger.queries.radial_code import FloatArray
from choiceledger.tasks.handlers import Flags
from choiceledger.tasks.ratios.cap_search import Cap
from choiceledger.tasks.ratios.sums import Ratio


@dataclass
class RatioEstimate:
    """Arrays with the shape of a `Ratio`. A value is NaN if it is withheld or too noisy.

    Attributes:
        gradients: with one more axis, as in `ResidentSums`.
        gradient_noise_variances: the variance of the noise in each of a cell's gradients.
        margins: with a last axis of size 2: what the 95% interval gains below and above.
        absence_variances, absence_margins: what the interval for all residents adds to that for
            those whose nodes answered.
        pair_covariances: of the sampling errors of a cell and its counterpart in a paired ratio.
        has_absence: whether any eligible resident was absent.
        caps: the cap of each of the measurements whose sum this is.
    """

    values: FloatArray
    is_withheld: Flags
    noise_variances: FloatArray
    sampling_variances: FloatArray
    gradient_noise_variances: FloatArray
    gradients: FloatArray
    margins: FloatArray
    absence_variances: FloatArray
    absence_margins: FloatArray
    pair_covariances: FloatArray
    has_absence: np.bool = np.False_
    caps: tuple[Cap, ...] = ()

    def compute_standard_error(self, cell: tuple[int, int]) -> float:
        """Combine noise, sampling error and, by the delta method, the parameters' uncertainty."""
        gradients, noise_variance = self.gradients[cell], self.gradient_noise_variances[cell]
        square = max(gradients @ gradients - len(gradients) * noise_variance, 0)
        # An error that is too small loses more coverage than one that is as much too large gains.
        deviation = math.sqrt(noise_variance * (4 * square + 2 * len(gradients) * noise_variance))
        variance = self.noise_variances[cell] + self.sampling_variances[cell]
        return math.sqrt(variance + square + deviation / 2)

    def add(self, other: "RatioEstimate") -> "RatioEstimate":
        """Return the sum of two estimates that share only the uncertainty of the parameters."""
        return RatioEstimate(
            *(getattr(self, x.name) + getattr(other, x.name) for x in fields(self))
        )

    def split_pairs(self) -> "list[RatioEstimate]":
        """Return the first half of a paired ratio's segments, the second, and their difference."""
        arrays = [getattr(self, x.name) for x in fields(self)[:-2]]
        first, second = (
            RatioEstimate(*[*(np.split(x, 2)[index] for x in arrays), self.has_absence, self.caps])  # type: ignore[arg-type]
            for index in range(2)
        )
        margins = first.margins[..., ::-1], first.absence_margins[..., ::-1]
        negated = replace(
            first, values=-first.values, margins=margins[0], absence_margins=margins[1]
        )
        total = second.add(negated)
        # Each half has its own noised copy of the covariance.
        variances = (total.sampling_variances - total.pair_covariances).clip(0)
        return [first, second, replace(total, sampling_variances=variances, caps=self.caps)]

    def constrain_shares(self) -> "RatioEstimate":
        """Return the estimate with the nearest values that are shares of a segment's trips.

        They are not negative, and add up to at most 1 (Held, Wolfe and Crowder 1974).
        """
        descending = -np.sort(-np.nan_to_num(self.values).clip(0), axis=1)
        excesses = (descending.cumsum(axis=1) - 1) / np.arange(1, descending.shape[1] + 1)
        shifts = excesses.max(axis=1, keepdims=True, initial=0)
        return replace(self, values=np.maximum(self.values - shifts, 0))


def create_empty_estimate(ratio: Ratio) -> RatioEstimate:
    return RatioEstimate(
        values=np.zeros(ratio.shape),
        is_withheld=np.zeros(ratio.shape, np.bool),
        noise_variances=np.zeros(ratio.shape),
        sampling_variances=np.zeros(ratio.shape),
        gradient_noise_variances=np.zeros(ratio.shape),
        gradients=np.zeros((*ratio.shape, ratio.gradient_count)),
        margins=np.zeros((*ratio.shape, 2)),
        absence_variances=np.zeros(ratio.shape),
        absence_margins=np.zeros((*ratio.shape, 2)),
        pair_covariances=np.zeros(ratio.shape),
    )
