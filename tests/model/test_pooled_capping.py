import json

import numpy as np
import pandas as pd
import pytest
from click.testing import CliRunner
from scipy.special import expit

from choiceledger.cli.research.pooled import pooled_command
from choiceledger.estimation.inference.estimand import count_capped_residents
from choiceledger.estimation.pooled import fit_pooled
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import parse_model
from choiceledger.privacy.accounting import convert_epsilon_to_rho_units

MODEL_TEXT = (
    'choice = "choice"\nparameters = { a = {}, b = {} }\n'
    'alternatives = { 0.utility = "0", 1.utility = "a + b * x" }'
)
RESIDENT_COUNT, TRIPS_PER_RESIDENT = 400, 5


def create_diaries():
    """Resident 0 has extreme attributes, and chooses against them."""
    generator = np.random.default_rng(0)
    x = generator.normal(size=RESIDENT_COUNT * TRIPS_PER_RESIDENT)
    constants = np.repeat(generator.normal(size=RESIDENT_COUNT), TRIPS_PER_RESIDENT)
    choices = (constants + x + generator.logistic(size=len(x)) > 0).astype(float)
    x[:TRIPS_PER_RESIDENT], choices[:TRIPS_PER_RESIDENT] = 30, 0
    columns = {"x": x, "choice": choices, "w": generator.uniform(0.5, 2, len(x))}
    return Diaries(TRIPS_PER_RESIDENT * np.arange(RESIDENT_COUNT + 1), columns)


def fit_capped(fraction, text=MODEL_TEXT, rows=None):
    model = parse_model(text)
    result = fit_pooled(model, create_diaries(), rows, capped_fraction=fraction, thread_count=1)
    assert result.converged
    return result


@pytest.mark.parametrize("is_weighted", [False, True])
def test_estimate_solves_the_capped_score_equation(is_weighted):
    columns = create_diaries().columns
    result = fit_capped(0.02, 'weight = "w"\n' * is_weighted + MODEL_TEXT)
    attributes = np.column_stack([np.ones_like(columns["x"]), columns["x"]])
    probabilities, weights = expit(attributes @ result.estimates), columns["w"] ** is_weighted
    trip_scores = (weights * (columns["choice"] - probabilities))[:, None] * attributes
    scores = trip_scores.reshape(RESIDENT_COUNT, -1, 2).sum(axis=1)
    information = attributes.T * weights * probabilities * (1 - probabilities) @ attributes
    norms = np.sqrt(np.vecdot(scores @ np.linalg.inv(information), scores))
    factors = np.minimum(1, np.mean(np.sort(norms)[-12:-4] ** -3) ** (-1 / 3) / norms)
    np.testing.assert_allclose(factors @ scores, 0, atol=0.01)
    assert abs(scores.sum(axis=0)[1]) > 100


@pytest.mark.parametrize("fraction", [0.001, 0.009])
def test_survey_has_the_estimate_of_its_replicated_population(fraction):
    expected = fit_capped(fraction, rows=np.tile(np.arange(RESIDENT_COUNT), 10))
    np.testing.assert_allclose(fit_capped(fraction).estimates, expected.estimates, atol=1e-4)


def test_cap_removes_an_outliers_influence_on_a_mixed_logit():
    text = MODEL_TEXT.replace("a = {}", 'a = { distribution = "normal" }')
    expected = fit_capped(0, text, np.arange(1, RESIDENT_COUNT))
    plain, capped = fit_capped(0, text), fit_capped(0.01, text)
    assert (np.abs(plain.estimates - expected.estimates) > 2 * expected.standard_errors).any()
    assert (np.abs(capped.estimates - expected.estimates) < 0.4 * expected.standard_errors).all()
    np.testing.assert_allclose(capped.standard_errors, expected.standard_errors, rtol=0.1)


@pytest.mark.parametrize(
    ("epsilon", "resident_count", "expected"), [(1, 20_000, 100), (1, 752, 37), (100, 20_000, 2)]
)
def test_capped_count_follows_the_budget(epsilon, resident_count, expected):
    rho_units = convert_epsilon_to_rho_units(epsilon, 1e-7)
    assert count_capped_residents(rho_units, resident_count) == expected


def test_command_caps_by_epsilon(tmp_path):
    identifiers = np.repeat(np.arange(RESIDENT_COUNT), TRIPS_PER_RESIDENT)
    table = pd.DataFrame({"resident_id": identifiers, **create_diaries().columns})
    table.to_csv(tmp_path / "diary.csv", index=False)
    (tmp_path / "model.toml").write_text(MODEL_TEXT)
    arguments = [str(tmp_path / "model.toml"), str(tmp_path / "diary.csv"), "--epsilon", "1"]
    document = json.loads(CliRunner().invoke(pooled_command, [*arguments, "--json"]).stdout)
    assert document["capped_resident_count"] == 20
    assert document["parameters"]["b"]["estimate"] == pytest.approx(fit_capped(0.05).estimates[1])
