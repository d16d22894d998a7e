"""A parameter's own profile decides its standard error."""

import numpy as np
import pytest
from scipy import optimize, special

from choiceledger.estimation.pooled import fit_pooled
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model


@pytest.mark.parametrize("seed", range(3))
def test_weak_coefficient_does_not_widen_the_interval_of_its_exponent(seed):
    generator = np.random.default_rng(seed)
    distances = generator.lognormal(1.2, 0.6, (1200, 1))
    times = 3 + distances * [2, 3.5, 5] * generator.lognormal(0, 0.3, (1200, 3))
    choices = (-0.3 * special.boxcox(times, 0.5) + generator.gumbel(size=times.shape)).argmax(1)

    def compute_profile(power):
        def compute_loss(coefficient):
            utilities = coefficient * special.boxcox(times / 15, power)
            return -special.log_softmax(utilities, axis=1)[np.arange(1200), choices].sum()

        return optimize.minimize_scalar(compute_loss).fun

    best = optimize.minimize_scalar(compute_profile, bounds=(-2, 3), method="bounded")
    half_width = max(
        abs(optimize.brentq(lambda x: compute_profile(x) - best.fun - 1.92, best.x, end) - best.x)
        for end in (-2, 3)
    )
    model = parse_model(
        'choice = "choice"\nparameters = { b = {}, power = {} }\n[alternatives]\n'
        + "\n".join(f'{x}.utility = "b * boxcox(time{x}, power)"' for x in range(3))
    )
    columns = {f"time{index}": item for index, item in enumerate(times.T)}
    diaries = Diaries(np.arange(0, 1201, 4), columns | {"choice": 1.0 * choices})
    result = fit_pooled(model, diaries, thread_count=1)
    assert 1.96 * result.standard_errors[1] == pytest.approx(half_width, rel=0.25)
