"""Time revocations against a running cluster, each on a new TLS connection as a resident's is.

    python benchmarks/revocation_latency.py CLUSTER/client.toml POPULATION/residents.csv --rate 100

The configuration gives the operators' addresses and the simulated residents' secret. Requests
start on a fixed schedule, and latency counts from the scheduled time, so a stall is not hidden.
The residents stay revoked.
"""

import argparse
import csv
import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection, create_anonymous_context
from choiceledger.client.errors import ApiError
from choiceledger.client.resident import ResidentClient
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.transport import credentials


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config_path", type=Path)
    parser.add_argument("residents_path", type=Path)
    parser.add_argument("--rate", type=float, default=100, help="revocations per second")
    parser.add_argument("--count", type=int, default=6000)
    arguments = parser.parse_args()
    config = load_config(arguments.config_path)
    with arguments.residents_path.open(encoding="utf-8-sig", newline="") as file:
        resident_ids = [row["resident_id"] for row in csv.DictReader(file)]
    generator = np.random.default_rng(0)
    resident_ids = generator.choice(resident_ids, arguments.count, replace=False).tolist()

    source = config.get_directory(None) / credentials.CREDENTIALS_DIRECTORY_NAME
    profile = credentials.read_profile(source / credentials.PROFILE_FILE_NAME)
    ssl_context = create_anonymous_context(source / credentials.AUTHORITY_FILE_NAME)

    def revoke_consent(resident_id: str, scheduled_time: float) -> tuple[str, float]:
        with Connection(profile, ssl_context) as connection:
            seed = derive_resident_seed(config.resident_secret, resident_id)
            try:
                ResidentClient(seed, connection).revoke_consent()
                outcome = "committed"
            except ApiError as error:
                outcome = error.code
            return outcome, time.monotonic() - scheduled_time

    start_time = time.monotonic()
    futures = []
    with ThreadPoolExecutor(256) as executor:
        for index, resident_id in enumerate(resident_ids):
            scheduled_time = start_time + index / arguments.rate
            time.sleep(max(0, scheduled_time - time.monotonic()))
            futures.append(executor.submit(revoke_consent, resident_id, scheduled_time))
    outcomes, latencies = zip(*(future.result() for future in futures), strict=True)
    quantiles = (np.quantile(latencies, [0.5, 0.99, 1]) * 1000).round(1).tolist()
    summary = dict(zip(("median_ms", "p99_ms", "max_ms"), quantiles, strict=True))
    print(json.dumps({**Counter(outcomes), **summary}))


if __name__ == "__main__":
    main()
