"""The Sobol generators, against SciPy's points."""

import numpy as np
import pytest
from scipy.stats import qmc

from choiceledger.likelihood.sobol import BIT_COUNT, create_sobol_generators
from choiceledger.model.specification import MAX_RANDOM_COUNT


@pytest.mark.parametrize("seed", [0, 15])
def test_generators_equal_those_of_scipy(seed):
    points = qmc.Sobol(MAX_RANDOM_COUNT + 1, seed=seed).random(2**12)
    integers = (points * 2**BIT_COUNT).astype(np.uint32)
    expected = integers[2 ** np.arange(12)] ^ integers[0]
    assert np.array_equal(create_sobol_generators(seed)[:12], expected)
