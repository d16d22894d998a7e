"""Letter case changes no result, wherever a column, a mode or a label is named."""

import re

import numpy as np
import pandas as pd
import pytest

from tests.cluster.harness import get_error_line, run_command
from tests.cluster.population import (
    DICTIONARY_TEXT,
    MODEL_TEXT,
    PURPOSE,
    write_small_population,
)

BUDGET = "--purpose", PURPOSE, "--epsilon", 20_000
SPELLINGS = str.upper, str.title, str.lower, lambda name: name.title().swapcase()
NAME_PATTERN = re.compile(r"\b((time_|cost_)?(drive|transit)|area|city|rural|mass|rain)\b")
EXTRA_COLUMNS = """\
area = { labels = ["city", "rural"] }
mass = { minimum = 0, maximum = 2 }
rain = { type = "indicator" }
"""
FULL_MODEL_TEXT = 'weight = "mass"\nfilter = "time_drive > 0.1"\n' + MODEL_TEXT.replace(
    "b_cost = {}", "b_cost = {}\nb_city = {}"
).replace("asc_transit + ", "asc_transit + b_city * (area == 'city') + ")
ANALYSES = [
    ("tabulate", "share choice by area", "mean time_drive", "--filter", "area != 'rural' or rain"),
    ("predict", "base", "--set", "cost_transit = 0.5 * cost_transit", "--by", "area"),
    ("elasticities", "base", "cost_transit"),
    ("validate", "base", "--by", "area", "--weight", "mass"),
    ("calibrate", "base", "--target", "drive = 0.5; transit = 0.5"),
    ("screen", "base", "--term", "b_rain = transit: rain"),
]


def vary_spellings(text):
    """Spell each occurrence of a name in another way than the last."""
    spellings = iter(SPELLINGS * len(text))
    return NAME_PATTERN.sub(lambda match: next(spellings)(match[0]), text)


@pytest.fixture(scope="module")
def population(tmp_path_factory):
    """Each node has its own spelling, and the dictionary has all of them."""
    directory = write_small_population(tmp_path_factory.mktemp("names"), resident_count=1200)
    generator = np.random.default_rng(1)
    for spell, path in zip(SPELLINGS, sorted(directory.glob("diaries/*")), strict=True):
        trips = pd.read_csv(path)
        trips["area"] = generator.choice(["city", "rural"], len(trips))
        trips["mass"], trips["rain"] = 1 + (trips.area == "city"), trips.index % 2
        for name in ("area", "choice"):
            trips[name] = trips[name].map(spell)
        trips.rename(columns=spell).to_csv(path, index=False)
    (directory / "dictionary.toml").write_text(vary_spellings(DICTIONARY_TEXT + EXTRA_COLUMNS))
    (directory / "model.toml").write_text(FULL_MODEL_TEXT)
    (directory / "varied.toml").write_text(vary_spellings(FULL_MODEL_TEXT))
    return directory


@pytest.fixture(scope="module")
def cluster(start_shared_cluster, population):
    cluster = start_shared_cluster(population=population)
    for job_id, name in (("base", "model.toml"), ("varied", "varied.toml")):
        cluster.run_json("fit", population / name, "--job-id", job_id, *BUDGET)
    return cluster


def read_values(job):
    values = {name: each["estimate"] for name, each in job.get("parameters", {}).items()}
    values |= {row["name"]: row["value"] for x in job.get("tables", ()) for row in x["rows"]}
    assert values and None not in values.values()
    return {name.casefold(): value for name, value in values.items()}


def test_fit_and_pooled_fit_agree_in_any_spelling(cluster, population):
    expected = pytest.approx(read_values(cluster.run_json("job", "show", "base")), abs=0.01)
    assert read_values(cluster.run_json("job", "show", "varied")) == expected
    paths = sorted(population.glob("diaries/*"))
    for options in ((), ("--dictionary", population / "dictionary.toml")):
        for name in ("model.toml", "varied.toml"):
            assert read_values(cluster.run_json("pooled", population / name, *paths, *options)) == (
                expected
            )


@pytest.mark.parametrize("arguments", ANALYSES, ids=lambda arguments: arguments[0])
def test_analysis_is_the_same_in_any_spelling(cluster, arguments):
    expected = read_values(cluster.run_json(*arguments, *BUDGET))
    varied = vary_spellings("\n".join(arguments)).replace("base", "varied").split("\n")
    assert read_values(cluster.run_json(*varied, *BUDGET)) == pytest.approx(expected, abs=0.02)


def test_fits_in_two_spellings_are_the_same_model(cluster):
    job = cluster.run_json("compare", "base", "varied", *BUDGET)
    assert job["statistics"]["log_likelihood_difference"]["value"] == pytest.approx(0, abs=1)


def test_utility_that_reads_the_choice_is_refused_at_no_charge(cluster, population):
    path = population / "circular.toml"
    path.write_text(FULL_MODEL_TEXT.replace("area == 'city'", "Choice == 'transit'"))
    (base_path := population / "base.toml").write_text(FULL_MODEL_TEXT)
    fit_id = cluster.run_json("fit", base_path, *BUDGET)["job_id"]
    job_count = len(cluster.run_json("job", "list")["jobs"])
    results = [
        cluster.run_command("screen", fit_id, "--term", "b = drive: choice == 'drive'", *BUDGET),
        cluster.run_command("fit", path, *BUDGET),
        run_command("pooled", path, *population.glob("diaries/*")),
    ]
    for result in results:
        assert "reads the choice column 'choice'" in get_error_line(result)
    assert len(cluster.run_json("job", "list")["jobs"]) == job_count
