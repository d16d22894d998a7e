"""Copies of a write that arrive late, as from a paused operator, on a running cluster."""

import functools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from choiceledger import Client
from choiceledger.api.tasks import FitRequest, TabulationRequest
from choiceledger.client.administration import Administrator
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection, _Failure
from choiceledger.client.errors import ApiError, DivergedError, UnavailableError
from choiceledger.consortium import Consortium
from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.transport.identity import Role
from tests.cluster.population import DICTIONARY_TEXT, MODEL_TEXT, PURPOSE, write_small_population

TABLE = TabulationRequest(("share choice",))
BUDGET = {"purpose": PURPOSE, "epsilon": 20}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    population = write_small_population(directory, resident_count=1800, node_count=3)
    return start_shared_cluster(population=population)


@pytest.fixture
def administrator(cluster):
    with Administrator(load_config(cluster.config_path)) as administrator:
        yield administrator


@pytest.fixture
def delay_next_write(monkeypatch):
    """Hold back the first copy of the next POST. The returned function delivers it."""
    send_request, held, is_finished = Connection._send_request, [], threading.Event()

    def send_or_hold(connection, request, name, address, deadline):
        send = functools.partial(send_request, connection, request, name, address)
        if request.method != "POST" or held != [None]:
            return send(deadline)
        held[0] = send
        is_finished.wait()
        return _Failure(False, True, "held")

    def deliver_copy():
        try:
            assert isinstance(held.pop()(float("inf")), bytes)
        except ApiError as error:
            return error.code

    def arm():
        held.append(None)
        return deliver_copy

    monkeypatch.setattr(Connection, "_send_request", send_or_hold)
    yield arm
    is_finished.set()


def test_rejected_submission_never_starts(cluster, administrator, delay_next_write):
    administrator.change_limits(minimum_charge_rho_units=10**12)
    deliver_copy = delay_next_write()
    with pytest.raises(ApiError) as caught:
        cluster.client.submit_task(TABLE, job_id="rejected", **BUDGET)
    assert caught.value.code == "below_minimum_charge"
    administrator.change_limits(minimum_charge_rho_units=500_000)
    assert deliver_copy() == "stale"
    assert "rejected" not in [job.job_id for job in cluster.client.list_jobs()]


def test_rejected_and_repeated_submissions_stay_out_of_the_log(cluster):
    task = FitRequest(MODEL_TEXT + "# marker of the model\n")
    with pytest.raises(ApiError, match="fewer than 500 residents"):
        cluster.client.submit_task(task, purpose="unlisted", epsilon=1)
    assert b"marker of the model" not in cluster.export_ledger().read_bytes()
    cluster.client.submit_task(task, job_id="_repeated", **BUDGET)
    cluster.client.cancel("_repeated")
    expected_count = cluster.export_ledger().read_bytes().count(b"marker of the model")
    cluster.client.submit_task(task, job_id="_repeated", **BUDGET)
    assert cluster.export_ledger().read_bytes().count(b"marker of the model") == expected_count


def test_submission_can_be_repeated_after_the_dictionary_changes(cluster, tmp_path):
    job = cluster.client.submit_task(TABLE, job_id="before", **BUDGET)
    path = tmp_path / "dictionary.toml"
    path.write_text(DICTIONARY_TEXT.replace("transit = {}", "transit = {}\nwalk = {}"))
    cluster.run_json("dictionary", "publish", path)
    repeated = cluster.client.submit_task(TABLE, job_id="before", **BUDGET)
    path.write_text(DICTIONARY_TEXT)
    cluster.run_json("dictionary", "publish", path)
    assert repeated.submitted_at_ms == job.submitted_at_ms


def test_late_copy_does_not_undo_a_change_of_limits(administrator, delay_next_write):
    original = administrator.get_limits().limits
    deliver_copy = delay_next_write()
    administrator.change_limits(pause_timeout_ms=3600)
    administrator.change_limits(pause_timeout_ms=original.pause_timeout_ms)
    deliver_copy()
    assert administrator.get_limits().limits == original


