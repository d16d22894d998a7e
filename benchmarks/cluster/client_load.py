"""Sends revocations to a running cluster at a fixed rate, and reports their latency.

Latency counts from the scheduled time, so a stalled cluster cannot hide by slowing the load.
"""

import json
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from benchmarks.cluster.latencies import summarize_milliseconds
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection, create_anonymous_context
from choiceledger.client.errors import ApiError
from choiceledger.client.resident import ResidentClient
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.transport import credentials

config_argument = click.argument("config_path", type=click.Path(path_type=Path))
stop_requested = threading.Event()


def schedule_requests(per_second, duration_seconds):
    """Yield due times until the duration ends or SIGTERM arrives."""
    start_time = time.monotonic()
    for index in range(int(per_second * duration_seconds)):
        if stop_requested.is_set():
            return
        yield start_time + index / per_second


def print_summary(latencies):
    """latencies holds None for a request that failed."""
    succeeded = [latency for latency in latencies if latency is not None]
    summary = summarize_milliseconds(succeeded)
    click.echo(json.dumps({**summary, "error_count": len(latencies) - len(succeeded)}))


@click.group(help=__doc__)
def main():
    signal.signal(signal.SIGTERM, lambda *_: stop_requested.set())


@main.command("revocations")
@config_argument
@click.option("--per-hour", default=1000.0)
@click.option("--seconds", default=60.0)
@click.option("--resident-count", default=400_000, help="Of the synthetic population.")
def send_revocations(config_path, per_hour, seconds, resident_count):
    """Revoke random residents, each over a new TLS connection."""
    config = load_config(config_path)
    source = config.get_directory(None) / credentials.CREDENTIALS_DIRECTORY_NAME
    profile = credentials.read_profile(source / credentials.PROFILE_FILE_NAME)
    context = create_anonymous_context(source / credentials.AUTHORITY_FILE_NAME)

    def revoke_consent(due_time):
        resident_id = f"r{random.randrange(resident_count):07d}"
        seed = derive_resident_seed(config.resident_secret, resident_id)
        try:
            with Connection(profile, context) as connection:
                ResidentClient(seed, connection).revoke_consent()
                return time.monotonic() - due_time
        except ApiError:
            return None

    futures = []
    with ThreadPoolExecutor(256) as pool:
        for due_time in schedule_requests(per_hour / 3600, seconds):
            time.sleep(max(0, due_time - time.monotonic()))
            futures.append(pool.submit(revoke_consent, due_time))
    print_summary([future.result() for future in futures])


if __name__ == "__main__":
    main()
