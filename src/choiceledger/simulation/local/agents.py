"""Simulated residents who revoke their consent, each with the resident's own key.

Run as a program with the cluster directory as its argument. It prints one JSON line per request.
"""

import json
import random
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.client.errors import ApiError
from choiceledger.client.resident import ResidentClient
from choiceledger.importer.readers.resident_files import read_residents
from choiceledger.simulation.cluster import Cluster
from choiceledger.simulation.population_files import list_ignored_columns
from choiceledger.simulation.resident_keys import derive_resident_seed

_RETRY_DELAY_SECONDS = 1.0


def schedule_revocations(
    resident_ids: Sequence[str], revocations_per_hour: float, generator: random.Random
) -> Iterator[tuple[float, str]]:
    """Yield (seconds since the start, resident): a Poisson process that picks each one once."""
    elapsed_seconds = 0.0
    for resident_id in generator.sample(resident_ids, len(resident_ids)):
        elapsed_seconds += generator.expovariate(revocations_per_hour / 3600)
        yield elapsed_seconds, resident_id


def _revoke_until_confirmed(client: ResidentClient, resident_id: str) -> None:
    while True:
        start_time = time.monotonic()
        outcome: dict[str, object]
        try:
            outcome = {"commit_index": client.revoke_consent().commit_index}
        except ApiError as error:
            outcome = {"error": error.code}
        seconds = round(time.monotonic() - start_time, 4)
        print(json.dumps({"resident_id": resident_id, "seconds": seconds, **outcome}), flush=True)
        if "commit_index" in outcome:
            return
        time.sleep(_RETRY_DELAY_SECONDS)


def _run_agent(cluster: Cluster) -> None:
    workload = cluster.workload
    directory = Path(workload.population_directory)
    residents = read_residents(directory / "residents.csv", list_ignored_columns(directory))
    resident_ids = [resident.resident_id for resident in residents]
    schedule = schedule_revocations(resident_ids, workload.revocations_per_hour, random.Random())
    with Connection.from_config(load_config(cluster.config_path), None) as connection:
        start_time = time.monotonic()
        for due_seconds, resident_id in schedule:
            time.sleep(max(0, start_time + due_seconds - time.monotonic()))
            seed = derive_resident_seed(cluster.resident_secret, resident_id)
            _revoke_until_confirmed(ResidentClient(seed, connection), resident_id)


if __name__ == "__main__":
    _run_agent(Cluster.load(Path(sys.argv[1])))
