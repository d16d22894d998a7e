"""The data dictionary on a running cluster, as its administrator, hosts and researchers use it."""

import pytest

from choiceledger.client.errors import ApiError
from choiceledger.ledger import entries
from choiceledger.ledger.audit.verifier import Replay
from tests.cluster.harness import get_error_line, wait_until
from tests.dictionary.samples import MODEL_TEXT, TRUE_VALUES, generate_trips

RESIDENT_COUNT = 1000
NODE_COUNT = 5
JOB_OPTIONS = {"purpose": "planning", "epsilon": 1000}


def write_population(directory, trips):
    """node-4 has no column rain."""
    (directory / "diaries").mkdir(parents=True)
    for index in range(NODE_COUNT):
        rows = trips[trips.resident_id % NODE_COUNT == index]
        rows = rows.drop(columns="rain") if index == 4 else rows
        rows.to_csv(directory / "diaries" / f"node-{index}.csv", index=False)
    rows = "".join(f"{at},node-{at % NODE_COUNT},planning,1e6\n" for at in range(RESIDENT_COUNT))
    (directory / "residents.csv").write_text("resident_id,node,purposes,epsilon_allowance\n" + rows)
    return directory


@pytest.fixture(scope="module")
def trips():
    return generate_trips(range(RESIDENT_COUNT), 10)


@pytest.fixture(scope="module")
def cluster(start_shared_cluster, tmp_path_factory, trips):
    return start_shared_cluster(population=write_population(tmp_path_factory.mktemp("p"), trips))


def assert_recovers_true_values(cluster):
    parameters = cluster.client.wait(
        cluster.client.submit_fit(MODEL_TEXT, **JOB_OPTIONS).job_id
    ).parameters
    for name, expected in TRUE_VALUES.items():
        assert abs(parameters[name].estimate - expected) < 4 * parameters[name].standard_error
    assert parameters["b_time"].standard_error < 0.003


def count_node_statements(cluster):
    with cluster.export_ledger().open("rb") as file:
        return sum(isinstance(entry, entries.NodeSigned) for entry in Replay(file).apply_entries())


def test_availability_applies_without_being_named(cluster):
    assert_recovers_true_values(cluster)


def test_wrong_names_are_refused_before_any_charge(cluster):
    job_count = len(cluster.client.list_jobs())
    for send_model in (cluster.client.plan, cluster.client.submit_fit):
        with pytest.raises(ApiError, match=r"'bike' is not a mode.*cycle"):
            send_model(MODEL_TEXT.replace(".cycle", ".bike"), **JOB_OPTIONS)
        with pytest.raises(ApiError, match="did you mean 'work'"):
            send_model(f"filter = \"purpose == 'wrok'\"{MODEL_TEXT}", **JOB_OPTIONS)
    assert len(cluster.client.list_jobs()) == job_count


def test_columns_and_results_report_nodes_without_a_column(cluster):
    columns = cluster.client.get_columns()
    assert (columns.resident_share["rain"], columns.resident_share["choice"]) == (0.8, 1)
    assert "leisure, work" in cluster.run_command("columns").stdout
    result = cluster.client.fit(f'filter = "rain >= 0"{MODEL_TEXT}', **JOB_OPTIONS)
    assert any("200" in warning and "lacks a column" in warning for warning in result.warnings)


def test_import_enforces_the_published_dictionary(cluster, trips, tmp_path):
    path, mapping_path = tmp_path / "new.csv", tmp_path / "mapping.toml"
    rows = trips[trips.resident_id % NODE_COUNT == 0]
    rows.assign(time_cycle=(rows.time_cycle * 60).round()).to_csv(path, index=False)
    arguments = ["node", "import", cluster.layout.get_data_directory("node-0"), path]
    assert "new.csv, row 2, column time_cycle" in get_error_line(cluster.run_command(*arguments))
    mapping_path.write_text('units.time_cycle = "seconds to minutes"')
    summary = cluster.run_json(*arguments, "--mapping", mapping_path, "--merge")
    assert (summary["new_trip_count"], summary["duplicate_trip_count"]) == (0, len(rows))


def test_narrowed_range_zeroes_trips_and_tells_only_the_host(start_cluster, trips, tmp_path):
    # Left in, these trips would move b_time by about ten standard errors.
    is_wrong = trips.resident_id % (2 * NODE_COUNT) == 0
    trips = trips.assign(time_cycle=trips.time_cycle.mask(is_wrong, 150))
    cluster = start_cluster(population=write_population(tmp_path / "population", trips))
    statement_count, shares = (
        count_node_statements(cluster),
        cluster.client.get_columns().resident_share,
    )

    path = tmp_path / "dictionary.toml"
    script = r"/columns.time_cycle/,/^$/{s/^maximum.*/maximum = 50/;/^median_range/,/]/d}"
    (tmp_path / "narrow.sed").write_text(script)
    cluster.environment["VISUAL"] = f"sed -i -f {tmp_path / 'narrow.sed'}"
    cluster.run_json("dictionary", "edit", path)
    for _ in range(2):
        assert cluster.run_json("dictionary", "publish", path) == {"version": 2}

    assert_recovers_true_values(cluster)
    [job] = cluster.run_json("job", "list")["jobs"]
    assert cluster.run_json("job", "show", job["job_id"])["cohort_size"] == RESIDENT_COUNT
    assert cluster.client.get_columns().resident_share.equals(shares)
    assert count_node_statements(cluster) == statement_count

    # A running node would receive the dictionary within two minutes.
    cluster.kill_processes("node-0")
    cluster.start_processes("node-0")
    expected = "time_cycle is outside its permitted values (0 to 50) in 1,000 of 2,000 trips"
    wait_until(lambda: expected in cluster.read_log("node-0"))
    directory = cluster.layout.get_data_directory("node-0")
    wait_until(lambda: expected in cluster.run_command("node", "status", directory).stdout)


def test_new_consortium_needs_a_dictionary_before_its_first_job(start_cluster, trips, tmp_path):
    population = write_population(tmp_path / "population", trips)
    for path in (population / "diaries").iterdir():
        path.write_text("")
    cluster = start_cluster(population=population, operator_count=1)
    with pytest.raises(ApiError, match="dictionary publish"):
        cluster.client.submit_fit(MODEL_TEXT, **JOB_OPTIONS)
    pilot_path, path = tmp_path / "pilot.csv", tmp_path / "dictionary.toml"
    trips.to_csv(pilot_path, index=False)
    draft = ["dictionary", "draft", pilot_path, "--output", path]
    assert cluster.run_json(*draft)["mode_count"] == 3
    assert "already exists" in get_error_line(cluster.run_command(*draft))
    cluster.run_json("dictionary", "publish", path)
    assert cluster.run_command("dictionary", "show").stdout == "# Version 1\n" + path.read_text()
