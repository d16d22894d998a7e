"""The blocks of the queries in `ratios`, and their costs (journal/analysis-estimands.md)."""

import math
from collections.abc import Collection, Mapping, Sequence

from choiceledger.analysis import norms
from choiceledger.analysis.ratio_sums import LENGTH_NAME, NONEMPTY_NAME, SIZE_NAME, Part, Ratio
from choiceledger.analysis.segment_counts import create_segment_blocks
from choiceledger.model.errors import ModelError
from choiceledger.queries.blocks import Block, count_words
from choiceledger.queries.records import MAX_WORD_COUNT

# The ratios to measure, with the number of their cells that are not withheld.
CellCounts = Mapping[Ratio, int]

# Of the remaining budget.
SCALE_FRACTION, CENTRE_FRACTION, RESIDUAL_NORM_FRACTION = 0.07, 0.07, 0.06
_SCALE_COSTS = {Part.RESIDUALS: 1.0, Part.DENOMINATORS: 0.6, Part.GRADIENTS: 0.5}
# Relative to the sum of those, for each block about the diaries' sizes.
_SIZE_COST = 0.08
# A denominator's error matters only in proportion to a ratio's distance from its centre.
SUM_COSTS = {Part.RESIDUALS: 1.0, Part.DENOMINATORS: 0.15, Part.SQUARES: 0.06, Part.GRADIENTS: 0.1}
# Of each part's knots, as powers of 2 times its bound. Residuals are clipped at their cap alone.
_EXPONENTS = {
    Part.PAIRS: range(1),
    Part.RESIDUALS: range(1),
    Part.DENOMINATORS: range(-3, 7),
    Part.SQUARES: range(-12, 2, 2),
    Part.GRADIENTS: range(-3, 2),
}
_RAISED_EXPONENT_STEP = 2
_RESIDUAL_NORM_EXPONENTS = range(-16, 3)
# Each word costs every node a noise sample, so a large part keeps only the knots near its bound.
_TARGET_WORD_COUNT = 512
# Residuals, denominators and squares, or the layers of a segment's count.
_MAX_CELL_WORD_COUNT = 4


def count_max_words(ratios: Sequence[Ratio]) -> int:
    """Return the number of words that a query about ratios can have."""
    # A small part has spare layers up to its target; a large one has one layer.
    word_count = len(SUM_COSTS) * _TARGET_WORD_COUNT + sum(
        ratio.cell_count * (_MAX_CELL_WORD_COUNT + ratio.gradient_count) for ratio in ratios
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
    return norms.create_sum_block(name, 1, numerator_bound, ratio.cost, _RESIDUAL_NORM_EXPONENTS)


def create_part_blocks(
    costs: Mapping[Part, float],
    cell_counts: CellCounts,
    bounds: Mapping[str, float],
    raised_names: Collection[str],
) -> tuple[Block, ...]:
    """Return weighted blocks of the parts in costs. bounds has the bound of each, by its name.

    raised_names are denominators that include a separate group. The centres omit that group, so
    these need the precision of residuals, and knots from the ordinary residents' up to its own.
    """
    blocks = []
    for part, cost in costs.items():
        sizes = {
            part.format_name(ratio): (size, ratio.cost * cost)
            for ratio, cell_count in cell_counts.items()
            if (size := _count_values(part, ratio, cell_count))
        }
        exponents = _select_exponents(part, sum(size for size, _ in sizes.values()))
        for name, (size, block_cost) in sizes.items():
            block = norms.create_sum_block(name, size, bounds[name], block_cost, exponents)
            if name in raised_names:
                lowest = _RAISED_EXPONENT_STEP * (1 - len(exponents))
                raised_exponents = range(lowest, 1, _RAISED_EXPONENT_STEP)
                block = norms.create_sum_block(
                    name, size, bounds[name], block_cost / cost, raised_exponents
                )
            blocks.append(norms.add_weights(block, (part is Part.RESIDUALS) * bounds[name]))
    return tuple(blocks)


def _count_values(part: Part, ratio: Ratio, cell_count: int) -> int:
    denominator_count = math.prod(ratio.denominator_shape)
    return {
        Part.PAIRS: cell_count + denominator_count,
        Part.DENOMINATORS: denominator_count * (not ratio.is_per_resident),
        Part.GRADIENTS: cell_count * ratio.gradient_count,
    }.get(part, cell_count)


def _select_exponents(part: Part, value_count: int) -> range:
    """Return the exponents of part, in a query with value_count of its values per resident."""
    layer_count = max(_TARGET_WORD_COUNT // max(value_count, 1), 1)
    nearest = sorted(_EXPONENTS[part], key=abs)[:layer_count]
    return range(min(nearest), max(nearest) + 1, _EXPONENTS[part].step)
