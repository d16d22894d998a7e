"""Sends reads to a running cluster, and writes their latencies in seconds, or null for a failure.

It prints a line when it is ready, and starts at the end of its standard input. The requests are
encoded beforehand, because an HTTP library's client costs about as much as the server.
"""

import asyncio
import collections
import contextlib
import gc
import json
import random
import re
import sys
import time

import click
import msgspec
import uvloop
from nacl.signing import SigningKey

from benchmarks.cluster.client_load import config_argument, schedule_requests
from choiceledger.api.residents import RecordRequest, SignedRequest
from choiceledger.api.times import read_wall_clock_ms
from choiceledger.client.config import load_config
from choiceledger.client.connection import create_anonymous_context
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.transport import credentials
from choiceledger.transport.addresses import parse_address
from choiceledger.transport.identity import Role

# These residents send this share of the reads of records.
FREQUENT_READER_COUNT, FREQUENT_READER_SHARE = 50, 0.4
# As the resident's page requests it.
RECORD_PATH = "/v1/resident/record?job_count=10"
POOL_SIZE = 64
DRAIN_TIMEOUT_SECONDS = 3


class ReadClient:
    """Residents connect anonymously, and each stays with one operator, as real clients do."""

    def __init__(self, config_path, resident_count):
        config = load_config(config_path)
        directory = config.get_directory(Role.RESEARCHER)
        researcher = credentials.Credentials.load(directory)
        source = directory / credentials.CREDENTIALS_DIRECTORY_NAME
        self.addresses = [member.http_address for member in researcher.operators]
        self.contexts = {
            "job": researcher.create_client_context(),
            "record": create_anonymous_context(source / credentials.AUTHORITY_FILE_NAME),
        }
        # A system may prefer P-384, whose handshake costs several times as much as a browser's.
        self.contexts["record"].set_ecdh_curve("prime256v1")
        self._secret, self._resident_count = config.resident_secret, resident_count
        self._ledger_id = researcher.genesis_hash.hex()

    def create_job_read(self, job_id):
        """Return the name of the TLS context, the address and the encoded request."""
        headers = f"Host: x\r\nChoiceledger-Ledger: {self._ledger_id}\r\nChoiceledger-Epoch: 1"
        request = f"GET /v1/jobs/{job_id} HTTP/1.1\r\n{headers}\r\n\r\n"
        return "job", random.choice(self.addresses), request.encode()

    def create_record_read(self):
        is_frequent = random.random() < FREQUENT_READER_SHARE
        index = random.randrange(FREQUENT_READER_COUNT if is_frequent else self._resident_count)
        key = SigningKey(derive_resident_seed(self._secret, f"r{index:07d}"))
        # The times differ, so that an operator cannot reuse a verification.
        message = msgspec.json.encode(RecordRequest(read_wall_clock_ms() + random.getrandbits(16)))
        signed = SignedRequest(bytes(key.verify_key), message, key.sign(message).signature)
        body = msgspec.json.encode(signed)
        head = f"POST {RECORD_PATH} HTTP/1.1\r\nHost: x\r\nContent-Length: {len(body)}\r\n\r\n"
        return "record", self.addresses[index % len(self.addresses)], head.encode() + body

    async def open_connection(self, kind, address):
        return await asyncio.open_connection(*parse_address(address), ssl=self.contexts[kind])


async def time_request(connection, request, start_time):
    reader, writer = connection
    writer.write(request)
    head = await reader.readuntil(b"\r\n\r\n")
    await reader.readexactly(int(re.search(rb"Content-Length: (\d+)", head)[1]))
    return round(time.monotonic() - start_time, 4) if head.startswith(b"HTTP/1.1 200") else None


def wait_for_start():
    gc.freeze()
    click.echo("Ready")
    sys.stdin.read()


@click.group(help=__doc__)
@config_argument
@click.argument("resident_count", type=int)
@click.argument("output_file", type=click.File("w"))
@click.pass_context
def main(context, config_path, resident_count, **_):
    context.obj = ReadClient(config_path, resident_count)


@main.result_callback()
def write_latencies(latencies, output_file, **_):
    json.dump(latencies, output_file)


@main.command("rate")
@click.argument("seconds", type=float)
@click.argument("per_second", type=float)
@click.argument("job_id")
@click.pass_obj
def read_at_rate(client, seconds, per_second, job_id):
    """Read the job's estimate and residents' records in equal numbers, on open connections.

    Latency counts from the scheduled time, so a stalled cluster cannot hide by slowing the load.
    """
    reads = [
        client.create_record_read() if index % 2 else client.create_job_read(job_id)
        for index in range(int(per_second * seconds))
    ]
    latencies, pools = [None] * len(reads), collections.defaultdict(asyncio.Queue)

    async def send_read(index, due_time):
        kind, address, request = reads[index]
        connection = await pools[kind, address].get()
        with contextlib.suppress(OSError, EOFError):
            latencies[index] = await time_request(connection, request, due_time)
            pools[kind, address].put_nowait(connection)

    async def run_load():
        for key in [(kind, a) for kind in client.contexts for a in client.addresses] * POOL_SIZE:
            pools[key].put_nowait(await client.open_connection(*key))
        wait_for_start()
        async with asyncio.timeout(seconds + DRAIN_TIMEOUT_SECONDS), asyncio.TaskGroup() as group:
            for index, due_time in enumerate(schedule_requests(per_second, seconds)):
                while due_time > time.monotonic():
                    await asyncio.sleep(0.001)
                group.create_task(send_read(index, due_time))

    with contextlib.suppress(TimeoutError):
        uvloop.run(run_load())
    return latencies


@main.command("connections")
@click.argument("seconds", type=float)
@click.argument("connection_count", type=int)
@click.pass_obj
def read_on_new_connections(client, seconds, connection_count):
    """Keep CONNECTION_COUNT reads in flight to one operator, each on a new connection."""
    latencies = []

    async def read_repeatedly(deadline):
        while (start_time := time.monotonic()) < deadline:
            kind, _, request = client.create_record_read()
            try:
                connection = await client.open_connection(kind, client.addresses[0])
                with contextlib.closing(connection[1]):
                    latencies.append(await time_request(connection, request, start_time))
            except (OSError, EOFError):
                latencies.append(None)

    async def run_load():
        wait_for_start()
        deadline = time.monotonic() + seconds
        async with asyncio.timeout(seconds + DRAIN_TIMEOUT_SECONDS):
            await asyncio.gather(*(read_repeatedly(deadline) for _ in range(connection_count)))

    with contextlib.suppress(TimeoutError):
        uvloop.run(run_load())
    return latencies


if __name__ == "__main__":
    main()
