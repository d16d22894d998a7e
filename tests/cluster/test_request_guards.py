"""No caller's requests end an HTTP process, or use up the limits of another caller."""

import asyncio
import contextlib
import json
import socket
import ssl
import sys
import time
from collections import Counter
from http.client import HTTPResponse

import aiohttp
import pytest

from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.client.errors import UnavailableError
from choiceledger.client.resident import ResidentClient
from choiceledger.ledger.entries import Rule
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.transport.addresses import parse_address
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.handshake_scheduler import HANDSHAKE_TIMEOUT_SECONDS
from tests.cluster.actions import sign_revocation
from tests.cluster.harness import TIMEOUT_SECONDS

needs_addresses = pytest.mark.skipif(sys.platform != "linux", reason="needs 127.0.0.2")


def get_address(cluster):
    return cluster.layout.processes["operator-0"].address


def create_context(cluster, holder="researcher"):
    return Credentials.load(
        cluster.layout.get_credentials_directory(holder)
    ).create_client_context()


def send_bytes(cluster, head):
    """Return the status and the body of the response to a request without a body."""
    host, port = parse_address(get_address(cluster))
    with (
        socket.create_connection((host, port), timeout=30) as connection,
        create_context(cluster).wrap_socket(connection, server_hostname=host) as stream,
    ):
        stream.sendall(head + b"\r\nHost: a\r\nConnection: close\r\n\r\n")
        response = stream.makefile("rb").read()
    return int(response.split()[1]), response.partition(b"\r\n\r\n")[2]


@pytest.mark.parametrize(
    "head",
    [
        b"GET https://xn--a.invalid/readyz HTTP/1.1",
        b"GET https://a:99999/readyz HTTP/1.1",
        b"GET /resident HTTP/1.1\r\nCookie: user=jane; " + b"x" * 40_000,
        b"GET /resident HTTP/1.1\r\nCookie user=jane",
    ],
    ids=["invalid-host", "invalid-port", "oversized-header", "malformed-header"],
)
def test_malformed_request_gets_the_error_document_and_is_not_logged(shared_cluster, head):
    status, body = send_bytes(shared_cluster, head)
    assert (status, json.loads(body)["error"]["code"]) == (400, "bad_request")
    log = shared_cluster.read_log("operator-0")
    assert "jane" not in log and "request from" not in log


def test_cookies_of_the_parent_domain_do_not_block_the_page(shared_cluster):
    head = b"GET /resident HTTP/1.1\r\nCookie: " + b"x" * 20_000
    assert send_bytes(shared_cluster, head)[0] == 200


def test_unfinished_headers_are_not_held_beyond_a_bound(shared_cluster):
    host, port = parse_address(get_address(shared_cluster))
    with (
        socket.create_connection((host, port), timeout=30) as connection,
        create_context(shared_cluster).wrap_socket(connection, server_hostname=host) as stream,
    ):
        for _ in range(3):  # Neither earlier requests nor their bodies count.
            head = b"POST /v1/plan HTTP/1.1\r\nHost: a\r\nContent-Length: 400000\r\nCookie: "
            stream.sendall(head + b"x" * 30_000 + b"\r\n\r\n" + b" " * 400_000)
            response = HTTPResponse(stream)
            response.begin()
            assert "valid HTTP" not in json.load(response)["error"]["message"]
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            stream.sendall(b"GET / HTTP/1.1\r\n" + (b"A: " + b"x" * 30_000 + b"\r\n") * 20)
            assert stream.recv(1) == b""


def test_grants_of_one_resident_are_bounded_and_a_revocation_still_commits(shared_cluster):
    seed = derive_resident_seed(shared_cluster.layout.resident_secret, "r9")
    config = load_config(shared_cluster.config_path)
    rule = Rule(tuple(str(index).ljust(190, "x") for index in range(58)), 3.5)
    with Connection.from_config(config, None, "operator-0") as connection:
        resident = ResidentClient(seed, connection)
        version = resident.get_record().version
        with pytest.raises(UnavailableError, match="too many changes"):
            for count in range(400):
                resident.grant_consent(rule, version + count)
        assert resident.revoke_consent().is_enrolled


