"""The example of docs/families.md, as one new module, against its textbook formula."""

import re
import sys
from pathlib import Path

import numpy as np
import pytest

from benchmarks.accuracy.harness import run_job
from benchmarks.cases.class_families import ClassFamily
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.estimation.task import FitTask
from choiceledger.model import families
from choiceledger.model.prediction import ChoicePredictor
from choiceledger.model.specification import ModelError, parse_model

LOGIT = ClassFamily({"b_cost": -0.4, "b_time": -0.05})
MODEL_TEXT = (
    'captivity = { alternative = "car", odds = "k" }\n' + LOGIT.model_text + "[parameters.k]"
)
ODDS = 0.25


@pytest.fixture(autouse=True)
def install_example(tmp_path, monkeypatch):
    manual = (Path(__file__).parents[2] / "docs/families.md").read_text()
    (tmp_path / "dogit.py").write_text(re.search(r"```python\n(.*?)```", manual, re.DOTALL)[1])
    monkeypatch.setattr(families, "__path__", [*families.__path__, str(tmp_path)])
    yield
    parse_model.cache_clear()
    del sys.modules[f"{families.__name__}.dogit"]


def test_example_predicts_and_fits():
    diaries, truth = LOGIT.generate_diaries([8] * 6000), np.append(LOGIT.truth, ODDS)
    fractions = ODDS / (1 + ODDS) * diaries.columns["available_car"]
    diaries.columns["choice"] *= np.random.default_rng(1).random(len(fractions)) >= fractions
    expected = (1 - fractions) * LOGIT.compute_probabilities(LOGIT.truth, diaries.columns)
    expected[0] += fractions
    predictor = ChoicePredictor(parse_model(MODEL_TEXT), [{}])
    predictions = predictor.predict_trips(diaries, truth[np.newaxis], 1, np.random.default_rng(0))
    np.testing.assert_allclose(predictions.probabilities[0][:, 0], expected, atol=1e-10)
    pooled = fit_pooled(parse_model(MODEL_TEXT), diaries, thread_count=1)
    assert (np.abs(pooled.estimates - truth) < 4 * pooled.standard_errors).all()
    private = run_job(FitTask(MODEL_TEXT), diaries, 8.0, 0)
    assert (np.abs(private.parameters - pooled.estimates) < 2 * private.standard_errors).all()


def test_model_with_two_families_is_refused():
    nest = '\n[nests.transit]\nparameter = "k"\nalternatives = ["bus", "rail"]'
    with pytest.raises(ModelError, match="cannot have both 'nests' and 'captivity'"):
        parse_model(MODEL_TEXT + nest)
