"""The axes along which a fit measures, and the blocks whose sizes follow from them."""

import math
from dataclasses import dataclass

import numpy as np

from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.blocks import Block
from choiceledger.queries.radial_code import FloatArray

# A matrix of 62 axes with this many layers, and the scores, fit into MAX_WORD_COUNT.
_MAX_MATRIX_LAYER_COUNT = 6
# This many words cost a node less than an iteration's fixed overhead.
_NEGLIGIBLE_WORD_COUNT = 256
# Scores of up to 1,000 times the root mean square: 1 resident in a million can have no more.
_SCORE_LAYER_COUNT = 11


@dataclass(frozen=True)
class WhiteningBasis:
    """The axes of a measurement, and the sizes that it expects.

    Attributes:
        axes: as columns; the mean negative Hessian along them is near the identity.
        score_scales: near the standard deviation of the residents' scores along each axis.
        hessian_norm: near the mean Frobenius norm of the residents' Hessians.
        hessian_layer_count: the layers that a matrix needs to reach the largest residents.
        max_score_norm: that of the most extreme detected residents, after division by score_scales.
    """

    axes: FloatArray
    score_scales: FloatArray
    hessian_norm: float
    hessian_layer_count: int = 4
    max_score_norm: float = 4.0

    def convert_step(self, step: FloatArray) -> FloatArray:
        """Return the components along the axes of a change of the point."""
        norms = np.linalg.norm(self.axes, axis=1)
        components: FloatArray = np.linalg.solve(self.axes / norms[:, None], (step / norms).T).T
        return components

    def compute_diagonal(self, matrix: FloatArray) -> FloatArray:
        """Return the diagonal, in the fit's coordinates, of second derivatives along the axes."""
        unit_steps = self.convert_step(np.eye(len(matrix)))
        diagonal: FloatArray = np.vecdot(unit_steps @ matrix, unit_steps)
        return diagonal

    def measure_distance(self, step: FloatArray) -> float:
        """Return the root mean square of step, in standard deviations of one resident's optimum."""
        return math.sqrt(np.mean((self.convert_step(step) / self.score_scales) ** 2))


def create_score_block(size: int, share: float, active_fraction: float = 1.0) -> Block:
    first_knot = TUNING.score_knot * math.sqrt(size / active_fraction)
    return Block("score", size, first_knot, share, _SCORE_LAYER_COUNT, is_weighted=True)


def create_hessian_block(basis: WhiteningBasis, share: float) -> Block:
    return _create_matrix_block("hessian", basis, TUNING.hessian_knot * basis.hessian_norm, share)


def create_outer_product_block(basis: WhiteningBasis, share: float) -> Block:
    first_knot = 2 * len(basis.axes)
    return _create_matrix_block("score_outer_product", basis, first_knot, share)


def _create_matrix_block(
    name: str, basis: WhiteningBasis, first_knot: float, share: float
) -> Block:
    """Matrices grow with the square of the attributes, so their knots are 2**2 apart."""
    size = math.comb(len(basis.axes) + 1, 2)
    layer_count = max(basis.hessian_layer_count, _NEGLIGIBLE_WORD_COUNT // size)
    return Block(name, size, first_knot, share, min(layer_count, _MAX_MATRIX_LAYER_COUNT), 4.0)
