"""The blocks of the queries in `ratios`, and their costs (journal/analysis-estimands.md)."""

import math
from collections.abc import Iterable, Mapping, Sequence

from choiceledger.model.errors import ModelError
from choiceledger.queries.blocks import Block, count_words
from choiceledger.queries.records import MAX_WORD_COUNT
from choiceledger.tasks.common import norms
from choiceledger.tasks.common.segment_counts import create_segment_blocks
from choiceledger.tasks.ratios.sums import LENGTH_NAME, NONEMPTY_NAME, SIZE_NAME, Part, Ratio

# The ratios to measure, with the number of their cells that are not withheld.
CellCounts = Mapping[Ratio, int]

# Of the remaining budget.
SCALE_FRACTION, CENTRE_FRACTION, RESIDUAL_NORM_FRACTION = 0.07, 0.07, 0.06
_SCALE_COSTS = {Part.RESIDUALS: 1.0, Part.DENOMINATORS: 0.6, Part.GRADIENTS: 0.5}
# Relative to the sum of those, for each block about the diaries' sizes.
_SIZE_COST = 0.08
# A denominator's error matters only in proportion to a ratio's distance from its centre.
SUM_COSTS = {Part.RESIDUALS: 1.0, Part.DENOMINATORS: 0.15, Part.SQUARES: 0.06, Part.GRADIENTS: 0.1}
# Gradients take up to this cost from the residuals, where a fit's uncertainty exceeds the noise.
_MAX_GRADIENT_COST = 0.7
# Of each part's knots, as powers of 2 times its bound. Signed values have only that bound.
_EXPONENTS = {
    Part.PAIRS: range(1),
    Part.RESIDUALS: range(1),
    Part.DENOMINATORS: range(-6, 7),
    Part.SQUARES: range(-12, 2, 2),
    Part.GRADIENTS: range(1),
}
_RESIDUAL_NORM_EXPONENTS = range(-16, 3)
# Each word costs every node a noise sample, so a large part keeps only the knots near its bound.
_TARGET_WORD_COUNT = 512
# Residuals, denominators and squares, or the layers of a segment's count.
_MAX_CELL_WORD_COUNT = 4


def count_max_words(ratios: Sequence[Ratio]) -> int:
    """Return the number of words that a query about ratios can have."""
    # A small part has spare layers up to its target; a large one has one layer.
    word_count = len(SUM_COSTS) * _TARGET_WORD_COUNT + sum(
        ratio.cell_count * (_MAX_CELL_WORD_COUNT + ratio.is_paired + ratio.gradient_count)
        for ratio in ratios
    )
    scale_blocks = create_scale_blocks({ratio: ratio.cell_count for ratio in ratios})
    segment_blocks = create_segment_blocks(count_segments(ratios))
    return max(word_count, count_words(scale_blocks), count_words(segment_blocks))


def validate_size(ratios: Sequence[Ratio]) -> None:
    """Raise ModelError unless every query about ratios has at most MAX_WORD_COUNT words."""
    if (word_count := count_max_words(ratios)) > MAX_WORD_COUNT:
        raise ModelError(
            f"the results need {word_count:,} sums in one query, and the limit is "
            f"{MAX_WORD_COUNT:,}; ask for fewer cells in one job"
        )


def count_segments(ratios: Sequence[Ratio]) -> dict[str, int]:
    """Return the number of segments in each block of members."""
    return {Part.MEMBERS.format_name(ratio): ratio.shape[0] for ratio in ratios if ratio.members}


def create_scale_blocks(cell_counts: CellCounts) -> tuple[Block, ...]:
    """Return blocks of the norms of numerators, denominators, gradients and sizes."""
    blocks = {
        part.format_name(ratio): norms.create_norm_block(
            part.format_name(ratio),
            1 if part is Part.DENOMINATORS else ratio.unit,
            ratio.cost * cost,
        )
        for ratio, cell_count in cell_counts.items()
        for part, cost in _SCALE_COSTS.items()
        if _count_values(part, ratio, cell_count)
    }
    cost = _SIZE_COST * sum(block.cost for block in blocks.values())
    names = [SIZE_NAME] + [LENGTH_NAME] * any(ratio.limits for ratio in cell_counts)
    size_blocks = (norms.create_norm_block(name, cost=cost) for name in names)
    return (*blocks.values(), *size_blocks, Block(NONEMPTY_NAME, 1, 0.5, cost))


def create_residual_norm_block(ratio: Ratio, numerator_bound: float) -> Block:
    name = Part.RESIDUALS.format_name(ratio)
    block = norms.create_sum_block(name, 1, numerator_bound, ratio.cost, _RESIDUAL_NORM_EXPONENTS)
    # The cap applies to the residuals times the presence weights.
    return block.add_weights()


def create_part_blocks(
    parts: Iterable[Part],
    cell_counts: CellCounts,
    bounds: Mapping[str, float],
    costs: Mapping[str, float],
) -> tuple[Block, ...]:
    """Return weighted blocks of parts. bounds and costs are by the name of a block.

    A block that costs lacks has the default cost of its part.
    """
    blocks = []
    for part in parts:
        ratios = {
            part.format_name(ratio): (ratio, size)
            for ratio, cell_count in cell_counts.items()
            if (size := _count_values(part, ratio, cell_count))
        }
        exponents = _select_exponents(part, sum(size for _, size in ratios.values()))
        for name, (ratio, size) in ratios.items():
            cost = ratio.cost * costs.get(name, SUM_COSTS.get(part, 1.0))
            block = norms.create_sum_block(name, size, bounds[name], cost, exponents)
            blocks.append(norms.add_weights(block, (part is Part.RESIDUALS) * bounds[name]))
    return tuple(blocks)


def divide_costs(ratio: Ratio, error_ratio: float) -> dict[str, float]:
    """Return the costs of residuals and gradients. error_ratio is a fit's error over the noise."""
    residual_cost, gradient_cost = SUM_COSTS[Part.RESIDUALS], SUM_COSTS[Part.GRADIENTS]
    cost = min(gradient_cost * max(error_ratio, 1), _MAX_GRADIENT_COST)
    return {
        Part.RESIDUALS.format_name(ratio): residual_cost + gradient_cost - cost,
        Part.GRADIENTS.format_name(ratio): cost,
    }


def _count_values(part: Part, ratio: Ratio, cell_count: int) -> int:
    denominator_count = math.prod(ratio.denominator_shape)
    return {
        Part.PAIRS: cell_count + denominator_count,
        Part.DENOMINATORS: denominator_count * (not ratio.is_per_resident),
        Part.SQUARES: cell_count * (1 + ratio.is_paired),
        Part.GRADIENTS: cell_count * ratio.gradient_count,
    }.get(part, cell_count)


def _select_exponents(part: Part, value_count: int) -> range:
    """Return the exponents of part, in a query with value_count of its values per resident."""
    layer_count = max(_TARGET_WORD_COUNT // max(value_count, 1), 1)
    nearest = sorted(_EXPONENTS[part], key=abs)[:layer_count]
    return range(min(nearest), max(nearest) + 1, _EXPONENTS[part].step)
