"""Divides a resident's vector into named blocks, each in the radial code.

A block has its own part of the unit ball, so an outlier in one block cannot distort another. A
query made of blocks has a clip norm of 1.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

import msgspec
import numpy as np

from choiceledger.privacy.clipping import FactoredVectors, ResidentVectors, clear_values
from choiceledger.privacy.units import RHO_UNIT
from choiceledger.queries.absence import (
    COMPARISON_BUDGET_FRACTION,
    REPLICATE_BUDGET_FRACTION,
    REPLICATE_COUNT,
    REPLICATE_KNOT_RATIO,
    NodeAbsence,
    Replicates,
    Weighting,
)
from choiceledger.queries.radial_code import FloatArray, RadialCode, create_radial_code
from choiceledger.queries.records import MAX_WORD_COUNT, JobContext, StepResult


class Block(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """One statistic of a query.

    Attributes:
        size: the number of values per resident.
        first_knot: the smallest clip bound on their L2 norm; with one layer, the only one.
        cost: the block's part of the query's charge, relative to the other blocks' costs.
        is_weighted: whether values are multiplied by presence weights before they are clipped, so
            that the mean is that of all eligible residents. The knots must leave room for them.
        replicate_share: the part of cost that measures the variance between nodes.
        replicate_knot: the first knot of the replicates, or 0 if the block needs none.
        replicate_layer_count: each further layer allows for a norm that is 3 times larger.
        is_comparison: as in `Replicates`.
    """

    name: str
    size: int
    first_knot: float
    cost: float = 1.0
    layer_count: int = 1
    knot_ratio: float = 2.0
    is_weighted: bool = False
    replicate_share: float = 0.0
    replicate_knot: float = 0.0
    replicate_layer_count: int = 1
    is_comparison: bool = False

    @property
    def word_count(self) -> int:
        replicate_count = REPLICATE_COUNT if self.replicate_share else 0
        return self.size * (self.layer_count + replicate_count * self.replicate_layer_count)

    @property
    def code(self) -> RadialCode:
        return create_radial_code(self.layer_count, self.knot_ratio)

    @property
    def replicate_code(self) -> RadialCode:
        return create_radial_code(self.replicate_layer_count, REPLICATE_KNOT_RATIO)

    def add_weights(self, replicate_knot: float = 0.0, replicate_layer_count: int = 1) -> "Block":
        """Return this block weighted. With replicate_knot, `add_replicates` applies to it."""
        return msgspec.structs.replace(
            self,
            is_weighted=True,
            replicate_knot=replicate_knot,
            replicate_layer_count=replicate_layer_count,
        )


@dataclass(frozen=True)
class Release:
    """A block's noised mean over the cohort.

    Attributes:
        layers: shape (layer_count, size). Their sum is the mean, clipped at the last knot.
        noise: per layer, the standard deviation of the independent noise in each value.
    """

    layers: FloatArray
    noise: FloatArray
    knots: FloatArray
    absence: NodeAbsence = field(default_factory=NodeAbsence)

    def select_layers(self, layer_count: int | None) -> "Release":
        rows = slice(layer_count)
        return Release(self.layers[rows], self.noise[rows], self.knots[rows], self.absence)

    def sum_layers(self, layer_count: int | None = None) -> tuple[FloatArray, float]:
        """Return the sum of the first layer_count layers (default: all), and its noise."""
        return self.layers[:layer_count].sum(axis=0), math.hypot(*self.noise[:layer_count])


@dataclass(frozen=True)
class BlockVectors(FactoredVectors):
    """Vectors with one part for each of blocks."""

    blocks: Sequence[Block]


def count_words(blocks: Sequence[Block]) -> int:
    return sum(block.word_count for block in blocks)


def add_replicates(
    blocks: Sequence[Block], context: JobContext, share: float = REPLICATE_BUDGET_FRACTION
) -> tuple[Block, ...]:
    """Give replicates to the blocks with a replicate_knot, where they are allowed and fit."""
    result, spare_count = list(blocks), MAX_WORD_COUNT - count_words(blocks)
    for index, block in enumerate(blocks if context.allows_replicates else ()):
        replicated = msgspec.structs.replace(block, replicate_share=share)
        added_count = replicated.word_count - block.word_count
        if block.replicate_knot and added_count <= spare_count:
            result[index], spare_count = replicated, spare_count - added_count
    return tuple(result)


def add_fit_replicates(score: Block, context: JobContext) -> Block:
    """Give replicates to a fit's score, whose cost is a fraction of the whole budget."""
    if context.allows_replicates:
        share = REPLICATE_BUDGET_FRACTION / max(score.cost, 2 * REPLICATE_BUDGET_FRACTION)
        return add_replicates([score], context, share)[0]
    context = replace(context, allows_replicates=context.allows_comparison)
    share = COMPARISON_BUDGET_FRACTION / max(score.cost, 2 * COMPARISON_BUDGET_FRACTION)
    [block] = add_replicates([score], context, share)
    return msgspec.structs.replace(block, is_comparison=bool(block.replicate_share))


