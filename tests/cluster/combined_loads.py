"""Applies every kind of hostile load at once, and checks that other users are still served.

    python -m tests.cluster.combined_loads [--addresses 1000] [--connections 1000] [--shared]

Each operator gets all loads. Then 100 residents revoke at once, each from a new address, and
another researcher fits a model. The exit status is 1 unless every revocation commits within 10 s
and the fit finishes. The command starts its own cluster on loopback, and connects to nothing else.
"""

import argparse
import asyncio
import base64
import collections
import contextlib
import json
import multiprocessing
import resource
import secrets
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import psutil
import uvloop
from nacl.signing import SigningKey

from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.client.errors import UnavailableError
from choiceledger.client.resident import ResidentClient
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.transport.credentials import Credentials
from tests.cluster import handshake_flood
from tests.cluster.actions import sign_revocation
from tests.cluster.harness import RunningCluster
from tests.cluster.population import MODEL_TEXT, PURPOSE, write_small_population

REVOCATION_COUNT = 100
DEADLINE_SECONDS = 10
_RAMP_SECONDS = 20
_ADDRESS_SPACE_BYTES = 16 * 2**30
_HEAVY_MODEL = MODEL_TEXT.replace(
    "b_cost * cost_drive", f"b_cost * max({','.join(['time_drive**cost_drive'] * 340)})"
)
_LONG_MODEL = MODEL_TEXT.replace(
    "b_cost * cost_drive",
    f"({'+'.join(['b_cost * time_drive'] * 128)}) * ({'+'.join(['cost_drive'] * 300)})",
)


def format_post(path, document):
    body = json.dumps(document).encode()
    head = f"POST {path} HTTP/1.1\r\nHost: a\r\nContent-Length: {len(body)}\r\n\r\n"
    return head.encode() + body


def format_job(path, model, purpose=PURPOSE, job_id=None):
    document = {"purpose": purpose, "epsilon": 0.5, "task": {"kind": "fit", "model": model}}
    if path == "/v1/jobs":
        document["job_id"] = job_id or secrets.token_hex(8)
    return format_post(path, document)


def format_unknown_revocation():
    key = SigningKey.generate()
    signed = key.sign(b'{"action":"revoke","request_id":"x"}')
    fields = bytes(key.verify_key), signed.message, signed.signature
    encoded = (base64.b64encode(value).decode() for value in fields)
    names = "public_key", "message", "signature"
    return format_post("/v1/resident/revoke", dict(zip(names, encoded, strict=True)))


def format_cancelled_job():
    """The reads between the two give the nodes time to start."""
    job_id = secrets.token_hex(8)
    read = f"GET /v1/jobs/{job_id} HTTP/1.1\r\nHost: a\r\n\r\n".encode()
    cancellation = format_post(f"/v1/jobs/{job_id}/cancel", {})
    return format_job("/v1/jobs", _HEAVY_MODEL, job_id=job_id) + read * 5 + cancellation


def list_loads(replayed_document, connection_count):
    """Return each load's credential, number of connections and function for its next bytes."""
    unknown_path = b"GET /x HTTP/1.1\r\nHost: a\r\n" + b"a:b\r\n" * 120 + b"\r\n"
    rejected_job = format_job("/v1/jobs", MODEL_TEXT + "# " + "x" * 60_000, "unlisted")
    tables = {"kind": "tabulate", "tables": ["count by " + "a," * 2040 + "a"] * 100}
    long_tables = format_post(
        "/v1/jobs", {"job_id": "x", "purpose": PURPOSE, "epsilon": 1, "task": tables}
    )
    return {
        "long tables": ("planner", 16, lambda: long_tables),
        "errors": ("auditor", connection_count, lambda: unknown_path),
        "malformed": ("auditor", 4, lambda: b"GET https://a:99999/ HTTP/1.1\r\nHost: a\r\n\r\n"),
        "replays": ("auditor", 100, lambda: format_post("/v1/resident/revoke", replayed_document)),
        "unknown keys": ("auditor", 100, format_unknown_revocation),
        "revoked credential": ("revoked", 100, lambda: format_job("/v1/plan", MODEL_TEXT)),
        "long plans": ("planner", 20, lambda: format_job("/v1/plan", _LONG_MODEL)),
        "rejected jobs": ("rejected", 20, lambda: rejected_job),
        "cancelled jobs": ("cancelling", 1, format_cancelled_job),
    }


async def read_status(reader):
    head = await reader.readuntil(b"\r\n\r\n")
    await reader.readexactly(int(head.lower().partition(b"content-length:")[2].split()[0]))
    return int(head.split()[1])


