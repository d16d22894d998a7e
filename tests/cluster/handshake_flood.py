"""Floods the ports of a local cluster with TLS handshakes, and times revocations meanwhile.

    python -m tests.cluster.handshake_flood [FLOOD_NAME]...

The command starts its own cluster on the loopback interface, and connects to nothing else.
"""

import asyncio
import contextlib
import json
import multiprocessing
import resource
import socket
import ssl
import statistics
import struct
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import uvloop

from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.client.errors import UnavailableError
from choiceledger.client.resident import ResidentClient
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.transport.addresses import parse_address
from choiceledger.transport.credentials import Credentials
from tests.cluster.harness import RunningCluster, wait_until
from tests.cluster.population import RESIDENT_COUNT, write_small_population

# Linux routes all of 127.0.0.0/8 to the loopback interface. Other clients use CLIENT_HOST.
CLIENT_HOST, OTHER_HOST = "127.0.0.1", "127.0.0.2"
_MEASUREMENT_SECONDS = 10


def create_client_hello() -> bytes:
    """Return the first flight of a handshake. Sending it again costs the client no signature."""
    outgoing = ssl.MemoryBIO()
    client = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), outgoing, False, "localhost")
    with contextlib.suppress(ssl.SSLWantReadError):
        client.do_handshake()
    return outgoing.read()


def list_operator_ports(cluster: RunningCluster, port_kinds: Sequence[str]) -> list[int]:
    """port_kinds holds "http", "peer" or both."""
    members = Credentials.load(cluster.layout.get_credentials_directory("researcher")).operators
    addresses = [getattr(member, f"{kind}_address") for member in members for kind in port_kinds]
    return [parse_address(address)[1] for address in addresses]


def _run_flood(port: int, source_hosts: Sequence[str], count: int, payload: bytes, total) -> None:
    async def connect_repeatedly(source_host: str) -> None:
        loop = asyncio.get_running_loop()
        while True:
            with socket.socket() as connection, contextlib.suppress(OSError):
                connection.setblocking(False)
                # A reset leaves no port in TIME_WAIT.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                connection.bind((source_host, 0))
                await loop.sock_connect(connection, (CLIENT_HOST, port))
                total.value += 1
                await loop.sock_sendall(connection, payload)
                await loop.sock_recv(connection, 1)
            await asyncio.sleep(0)

    async def run_connections() -> None:
        hosts = (source_hosts[index % len(source_hosts)] for index in range(count))
        await asyncio.gather(*map(connect_repeatedly, hosts))

    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    uvloop.run(run_connections())


@contextlib.contextmanager
def flood_ports(
    ports: Sequence[int], source_hosts: Sequence[str], connection_count: int, payload: bytes
) -> Iterator[Sequence]:
    """Keep connection_count connections to each port. Each is replaced at its first reply.

    Yields a shared counter of the connections made to each port.
    """
    context = multiprocessing.get_context("spawn")
    totals = [context.RawValue("q") for _ in ports]
    processes = [
        context.Process(
            target=_run_flood,
            args=(port, source_hosts, connection_count, payload, total),
            daemon=True,
        )
        for port, total in zip(ports, totals, strict=True)
    ]
    try:
        for process in processes:
            process.start()
        wait_until(lambda: all(total.value >= min(connection_count, 1000) for total in totals))
        yield totals
    finally:
        for process in processes:
            if process.pid:
                process.kill()
                process.join()


def revoke_on_new_connection(
    cluster: RunningCluster, resident_index: int, operator_name: str | None = None
) -> None:
    """Revoke as a resident does, with a handshake of the resident's own."""
    seed = derive_resident_seed(cluster.layout.resident_secret, f"r{resident_index}")
    with Connection.from_config(
        load_config(cluster.config_path), None, operator_name
    ) as connection:
        ResidentClient(seed, connection).revoke_consent()


def measure_revocations(
    cluster: RunningCluster, operator_name: str | None = None
) -> dict[str, float]:
    latencies, failure_count = [], 0
    deadline = time.monotonic() + _MEASUREMENT_SECONDS
    while (start_time := time.monotonic()) < deadline:
        try:
            revoke_on_new_connection(cluster, len(latencies) % RESIDENT_COUNT, operator_name)
        except UnavailableError:
            failure_count += 1
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.05)
    return {
        "revocation_count": len(latencies),
        "failure_count": failure_count,
        "median_seconds": round(statistics.median(latencies), 3),
        "max_seconds": round(max(latencies), 3),
    }


def main() -> None:
    hello = create_client_hello()
    many_hosts = [f"127.0.{1 + index // 250}.{1 + index % 250}" for index in range(4000)]
    floods = {
        "none": ([], [OTHER_HOST], 0, b""),
        "http, 256 connections": (["http"], [OTHER_HOST], 256, hello),
        "http": (["http"], [OTHER_HOST], 4000, hello),
        "peer": (["peer"], [OTHER_HOST], 4000, hello),
        "http, silent": (["http"], [OTHER_HOST], 4000, b""),
        "http, 100 addresses": (["http"], many_hosts[:100], 4000, hello),
        "http, 4,000 addresses": (["http"], many_hosts, 4000, hello),
        "http, the resident's address": (["http"], [CLIENT_HOST], 4000, hello),
    }
    with tempfile.TemporaryDirectory() as directory, open_workspace() as workspace:
        population = write_small_population(Path(directory) / "population")
        cluster = RunningCluster(
            Path(directory) / "cluster", population, workspace.environment, "--operators", 3
        )
        for name in sys.argv[1:] or floods:
            port_kinds, *arguments = floods[name]
            with flood_ports(list_operator_ports(cluster, port_kinds), *arguments) as totals:
                summary = measure_revocations(cluster)
            connection_count = sum(total.value for total in totals)
            print(json.dumps({"flood": name, **summary, "connections": connection_count}))
            cluster.wait_for_leader()
        cluster.stop_processes()


if __name__ == "__main__":
    main()
