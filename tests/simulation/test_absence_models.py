import os
from dataclasses import replace

import numpy as np
import pytest

from choiceledger.consensus.entries import Member
from choiceledger.errors import ChoiceLedgerError
from choiceledger.simulation.cluster import Workload, create_cluster
from choiceledger.simulation.population_files import import_nodes, read_population
from choiceledger.simulation.presence import PresenceModel
from choiceledger.simulation.synthetic import absence_files
from choiceledger.simulation.synthetic.absence import AbsenceSpec, draw_deviations, draw_node_traits
from choiceledger.simulation.synthetic.populations import (
    PRESETS,
    generate_population,
    resize_population,
)
from choiceledger.simulation.synthetic.synth import write_population

ABSENCE = AbsenceSpec(0.08, 0.1, 0.1)


def test_nodes_differ_while_the_constant_keeps_its_moments():
    deviations = np.array([draw_deviations(ABSENCE, 0, 1000, index, 200) for index in range(1000)])
    is_unreliable = draw_node_traits(ABSENCE, 0, 1000).frozen_probabilities == 0.3
    means = deviations.mean(axis=1)
    assert (deviations.mean(), deviations.std()) == pytest.approx((0, 1), abs=0.03)
    assert means[is_unreliable].mean() - means[~is_unreliable].mean() == pytest.approx(1, abs=0.1)
    assert means[~is_unreliable].var() == pytest.approx(0.1, abs=0.02)


def test_written_population_has_transit_users_offline_more_often(tmp_path):
    spec = replace(resize_population(PRESETS["town"], 3000, 30), absence=ABSENCE)
    write_population(spec, 0, tmp_path)
    nodes, (_, diaries) = read_population(tmp_path), generate_population(spec, 0)
    probabilities = [value for node in nodes for value in node.offline_probabilities.values()]
    is_transit = diaries.columns["choice"] == diaries.labels["choice"].index("transit")
    shares = diaries.sum_by_resident(is_transit) / np.diff(diaries.offsets)
    assert np.mean(probabilities) == pytest.approx(0.08, rel=0.1)
    assert np.corrcoef(probabilities, shares)[0, 1] > 0.3
    names = [node.name for node in nodes]
    assert list(absence_files.read_frozen_probabilities(tmp_path, names).values()) == [0.3] * 3
    assert list(absence_files.read_regions(tmp_path, names).values()).count("centre") == 10


def test_import_syncs_the_files_that_a_restart_reads(tmp_path, monkeypatch):
    spec = replace(resize_population(PRESETS["town"], 300, 3), absence=ABSENCE)
    write_population(spec, 0, directory := tmp_path / "population")
    [node, *_], members = read_population(directory), [Member("operator", "host:1", "host:2")]
    workload = Workload(str(directory), 300)
    cluster = create_cluster(tmp_path / "cluster", workload, members, [], [node.name])
    cluster.restore_credentials(node.name)
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.add(os.fstat(file).st_ino))
    import_nodes(cluster, [node], [node.name])
    for get_path in (cluster.get_import_counter_path, cluster.get_offline_probabilities_path):
        assert get_path(node.name).stat().st_ino in synced_inodes


def test_probabilities_may_be_empty_or_have_decimal_commas(tmp_path):
    (tmp_path / "residents.csv").write_text(
        "Resident_ID;Offline_Probability\na;0,25\nb;\nc;0\nd;NA\n"
    )
    assert absence_files.read_offline_probabilities(tmp_path) == {"a": 0.25, "c": 0}


@pytest.mark.parametrize(
    ("rows", "expected_message"),
    [
        ("north,30", "probability from 0 to 1"),
        ("north,often", "often"),
        ("south,0.3", "'south' has no file"),
        ("north,0.3\nnorth,0.2", "two values"),
    ],
)
def test_invalid_nodes_file_is_refused(tmp_path, rows, expected_message):
    (tmp_path / "nodes.csv").write_text(f"node,frozen_probability\n{rows}\n")
    with pytest.raises(ChoiceLedgerError, match=expected_message):
        absence_files.read_frozen_probabilities(tmp_path, ["North"])


def test_offline_probability_is_imposed_in_episodes_of_90_seconds():
    times = range(0, 6000, 3)
    model = PresenceModel(0, 1, iter(times).__next__, np.repeat([0.05, 0.5, np.nan], 1000))
    is_offline = ~np.array([model.sample_presence(3000) for _ in times]).reshape(-1, 3, 1000)
    assert is_offline.mean(axis=(0, 2)) == pytest.approx([0.05, 0.5, 0], rel=0.05)
    episode_counts = (is_offline[1:] > is_offline[:-1]).sum(axis=(0, 2))
    assert 3 * is_offline.sum(axis=(0, 2))[:2] / episode_counts[:2] == pytest.approx(90, rel=0.05)


def test_simulated_history_is_a_random_run_of_the_model():
    model = PresenceModel(0, 1, offline_probabilities=[0.2] * 1000)
    record = model.simulate_history(list(map(str, range(1000))), 0.3, 86_400)
    fractions = np.array(list(record.offline_counts.values())) / record.present_count
    assert record.absent_count / record.present_count == pytest.approx(3 / 7, rel=0.15)
    assert fractions.mean() == pytest.approx(0.2, abs=0.002)
    assert fractions.std() == pytest.approx((0.2 * 0.8 / (0.7 * 86_400 / 72)) ** 0.5, rel=0.1)
