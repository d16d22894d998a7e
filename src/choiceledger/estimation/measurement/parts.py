"""Divides a block among the iterations of a measurement, and reassembles its release."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from choiceledger.estimation.measurement.stencils import Indices, Stencil
from choiceledger.estimation.tuning import TUNING
from choiceledger.queries.absence import REPLICATE_COUNT, NodeAbsence, average_absences
from choiceledger.queries.blocks import Block, Release
from choiceledger.queries.radial_code import FloatArray


@dataclass(frozen=True)
class BlockPart:
    """One iteration's block. Its values are those of the whole block at indices, times factors."""

    block: Block
    indices: Indices
    factors: FloatArray | float


def divide_block(block: Block, stencils: Sequence[Stencil], size: int) -> list[BlockPart]:
    """Each part's cost follows its squared norm, so that all parts have the same noise."""
    layouts = [_locate_part(block, stencil, size) for stencil in stencils]
    total_fraction = sum(layout[2] for layout in layouts)
    return [
        BlockPart(
            msgspec.structs.replace(
                block,
                size=len(indices),
                first_knot=block.first_knot * math.sqrt(fraction),
                replicate_knot=block.replicate_knot * math.sqrt(fraction),
                cost=block.cost * fraction / total_fraction,
            ),
            indices,
            factors,
        )
        for indices, factors, fraction in layouts
    ]


def merge_parts(block: Block, parts: Sequence[tuple[BlockPart, Release]]) -> Release:
    """Return the least-squares estimate of block. Parts may overlap and repeat."""
    totals, precisions = np.zeros((block.layer_count, block.size)), np.zeros(block.size)
    noise = parts[0][1].noise
    for part, release in parts:
        precision = (noise[0] / release.noise[0]) ** 2
        totals[:, part.indices] += precision * part.factors * release.layers
        precisions[part.indices] += precision * part.factors**2
    knots = block.first_knot * block.code.knots
    noise = noise * math.sqrt(np.mean(1 / precisions))
    return Release(totals / precisions, noise, knots, _merge_absences(block, parts))


def _merge_absences(block: Block, parts: Sequence[tuple[BlockPart, Release]]) -> NodeAbsence:
    absence = average_absences(
        [release.absence for _, release in parts], np.array([part.block.cost for part, _ in parts])
    )
    pairs = [(part, each) for part, release in parts if (each := release.absence.replicates)]
    if not pairs:
        return absence
    layers = np.zeros((block.replicate_layer_count, REPLICATE_COUNT, block.size))
    for part, replicates in pairs:
        layers[..., part.indices] = replicates.layers
    return replace(absence, replicates=replace(replicates, layers=layers, part_count=len(pairs)))


def _locate_part(
    block: Block, stencil: Stencil, size: int
) -> tuple[Indices, FloatArray | float, float]:
    """Return a part's indices, its factors, and its expected fraction of the squared norm."""
    weights, axis_fraction = 1 / stencil.repeat_counts, len(stencil.axes) / size
    entry_fraction = weights.sum() / math.comb(size + 1, 2)
    match block.name:
        case "hessian":
            # The identity lies on the diagonal, and the rest of the norm is spread evenly.
            identity_part = min(size * (TUNING.hessian_knot / block.first_knot) ** 2, 1 / 2)
            diagonal_fraction = weights @ np.equal(*stencil.pairs) / size
            fraction = identity_part * diagonal_fraction + (1 - identity_part) * entry_fraction
            return stencil.entry_indices, np.sqrt(weights), fraction
        case "score_outer_product":
            return stencil.entry_indices, np.sqrt(weights), entry_fraction
        case "score":
            return stencil.axes, 1.0, axis_fraction
        case "hessian_norm":
            return np.arange(1), math.sqrt(entry_fraction), entry_fraction
        case "score_norm":
            return np.arange(1), math.sqrt(axis_fraction), axis_fraction
        case "score_squared_norm":
            return np.arange(1), axis_fraction, axis_fraction**2
    return np.arange(block.size), 1.0, 1.0
