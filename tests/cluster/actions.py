"""Steps and checks that several tests of a running cluster share."""

import base64
import json
import subprocess
import uuid
from pathlib import Path

from nacl.signing import SigningKey

from choiceledger.simulation.local.cluster_status import wait_until_ready
from choiceledger.simulation.resident_keys import derive_resident_seed
from tests.cluster.harness import TIMEOUT_SECONDS, wait_until

OPERATOR_NAMES = ("operator-0", "operator-1", "operator-2")


def assert_steps_are_kept(cluster, job_id, expected_steps):
    """Check the steps that were read earlier against a verified replay of the ledger."""
    queries = cluster.list_queries(job_id)
    assert [query["step"] for query in queries] == list(range(1, len(queries) + 1))
    assert [
        (query["committed_index"], list(query["parameters"].values()))
        for query in queries[: len(expected_steps)]
    ] == [(step.commit_index, step.parameters) for step in expected_steps]


def sign_revocation(cluster, resident_id):
    key = SigningKey(derive_resident_seed(cluster.layout.resident_secret, resident_id))
    signed = key.sign(json.dumps({"action": "revoke", "request_id": uuid.uuid4().hex}).encode())
    fields = {
        "public_key": bytes(key.verify_key),
        "message": signed.message,
        "signature": signed.signature,
    }
    return {name: base64.b64encode(value).decode() for name, value in fields.items()}


def replace_node(cluster, name, command, environment):
    cluster.kill_processes(name)
    with cluster.layout.get_log_path(name).open("wb") as log:
        process = subprocess.Popen(
            command, env=environment, stderr=log, cwd=Path(__file__).parents[2]
        )
    cluster.layout.get_pid_file(name).record_process(process.pid)
    # The node may have to compile the kernels.
    wait_until(lambda: "is running" in cluster.read_log(name) or process.poll(), 600)
    assert process.poll() is None, cluster.read_log(name)
    wait_until_ready(cluster.layout, print, TIMEOUT_SECONDS)
