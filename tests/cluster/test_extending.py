"""The example of docs/extending.md, as a package that nothing else knows of."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from choiceledger.simulation.local.workspace import open_workspace
from tests.cluster.harness import RunningCluster
from tests.cluster.population import write_small_population

PAGE = (Path(__file__).parents[2] / "docs" / "extending.md").read_text()


def test_documented_analysis_runs_on_a_cluster(tmp_path):
    *modules, usage = re.findall(r"```python\n(.*?)```", PAGE, re.DOTALL)
    (package := tmp_path / "tasks" / "frequent").mkdir(parents=True)
    for text in ("# __init__.py", *modules):
        (package / text.split()[1]).write_text(text)
    extension = f"from choiceledger import tasks\ntasks.__path__.append({str(package.parent)!r})"
    (tmp_path / "sitecustomize.py").write_text(extension)
    population = write_small_population(tmp_path / "population", node_count=2)
    with open_workspace() as workspace:
        environment = {**workspace.environment, "PYTHONPATH": str(tmp_path)}
        cluster = RunningCluster(tmp_path / "cluster", population, environment, "--operators", 1)
        client = f"from choiceledger import Client\nclient = Client({str(cluster.config_path)!r})\n"
        usages = (usage.replace("trip_count=5", f"trip_count={count}") for count in (1, 10**6))
        command = [sys.executable, "-c", client + "".join(usages)]
        output = subprocess.check_output(command, env=environment, text=True, timeout=300)
    assert list(map(float, output.split())) == pytest.approx([1, 0], abs=0.1)
