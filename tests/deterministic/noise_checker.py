"""Supplies the nodes' noise, and checks each value's use. The values are serial numbers."""

import numpy as np
from numpy.typing import NDArray

from choiceledger.privacy.checksums import append_checksum
from choiceledger.privacy.units import QUANTIZED_NORM, RHO_UNIT
from choiceledger.queries.records import QueryPlan
from tests.deterministic.scheduler import require

# The values are this far apart, so that a wrong sum does not look like another value.
_STRIDE = 1009


class NoiseChecker:
    def __init__(self) -> None:
        self._scales = [0.0]  # By serial number. Number 0 is no noise.
        self._used_numbers: set[int] = set()

    def draw_values(self, scale: float, count: int) -> NDArray[np.int64]:
        self._scales += [scale] * count
        return append_checksum(_STRIDE * np.arange(len(self._scales) - count, len(self._scales)))

    def check_answer(self, true_sum: NDArray[np.int64], noised_sum: NDArray[np.int64]) -> float:
        """Recover the noise from one node's sum, and return its least scale."""
        scales = []
        for noise in (noised_sum - true_sum).tolist():
            number, remainder = divmod(noise, _STRIDE)
            is_drawn = not remainder and 0 <= number < len(self._scales)
            require(is_drawn, "P2: a node's answer is not its residents' sum plus noise")
            require(number not in self._used_numbers, "P4: a noise value was used twice")
            self._used_numbers.add(number)
            scales.append(self._scales[number])
        return min(scales)

    def check_total(self, scales: list[float], honest_count: int, plan: QueryPlan) -> None:
        variance = sum(sorted(scale**2 for scale in scales)[:honest_count])
        required_variance = (2 * QUANTIZED_NORM) ** 2 / (2 * plan.rho_units * RHO_UNIT)
        require(variance >= required_variance, "P4: the noise is less than the charge requires")
