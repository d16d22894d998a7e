"""The worked examples run as their docstrings say."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.cases.surveys import DATA_DIRECTORY
from tests.cluster.harness import run_command

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


def run_example(name, *arguments):
    command = [sys.executable, EXAMPLES_DIRECTORY / name, *arguments]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout


def find_number(label, output):
    return float(re.search(rf"{re.escape(label)} +(-?[0-9.]+)", output)[1])


def test_synthetic_town(start_cluster, tmp_path):
    run_command("synth", "--preset", "town", "--output", tmp_path / "town")
    cluster = start_cluster(population=tmp_path / "town")
    report_path = tmp_path / "report.html"
    output = run_example(
        "synthetic_town.py", cluster.config_path, cluster.model_path, "--report", report_path
    )
    mean, median = (
        find_number(f"{name} value of an hour is", output) for name in ("mean", "median")
    )
    assert 8 < median < mean < 10
    assert find_number("p_value", output) < 0.001
    assert find_number("change.transit", output) == pytest.approx(0.022, abs=0.004)
    assert "Town mode choice" in report_path.read_text()


@pytest.mark.skipif(not DATA_DIRECTORY.is_dir(), reason="the survey is not available")
def test_swissmetro_reproduces_the_reference(start_cluster, tmp_path):
    run_example("swissmetro/prepare.py", DATA_DIRECTORY / "swissmetro.dat", tmp_path / "survey")
    cluster = start_cluster(population=tmp_path / "survey")
    output = run_example("swissmetro/study.py", cluster.config_path)
    for label, expected in {
        "An hour is worth": 70.74,
        "share.swissmetro": 0.60431,
        "scenario_share.swissmetro": 0.58146,
        "elasticity.swissmetro.SM_TT": -0.3616,
        "elasticity.swissmetro.SM_CO": -0.3779,
        "log_likelihood_difference": 971.84,
    }.items():
        assert find_number(label, output) == pytest.approx(expected, rel=0.01), label
