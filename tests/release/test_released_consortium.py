"""Opens a consortium that each release wrote (see create_fixture.py), and keeps using it."""

import fcntl
import json
import tarfile
import tempfile
from pathlib import Path

import pytest

from choiceledger.node.store.diary_store import DiaryStore
from choiceledger.node.store.erasure import erase_in_place
from choiceledger.node.store.exports import inspect_store
from choiceledger.node.store.store_file import descends_from
from choiceledger.simulation.local.workspace import open_workspace
from tests.cluster.harness import RunningCluster, run_command
from tests.cluster.population import PURPOSE
from tests.release.create_fixture import LINKED_DIARY

# Of 541 residents, r1 has too little allowance left, r2 another purpose, r3 an erased diary, and r4
# has revoked.
COHORT_SIZE = 537


def select_fields(actual, expected):
    """Return actual without the fields that were added after the release."""
    if isinstance(expected, dict):
        return {key: select_fields(actual[key], value) for key, value in expected.items()}
    if isinstance(expected, list):
        return [select_fields(*pair) for pair in zip(actual, expected, strict=True)]
    return pytest.approx(actual, rel=1e-9) if isinstance(expected, float) else actual


def assert_includes(actual, expected):
    assert select_fields(actual, expected) == expected


@pytest.fixture(params=["9910925", "564bd18", "840798c", "4f6402e"])
def release(request):
    return request.param


@pytest.fixture
def expected(release, tmp_path, monkeypatch):
    """Unpack the consortium into the working directory, and return the release's reports."""
    with tarfile.open(Path(__file__).with_name(f"consortium-{release}.tar.xz")) as archive:
        # Python has extraction filters only from 3.11.4 on.
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("CHOICELEDGER_CONFIG", "cluster/client.toml")
    return json.loads(Path("expected.json").read_text())


@pytest.fixture
def cluster(expected, tmp_path):
    # The ledger fixes the ports, so copies of the consortium take turns.
    lock_path = Path(tempfile.gettempdir()) / "choiceledger-released-consortium.lock"
    with lock_path.open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        with open_workspace() as workspace:
            yield RunningCluster(
                tmp_path / "cluster", tmp_path / "population", workspace.environment
            )


def read_json_lines(*arguments):
    result = run_command(*arguments, "--json")
    assert result.stdout, result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


def test_export_receipts_and_store_read_as_in_the_release(expected):
    assert_includes(read_json_lines("audit", "verify", "ledger.export"), [expected["audit"]])
    options = ("--job", "fit", "--resident", "r1")
    assert_includes(
        read_json_lines("audit", "queries", "ledger.export", *options), expected["queries"]
    )
    for name, statement in expected["receipts"].items():
        assert_includes(read_json_lines("consent", "verify", f"receipts/{name}"), [statement])
    node_directory = "cluster/data/node-0"
    assert_includes(read_json_lines("node", "status", node_directory), [expected["store"]])
    assert_includes(read_json_lines("node", "export", node_directory, "r0"), [expected["diary"]])


def test_repeated_import_into_a_released_store_adds_no_trip(expected):
    directory = Path("cluster/data/node-0")
    before = DiaryStore(directory).load_snapshot()
    Path("diary.csv").write_text(LINKED_DIARY)
    # The release recorded no files, and undated rows may be another week's.
    content = DiaryStore(directory).path.read_bytes()
    result = run_command("node", "import", directory, "diary.csv")
    assert result.returncode and "the row equals an earlier trip" in result.stderr
    assert DiaryStore(directory).path.read_bytes() == content
    for options in (["--merge"], []):
        [summary] = read_json_lines("node", "import", directory, "diary.csv", *options)
        assert (summary["trip_count"], summary["new_trip_count"]) == (before.diaries.trip_count, 0)
    erase_in_place(DiaryStore(directory), 2)
    assert descends_from(DiaryStore(directory).load_snapshot().lineage, before.import_counter)
    assert_includes(read_json_lines("node", "export", directory, "r0"), [expected["diary"]])


