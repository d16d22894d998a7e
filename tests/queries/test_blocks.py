"""The radial code bounds every vector, and its layers add up to the unclipped mean."""

import numpy as np
import pytest

from choiceledger.queries.blocks import Block, decode_blocks, factorize_blocks
from choiceledger.queries.radial_code import create_radial_code
from choiceledger.queries.records import StepResult

BLOCKS = (Block("coded", 3, 0.5, 3.0, 12), Block("clipped", 2, 4.0))


def draw_values(largest_exponent):
    generator = np.random.default_rng(0)
    magnitudes = 10 ** generator.uniform(-3, largest_exponent, (500, 1))
    return {item.name: magnitudes * generator.normal(size=(500, item.size)) for item in BLOCKS}


def release_values(values):
    vectors = np.asarray(factorize_blocks(BLOCKS, values))
    return decode_blocks(BLOCKS, StepResult(None, len(vectors), vectors.sum(axis=0), 1.0, 0, 0))


@pytest.mark.parametrize("largest_exponent", [3, 300])
def test_vectors_lie_in_the_unit_ball(largest_exponent):
    values = draw_values(largest_exponent)
    values["coded"][:2, 0] = np.nan, np.inf
    vectors = np.asarray(factorize_blocks(BLOCKS, values))
    assert np.linalg.norm(vectors, axis=1).max() == pytest.approx(1)
    assert not vectors[:2, : BLOCKS[0].word_count].any()


def test_layers_add_up_to_the_unclipped_mean():
    values = draw_values(2)
    mean, _ = release_values(values)["coded"].sum_layers()
    assert mean == pytest.approx(values["coded"].mean(axis=0))


def test_one_layer_is_plain_clipping():
    values = draw_values(2)
    rows = values["clipped"]
    expected = rows * np.minimum(1, 4 / np.linalg.norm(rows, axis=1))[:, None]
    mean, noise = release_values(values)["clipped"].sum_layers()
    assert mean == pytest.approx(expected.mean(axis=0))
    assert noise == pytest.approx(4 / np.sqrt(1 / 4) / 500)


@pytest.mark.parametrize("knot_ratio", [2, 4])
def test_noise_is_close_to_that_of_clipping_at_each_knot(knot_ratio):
    code = create_radial_code(10, knot_ratio)
    assert (np.sqrt(np.cumsum(code.loadings**2)) / code.knots).max() < 1.12
