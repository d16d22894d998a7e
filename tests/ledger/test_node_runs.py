"""Conversions between values by node and by resident."""

import numpy as np
import pytest

from choiceledger.ledger.residents.rosters import NodeRuns


@pytest.mark.parametrize("row_count", [0, 1, 63, 64, 65, 128, 1000])
def test_flags_are_counted_by_node_across_word_boundaries(row_count):
    generator = np.random.default_rng(row_count)
    nodes = generator.integers(5, size=row_count).repeat(generator.integers(1, 90, row_count))
    nodes, flags = nodes[:row_count].astype(np.int32), generator.random(row_count) < 0.7
    expected = np.bincount(nodes[flags], minlength=6)
    assert NodeRuns(nodes).count_flags(flags, 6).tolist() == expected.tolist()
