"""Measures the latency of revocations at one operator while other requests flood it.

    python -m benchmarks.cluster.request_floods CLUSTER/client.toml JOB_ID

The cluster must hold a synthetic population; the revoked residents stay revoked.
"""

import argparse
import asyncio
import itertools
import json
import multiprocessing
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import aiohttp
import uvloop

from benchmarks.cluster.latencies import summarize_milliseconds
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.client.resident import ResidentClient
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role

_SECONDS = 10
_CONNECTION_COUNT = 256


def create_largest_model() -> str:
    lines = ['choice = "choice"', *(f"parameters.b{index} = {{}}" for index in range(128))]
    for mode in range(16):
        terms = (f"b{index}*log(x{index}_{mode}+1)*(y>2)/3" for index in range(128))
        lines.append(f'alternatives.a{mode}.utility = "{"+".join(terms)}"')
    return "\n".join(lines)


def send_flood(config_path: str, path: str, body: object) -> Counter[int]:
    """Return how often each HTTP status was received."""
    credentials = Credentials.load(load_config(config_path).get_directory(Role.RESEARCHER))
    url = f"https://{credentials.operators[0].http_address}{path}"
    status_counts: Counter[int] = Counter()
    deadline = time.monotonic() + _SECONDS

    async def send_requests(session: aiohttp.ClientSession) -> None:
        while time.monotonic() < deadline:
            async with session.request("POST" if body else "GET", url, json=body) as response:
                await response.read()
                status_counts[response.status] += 1

    async def run_connections() -> None:
        connector = aiohttp.TCPConnector(ssl=credentials.create_client_context(), limit=0)
        async with aiohttp.ClientSession(connector=connector) as session:
            await asyncio.gather(*(send_requests(session) for _ in range(_CONNECTION_COUNT)))

    uvloop.run(run_connections())
    return status_counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config_path")
    parser.add_argument("job_id")
    arguments = parser.parse_args()
    config = load_config(arguments.config_path)
    operator = Credentials.load(config.get_directory(Role.RESEARCHER)).operators[0]
    connection = Connection.from_config(config, None, operator.name)
    seeds = (derive_resident_seed(config.resident_secret, f"r{i:07}") for i in itertools.count())
    plan = {"task": {"kind": "fit", "model": create_largest_model()}, "purpose": "x", "epsilon": 1}
    floods = {
        "none": None,
        "reads": (f"/v1/jobs/{arguments.job_id}", None),
        "plans": ("/v1/plan", plan),
    }
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        for name, request in floods.items():
            flood = request and executor.submit(send_flood, arguments.config_path, *request)
            time.sleep(2)
            latencies, deadline = [], time.monotonic() + _SECONDS - 2
            while (start_time := time.monotonic()) < deadline:
                ResidentClient(next(seeds), connection).revoke_consent()
                latencies.append(time.monotonic() - start_time)
                time.sleep(0.03)
            summary = {"flood": name, **summarize_milliseconds(latencies)}
            print(json.dumps({**summary, "statuses": flood.result() if flood else {}}))


if __name__ == "__main__":
    main()
