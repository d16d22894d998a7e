"""The example of docs/extending.md, added to a copy of the source that is otherwise unchanged."""

import re
import shutil
from pathlib import Path

import pandas as pd
import pytest

import choiceledger
from choiceledger.simulation.local.workspace import open_workspace
from tests.cluster.harness import RunningCluster, get_error_line
from tests.cluster.population import write_small_population

PAGE = (Path(__file__).parents[2] / "docs" / "extending.md").read_text()


def test_documented_analysis_runs_on_a_cluster(tmp_path):
    source = shutil.copytree(Path(choiceledger.__file__).parent, tmp_path / "src" / "choiceledger")
    for text in ("# tasks/ever/__init__.py", *re.findall(r"```python\n(.*?)```", PAGE, re.DOTALL)):
        (path := source / text.split()[1]).parent.mkdir(exist_ok=True)
        path.write_text(text)
    population = write_small_population(tmp_path / "population", node_count=2)
    with open_workspace() as workspace:
        environment = {**workspace.environment, "PYTHONPATH": str(source.parent)}
        cluster = RunningCluster(tmp_path / "cluster", population, environment, "--operators", 1)
        options = "--purpose", "planning", "--epsilon", 1
        job = cluster.run_json("ever", "choice == 'transit' and cost_drive > 2.7", *options)
        assert "'tram'" in get_error_line(cluster.run_command("ever", "choice == 'tram'", *options))
    trips = pd.concat(map(pd.read_csv, (population / "diaries").iterdir()))
    is_met = (trips.choice == "transit") & (trips.cost_drive > 2.7)
    expected = is_met.groupby(trips.resident_id).any().mean()
    [row] = job["tables"][0]["rows"]
    assert row["noise"] < 0.02 and row["value"] == pytest.approx(expected, abs=5 * row["noise"])