def run_loads(directories, port, replayed_document, connection_count, stop_event):
    status_counts = collections.defaultdict(collections.Counter)

    async def repeat_requests(name, context, source_host, create_requests):
        while True:
            with contextlib.suppress(OSError, EOFError):
                reader, writer = await asyncio.open_connection(
                    handshake_flood.CLIENT_HOST, port, ssl=context, local_addr=(source_host, 0)
                )
                with contextlib.closing(writer):
                    while True:
                        writer.write(requests := create_requests())
                        for _ in range(requests.count(b" HTTP/1.1\r\n")):
                            status_counts[name][await read_status(reader)] += 1
            await asyncio.sleep(0.1)

    async def run_connections():
        loads, tasks = list_loads(replayed_document, connection_count), []
        for index, (name, (holder, count, create_requests)) in enumerate(loads.items()):
            context = Credentials.load(directories[holder]).create_client_context()
            arguments = name, context, f"127.0.0.{2 + index}", create_requests
            tasks += [asyncio.create_task(repeat_requests(*arguments)) for _ in range(count)]
        await asyncio.to_thread(stop_event.wait)
        print(json.dumps({"port": port, **status_counts}), flush=True)

    uvloop.run(run_connections())


@contextlib.contextmanager
def apply_loads(cluster, address_count, connection_count):
    names = "revoked", "planner", "rejected", "cancelling"
    directories = {
        name: cluster.layout.get_credentials_directory(name) for name in (*names, "auditor")
    }
    for name in names:
        cluster.run_json(
            *("consortium", "issue", cluster.directory / "consortium", "researcher", name),
            *("--institution", name, "--output", directories[name]),
        )
    cluster.run_json("consortium", "revoke", "revoked")
    context, ports = (
        multiprocessing.get_context("spawn"),
        handshake_flood.list_operator_ports(cluster, ["http"]),
    )
    stop_event = context.Event()
    arguments = sign_revocation(cluster, "r0"), connection_count, stop_event
    processes = [
        context.Process(target=run_loads, args=(directories, port, *arguments), daemon=True)
        for port in ports
    ]
    hosts = [f"127.{1 + index // 250}.{index % 250}.1" for index in range(address_count)]
    hello = handshake_flood.create_client_hello()
    try:
        for process in processes:
            process.start()
        time.sleep(_RAMP_SECONDS)
        with handshake_flood.flood_ports(ports, hosts, address_count, hello):
            time.sleep(_RAMP_SECONDS)
            yield
    finally:
        stop_event.set()
        for process in processes:
            process.join(10)
            process.kill()


def time_revocation(resident):
    """Return the seconds until the confirmation, or None without one."""
    start_time = time.monotonic()
    with resident.connection, contextlib.suppress(UnavailableError):
        resident.revoke_consent()
        return time.monotonic() - start_time
    return None


def connect_resident(cluster, index, is_shared):
    connection = Connection.from_config(load_config(cluster.config_path), None)
    source_host = f"127.200.{0 if is_shared else index}.1"
    options = {"verify": connection._pool._ssl_context, "local_address": source_host}
    connection._pool.borrow_client = lambda _: httpx.Client(
        transport=httpx.HTTPTransport(**options), trust_env=False
    )
    seed = derive_resident_seed(cluster.layout.resident_secret, f"r{index}")
    return ResidentClient(seed, connection)


def measure_service(cluster, is_shared):
    residents = [connect_resident(cluster, index, is_shared) for index in range(REVOCATION_COUNT)]
    start_time, job_id = time.monotonic(), cluster.submit_job()
    with ThreadPoolExecutor(REVOCATION_COUNT) as executor:
        durations = [each for each in executor.map(time_revocation, residents) if each]
    print(json.dumps({"revoked": len(durations), "max_seconds": max(durations, default=None)}))
    job = cluster.wait_for_result(job_id)
    operators = [cluster.layout.get_pid_file(f"operator-{i}").find_process() for i in range(3)]
    children = [child for each in operators for child in psutil.Process(each.pid).children()]
    summary = {
        "fit_seconds": round(time.monotonic() - start_time, 1),
        "step_count": job["step"],
        "converged": job["converged"],
        "max_process_mib": max(child.memory_info().rss for child in children) >> 20,
    }
    print(json.dumps(summary), flush=True)
    return len(durations) == REVOCATION_COUNT and max(durations) < DEADLINE_SECONDS


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--addresses", type=int, default=1000, help="that flood with handshakes")
    parser.add_argument("--connections", type=int, default=1000, help="that flood with errors")
    parser.add_argument("--shared", action="store_true", help="the residents share one address")
    arguments = parser.parse_args()
    address_space_limits = resource.getrlimit(resource.RLIMIT_AS)
    resource.setrlimit(resource.RLIMIT_AS, (_ADDRESS_SPACE_BYTES, address_space_limits[1]))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as directory, open_workspace() as workspace:
        population = write_small_population(Path(directory) / "population", resident_count=1000)
        cluster = RunningCluster(
            Path(directory) / "cluster", population, workspace.environment, "--operators", 3
        )
        try:
            with apply_loads(cluster, arguments.addresses, arguments.connections):
                # The limit is for the other processes. Each client thread reserves an arena.
                resource.setrlimit(resource.RLIMIT_AS, address_space_limits)
                return int(not measure_service(cluster, arguments.shared))
        finally:
            cluster.stop_processes()


if __name__ == "__main__":
    sys.exit(main())
