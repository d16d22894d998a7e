"""Chooses the blocks of the queries in `ratios`: their clip bounds, knots and costs."""

import math
from collections.abc import Sequence

from choiceledger.analysis import bounds, long_diaries, outliers
from choiceledger.analysis.handlers import Answer
from choiceledger.analysis.long_diaries import SIZE_BLOCK_NAME
from choiceledger.analysis.ratio_sums import (
    SHARE_DIFFERENCE_LIMITS,
    SHARE_LIMITS,
    UNLIMITED,
    Limits,
    Part,
    Ratio,
)
from choiceledger.model.errors import ModelError
from choiceledger.queries.blocks import Block, Release, count_words
from choiceledger.queries.records import MAX_WORD_COUNT

# Shares of the remaining budget (journal/analysis-jobs.md).
_MEMBER_SHARE, _NORM_SHARE, CENTRE_SHARE = 0.2, 0.08, 0.08
# The sizes' part of the norms' share.
_SIZE_NORM_FRACTION = 0.25
_NORM_COSTS = {Part.RESIDUALS: 1.0, Part.DENOMINATORS: 0.5, Part.GRADIENTS: 0.5}
# Every resident has a length, so it takes little to detect.
_FULL_LENGTH_COST = 0.15
# A denominator's error matters only in proportion to a ratio's distance from its centre.
_SUM_COSTS = {
    Part.RESIDUALS: 1.0,
    Part.RESIDUAL_NORMS: 0.1,
    Part.DENOMINATORS: 0.2,
    Part.SQUARES: 0.06,
    Part.GRADIENTS: 0.1,
}
# Of the sizes, where they are a denominator.
_SIZE_COST = 0.25
# Of each part's knots, as powers of 2 times its bound.
_EXPONENTS = {
    Part.PAIRS: range(-3, 2),
    Part.RESIDUALS: range(-5, 12),
    Part.DENOMINATORS: range(-2, 4),
    Part.SQUARES: range(-8, 4, 2),
    Part.GRADIENTS: range(-2, 2),
}
# Each word costs every node a noise sample, so a large part keeps only the knots near its bound.
_TARGET_WORD_COUNT = 512
_MEMBER_LAYER_COUNT, _MIN_RESIDUAL_LAYER_COUNT = 3, 4
# If its norms are all noise, a part concerns a few residents at most. Its bound is then this
# fraction of the preceding part's, starting with the denominators' times the ratio's unit.
_DEFAULT_BOUND_FRACTIONS = {Part.RESIDUALS: 1 / 4, Part.GRADIENTS: 1 / 16}


def count_max_words(ratios: Sequence[Ratio]) -> int:
    """Return the number of words that a query about ratios can have."""
    # A small part has spare layers up to its target; a large one has the fewest.
    word_count = (len(_SUM_COSTS) + 2) * _TARGET_WORD_COUNT + sum(
        ratio.cell_count * (_MIN_RESIDUAL_LAYER_COUNT + 2 + ratio.gradient_count)
        + _MIN_RESIDUAL_LAYER_COUNT
        + 2
        for ratio in ratios
    )
    first_blocks = (
        create_member_blocks(ratios) + BlockPlanner(ratios, True, True).create_norm_blocks()
    )
    return max(word_count, count_words(first_blocks))


def validate_size(ratios: Sequence[Ratio]) -> None:
    """Raise ModelError unless every query about ratios has at most MAX_WORD_COUNT words."""
    if (word_count := count_max_words(ratios)) > MAX_WORD_COUNT:
        raise ModelError(
            f"the results need {word_count:,} sums in one query, and the limit is "
            f"{MAX_WORD_COUNT:,}; ask for fewer cells in one job"
        )


