"""Decides from noised sums whether constants exist that give target shares.

They exist if every set of modes, other than all of them, has a joint target below the share of the
trips on which one of its modes is available (Hall's condition). Two measurements bound that share
from below. One is the availability of each mode in the set. The other is the set's predicted share
plus its substitution with the other modes, since p + p * (1 - p) is at most 1.
"""

from collections.abc import Mapping

import numpy as np

from choiceledger.analysis.bounds import MIN_SIGNAL_RATIO, NORMAL_QUANTILE_95
from choiceledger.analysis.handlers import Flags
from choiceledger.analysis.ratios import RatioEstimate
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray

# In standard deviations of the noise. This bound is a second chance, so it takes more evidence.
_SUBSTITUTION_THRESHOLD = 2.5
# Modes with a larger joint target are not rare, however large the noise is.
_MAX_RARE_TARGET = 0.05


class Reachability:
    """Modes with one availability expression form a group. A set is a union of groups.

    Attributes:
        mode_indexes: one mode of each group. `record_availabilities` takes their measurements.
    """

    def __init__(self, model: Model, targets: FloatArray) -> None:
        conditions = [item.available for item in model.alternatives]
        distinct = [item for item in dict.fromkeys(conditions) if item]
        groups = np.array([[item == other for other in conditions] for item in distinct], np.bool)
        # A condition that every mode has only selects the trips.
        groups = groups.reshape(-1, len(conditions))[: 0 if groups.all() else None]
        self.mode_indexes = groups.argmax(axis=1)
        members = np.arange(1, 2 ** len(groups))[:, np.newaxis] >> np.arange(len(groups)) & 1
        self._members = members[~(members @ groups).all(axis=1)]
        self._sets = self._members @ groups
        self._targets = self._sets @ targets
        self._precisions, self._weighted_sums = np.zeros((2, len(groups)))
        # What residents with large weights may subtract from each availability, or add to it.
        self._margins = np.zeros((2, len(groups)))

    def record_availabilities(self, estimate: RatioEstimate) -> None:
        """Add an independent measurement. The last one has the narrowest margins."""
        self._precisions += 1 / estimate.noise_variances[0]
        self._weighted_sums += estimate.values[0] / estimate.noise_variances[0]
        self._margins = estimate.outlier_margins[0].T

    def has_excessive_target(
        self, threshold: float = NORMAL_QUANTILE_95, has_margins: bool = True
    ) -> bool:
        """Return whether a set's target exceeds its groups' availabilities by threshold errors."""
        availabilities = self._weighted_sums / self._precisions
        limits = self._members @ (availabilities + has_margins * self._margins[1])
        deviations = np.sqrt(self._members @ (1 / self._precisions))
        return bool((self._targets > limits + threshold * deviations).any())

    def is_confirmed(
        self, estimates: Mapping[str, RatioEstimate], threshold: float = NORMAL_QUANTILE_95
    ) -> bool:
        """Return whether every set's target is below its availability by threshold errors."""
        return bool(self._confirm_sets(estimates, threshold).all())

    def find_uncertain_sets(
        self, estimates: Mapping[str, RatioEstimate]
    ) -> tuple[Flags, FloatArray]:
        """Return the modes and the target of each set that is not clearly confirmed.

        Return no set unless the last measurement is unlikely to confirm them: margins for large
        weights exceed the noise, or a set has several groups, whose union it does not measure.
        The measured availabilities, which have presence weights, must permit every target too.
        """
        has_wide_margin = self._margins[0] > NORMAL_QUANTILE_95 / np.sqrt(self._precisions)
        is_uncertain = ~self._confirm_sets(estimates, MIN_SIGNAL_RATIO)
        is_union = (self._members.sum(axis=1) > 1) & (self._targets > 0.5)
        is_uncertain &= has_wide_margin.any() or (is_uncertain & is_union).any()
        is_uncertain &= not self.has_excessive_target(0, has_margins=False)
        return self._sets[is_uncertain] > 0, self._targets[is_uncertain]

    def find_presumed_sets(
        self, estimates: Mapping[str, RatioEstimate]
    ) -> tuple[Flags, FloatArray]:
        """Return the modes and the target of each set that passes only as the others are rare."""
        is_below, is_rare = self._test_sets(estimates, MIN_SIGNAL_RATIO)
        return self._sets[is_rare & ~is_below] > 0, self._targets[is_rare & ~is_below]

    def _confirm_sets(self, estimates: Mapping[str, RatioEstimate], threshold: float) -> Flags:
        is_below, is_rare = self._test_sets(estimates, threshold)
        return is_below | is_rare

    def _test_sets(
        self, estimates: Mapping[str, RatioEstimate], threshold: float
    ) -> tuple[Flags, Flags]:
        """Flag the sets whose targets are below a bound, and those that omit only rare modes."""
        shares, substitutions = estimates["share"], estimates["substitution"]
        limits = (self._weighted_sums - threshold * np.sqrt(self._precisions)) / self._precisions
        # Hidden trips without the mode add to the denominator. A margin is linear in their share.
        limits /= 1 + self._margins[0] * self._precisions / self._weighted_sums.clip(1e-9)
        is_below = self._targets < (self._members * limits).max(axis=1)
        first, second = np.triu_indices(self._sets.shape[1], 1)
        is_cut = self._sets[:, first] != self._sets[:, second]
        variances = shares.noise_variances[0]
        variances = np.minimum(self._sets @ variances, (1 - self._sets) @ variances)
        gaps = self._targets - self._sets @ shares.values[0]
        deviations = np.sqrt(variances + is_cut @ substitutions.noise_variances[0])
        margins = max(threshold, _SUBSTITUTION_THRESHOLD) * deviations
        below, above = shares.outlier_margins[0].T
        outlier_margins = np.minimum(self._sets @ below, (1 - self._sets) @ above)
        is_below |= is_cut @ substitutions.values[0] - gaps > margins + outlier_margins
        # The other modes' targets may be within the noise of 0, as their constants' errors show.
        is_rare = 1 - self._targets < np.minimum(MIN_SIGNAL_RATIO * deviations, _MAX_RARE_TARGET)
        is_rare &= self._members.sum(axis=1) > 1
        return is_below, is_rare & (gaps < margins)
