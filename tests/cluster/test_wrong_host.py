"""One host of four has exported a column with its direction reversed."""

import pandas as pd

from tests.cluster.harness import wait_until
from tests.cluster.population import write_small_population


def test_result_warns_and_only_the_wrong_host_is_told(start_cluster, tmp_path):
    population = write_small_population(tmp_path / "population", resident_count=2400)
    trips = pd.read_csv(path := population / "diaries" / "node-2.csv")
    trips[["cost_drive", "cost_transit"]] = 3 - trips[["cost_drive", "cost_transit"]]
    trips.to_csv(path, index=False)
    cluster = start_cluster(population=population)
    job = cluster.fit_model(epsilon=10)
    [warning] = job["warnings"]
    assert "disagree on b_cost" in warning and "cost_drive, cost_transit" in warning
    assert job["statistics"]["node_disagreement.b_cost"]["value"] > 0.25
    assert job["statistics"]["node_disagreement.b_time"]["value"] < 0.2
    for name in (f"node-{index}" for index in range(4)):
        wait_until(lambda name=name: "agree with the estimate" in cluster.read_log(name))
        [line] = (each for each in cluster.read_log(name).splitlines() if "agree with" in each)
        assert ("disagree" in line) == ("cost_drive, cost_transit" in line) == (name == "node-2")
