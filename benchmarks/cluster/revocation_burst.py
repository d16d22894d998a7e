"""Sends a burst of revocations to running operators, each from a different resident.

They arrive evenly at --rate, over kept TLS connections to every operator. A latency runs from the
scheduled arrival to the receipt, so it includes queueing and the repeats of refused requests.
"""

import asyncio
import contextlib
import json
import random
import shutil
import time
from collections import Counter

import click
import msgspec
import uvloop
from nacl.signing import SigningKey

from benchmarks.cluster import ledger_history, local_clusters
from benchmarks.cluster.latencies import summarize_milliseconds
from choiceledger.api.residents import SignedRequest
from choiceledger.client.connection import create_anonymous_context
from choiceledger.consortium import LEDGER_FILE_NAME
from choiceledger.ledger.entries import Revocation
from choiceledger.simulation.cluster import Workload, allocate_addresses, create_cluster
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.transport.addresses import parse_address
from choiceledger.transport.identity import Role

NODE_SIZE = local_clusters.RESIDENTS_PER_NODE


def create_operators(workspace, operator_count, resident_count):
    operators, relay_addresses = allocate_addresses(operator_count, 1)
    workload, directory = Workload("", resident_count), workspace.directory / "cluster"
    cluster = create_cluster(directory, workload, operators, relay_addresses, [])
    history = ledger_history.LedgerHistory(cluster, operators[0].name)
    for start in range(0, resident_count, NODE_SIZE):
        history.add_node(f"node-{start}", tuple(f"r{x}" for x in range(start, start + NODE_SIZE)))
    history.close()
    for operator in operators[1:]:
        source = cluster.get_data_directory(operators[0].name) / LEDGER_FILE_NAME
        shutil.copy(source, cluster.get_data_directory(operator.name))
    return cluster, operators


def encode_request(resident_secret, resident_id):
    key = SigningKey(derive_resident_seed(resident_secret, resident_id))
    message = msgspec.json.encode(Revocation(f"burst-{resident_id}"))
    signed = SignedRequest(bytes(key.verify_key), message, key.sign(message).signature)
    body = msgspec.json.encode(signed)
    head = f"POST /v1/resident/revoke HTTP/1.1\r\nHost: a\r\nContent-Length: {len(body)}\r\n\r\n"
    return head.encode() + body


async def send_burst(addresses, context, requests, rate, connection_count):
    """Return the latencies, the count of each HTTP status or 0 for none, and the duration."""
    latencies, status_counts, indices = [], Counter(), iter(range(len(requests)))

    async def send_requests(connection):
        for index in indices:
            arrival_time, status = start_time + index / rate, 0
            await asyncio.sleep(arrival_time - time.monotonic())
            while status != 200:
                try:
                    reader, writer = connection = connection or await open_connection()
                    writer.write(requests[index])
                    head = (await reader.readuntil(b"\r\n\r\n")).lower()
                    await reader.readexactly(int(head.partition(b"content-length:")[2].split()[0]))
                    status = int(head.split()[1])
                except (OSError, EOFError):
                    connection, status = None, 0
                status_counts[status] += 1
            latencies.append(time.monotonic() - arrival_time)
        if connection:
            connection[1].close()

    async def open_connection():
        for address in random.sample(addresses, len(addresses)):
            with contextlib.suppress(OSError):
                return await asyncio.open_connection(*parse_address(address), ssl=context)
        raise ConnectionError(f"none of {addresses} accepts a connection")

    connections = await asyncio.gather(*(open_connection() for _ in range(connection_count)))
    start_time = time.monotonic()
    await asyncio.gather(*map(send_requests, connections))
    return latencies, status_counts, time.monotonic() - start_time


def read_cpu_seconds(cluster):
    totals = Counter(client=time.process_time())
    for parent in local_clusters.find_processes(cluster, "operator").values():
        totals["consensus"] += sum(parent.cpu_times()[:2])
        totals["children"] += sum(sum(child.cpu_times()[:2]) for child in parent.children())
    return totals


@click.command(help=__doc__)
@click.option("--count", "request_count", default=20_000)
@click.option("--rate", default=2000.0, help="Arrivals a second.")
@click.option("--operators", "operator_count", default=5)
@click.option("--connections", "connection_count", default=500)
def main(request_count, rate, operator_count, connection_count):
    with open_workspace() as workspace:
        cluster, operators = create_operators(workspace, operator_count, request_count)
        names = [each.name for each in cluster.select_processes(Role.OPERATOR)]
        local_clusters.time_command(workspace, "local", "start", cluster.directory, *names)
        local_clusters.time_command(workspace, "status", "--wait", "--config", cluster.config_path)
        requests = [encode_request(cluster.resident_secret, f"r{x}") for x in range(request_count)]
        directory = cluster.get_credentials_directory(names[0])
        context = create_anonymous_context(directory / "credentials" / "authority.pem")
        addresses, before = [each.http_address for each in operators], read_cpu_seconds(cluster)
        latencies, status_counts, seconds = uvloop.run(
            send_burst(addresses, context, requests, rate, connection_count)
        )
        cpu_seconds = read_cpu_seconds(cluster) - before
        result = {
            **summarize_milliseconds(latencies),
            "per_second": round(request_count / seconds),
            "statuses": status_counts,
            "cpu_us_each": {k: round(1e6 * v / request_count) for k, v in cpu_seconds.items()},
        }
        click.echo(json.dumps(result))


if __name__ == "__main__":
    main()
