import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.deterministic.consensus_run import run_consensus_seed
from tests.deterministic.restore_run import run_restore_seed
from tests.deterministic.system_run import run_system_seed


@pytest.mark.parametrize(("operator_count", "seed_count"), [(1, 20), (3, 100), (5, 80), (7, 20)])
def test_consensus_seeds_keep_the_invariants(operator_count, seed_count):
    for seed in range(seed_count):
        print(f"{seed=}")
        assert run_consensus_seed(operator_count, seed).counts["confirmed_reads"]


@pytest.mark.parametrize(("operator_count", "seed_count"), [(3, 80), (5, 60), (7, 30)])
def test_restore_seeds_keep_the_invariants(operator_count, seed_count):
    reports = [run_restore_seed(operator_count, seed) for seed in range(seed_count)]
    assert sum(report.counts["vouches"] for report in reports) > seed_count


@pytest.mark.parametrize(
    ("operator_count", "seed"),
    [(count, seed) for count, seeds in {1: 4, 3: 30, 5: 20, 7: 2}.items() for seed in range(seeds)],
)
def test_system_seed_keeps_the_promises(operator_count, seed):
    assert run_system_seed(operator_count, seed).counts["StepCommitted"] >= 2


def test_seed_replays_exactly_in_another_process():
    def run_seeds(hash_seed: str) -> dict:
        arguments = ["--operators", "3", "--seeds", "0:3", "--processes", "1"]
        output = subprocess.check_output(
            [sys.executable, "-m", "tests.deterministic", *arguments],
            cwd=Path(__file__).parents[2],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
        )
        return json.loads(output) | {"wall_seconds": None}

    summary = run_seeds("1")
    assert summary["passed_count"] == 3
    assert run_seeds("2") == summary