class BlockPlanner:
    """The blocks of a query follow from the earlier answers alone.

    Attributes:
        cell_counts: the ratios to measure, with the number of their cells that are not withheld.
        default_names: the ratios whose norms were all noise, and whose bounds are defaults.
        pair_scales: the arguments of the pairs' query.
    """

    def __init__(self, ratios: Sequence[Ratio], is_weighted: bool, is_filtered: bool) -> None:
        self._is_weighted, self._is_filtered = is_weighted, is_filtered
        self.cell_counts = {ratio: ratio.cell_count for ratio in ratios}
        self.default_names: set[str] = set()
        self.pair_scales: dict[str, list[float]] = {}
        self._bounds: dict[str, float] = {}

    def get_bound(self, part: Part, ratio: Ratio) -> float:
        return self._bounds[part.format_name(ratio)]

    def get_limits(self, ratio: Ratio) -> Limits | tuple[Limits, ...] | None:
        limits = ratio.category_limits or ratio.limits
        if limits is None and ratio.total is not None:
            # Beside a share near 0 or 1, or with a large weight, even a share has outliers.
            return SHARE_LIMITS if ratio.total else SHARE_DIFFERENCE_LIMITS
        if limits != UNLIMITED:
            return limits
        limit = outliers.MAX_VALUE_RATIO * self.get_mean_magnitude(ratio)
        return -limit, limit

    def get_mean_magnitude(self, ratio: Ratio) -> float:
        [scale] = self.pair_scales[Part.PAIRS.format_name(ratio)]
        return scale

    def create_pair_blocks(self) -> tuple[Block, ...]:
        return tuple(self._create_part_blocks(Part.PAIRS, 1.0))

    def create_sum_blocks(
        self, measurement: long_diaries.SizeMeasurement, permits_outliers: bool, has_sizes: bool
    ) -> tuple[Block, ...]:
        blocks = [block for item in _SUM_COSTS.items() for block in self._create_part_blocks(*item)]
        if permits_outliers:
            blocks.append(outliers.create_outlier_block(sum(block.cost for block in blocks)))
        has_sizes |= any(ratio.denominator == SIZE_BLOCK_NAME for ratio in self.cell_counts)
        return measurement.append_blocks(blocks, has_sizes * _SIZE_COST)

    def choose_bounds(self, ratio: Ratio, answer: Answer) -> bool:
        """Return False if the norms that ratio needs are all noise."""
        norms = answer.releases.get(
            Part.DENOMINATORS.format_name(ratio), answer.releases[SIZE_BLOCK_NAME]
        )
        if not (denominator_bound := bounds.choose_bound(norms)):
            return False
        chosen, bound = {Part.DENOMINATORS: denominator_bound}, ratio.unit * denominator_bound
        for part, fraction in _DEFAULT_BOUND_FRACTIONS.items():
            if self._count_values(part, ratio):
                measured = bounds.choose_bound(get_release(answer, part, ratio))
                chosen[part] = bound = measured or fraction * bound
        bound = chosen[Part.RESIDUALS]
        scale = bounds.estimate_mean_norm(get_release(answer, Part.RESIDUALS, ratio))
        if not scale:
            if ratio.limits == UNLIMITED and not ratio.category_limits:
                return False
            self.default_names.add(ratio.name)
        scale = scale / bounds.estimate_mean_norm(norms) or bound / denominator_bound
        chosen |= {Part.SQUARES: bound**2, Part.PAIRS: math.hypot(bound / scale, denominator_bound)}
        self._bounds |= {part.format_name(ratio): value for part, value in chosen.items()}
        self.pair_scales[Part.PAIRS.format_name(ratio)] = [scale]
        return True

    def create_norm_blocks(self) -> list[Block]:
        """Each cost is a share of the remaining budget."""
        settings = {
            part.format_name(ratio): (
                1 if part is Part.DENOMINATORS else ratio.unit,
                ratio.cost * cost,
            )
            for ratio in self.cell_counts
            for part, cost in _NORM_COSTS.items()
            if self._count_values(part, ratio)
        }
        if self._is_weighted:
            settings[outliers.LENGTH_BLOCK_NAME] = 1, _NORM_COSTS[Part.DENOMINATORS]
        if self._is_filtered:
            settings[outliers.FULL_LENGTH_BLOCK_NAME] = 1, _FULL_LENGTH_COST
        size_cost = _SIZE_NORM_FRACTION * _NORM_SHARE
        factor = (_NORM_SHARE - size_cost) / sum(cost for _, cost in settings.values())
        return long_diaries.create_pilot_blocks(size_cost) + [
            bounds.create_norm_block(name, unit, factor * cost)
            for name, (unit, cost) in settings.items()
        ]

    def _create_part_blocks(self, part: Part, cost: float) -> list[Block]:
        # The residuals' norms have the residuals' knots.
        knot_part = Part.RESIDUALS if part is Part.RESIDUAL_NORMS else part
        value_count = sum(self._count_values(knot_part, ratio) for ratio in self.cell_counts)
        exponents = _select_exponents(knot_part, max(value_count, 1))
        blocks = []
        for name, ratio in {part.format_name(item): item for item in self.cell_counts}.items():
            if size := self._count_values(part, ratio):
                bound = self.get_bound(knot_part, ratio)
                block = bounds.create_sum_block(name, size, bound, cost * ratio.cost, exponents)
                blocks.append(bounds.add_weights(block, (part is Part.RESIDUALS) * bound))
        return blocks

    def _count_values(self, part: Part, ratio: Ratio) -> int:
        cell_count = self.cell_counts[ratio]
        denominator_count = math.prod(ratio.denominator_shape)
        return {
            Part.PAIRS: cell_count + denominator_count,
            Part.RESIDUAL_NORMS: 1,
            Part.DENOMINATORS: denominator_count * (ratio.denominator != SIZE_BLOCK_NAME),
            Part.GRADIENTS: cell_count * ratio.gradient_count,
        }.get(part, cell_count)


def get_release(answer: Answer, part: Part, ratio: Ratio) -> Release:
    return answer.releases[part.format_name(ratio)]


def create_member_blocks(ratios: Sequence[Ratio]) -> list[Block]:
    """Each cost is a share of the remaining budget."""
    sizes = {Part.MEMBERS.format_name(item): item.member_count for item in ratios if item.members}
    exponents = range(1 - _MEMBER_LAYER_COUNT, 1)
    return [
        bounds.create_sum_block(name, size, math.sqrt(size), _MEMBER_SHARE / len(sizes), exponents)
        for name, size in sizes.items()
    ]


def _select_exponents(part: Part, value_count: int) -> range:
    """Return the exponents of part, in a query with value_count of its values per resident."""
    layer_count = max(_TARGET_WORD_COUNT // value_count, 1)
    if part is Part.RESIDUALS:
        layer_count = max(2 * layer_count, _MIN_RESIDUAL_LAYER_COUNT)
    nearest = sorted(_EXPONENTS[part], key=abs)[:layer_count]
    return range(min(nearest), max(nearest) + 1, _EXPONENTS[part].step)
