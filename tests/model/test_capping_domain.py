"""The capped estimate's iteration stays where the utilities are defined."""

from dataclasses import replace

import numpy as np

from benchmarks.cases.nonlinear_models import NonlinearCase
from choiceledger.estimation.pooled import capping, fit_pooled
from choiceledger.model.specification import parse_model


def test_step_into_undefined_utilities_is_shortened(monkeypatch):
    case = NonlinearCase(
        {"b_cost": -0.4, "b": -2.0, "k": 2.0}, "b_cost * cost_{0} + b * log(time_{0} + k)"
    )
    model, diaries = parse_model(case.format_model()), case.generate_diaries(1000, 4, 0)
    expected = fit_pooled(model, diaries, capped_fraction=0.02, thread_count=1)
    compute_step, steps = capping.compute_step, []

    def overshoot_once(*arguments):
        steps.append(step := compute_step(*arguments))
        target = step.target - 20 * (np.arange(len(step.target)) == len(step.target) - 1)
        return step if len(steps) > 1 else replace(step, target=target)

    monkeypatch.setattr(capping, "compute_step", overshoot_once)
    result = fit_pooled(model, diaries, capped_fraction=0.02, thread_count=1)
    assert (np.abs(result.estimates - expected.estimates) < 0.1 * expected.standard_errors).all()
