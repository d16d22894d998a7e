import json
from dataclasses import replace

import numpy as np
import pytest
from click.testing import CliRunner

from benchmarks.cases.populations import CASES
from choiceledger.cli.simulation.synth import synth_command
from choiceledger.importer.readers.resident_files import read_residents
from choiceledger.model.specification import parse_model
from choiceledger.privacy.accounting import DEFAULT_DELTA, convert_epsilon_to_rho_units
from choiceledger.simulation.synthetic import synth
from choiceledger.simulation.synthetic.populations import (
    DEMO_PURPOSE,
    PRESETS,
    draw_layout,
    generate_node,
    generate_population,
    generate_residents,
)
from choiceledger.simulation.synthetic.synth import SynthError, write_population
from tests.node.hosts import read_diaries

SMALL_SPEC = replace(PRESETS["town"], resident_count=200, node_count=6, trip_count=3000)


@pytest.mark.parametrize(
    ("name", "resident_count", "node_count", "trip_count", "parameter_count", "ratio"),
    [
        ("town", 20_000, 40, 600_000, 12, 4),
        ("city", 50_000, 250, 7_500_000, 40, 11),
        ("metro", 400_000, 2_000, 60_000_000, 40, 11),
        ("consortium", 1_000_000, 2_000, 150_000_000, 40, 120),
    ],
)
def test_preset_sizes(name, resident_count, node_count, trip_count, parameter_count, ratio):
    node_offsets, trip_counts = draw_layout(PRESETS[name], seed=5)
    node_sizes = np.diff(node_offsets)
    assert (node_sizes.sum(), len(node_sizes)) == (resident_count, node_count)
    assert (trip_counts.sum(), len(PRESETS[name].truth)) == (trip_count, parameter_count)
    assert node_sizes.max() / node_sizes.mean() == pytest.approx(ratio, rel=0.05)


@pytest.mark.parametrize("name", CASES)
def test_model_file_matches_the_truth_and_the_columns(name):
    spec = CASES[name]
    model = parse_model(spec.model_text)
    _, diaries = generate_node(spec, seed=1, node_index=0)
    assert list(model.parameter_names) == list(spec.truth)
    assert set(model.column_names) <= set(diaries.columns)
    for index, alternative in enumerate(spec.model.alternatives):
        if alternative.availability_column:
            is_chosen = diaries.columns["choice"] == index
            assert diaries.columns[alternative.availability_column][is_chosen].all()


def test_trip_count_overrides():
    _, trip_counts = draw_layout(CASES["extreme_diaries"], seed=2)
    assert ((trip_counts == 0).sum(), (trip_counts == 5000).sum()) == (1000, 20)


@pytest.mark.parametrize("name", ["town", "city"])
def test_consent_mix(name):
    spec = PRESETS[name]
    rows = [row for index in range(spec.node_count) for row in generate_residents(spec, 3, index)]
    assert len({row.resident_id for row in rows}) == spec.resident_count
    assert np.mean([DEMO_PURPOSE in row.purposes for row in rows]) == pytest.approx(0.96, abs=0.01)
    allowances, counts = np.unique([row.epsilon_allowance for row in rows], return_counts=True)
    cost = convert_epsilon_to_rho_units(spec.epsilon, DEFAULT_DELTA)
    fit_counts = [
        convert_epsilon_to_rho_units(value, DEFAULT_DELTA) // cost for value in allowances
    ]
    assert fit_counts[0] == 0
    assert counts[0] / len(rows) == pytest.approx(0.01, abs=0.003)
    assert all(5 <= fit_count <= 10 for fit_count in fit_counts[1:])


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_files_hold_the_generated_population(tmp_path, file_format):
    write_population(SMALL_SPEC, 4, tmp_path, file_format=file_format)
    residents, expected = generate_population(SMALL_SPEC, 4)
    resident_ids, diaries = read_diaries(sorted((tmp_path / "diaries").iterdir()))
    assert read_residents(tmp_path / "residents.csv") == residents
    assert resident_ids == [resident.resident_id for resident in residents]
    assert np.array_equal(diaries.offsets, expected.offsets)
    for name in expected.columns.keys() - {"choice"}:
        assert np.array_equal(diaries.columns[name], expected.columns[name])
    actual_choices, expected_choices = (
        np.take(part.labels["choice"], part.columns["choice"].astype(int))
        for part in (diaries, expected)
    )
    assert np.array_equal(actual_choices, expected_choices)


def test_node_files_do_not_depend_on_range_or_processes(tmp_path, monkeypatch):
    write_population(SMALL_SPEC, 4, tmp_path / "all")
    write_population(SMALL_SPEC, 5, tmp_path / "other")
    monkeypatch.setattr(synth, "_MIN_TRIPS_PER_PROCESS", 1)
    write_population(SMALL_SPEC, 4, tmp_path / "part", range(2, 4), process_count=2)
    part, whole, other = (
        (tmp_path / name / "diaries" / "node-0003.parquet").read_bytes()
        for name in ("part", "all", "other")
    )
    assert part == whole != other
    nodes = {row.node for row in read_residents(tmp_path / "part" / "residents.csv")}
    assert nodes == {"node-0002", "node-0003"}


def test_populations_are_not_mixed(tmp_path):
    write_population(SMALL_SPEC, 4, tmp_path)
    with pytest.raises(SynthError, match="belongs to another population"):
        write_population(SMALL_SPEC, 5, tmp_path, range(2))
    with pytest.raises(SynthError, match="within 0:6"):
        write_population(SMALL_SPEC, 4, tmp_path, range(5, 7))
    assert len(read_residents(tmp_path / "residents.csv")) == 200


def test_synth_command(tmp_path):
    arguments = ["--preset", "town", "--output", str(tmp_path), "--nodes", "3:4", "--json"]
    result = CliRunner().invoke(synth_command, arguments, catch_exceptions=False)
    _, diaries = generate_node(PRESETS["town"], seed=0, node_index=3)
    assert json.loads(result.stdout)["trip_count"] == diaries.trip_count
    assert json.loads((tmp_path / "truth.json").read_text()) == PRESETS["town"].truth
