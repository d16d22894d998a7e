"""A change of leader while a fit has several queries in flight."""

import sys

from choiceledger.ledger import entries
from choiceledger.ledger.audit.verifier import Replay
from tests.cluster.actions import assert_steps_are_kept, replace_node
from tests.cluster.harness import wait_until


def count_open_queries(cluster, job_id):
    with cluster.export_ledger().open("rb") as file:
        replay = Replay(file)
        assert not any(isinstance(each, entries.QueryVoided) for each in replay.apply_entries())
    return len(replay.state.jobs.get_job(job_id).unsealed_queries)


def test_leader_kill_with_queries_in_flight_loses_no_step_and_no_revocation(
    start_cluster, tmp_path
):
    cluster = start_cluster()
    flag_path, directory = tmp_path / "is-slow", cluster.layout.get_data_directory("node-0")
    command = [sys.executable, "-m", "tests.cluster.delayed_node", directory, flag_path]
    replace_node(cluster, "node-0", command, cluster.environment)
    job_id = cluster.submit_job(iteration_count=400)
    cluster.wait_for_step(job_id, 30)

    def stall_with_open_queries():
        flag_path.touch()
        if count_open_queries(cluster, job_id) > 1:
            return True
        # The last query of an estimation round has none behind it.
        step = cluster.client.get_job(job_id).step
        flag_path.unlink()
        cluster.wait_for_step(job_id, step + 3)
        return False

    wait_until(stall_with_open_queries)
    revocation_index = cluster.run_json("consent", "revoke", "r0")["commit_index"]
    committed_steps = cluster.client.get_steps(job_id)
    cluster.kill_processes(cluster.wait_for_leader())
    flag_path.unlink()

    job = cluster.wait_for_result(job_id)
    assert (job["step"], job["converged"]) == (400, True)
    assert job["epsilon_spent"] <= job["epsilon"]
    assert_steps_are_kept(cluster, job_id, committed_steps)
    queries = cluster.list_queries(job_id, "r0")
    later_queries = [each for each in queries if each["opened_index"] > revocation_index]
    assert queries[0]["included"]
    assert {each["included"] for each in later_queries} == {False}
