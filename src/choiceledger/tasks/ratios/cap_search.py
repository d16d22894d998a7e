"""Looks for a separate group of residents far beyond each cap, and raises the cap to include it.

A release of norms shows where an ordinary tail ends, but not a group of under a few hundred
residents, such as 90 with very long journeys. One word that counts such residents shows a group
that is several times smaller. The count is repeated until Wald's (1945) sequential test decides
between no resident and a group, so a job without one pays little.

A cap that includes a group multiplies the noise. So it is raised only for a group that the main
query can then measure, and a smaller one is reported instead (journal/analysis-estimands.md).
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from choiceledger.model.data.arithmetic import clip_values
from choiceledger.privacy.units import QUANTIZED_NORM
from choiceledger.queries.blocks import Block, Release
from choiceledger.queries.intervals import INTERVAL_Z
from choiceledger.queries.radial_code import FloatArray
from choiceledger.tasks.common.norms import estimate_quantile, get_fraction_noise
from choiceledger.tasks.handlers import Query, QuerySequence

CAP_STAGE = "caps"

# Of the budget at the search's start.
_STEP_FRACTION = 0.07
# Of the remaining budget.
_LOCATION_FRACTION = 0.12
# What a search without a group takes, with the default sampling plan.
TYPICAL_SEARCH_FRACTION = 3 * _STEP_FRACTION
# A resident's word grows with the norm's logarithm, from the bound up to these multiples of it: in
# the test for a group, and in the queries that locate one.
_DETECTION_SPAN, _LOCATION_SPAN = 4.0, 16.0
# A group is located once its mean word is below this. It then exceeds the bound by at most the
# final factor, but for its own tail.
_MAX_LOCATED_WORD, _FINAL_FACTOR, _MAX_LOCATION_COUNT = 0.45, 2.5, 4
# In standard deviations of the first count's noise, the smallest group that a cap includes. That is
# about four times the main query's noise.
_MIN_INCLUDED_SCORE = 2.6
_FALSE_ALARM_RATE = 0.01
# In residents. A smaller noise would let a fraction of one resident pass for a group.
_MIN_NOISE = 0.1
# In standard deviations of the norms' noise, the numbers of residents beyond the first bound and
# beyond two quantiles. A power law through those quantiles gives the bound.
_BOUND_SCORE, _OUTER_SCORE, _INNER_SCORE = 0.2, 3.0, 24.0
# The most residents beyond the two quantiles, in a small cohort.
_MAX_OUTER_SHARE, _MAX_INNER_SHARE = 0.2, 0.6
# The bound over the outer quantile. A larger factor means that the inner one is in another group.
_MAX_TAIL_FACTOR = 6.0
# Capping a total can only lower it. So its factor is this much higher, and has this minimum.
_TOTAL_MARGIN, _MIN_TOTAL_FACTOR = 1.5, 4.0


class CapSearchPlan(NamedTuple):
    """The test misses a group of group_score times the first count's noise at about miss_rate.

    After max_query_count queries, a log-likelihood ratio of final_threshold reports a group.
    """

    group_score: float
    miss_rate: float
    max_query_count: int
    final_threshold: float


DEFAULT_SEARCH_PLAN = CapSearchPlan(1.7, 0.1, 6, 2.3)
# It finds 30 residents in place of 45 at epsilon 1, for about 35% of the budget in place of 21%.
LONG_SEARCH_PLAN = CapSearchPlan(1.25, 0.04, 9, 0.8)


@dataclass(frozen=True)
class Cap:
    """A bound on the norm of a resident's vector.

    Attributes:
        included_count: the noised size of the group for which bound was raised, or 0.
        excluded_count: that of a group that was detected far beyond bound, or 0.
        excluded_noise: the standard deviation of excluded_count.
    """

    bound: float
    included_count: float = 0.0
    excluded_count: float = 0.0
    excluded_noise: float = 0.0

    @property
    def max_excluded_count(self) -> float:
        return self.excluded_count + INTERVAL_Z * self.excluded_noise


def choose_first_bound(norms: Release, is_total: bool = False) -> float | None:
    """Return a bound beyond the ordinary tail of norms, or None if their release is all noise.

    The main query has less noise than norms, so the tail is continued from two quantiles that
    stand clear of that noise. A tail that ends abruptly is not continued.
    """
    noise = get_fraction_noise(norms)
    outer_share = min(_OUTER_SCORE * noise, _MAX_OUTER_SHARE)
    inner_share = min(_INNER_SCORE * noise, _MAX_INNER_SHARE)
    if not (outer := estimate_quantile(norms, outer_share)):
        return None
    ratio = outer / max(estimate_quantile(norms, inner_share), outer / _MAX_TAIL_FACTOR)
    exponent = math.log(outer_share / (_BOUND_SCORE * noise), inner_share / outer_share)
    factor = min(max(float(ratio**exponent), 1), _MAX_TAIL_FACTOR)
    return outer * (max(_TOTAL_MARGIN * factor, _MIN_TOTAL_FACTOR) if is_total else factor)


def compute_total_floor(norms: Release, mean_norm: float) -> float:
    """Return the lowest cap of a total whose residents contribute mean_norm on average.

    Noise can make a quantile of norms several times too low, and a low cap both lowers a total and
    narrows its interval. So the mean replaces the quantiles as far as noise hides them.
    """
    hidden_fraction = min(_OUTER_SCORE * get_fraction_noise(norms) / _MAX_OUTER_SHARE, 1)
    return _MIN_TOTAL_FACTOR * mean_norm * hidden_fraction


def search_caps(
    bounds: Mapping[str, float], search_plan: CapSearchPlan = DEFAULT_SEARCH_PLAN
) -> QuerySequence[dict[str, Cap]]:
    """Return a cap of at least each of bounds. Nodes answer with `compute_cap_words`."""
    caps = {name: Cap(bound) for name, bound in bounds.items()}
    precisions, weighted_sums = dict.fromkeys(bounds, 0.0), dict.fromkeys(bounds, 0.0)
    open_bounds, group_counts, first_noise = dict(bounds), {}, 0.0
    for index in range(search_plan.max_query_count):
        fraction = _STEP_FRACTION / (1 - index * _STEP_FRACTION)
        counts, noise = yield from _count_residents(open_bounds, _DETECTION_SPAN, fraction)
        first_noise = first_noise or noise
        is_last, alternative = (
            index + 1 == search_plan.max_query_count,
            search_plan.group_score * first_noise,
        )
        threshold = search_plan.final_threshold if is_last else -math.log(_FALSE_ALARM_RATE)
        for name, count in counts.items():
            precisions[name] += noise**-2
            weighted_sums[name] += count * noise**-2
            log_ratio = alternative * (weighted_sums[name] - alternative * precisions[name] / 2)
            if log_ratio > threshold + math.log(len(bounds)):
                count = weighted_sums[name] / precisions[name]
                caps[name] = Cap(open_bounds.pop(name), 0.0, count, precisions[name] ** -0.5)
                if count > _MIN_INCLUDED_SCORE * first_noise:
                    group_counts[name] = count
            elif log_ratio < math.log(search_plan.miss_rate):
                del open_bounds[name]
    located = yield from locate_groups({name: bounds[name] for name in group_counts}, group_counts)
    return caps | {name: Cap(bound, group_counts[name]) for name, bound in located.items()}


def locate_groups(
    bounds: Mapping[str, float], group_counts: Mapping[str, float]
) -> QuerySequence[dict[str, float]]:
    """Return bounds raised to hold groups of known sizes."""
    bounds, open_names = dict(bounds), list(bounds)
    for _ in range(_MAX_LOCATION_COUNT):
        open_bounds = {name: bounds[name] for name in open_names}
        counts, _ = yield from _count_residents(open_bounds, _LOCATION_SPAN, _LOCATION_FRACTION)
        for name, count in counts.items():
            mean_word = min(max(count / group_counts[name], 0), 1)
            bounds[name] *= _LOCATION_SPAN**mean_word
            if mean_word < _MAX_LOCATED_WORD:
                open_names.remove(name)
    return {name: _FINAL_FACTOR * bound for name, bound in bounds.items()}


def compute_cap_words(name: str, norms: FloatArray, query: Query) -> FloatArray:
    """Return how much each of norms counts for name, minus 0.5. Runs on nodes."""
    bound, span = query.arguments[f"{CAP_STAGE}:{name}"]
    words: FloatArray = np.log(clip_values(norms / bound, 1, span)) / math.log(span) - 0.5
    return words


def _count_residents(
    bounds: Mapping[str, float], span: float, budget_fraction: float
) -> QuerySequence[tuple[dict[str, float], float]]:
    """Return the noised sums of the words, and their noise. Without bounds, take no query."""
    if not bounds:
        return {}, 0.0
    blocks = tuple(Block(name, 1, 0.5) for name in bounds)
    arguments = {f"{CAP_STAGE}:{name}": [bound, span] for name, bound in bounds.items()}
    answer = yield Query(CAP_STAGE, budget_fraction, blocks, arguments)
    counts = {}
    for name, release in answer.releases.items():
        [offset], noise = release.sum_layers()
        counts[name] = answer.cohort_size * (float(offset) + 0.5)
    # All ordinary residents round their word the same way.
    rounding = math.sqrt(len(blocks)) / QUANTIZED_NORM
    return counts, math.hypot(answer.cohort_size * math.hypot(noise, rounding), _MIN_NOISE)
