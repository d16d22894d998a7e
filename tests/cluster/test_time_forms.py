"""Durations and departures in a mapping's `[times]`, from the hosts' files to a table."""

import numpy as np
import pandas as pd
import pytest

from tests.cluster.population import DICTIONARY_TEXT, PURPOSE, write_small_population

COLUMNS_TEXT = """
walk = { unit = "minutes", minimum = 0, maximum = 60 }
wait = { unit = "minutes", minimum = 0, maximum = 60 }
leaves = { unit = "hours", minimum = 0, maximum = 30 }
arrives = { unit = "hours", minimum = 0, maximum = 30 }
started = { type = "date" }
ended = { type = "date" }
"""
MAPPING_TEXT = """
[times]
wait = "mm:ss"
leaves = "hhmm"
arrives = "minutes since midnight"
started = "milliseconds since 1970"
"""
OPENING = pd.Timestamp("2027-03-01", tz="UTC")


def test_every_form_reaches_a_table_in_the_unit_of_the_dictionary(start_cluster, tmp_path):
    population, generator, parts = write_small_population(tmp_path), np.random.default_rng(0), []
    (population / "dictionary.toml").write_text(DICTIONARY_TEXT + COLUMNS_TEXT)
    (population / "mapping.toml").write_text(MAPPING_TEXT)
    for path in (population / "diaries").iterdir():
        trips = pd.read_csv(path)
        seconds, minutes = generator.integers([[0], [300]], [[3600], [1600]], (2, len(trips)))
        times = OPENING + pd.to_timedelta(generator.integers(-7200, 3600, len(trips)), unit="s")
        trips.assign(
            walk=pd.to_datetime(seconds, unit="s").strftime("%H:%M:%S"),
            wait=pd.to_datetime(seconds, unit="s").strftime("%M:%S"),
            leaves=100 * (minutes // 60) + minutes % 60,
            arrives=minutes,
            started=times.as_unit("ms").astype("int64"),
            ended=times.strftime("%Y-%m-%d %H:%M:%S UTC"),
        ).to_csv(path, index=False)
        parts.append([seconds / 60, minutes / 60, times >= OPENING])
    variables = ["walk", "wait", "leaves", "arrives"]
    variables += [f"({name} >= '2027-03-01')" for name in ("started", "ended")]
    result = start_cluster(population=population).client.tabulate(
        [f"mean {name}" for name in variables], purpose=PURPOSE, epsilon=1e5
    )
    expected = np.repeat(np.hstack(parts).mean(axis=1), 2)
    actual = [result.statistics[f"mean.{name}"].value for name in variables]
    assert actual == pytest.approx(expected, rel=0.005)