def test_unconfirmed_change_of_limits_does_not_undo_later_ones(
    cluster, administrator, delay_next_write, monkeypatch
):
    original = administrator.get_limits().limits
    deliver_copy = delay_next_write()
    monkeypatch.setattr("choiceledger.client.administration._RETRY_SECONDS", 0)
    with Administrator(load_config(cluster.config_path), "operator-0") as pinned:
        with pytest.raises(UnavailableError, match="unconfirmed"):
            pinned.change_limits(pause_timeout_ms=3600)
        administrator.change_limits(pause_timeout_ms=3600)
        administrator.change_limits(pause_timeout_ms=original.pause_timeout_ms)
        assert deliver_copy() == "version_conflict"
    assert administrator.get_limits().limits == original


def test_unconfirmed_submission_names_the_identifier_to_repeat_it_with(
    cluster, delay_next_write, monkeypatch
):
    deliver_copy = delay_next_write()
    monkeypatch.setattr("choiceledger.client.jobs._RETRY_SECONDS", 0)
    with Client(cluster.config_path, operator="operator-0") as client:
        with pytest.raises(UnavailableError) as caught:
            client.submit_task(TABLE, **BUDGET)
        deliver_copy()
    job_id = caught.value.job_id
    assert f"safe to repeat only with --job-id {job_id}" in str(caught.value)
    assert cluster.wait_for_result(job_id)["state"] == "finished"


def test_researchers_choose_identifiers_independently(cluster, tmp_path):
    cluster.client.submit_task(TABLE, job_id="base", name="first", **BUDGET)
    consortium = Consortium.load(cluster.directory / "consortium")
    consortium.issue_credentials(Role.RESEARCHER, "second", tmp_path / "second")
    (tmp_path / "client.toml").write_text('researcher = "second"\n')
    with Client(tmp_path / "client.toml", progress=False) as other:
        for _ in range(2):
            assert other.submit_task(TABLE, job_id="base", name="second", **BUDGET).job_id == "base"
        assert other.wait("base").name == "second"
        assert [job.job_id for job in other.list_jobs()] == ["base"]
        with pytest.raises(ApiError, match="job 'base' is not active"):
            other.continue_job("base")
    assert cluster.client.wait("base").name == "first"


def test_two_researchers_may_submit_one_job_id_at_once(cluster, tmp_path):
    consortium = Consortium.load(cluster.directory / "consortium")
    consortium.issue_credentials(Role.RESEARCHER, "third", tmp_path / "third")
    (tmp_path / "client.toml").write_text('researcher = "third"\n')
    budget = BUDGET | {"epsilon": 2}
    with Client(tmp_path / "client.toml", progress=False) as other, ThreadPoolExecutor() as pool:
        clients = {"first": cluster.client, "third": other}
        for job_id in ("race-1", "race-2", "race-3", "race-4"):
            futures = [
                pool.submit(client.submit_task, TABLE, job_id=job_id, name=name, **budget)
                for name, client in clients.items()
            ]
            assert [future.result().name for future in futures] == list(clients)
            assert [client.wait(job_id).name for client in clients.values()] == list(clients)


def test_late_copies_do_not_answer_a_later_outage(cluster, delay_next_write):
    client = cluster.client
    cluster.kill_processes("node-0")
    job_id = cluster.submit_job(iteration_count=10_000)
    cluster.wait_for_job(job_id, lambda job: job["reason"].startswith("outage: 33.3%"))
    deliver_limit = delay_next_write()
    client.set_outage_limits(job_id, outage_limit_percent=30)
    client.set_outage_limits(job_id, outage_limit_percent=10)
    deliver_limit()
    cluster.wait_for_job(job_id, lambda job: job["reason"].startswith("outage"))
    assert "at most 10%" in client.get_job(job_id).reason

    deliver_continue = delay_next_write()
    client.continue_job(job_id)
    cluster.kill_processes("node-1")
    cluster.wait_for_job(job_id, lambda job: job["reason"].startswith("outage: 50.0%"))
    deliver_continue()
    assert client.get_job(job_id).reason.startswith("outage: 50.0%")
    client.cancel(job_id)
    cluster.start_processes("node-0", "node-1")


def test_revocation_on_a_rolled_back_ledger_gives_no_receipt(cluster):
    resident = cluster.connect_resident("r0")
    view = resident.connection.view
    checkpoint, view.checkpoint = view.checkpoint, Checkpoint(10**6, bytes(32), 0)
    with pytest.raises(DivergedError, match="rolled back"):
        resident.revoke_consent()
    view.checkpoint = checkpoint
    assert resident.get_record().is_revoked
