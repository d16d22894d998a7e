"""Parameters that straighten the ridge of any nonlinear term, from measurements of that ridge.

The utilities are linear in the *followers* while the *inner* parameters, those inside functions,
are fixed. The ridge is the followers' optimum as a function of the inner parameters. A quadratic
models it: the logarithm of each *multiplier* of a nonlinear term, and each other follower itself.
"""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from choiceledger.model.families.reparameterization import Product, Term, list_terms
from choiceledger.model.structure import Model
from choiceledger.queries.radial_code import FloatArray

Mask = NDArray[np.bool]

# Keeps a coefficient finite far from the anchor.
_MAX_LOG_FACTOR = 40.0


@dataclass(frozen=True)
class RidgeMap:
    """Maps straightened parameters, along the last axis, to those of a `Reparameterization`.

    Attributes:
        is_inner: the parameters inside functions, which the map leaves as they are.
        is_multiplier: the locations of the nonlinear terms' coefficients.
        is_shifted: the followers that move by addition. That includes a multiplier's mu.
        scaled_by: shape (size, size); 1 where a row's multiplier scales the column's parameter.
        owners: per inner parameter, a column of the weights of the multipliers of its terms.
        anchor: the straightened parameters around which the quadratic is expanded.
        levels, slopes, curvatures: per parameter, the quadratic's value and its two derivatives.
    """

    is_inner: Mask
    is_multiplier: Mask
    is_shifted: Mask
    scaled_by: FloatArray
    owners: FloatArray
    anchor: FloatArray
    levels: FloatArray
    slopes: FloatArray
    curvatures: FloatArray

    @property
    def is_scaled(self) -> Mask:
        return self.is_multiplier & ~self.is_shifted

    @property
    def is_follower(self) -> Mask:
        return self.is_multiplier | self.is_shifted

    def bend_parameters(self, straight: FloatArray) -> FloatArray:
        factors, shifts = self._evaluate_ridge(straight)
        return straight * factors + shifts

    def straighten_parameters(self, bent: FloatArray) -> FloatArray:
        # The factors depend only on the inner parameters, and the shifts on the scaled ones too.
        scaled = bent / self._evaluate_ridge(bent)[0]
        return scaled - self._evaluate_ridge(scaled)[1]

    def move_anchor(self, straight: FloatArray, slopes: FloatArray) -> "RidgeMap":
        """Return a map with these slopes at straight, where its multipliers keep their values."""
        bent = self.bend_parameters(straight)
        factors = self._evaluate_ridge(straight)[0]
        levels = np.where(self.is_scaled, np.log(factors), self.is_multiplier * (bent - straight))
        anchor = np.where(self.is_shifted & ~self.is_multiplier, bent, straight)
        return replace(self, anchor=anchor, levels=levels, slopes=slopes)

    def _evaluate_ridge(self, straight: FloatArray) -> tuple[FloatArray, FloatArray]:
        offsets = (straight - self.anchor)[..., self.is_inner]
        squares = np.einsum("kij,...i,...j->...k", self.curvatures, offsets, offsets) / 2
        values = self.levels + offsets @ self.slopes.T + squares
        # What constants take up of a term is proportional to its multiplier.
        is_used = self.is_scaled & (self.anchor != 0)
        growths = is_used * (straight - self.anchor) / np.where(is_used, self.anchor, 1)
        shifts = values + ~self.is_multiplier * ((growths @ self.owners * offsets) @ self.slopes.T)
        logarithms = np.clip(values, -_MAX_LOG_FACTOR, _MAX_LOG_FACTOR) @ self.scaled_by
        return np.exp(logarithms), self.is_shifted * shifts


def create_ridge_map(model: Model, products: list[Product]) -> RidgeMap | None:
    """Return the identity, or None if products already straighten every ridge that needs it."""
    coefficients, size = {item.name: item for item in model.coefficients}, len(model.parameters)
    indices = {name: index for index, name in enumerate(model.parameter_names)}
    transforms = {item.name: item.transform for item in products}
    depths = {item.name: len(item.multipliers) for item in products}
    inner_names = {name for term in list_terms(model) for name in term.inner_names}
    outer_names = {x.name for x in model.coefficients if not x.location.is_fixed} - inner_names
    owners, is_needed = np.zeros((size, size)), False
    for term in list_terms(model):
        inner = [indices[name] for name in term.inner_names if name in indices]
        if inner and (names := sorted(term.names & outer_names)):
            # In b * w * f(x), the search parameter of w is proportional to the term.
            name = max(names, key=lambda name: depths.get(name, 0))
            owners[indices[coefficients[name].location.name], inner] = 1
            transform = transforms.get(name)
            is_needed |= not transform or len(transform.arguments) > transform.attribute_count
    if not is_needed or _is_scale_of_utilities(list_terms(model), inner_names):
        return None
    is_inner, is_multiplier = np.isin(model.parameter_names, [*inner_names]), owners.sum(axis=1) > 0
    is_shifted, scaled_by = np.zeros(size, bool), np.zeros((size, size))
    for item in model.coefficients:
        if (index := indices.get(item.location.name)) is None or item.name in inner_names:
            continue
        if is_multiplier[index] and not item.exponential_sign:
            names = [x.name for x in item.parameters if x.kind != "correlation"]
            scaled_by[index] = np.isin(model.parameter_names, names)
        else:
            is_unbounded = item.location.upper == -item.location.lower == np.inf
            is_shifted[index] = is_multiplier[index] or is_unbounded
    owners, count = owners[:, is_inner], int(is_inner.sum())
    return RidgeMap(
        is_inner=is_inner,
        is_multiplier=is_multiplier,
        is_shifted=is_shifted,
        scaled_by=scaled_by,
        owners=owners / np.maximum(owners.sum(axis=0), 1),
        anchor=np.zeros(size),
        levels=np.zeros(size),
        slopes=np.zeros((size, count)),
        curvatures=np.zeros((size, count, count)),
    )


def _is_scale_of_utilities(terms: list[Term], inner_names: set[str]) -> bool:
    """Return whether each inner parameter scales all coefficients, as in (V) * (1 - z + s * z).

    That ridge is mild, and the noise in many multipliers' measured slopes would bend it more.
    """
    names = {name for term in terms for name in term.names} - inner_names
    return len(names) > 2 and all(
        names <= {name for x in terms if inner in x.names | x.inner_names for name in x.names}
        for inner in inner_names
    )
