"""The scan for nodes that fell silent together."""

import numpy as np
import pytest

from choiceledger.queries.silent_groups import find_silent_groups


@pytest.mark.parametrize("mean_count", [1.5, 6, 60])
def test_independent_absences_seldom_form_a_group_that_outlasts_the_wait(mean_count):
    generator = np.random.default_rng(0)
    samples = [generator.exponential(60_000, generator.poisson(mean_count)) for _ in range(300)]
    groups = [ages_ms[find_silent_groups(ages_ms)] for ages_ms in samples]
    assert np.mean([len(group) > 0 for group in groups]) < 0.2
    assert np.mean([len(group) > 0 and group.min() > 120_000 for group in groups]) < 0.02


def test_each_of_two_regions_is_found_among_independent_absences():
    independent = [np.nan, 3000, 25_000, 61_000, np.nan, 200_000]
    regions = [10_000, 10_200, 10_400, 10_450, 900_000, 903_000, 906_000]
    is_grouped = find_silent_groups(np.array([*independent, *regions]))
    assert is_grouped.tolist() == [False] * len(independent) + [True] * len(regions)


@pytest.mark.parametrize("ages_ms", [[], [np.nan], [0.0, np.nan]])
def test_fewer_than_two_nodes_form_no_group(ages_ms):
    assert not find_silent_groups(np.array(ages_ms)).any()
