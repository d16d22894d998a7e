"""Mixed logits on which a pooled fit takes minutes. An ordinary one takes under 40 passes."""

import numpy as np
import pytest

from benchmarks.cases.oracle import Problem, Taste
from choiceledger.model.diaries import Diaries
from choiceledger.model.pooled import fit_pooled
from choiceledger.model.specification import parse_model
from tests.model.test_pooled_cases import create_trips, draw_choices, format_model


def fit_within_passes(model, diaries, max_pass_count):
    def check_pass_count(description, *_):
        assert not description.startswith(f"Pass {max_pass_count + 1} ")

    return fit_pooled(model, diaries, thread_count=1, report_progress=check_pass_count)


@pytest.mark.xfail(raises=AssertionError, reason="draws cross the step that the code makes")
def test_nested_logit_with_a_normal_coefficient_on_a_code_converges():
    trips, generator = create_trips([6] * 800)
    trips.loc[generator.random(len(trips)) < 0.2, "time_transit"] = 99_999
    coefficients = generator.normal(-0.06, 0.03, (800, 1)).repeat(6, 0)
    trips = draw_choices(trips, generator, b_time=coefficients)
    nest = '[parameters.theta]\n[nests.n]\nparameter = "theta"\nalternatives = ["transit", "walk"]'
    diaries = Diaries(6 * np.arange(801), {name: trips[name].to_numpy(float) for name in trips})
    model = parse_model(format_model(b_time="normal") + nest)
    assert fit_within_passes(model, diaries, 60).converged


@pytest.mark.xfail(raises=AssertionError, reason="each profile takes many passes of 4,096 draws")
def test_five_wide_random_coefficients_on_short_diaries_end_within_40_passes():
    tastes = [Taste(-0.5, 1.5, "normal" if index % 3 else "lognormal") for index in range(5)]
    problem = Problem(tastes, [2] * 300)
    result = fit_within_passes(problem.model, problem.diaries, 40)
    assert result.converged or result.unidentified_names
