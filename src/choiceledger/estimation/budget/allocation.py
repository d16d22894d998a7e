"""Divides an estimation round's budget between the scores and the other statistics."""

from dataclasses import dataclass

import msgspec
import numpy as np

from choiceledger.estimation.inference.estimate import Inference
from choiceledger.estimation.inference.pooling import PooledDerivatives
from choiceledger.estimation.measurement.basis import (
    WhiteningBasis,
    create_hessian_block,
    create_outer_product_block,
    create_score_block,
)
from choiceledger.estimation.measurement.matrices import estimate_matrix
from choiceledger.estimation.search.scaling import Scales
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.blocks import Block, Release

# The cap of a heavy tail, relative to the bulk's knot. Diaries of unequal length alone give up to
# 2.5 (journal/bug-cap-repeats-hessians.md).
_HEAVY_TAIL_CAP = 4
# Below this cap, half of the norms' budget locates it as well (journal/capacity.md).
_LIGHT_TAIL_CAP = 2


@dataclass(frozen=True)
class Allocation:
    """Fractions of a round's budget. The scores get the rest.

    is_basis_final says that further rounds would improve neither the point nor the basis.
    """

    hessian: float = 0.0
    outer_product: float = 0.0
    is_basis_final: bool = False
    norm: float = TUNING.norm_fraction

    @property
    def score(self) -> float:
        return 1 - self.norm - self.hessian - self.outer_product

    def create_blocks(self, scales: Scales, basis: WhiteningBasis, share: float) -> list[Block]:
        """The last block is the score's."""
        score = create_score_block(len(basis.axes), share, scales.active_fraction)
        blocks = [
            msgspec.structs.replace(score, name="score_norm", size=1, cost=share * self.norm),
            create_hessian_block(basis, share * self.hessian),
            create_outer_product_block(basis, share * self.outer_product),
        ]
        blocks.append(msgspec.structs.replace(score, cost=share - sum(x.cost for x in blocks)))
        return [item for item in blocks if item.cost > 0]


def allocate_first_round(search_hessian: Release | None, hessian_tolerance: float) -> Allocation:
    """A precise Hessian is not repeated, since every iteration would wait for the slowest node."""
    errors = estimate_matrix(search_hessian).compute_relative_errors() if search_hessian else np.inf
    is_known = 2 * np.max(errors) < hessian_tolerance
    # These may remain the only outer products.
    products = 2 * TUNING.max_hessian_fraction * TUNING.outer_product_fraction
    return Allocation(0.0 if is_known else TUNING.max_hessian_fraction, products)


def allocate_round(
    scales: Scales, inference: Inference, hessian_tolerance: float, final_noise_ratio: float
) -> Allocation:
    """Each statistic gets budget while it is in doubt.

    The matrices are nine tenths of a query's words, so they get a useful fraction or none.
    """
    derivatives = inference.derivatives
    hessian = derivatives.negative_hessian

    error, last = (
        float(hessian.compute_relative_errors().max()),
        derivatives.hessian_measurements[-1],
    )
    step = inference.point - last.centre
    distance = last.basis.measure_distance(step)
    is_within_tolerance = (
        error + TUNING.third_derivative * distance < hessian_tolerance
        and all(2 * np.abs(step) < TUNING.max_drift * scales.units)
        and not (last.search_hessian and _lacks_information(derivatives))
        and hessian.values[-1] < TUNING.max_condition_number * hessian.values[0]
    )
    # Outer products are shrunk toward their basis, and a heavy tail hides part of them.
    values = estimate_matrix(derivatives.product_releases[-1], trusts_basis=True).values
    is_whitened = values[-1] < TUNING.max_condition_number * values[0]
    needs_products = derivatives.score.relative_cap > _HEAVY_TAIL_CAP or not is_whitened
    if is_within_tolerance and not needs_products:
        is_light = derivatives.score.relative_cap < _LIGHT_TAIL_CAP
        return Allocation(is_basis_final=True, norm=TUNING.norm_fraction / (1 + is_light))

    # The more of the estimate's variance is due to sampling, the more the matrices matter.
    sampling_fraction = 1 / (1 + final_noise_ratio**2)
    target = TUNING.max_hessian_error * max(1 - 1 / (1 + inference.noise_ratio**2), 1 / 8)
    fraction = max(
        TUNING.max_hessian_fraction * min(error / target, 1) ** 2, TUNING.min_hessian_fraction
    )
    if error > TUNING.max_hessian_error:
        # As it stands the fit will fail, whatever the scores get.
        fraction *= 2
    product_weight = max(fraction, needs_products * sampling_fraction)
    # The outer products' own noise spreads their eigenvalues.
    is_final = is_within_tolerance and values[-1] < TUNING.max_condition_number**2 * values[0]
    products = TUNING.outer_product_fraction * product_weight
    if is_within_tolerance and len(values) > TUNING.small_model_size:
        return Allocation(0.0, products + TUNING.min_hessian_fraction / 2, bool(is_final))
    return Allocation(fraction, products, bool(is_final))


def _lacks_information(derivatives: PooledDerivatives) -> bool:
    """Return whether everyone's scores vary more, for some parameter, than the Hessian implies.

    Nodes that missed the search may be the ones that inform that parameter.
    """
    basis, matrix = derivatives.basis, derivatives.negative_hessian.floor_matrix()
    ratios = basis.compute_diagonal(derivatives.outer_products) / basis.compute_diagonal(matrix)
    return bool(ratios.max() > TUNING.max_information_ratio)