def test_released_store_is_the_default_batch(expected):
    directory, trip_count = Path("cluster/data/node-0"), expected["store"]["trip_count"]
    Path("diary.csv").write_text(LINKED_DIARY)
    for _ in range(2):
        [summary] = read_json_lines("node", "import", directory, "diary.csv", "--batch", "week")
        assert summary["batches"] == {"default": trip_count, "week": LINKED_DIARY.count("linked")}
    read_json_lines("node", "remove-batch", directory, "week")
    [status] = read_json_lines("node", "status", directory)
    assert status["batches"] == {"default": trip_count}
    assert status["columns"] == expected["store"]["columns"]
    assert_includes(read_json_lines("node", "export", directory, "r0"), [expected["diary"]])


def test_released_store_can_be_erased_in_place(expected):
    store = DiaryStore(Path("cluster/data/node-0"))
    trip_count = erase_in_place(store, 2)
    assert (
        inspect_store(store.load_snapshot()).trip_count
        == expected["store"]["trip_count"] - trip_count
        < expected["store"]["trip_count"]
    )


def test_jobs_and_residents_read_as_in_the_release(cluster, expected):
    for job_id, job in expected["jobs"].items():
        assert_includes(read_json_lines("job", "show", job_id), [job])
    # The release's planners are gone, so the upgrade ends the job that was still active.
    assert cluster.wait_for_job("paused", lambda job: job["state"] == "failed")["step"] == 0
    for resident_id, record in expected["residents"].items():
        for key in ("commit_index", "entry_hash", "time_ms"):
            del record[key]
        for study in record["studies"] + record["refusals"]:
            study["state"] = study["state"].replace("paused", "failed")
        record["reserved_fraction"] = 0.0
        assert_includes(cluster.get_consent(resident_id), record)


def test_repeated_submission_returns_the_job_of_the_release(cluster, expected):
    def submit_job(job_id, *arguments):
        budget = "--purpose", PURPOSE, "--epsilon", 20
        return cluster.run_command(*arguments, *budget, "--job-id", job_id, "--json")

    commands = {
        "fit": ("fit", "population/model.toml"),
        "mixed": ("fit", "population/mixed.toml", "--start-from", "fit"),
        "predict": ("predict", "fit", "--set", "cost_transit = 0.8 * cost_transit"),
        "elasticities": ("elasticities", "fit", "cost_transit"),
        "compare": ("compare", "fit", "mixed"),
        "tabulate": ("tabulate", "count", "share choice", "mean time_drive(0, 2)"),
        "screen": ("screen", "fit", "--term", "b_far = transit: time_drive > 2"),
        "validate": ("validate", "fit"),
    }
    for job_id in commands.keys() & expected["jobs"].keys():
        result = submit_job(job_id, *commands[job_id])
        assert result.stdout, (job_id, result.stderr)
        assert_includes(json.loads(result.stdout), expected["jobs"][job_id])
    for job_id, *arguments in [("fit", *commands["mixed"]), ("compare", "compare", "mixed", "fit")]:
        assert "belongs to a different job" in submit_job(job_id, *arguments).stderr


def test_links_and_finished_fits_stay_usable(cluster, expected, release):
    cluster.run_json("consent", "revoke", "--link", expected["link"])
    budget = ("--purpose", PURPOSE, "--epsilon", 20)
    fit = cluster.run_json("fit", cluster.model_path, "--start-from", "fit", *budget)
    assert (fit["converged"], fit["cohort_size"]) == (True, COHORT_SIZE - 1)
    has_warning = any("no data dictionary" in warning for warning in fit["warnings"])
    assert has_warning == (release == "9910925")
    for name, released in expected["jobs"]["fit"]["parameters"].items():
        tolerance = 5 * released["standard_error"]
        assert abs(fit["parameters"][name]["estimate"] - released["estimate"]) < tolerance
    share = cluster.run_json("predict", "mixed", *budget)["statistics"]["share.drive"]
    released_share = expected["jobs"]["predict"]["statistics"]["share.drive"]
    assert share["value"] == pytest.approx(released_share["value"], abs=0.03)

    audit = cluster.run_json("audit", "verify", cluster.export_ledger())
    ended_jobs = [job for job in expected["audit"]["jobs"] if job["state"] != "paused"]
    assert_includes(audit["jobs"][: len(ended_jobs)], ended_jobs)
