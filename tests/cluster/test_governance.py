"""Quotas, shared jobs and suspended nodes on a running cluster."""

import json

import pytest

from choiceledger.client.client import Client
from choiceledger.client.errors import ApiError
from choiceledger.simulation.cluster import INSTITUTION
from tests.cluster.harness import get_error_line, run_command
from tests.cluster.population import PURPOSE, write_small_population

RESIDENT_COUNT = 1500


@pytest.fixture(scope="module")
def cluster(start_shared_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    population = write_small_population(directory, resident_count=RESIDENT_COUNT, node_count=5)
    return start_shared_cluster(population=population)


@pytest.fixture(scope="module")
def rail_config(cluster):
    authority, directory = (cluster.directory / name for name in ("consortium", "rail"))
    options = ["--institution", "Rail Lab", "--output", directory]
    cluster.run_json("consortium", "issue", authority, "researcher", "rail", *options)
    return directory / "client.toml"


def test_shared_fit_is_applied_within_the_recipients_quota(cluster, rail_config):
    job_id = cluster.wait_for_result(cluster.submit_job(epsilon=50, iteration_count=None))["job_id"]
    with Client(rail_config, progress=False) as rail:
        with pytest.raises(ApiError, match="unknown job"):
            rail.get_job(job_id)
        result = cluster.run_json("job", "share", job_id, "--with", "Rail Lab")
        assert result["shared_with"] == ["rail lab"]
        assert rail.get_job(job_id).parameters == cluster.client.get_job(job_id).parameters
        assert [(job.job_id, job.shared_by) for job in rail.list_jobs()] == [(job_id, "researcher")]
        for forbidden in (rail.cancel, lambda job: rail.share_job(job, "third")):
            with pytest.raises(ApiError, match="unknown job"):
                forbidden(job_id)

        result = cluster.run_command("consortium", "quota", "rail lab", "--epsilon", 6)
        assert "has no job yet" in result.stderr
        rail.predict(job_id, purpose=PURPOSE, epsilon=5)
        with pytest.raises(ApiError, match="exceed the quota of institution 'Rail Lab'"):
            rail.predict(job_id, purpose=PURPOSE, epsilon=5)
        [usage] = json.loads(run_command("status", "--json", "--config", rail_config).stdout)[
            "institutions"
        ]
        assert (usage["epsilon_quota"], usage["job_count"]) == (6, 1)
        assert usage["epsilon_spent"] == pytest.approx(5, rel=1e-3)
        text = cluster.run_command("status").stdout
        assert "rail lab" in text and INSTITUTION in text
        cluster.run_json("consortium", "quota", "Rail Lab", "--remove")
        rail.predict(job_id, purpose=PURPOSE, epsilon=5)
    report = cluster.run_json("audit", "verify", cluster.export_ledger())
    assert report["effective_entry_counts"]["QuotaSet"] == 2


def test_suspended_node_is_left_out_until_it_is_restored(cluster):
    node = cluster.get_consent("r1")["node"]
    assert "unknown node" in get_error_line(cluster.run_command("consortium", "suspend", "x"))
    [suspended] = cluster.run_json("consortium", "suspend", node)["suspended_nodes"]
    assert cluster.run_json("status")["suspended_nodes"] == [suspended]
    job = cluster.fit_model(iteration_count=12)
    assert job["cohort_size"] == RESIDENT_COUNT - suspended["resident_count"] < RESIDENT_COUNT
    assert any("suspended" in warning for warning in job["warnings"])
    assert cluster.run_json("consortium", "restore", node)["suspended_nodes"] == []
    assert cluster.fit_model(iteration_count=12)["cohort_size"] == RESIDENT_COUNT


def test_replaced_link_and_yearly_increase_through_the_commands_and_the_audit(cluster, tmp_path):
    before = cluster.get_consent("r5")
    revocation_index = cluster.run_json("consent", "revoke", "r5")["commit_index"]
    directory = cluster.layout.get_data_directory(before["node"])
    result = cluster.run_command("node", "replace-link", directory, "absent")
    assert "has not enrolled a resident 'absent'" in get_error_line(result)
    link = cluster.run_json("node", "replace-link", directory, "r5")["link"]
    for action in ("show", "revoke"):
        assert "replaced this link" in get_error_line(cluster.run_command("consent", action, "r5"))
    record = cluster.run_json("consent", "show", link)
    assert record["is_revoked"] and record["link_replacements"][0]["was_revoked"]
    assert (record["rule"], record["epsilon_spent"]) == (before["rule"], before["epsilon_spent"])

    grant = cluster.run_json("consent", "grant", link, "--yearly-epsilon", 0.5)
    assert "one study of epsilon 0.5" in cluster.run_command("consent", "show", link).stdout
    receipt_paths = tmp_path / "revocation.json", tmp_path / "record.json"
    options = "--index", revocation_index, "--receipt", receipt_paths[0]
    cluster.run_json("consent", "receipt", link, *options)
    cluster.run_json("consent", "show", link, "--receipt", receipt_paths[1])
    rule = cluster.run_json("consent", "grant", link, "--yearly-epsilon", 0)["request"]["rule"]
    assert rule == before["rule"]
    export_path = cluster.export_ledger()
    for path in receipt_paths:
        cluster.run_json("consent", "verify", path, "--export", export_path)
    report = cluster.run_command("audit", "verify", export_path).stdout
    assert f"withdrawn consent was renewed at entry {grant['commit_index']}" in report
