"""Every benchmark runs to its end at a small size, so that none decays between two measurements."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
ONE_SEED = "--seeds 1 --processes 1"
ARGUMENTS = {
    "accuracy.absence": "--residents 4000 --nodes 8 --seeds 1 --task table --epsilon 4",
    "accuracy.analyses": f"--residents 2000 --epsilon 8 {ONE_SEED} one_trip",
    "accuracy.capacity": "small --precision 2 --extend 1.8",
    "accuracy.class_separation": ONE_SEED,
    "accuracy.comparison_calibration": "--seeds 2 --processes 1",
    "accuracy.drift": "--steps 3",
    "accuracy.families": f"--residents 2000 --epsilon 8 {ONE_SEED} nested",
    "accuracy.fits": f"--iterations 8 {ONE_SEED} small",
    "accuracy.late_changes": "tenth --seeds 1 --steps 1",
    "accuracy.mixed_searches": "--variants 2 --diaries 100 --residents 100000 --precision 3",
    "accuracy.nonlinear_models": f"--residents 2000 {ONE_SEED}",
    "accuracy.random_models": ONE_SEED,
    "accuracy.slow_node_cutoff": "--seeds 2 --processes 1",
    "accuracy.wrong_hosts": "--cases inverted --seeds 0:1 --residents 3000 --nodes 3",
    "cluster.ledger_growth": "--nodes 4 --iterations 10 --processes 1",
    "cluster.link_costs": "--links 2",
    "cluster.production_slice": "--preset town --hosts 1 --epsilon 30",
    "cluster.relay_freeze": "--nodes 8 --relays 4 --freezes 1 --recovery-seconds 0 --seconds 3",
    "cluster.relay_topology": "measure relays --nodes 4 --processes 1 --seconds 1",
    "cluster.resident_histories": "--nodes 4",
    "cluster.shared_loads": "--residents 800 --nodes 3 --epsilon 30 concurrent=2",
    "compute.family_fits": "--residents 8 --repeats 1 --processes 1 weighted_logit",
    "compute.family_queries": "--residents 8 --repeats 1",
    "compute.generic_evaluator": "--repeats 1 city town",
    "compute.import_diaries": "--trips 3000 --presets town --phone-trips 3000 --repeats 1",
    "compute.kernel": "--repeats 1",
    "compute.node_fit": "--case small --residents 30 --runs 1",
    "timing.constant_work": "--residents 30 --repeats 1",
    "timing.design": "",
    "timing.evaluator": "--repeats 1",
    "timing.headroom": "town --residents 30",
    "timing.padding_rules": "--queries 20",
}


def run_benchmark(name, *arguments):
    command = [sys.executable, "-m", f"benchmarks.{name}", *arguments]
    environment = {**os.environ, "OPENBLAS_NUM_THREADS": "1"}
    result = subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr[-3000:]
    return result.stdout


@pytest.mark.parametrize("name", ARGUMENTS)
def test_benchmark_prints_a_figure_at_a_small_size(name):
    assert any(map(str.isdigit, run_benchmark(name, *ARGUMENTS[name].split())))


def test_operator_load_measures_each_load(tmp_path):
    directory = tmp_path / "cluster"
    run_benchmark("cluster.operator_load", "create", directory, "--residents=2000", "--jobs=2")
    loads = "reads=40", "connections=4", "--seconds=1"
    output = run_benchmark("cluster.operator_load", "run", directory, *loads)
    results = list(map(json.loads, output.splitlines()))
    assert [each["name"] for each in results] == ["fit", *loads[:2]]
    assert all(each["revocations"]["count"] for each in results)


def test_shared_consortium_meets_every_fault_and_agrees_with_its_reference(tmp_path):
    options = (
        "--preset town --resident-count 1400 --node-count 7 --largest-node-ratio 1 "
        "--node-machine-count 2 --allowance-epsilon 200 --variant-count 2 --checked 1 "
        "--interactive-fit-count 1 --interval-seconds 2 --burst-count 28 --reads-per-second 5 "
        "--frozen-fraction 0 --faulty-node-fraction 0"
    )
    arguments = "rehearse", tmp_path / "records", *options.split()
    report = json.loads(run_benchmark("cluster.shared_consortium", *arguments).splitlines()[-1])
    assert report["converged_variant_count"] == 2
    assert [each["distance"] < 3 for each in report["checks"]] == [True, True]
    assert report["burst"][0]["count"] == 28 and report["stale_read_count"] == 0
    assert report["final_operator_count"] == 4 and report["audit"]
