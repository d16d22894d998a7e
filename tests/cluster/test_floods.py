"""Revocations must succeed while an operator is saturated with other requests."""

import asyncio
import functools
import sys
from collections import Counter

import aiohttp
import pytest

from choiceledger.importer.operations import import_diaries
from choiceledger.node.store.residents import ResidentRow
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.transport.credentials import Credentials
from tests.cluster import handshake_flood
from tests.cluster.actions import sign_revocation
from tests.cluster.harness import TIMEOUT_SECONDS, wait_until
from tests.cluster.population import PURPOSE, RESIDENT_COUNT

READER_COUNT = 128
NEW_RESIDENT_COUNT = 40_000
MIN_REVOCATION_COUNT = 50
BURST_READ_COUNT = 600


async def run_during_read_flood(cluster, url, function):
    """Return how often each HTTP status was received while function ran."""
    credentials = Credentials.load(cluster.layout.get_credentials_directory("researcher"))
    connector = aiohttp.TCPConnector(ssl=credentials.create_client_context(), limit=0)
    status_counts = Counter()
    async with asyncio.timeout(TIMEOUT_SECONDS), aiohttp.ClientSession(connector=connector) as http:
        work = asyncio.create_task(asyncio.to_thread(function))

        async def read_repeatedly():
            while not work.done():
                async with http.get(url) as response:
                    await response.read()
                    status_counts[response.status] += 1

        await asyncio.gather(work, *(read_repeatedly() for _ in range(READER_COUNT)))
    return status_counts


def test_floods_of_reads_and_enrolments_do_not_fail_revocations(start_cluster):
    cluster = start_cluster()
    job_id = cluster.fit_model()["job_id"]
    leader_address = cluster.layout.processes[cluster.wait_for_leader()].address
    rows = [ResidentRow(f"new{index}", (PURPOSE,), 1.0) for index in range(NEW_RESIDENT_COUNT)]
    derive_seed = functools.partial(derive_resident_seed, cluster.layout.resident_secret)
    commit_indices = []

    def revoke_and_check_enrolment():
        resident = cluster.connect_resident(f"r{len(commit_indices) % RESIDENT_COUNT}")
        commit_indices.append(resident.revoke_consent().commit_index)  # Raises unless confirmed.
        if len(commit_indices) % MIN_REVOCATION_COUNT:
            return False
        return cluster.connect_resident(rows[-1].resident_id).revoke_consent().is_enrolled

    import_diaries(cluster.layout.get_data_directory("node-0"), [], rows, derive_seed=derive_seed)
    status_counts = asyncio.run(
        run_during_read_flood(
            cluster,
            f"https://{leader_address}/v1/jobs/{job_id}",
            lambda: wait_until(revoke_and_check_enrolment),
        )
    )
    assert status_counts[200] >= READER_COUNT
    assert commit_indices == sorted(set(commit_indices))


def test_burst_from_one_address_gets_no_connection_error(shared_cluster):
    """Every request opens its own connection to one operator, and none is repeated."""
    layout = shared_cluster.layout
    url = f"https://{layout.processes[shared_cluster.wait_for_leader()].address}/v1"
    context = Credentials.load(
        layout.get_credentials_directory("researcher")
    ).create_client_context()
    requests = [("GET", "jobs/unknown", None)] * BURST_READ_COUNT + [
        ("POST", "resident/revoke", sign_revocation(shared_cluster, f"r{index}"))
        for index in range(10)
    ]

    async def send_request(http, method, path, document):
        async with http.request(method, f"{url}/{path}", json=document) as response:
            return response.status

    async def send_burst():
        connector = aiohttp.TCPConnector(ssl=context, limit=0, force_close=True)
        async with (
            asyncio.timeout(TIMEOUT_SECONDS),
            aiohttp.ClientSession(connector=connector) as http,
        ):
            return await asyncio.gather(*(send_request(http, *request) for request in requests))

    assert Counter(asyncio.run(send_burst())) == {404: BURST_READ_COUNT, 200: 10}


@pytest.mark.skipif(sys.platform != "linux", reason="needs several loopback addresses")
@pytest.mark.parametrize("port_kind", ["http", "peer"])
def test_flood_of_handshakes_does_not_fail_revocations(shared_cluster, port_kind):
    ports = handshake_flood.list_operator_ports(shared_cluster, [port_kind])
    hello = handshake_flood.create_client_hello()
    with handshake_flood.flood_ports(ports, [handshake_flood.OTHER_HOST], 2000, hello):
        for resident_index in range(10):  # Each raises unless it is confirmed.
            handshake_flood.revoke_on_new_connection(shared_cluster, resident_index)
