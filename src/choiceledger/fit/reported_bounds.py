"""Keeps an estimate within the model's bounds, which are curved in the search parameters."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from choiceledger.fit.coordinates import Coordinates
from choiceledger.queries.radial_code import FloatArray

_MAX_STEP_COUNT = 12
# In whitened units.
_DIFFERENCE_STEP = 1e-5


@dataclass(frozen=True)
class ReportedBounds:
    """lower and upper apply to the results of convert, which maps the search parameters."""

    convert: Callable[[FloatArray], FloatArray]
    lower: FloatArray
    upper: FloatArray

    def project_point(
        self, coordinates: Coordinates, point: FloatArray, covariance: FloatArray
    ) -> tuple[FloatArray, NDArray[np.bool]]:
        """Return the nearest point within the bounds, and which of them hold it.

        covariance, the inverse of the negative Hessian, measures the distance.
        """
        steps = _DIFFERENCE_STEP * np.sqrt(np.diag(covariance))
        offsets = np.vstack([0 * steps, np.diag(steps)])
        result, targets = point, np.full(len(point), np.nan)
        for _ in range(_MAX_STEP_COUNT):
            values, *nearby = self.convert(coordinates.convert_to_probes(result + offsets))
            clipped = np.clip(values, self.lower, self.upper)
            targets = np.where(np.isnan(targets) & (clipped != values), clipped, targets)
            if not (is_active := ~np.isnan(targets)).any():
                break
            jacobian = ((np.array(nearby) - values).T / steps)[is_active]
            residuals = (targets - values)[is_active] + jacobian @ (result - point)
            norms = np.sqrt(np.vecdot(jacobian @ covariance, jacobian))[:, None]
            jacobian /= norms
            multipliers = np.linalg.lstsq(
                jacobian @ covariance @ jacobian.T, residuals / norms[:, 0]
            )
            result = point + covariance @ jacobian.T @ multipliers[0]
        return result, ~np.isnan(targets)