def split_replicates(block: Block, count: int) -> tuple[Block, Block]:
    """Divide block among count queries. Return the first one's block, and that of each other.

    Replicates with fresh signs cannot be averaged, so the first gets their whole cost.
    """
    replicate_cost = block.replicate_share * block.cost
    cost = (block.cost - replicate_cost) / count
    first_cost = cost + replicate_cost
    return (
        msgspec.structs.replace(
            block, cost=first_cost, replicate_share=replicate_cost / first_cost
        ),
        msgspec.structs.replace(block, cost=cost, replicate_share=0.0),
    )


def compute_sum_noise(context: JobContext, rho_units: float) -> float:
    """Return the expected noise in a released sum of vectors with a clip norm of 1."""
    return 2 * math.sqrt(context.noise_inflation / (2 * RHO_UNIT * max(rho_units, 1)))


def factorize_blocks(blocks: Sequence[Block], values: Mapping[str, FloatArray]) -> BlockVectors:
    """Return the factors of each row's words, from each block's values, shape (row_count, size).

    A row with a non-finite value is zero in that block. The work does not depend on the values.
    """
    parts = []
    for block, _, amplitude in _locate_blocks(blocks):
        rows = np.require(values[block.name].reshape(-1, block.size), np.float64, ["C", "W"])
        with np.errstate(all="ignore"):
            norms = np.sqrt(np.vecdot(rows, rows)) / block.first_knot
        is_finite = np.isfinite(norms)
        factors = amplitude * _compute_factors(block, clear_values(norms, is_finite))
        # This may change the caller's array. A copy would set a node's peak memory.
        parts.append((factors, clear_values(rows, is_finite[:, None], in_place=True)))
    return BlockVectors(parts, blocks)


def apply_weighting(vectors: ResidentVectors, weighting: Weighting) -> ResidentVectors:
    """Return vectors with the weights and replicates that their blocks ask for."""
    if not isinstance(vectors, BlockVectors):
        return vectors
    parts = list(vectors.parts)
    for index, (block, _, amplitude) in enumerate(_locate_blocks(vectors.blocks)):
        if block.is_weighted:
            values = parts[index][1]
            with np.errstate(all="ignore"):
                norms = weighting.weights * np.sqrt(np.vecdot(values, values)) / block.first_knot
                factors = _compute_factors(block, norms, weighting.replicate_factors)
            factors *= amplitude * weighting.weights[:, None]
            parts[index] = factors, values
    return replace(vectors, parts=parts)


def decode_blocks(blocks: Sequence[Block], result: StepResult) -> dict[str, Release]:
    releases = {}
    for block, words, amplitude in _locate_blocks(blocks):
        divisor = amplitude * (result.cohort_size + block.is_weighted * result.offline_count)
        sums, replicates = np.split(result.sums[words].reshape(-1, block.size), [block.layer_count])
        factors = block.code.loadings * block.first_knot / divisor
        factors /= math.sqrt(1 - block.replicate_share)
        releases[block.name] = Release(
            factors[:, None] * sums,
            factors * result.noise_stddev,
            block.first_knot * block.code.knots,
            _decode_absence(block, replicates, divisor, result),
        )
    return releases


def _compute_factors(
    block: Block, norms: FloatArray, replicate_factors: FloatArray | None = None
) -> FloatArray:
    """Return what multiplies values in each layer and replicate. norms are in first knots."""
    factors = block.code.compute_factors(norms)
    factors *= math.sqrt(1 - block.replicate_share) / block.first_knot
    if not block.replicate_share:
        return factors
    if replicate_factors is None:
        replicate_factors = np.zeros(REPLICATE_COUNT)
    scales = replicate_factors / block.replicate_knot
    layers = block.replicate_code.compute_factors(norms * (block.first_knot * abs(scales[0])))
    amplitude = math.sqrt(block.replicate_share / REPLICATE_COUNT)
    return np.hstack([factors, np.kron(layers, amplitude * scales)])


def _decode_absence(
    block: Block, sums: FloatArray, divisor: float, result: StepResult
) -> NodeAbsence:
    imbalance, replicates = result.imbalance, None
    divisor *= imbalance.replicate_scale * math.sqrt(block.replicate_share / REPLICATE_COUNT)
    if divisor:
        factors = block.replicate_code.loadings * block.replicate_knot / divisor
        replicates = Replicates(
            factors[:, None, None] * sums.reshape(-1, REPLICATE_COUNT, block.size),
            factors * result.noise_stddev,
            block.replicate_knot * block.replicate_code.knots,
            sampling_fraction=1 / (result.cohort_size * imbalance.replicate_scale**2),
            is_comparison=block.is_comparison,
        )
    # node_scale is about the L2 norm of the absent nodes' shares, and missing_share their sum.
    missing_share = result.missing_count / result.eligible_count
    node_share = missing_share and min(imbalance.node_scale**2 / missing_share, missing_share)
    return NodeAbsence(imbalance.node_scale, imbalance.outage_share, replicates, node_share)


def _locate_blocks(blocks: Sequence[Block]) -> list[tuple[Block, slice, float]]:
    """Return each block with its words and the largest norm that it has in a vector."""
    total_cost = sum(block.cost for block in blocks)
    stops = np.cumsum([block.word_count for block in blocks])
    return [
        (block, slice(stop - block.word_count, stop), math.sqrt(block.cost / total_cost))
        for block, stop in zip(blocks, stops, strict=True)
    ]
