"""Coordinates in which a nested logit is as nearly quadratic as a plain one.

Choices within a nest depend on the coefficients divided by the nest's parameter. So in the reported
parameters a resident's Hessian contains a large multiple of that resident's score. That term has a
mean of 0 but is skewed, so clipping it hides the curvature along the nest's ridge. Dividing the
part of the coefficients that those choices determine by the nest's parameter removes the term.

A fit keeps the reported parameters. Nodes correct their Hessians to the curved axes of these
coordinates, along which the fit carries bases and earlier measurements.
See journal/nest-coordinates.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import lru_cache

import numpy as np
import scipy
from numpy.typing import NDArray

from choiceledger.estimation.measurement.basis import WhiteningBasis
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray

# A noisy basis follows as little as half of a long ridge. Twice the true elasticity is no worse
# than none, and matters only where the ridge is long.
_ELASTICITY_FACTOR = 2.0


@dataclass(frozen=True)
class _NestScaling:
    """The nest parameter at index scales the part of a point that projection extracts.

    elasticity, from 0 to 1, is that of the part's size along the nest's ridge.
    """

    index: int
    projection: FloatArray
    elasticity: float


@dataclass(frozen=True)
class NestCoordinates:
    """A position equals its point wherever the nest parameters are those of anchor."""

    anchor: FloatArray
    scalings: Sequence[_NestScaling]

    def convert_to_points(self, positions: FloatArray) -> FloatArray:
        return self._scale_parts(positions, self.scalings, 1)

    def convert_to_positions(self, points: FloatArray) -> FloatArray:
        return self._scale_parts(points, self.scalings[::-1], -1)

    def compute_bends(self, basis: WhiteningBasis) -> FloatArray:
        """Return the second derivatives of the curved axes that leave anchor along those of basis.

        Each nest parameter has a row u and then a matrix w. The mixed derivative of axes i and j is
        u[i] * w[j] + u[j] * w[i], along the axes.
        """
        bends = []
        for item in self.scalings:
            changes = basis.axes[item.index] / self.anchor[item.index]
            steps = np.linalg.solve(self._compute_jacobian(self.anchor), basis.axes).T
            turns = basis.convert_step(item.elasticity * steps @ item.projection.T)
            bends.append(np.vstack([changes, turns]))
        return np.array(bends)

    def carry_basis(self, basis: WhiteningBasis, point: FloatArray) -> WhiteningBasis:
        """Return the basis at anchor that has the same axes, in positions, as basis at point."""
        if not self.scalings:
            return basis
        axes = np.linalg.solve(self._compute_jacobian(self.convert_to_positions(point)), basis.axes)
        return replace(basis, axes=self._compute_jacobian(self.anchor) @ axes)

    def move_basis(self, basis: WhiteningBasis, point: FloatArray) -> WhiteningBasis:
        """The inverse of `carry_basis`."""
        if not self.scalings:
            return basis
        axes = np.linalg.solve(self._compute_jacobian(self.anchor), basis.axes)
        return replace(basis, axes=self._compute_jacobian(self.convert_to_positions(point)) @ axes)

    def carry_point(self, point: FloatArray) -> FloatArray:
        """Return the end of the tangent, at anchor, of the curve that reaches point."""
        if not self.scalings:
            return point
        change = self.convert_to_positions(point) - self.anchor
        return self.anchor + self._compute_jacobian(self.anchor) @ change

    def _scale_parts(
        self, values: FloatArray, scalings: Sequence[_NestScaling], power: int
    ) -> FloatArray:
        for item in scalings:
            ratios = values[..., item.index, None] / self.anchor[item.index]
            factors = (1 + item.elasticity * (ratios - 1)) ** power
            values = values + (factors - 1) * (values @ item.projection.T)
        return values

    def _compute_jacobian(self, position: FloatArray) -> FloatArray:
        """The points are linear in each single position, so differences are exact."""
        steps = np.eye(len(position))
        return (self.convert_to_points(position + steps) - self.convert_to_points(position)).T


def create_nest_coordinates(
    model: Model, anchor: FloatArray, basis: WhiteningBasis
) -> NestCoordinates:
    """basis should whiten the Hessian near anchor."""
    is_linear, contrasts = _find_nest_contrasts(model)
    scalings = []
    for index, matrix in contrasts.items():
        # The whitened columns of the linear coefficients. Their Gram matrix is their Hessian.
        columns = basis.convert_step(np.eye(len(anchor))[is_linear]).T
        orthonormal, root = np.linalg.qr(columns)
        inverse_root = np.linalg.inv(root)
        directions = scipy.linalg.orth((matrix @ inverse_root).T)
        projection = np.zeros((len(anchor), len(anchor)))
        projection[np.ix_(is_linear, is_linear)] = inverse_root @ directions @ directions.T @ root
        # Along the ridge, the linear coefficients cancel what they can of the nest's own column.
        ridge = -directions.T @ orthonormal.T @ basis.convert_step(np.eye(len(anchor))[index])
        part = directions.T @ root @ anchor[is_linear] / anchor[index]
        elasticity = float(np.clip(_ELASTICITY_FACTOR * ridge @ part / (part @ part + 1e-12), 0, 1))
        scalings.append(_NestScaling(index, projection, elasticity))
    return NestCoordinates(anchor, scalings)


@lru_cache(maxsize=4)
def _find_nest_contrasts(model: Model) -> tuple[NDArray[np.bool], dict[int, FloatArray]]:
    """Return the free linear coefficients, and by nest parameter their contrasts within its nests.

    A contrast is a row whose product with the coefficients changes a choice within a nest.
    """
    coefficients = [
        item
        for item in model.coefficients
        if item.location.kind in ("coefficient", "mean") and not item.location.is_fixed
    ]
    rows: dict[int, list[list[int]]] = {}
    for nest in (nest for root in model.nests for nest in root.subtree):
        if nest.parameter not in model.parameter_names:
            continue
        first, *others = (
            [model.alternatives[index].utility.get(item.name) for item in coefficients]
            for index in sorted(nest.alternative_indexes)
        )
        rows.setdefault(model.parameter_names.index(nest.parameter), []).extend(
            [(x == term) - (y == term) for x, y in zip(first, other, strict=True)]
            for other in others
            for term in dict.fromkeys(filter(None, first + other))
        )
    is_linear = np.isin(model.parameter_names, [item.location.name for item in coefficients])
    return is_linear, {key: np.array(x, float) for key, x in rows.items() if np.any(x)}
