"""`pooled` fits and ranks a catalog's variants, against SciPy."""

import json

import numpy as np
import pandas as pd
import pytest
from click.testing import CliRunner
from scipy.optimize import minimize
from scipy.special import log_expit

from choiceledger.cli.research.pooled import pooled_command
from choiceledger.model.errors import ModelError
from tests.cluster.population import MODEL_TEXT, write_small_population

CATALOG_TEXT = MODEL_TEXT.replace("b_cost = {}", "b_cost = { optional = true }") + (
    "[options.noise]\nnone = {}\n"
    'transit = { parameters.b_noise = {}, add.transit = "b_noise * noise" }\n'
)


@pytest.fixture
def trips(tmp_path):
    population = write_small_population(tmp_path / "population", node_count=1)
    trips = pd.read_csv(population / "diaries" / "node-0.csv")
    generator = np.random.default_rng(1)
    trips["noise"] = np.where(trips.index % 10, generator.normal(size=len(trips)), np.nan)
    trips.to_csv(tmp_path / "trips.csv", index=False)
    return trips.dropna()


def run_pooled(directory, text, *options):
    (directory / "catalog.toml").write_text(text)
    arguments = [str(directory / "catalog.toml"), str(directory / "trips.csv"), *options]
    return CliRunner().invoke(pooled_command, arguments, catch_exceptions=False).stdout


def maximize_likelihood(trips, options):
    columns = [np.ones(len(trips)), trips.time_transit - trips.time_drive]
    columns += [trips.cost_transit - trips.cost_drive] * (options["b_cost"] == "kept")
    columns += [trips.noise] * (options["noise"] == "transit")
    design = np.array(columns) * np.where(trips.choice == "transit", 1, -1)
    return minimize(lambda x: -log_expit(x @ design).sum(), np.zeros(len(design)))


def test_variants_are_ranked_on_the_trips_that_all_can_use(trips, tmp_path):
    models = json.loads(run_pooled(tmp_path, CATALOG_TEXT, "--json"))["models"]
    assert [model["rank"] for model in models] == [1, 2, 3, 4]
    expected = [maximize_likelihood(trips, model["options"]) for model in models]
    assert sorted(x.fun for x in expected) == [x.fun for x in expected]
    for model, result in zip(models, expected, strict=True):
        assert model["dropped_trips"]["unusable in another variant"] == 640
        estimates = [item["estimate"] for item in model["parameters"].values()]
        assert estimates == pytest.approx(result.x, abs=1e-4)
        penalty = np.log(640) * (len(result.x) - len(expected[0].x))
        bic = penalty + 2 * (result.fun - expected[0].fun)
        assert model["bic_difference"] == pytest.approx(bic, abs=1e-3)
    assert "catalog-1 has the lowest BIC" in run_pooled(tmp_path, CATALOG_TEXT)


def test_invalid_variant_is_named_with_its_choices(trips, tmp_path):
    with pytest.raises(ModelError, match=r"catalog-3 \(noise=transit\): "):
        run_pooled(tmp_path, CATALOG_TEXT.replace("* noise", "* * noise"))