def test_client_on_a_busy_machine_may_finish_its_handshake_late(shared_cluster):
    host, port = parse_address(get_address(shared_cluster))
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = create_context(shared_cluster).wrap_bio(incoming, outgoing, server_hostname=host)
    with socket.create_connection((host, port), timeout=30) as connection:

        def call_until_complete(function):
            while True:
                with contextlib.suppress(ssl.SSLWantReadError):
                    return function()
                connection.sendall(outgoing.read())
                content = connection.recv(65536)
                assert content, "the operator closed the connection"
                incoming.write(content)

        call_until_complete(client.do_handshake)
        time.sleep(HANDSHAKE_TIMEOUT_SECONDS + 2)
        client.write(b"GET /v1/jobs/unknown HTTP/1.1\r\nHost: a\r\n\r\n")
        assert call_until_complete(client.read).startswith(b"HTTP/1.1 404")


def count_statuses_during_flood(cluster, flood_request, requests, flood_host=None):
    """Return the statuses of requests, and of the flood. A request is (holder, path, document)."""

    async def post_request(http, request):
        holder, path, document = request
        url, context = f"https://{get_address(cluster)}{path}", contexts[holder]
        async with http.post(url, json=document, ssl=context) as response:
            await response.read()
            return response.status

    async def run_requests():
        connector = aiohttp.TCPConnector(limit=0, local_addr=flood_host and (flood_host, 0))
        flood_statuses, statuses = Counter(), []
        async with (
            asyncio.timeout(TIMEOUT_SECONDS),
            aiohttp.ClientSession(connector=connector) as flood_http,
            aiohttp.ClientSession() as http,
        ):

            async def repeat_request():
                while len(statuses) < len(requests):
                    flood_statuses[await post_request(flood_http, flood_request)] += 1

            async def send_requests():
                while flood_statuses.total() < 500:
                    await asyncio.sleep(0.1)
                for request in requests:
                    statuses.append(await post_request(http, request))

            await asyncio.gather(send_requests(), *(repeat_request() for _ in range(100)))
        return statuses, flood_statuses

    holders = {request[0] for request in (flood_request, *requests)}
    contexts = {holder: create_context(cluster, holder) for holder in holders}
    return asyncio.run(run_requests())


def test_replayed_revocation_appends_nothing_and_does_not_block_its_signer(shared_cluster):
    def create_request():
        return "auditor", "/v1/resident/revoke", sign_revocation(shared_cluster, "r7")

    def read_commit_index():
        return shared_cluster.get_consent("r7")["commit_index"]

    replayed, first_index = create_request(), read_commit_index()
    statuses, _ = count_statuses_during_flood(
        shared_cluster, replayed, [create_request() for _ in range(8)]
    )
    assert statuses == [200] * 8
    # Only copies that arrive before the first has committed can reach the log.
    assert read_commit_index() - first_index < 150


@pytest.mark.parametrize("is_revoked", [False, True])
def test_one_researcher_does_not_use_up_the_limit_of_another(shared_cluster, is_revoked):
    name, layout = f"other-{is_revoked}".lower(), shared_cluster.layout
    shared_cluster.run_json(
        *("consortium", "issue", shared_cluster.directory / "consortium", "researcher", name),
        *("--institution", "other", "--output", layout.get_credentials_directory(name)),
    )
    if is_revoked:
        shared_cluster.run_json("consortium", "revoke", name)
    statuses, flood_statuses = count_statuses_during_flood(
        shared_cluster, (name, "/v1/plan", {}), [("researcher", "/v1/plan", {})] * 5
    )
    assert statuses == [400] * 5
    assert flood_statuses.keys() == ({403} if is_revoked else {400, 429})
