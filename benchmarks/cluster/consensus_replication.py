"""Measure consensus on SQLite without a network.

All replicas run in one thread and exchange encoded frames, so a figure is the sum of their work.
"""

import json
import statistics
import tempfile
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random

import click
import msgspec

from choiceledger.consensus.entries import Member, create_genesis_entry
from choiceledger.consensus.leases import WallClocks
from choiceledger.consensus.messages import Message
from choiceledger.consensus.replica import Replica
from choiceledger.consensus.sqlite_storage import SqliteLogStorage, create_ledger

MEMBERS = [Member(name, "", "") for name in "ABCDE"]
GENESIS = create_genesis_entry(MEMBERS, b"")
ENTRY_BYTES = 13_000
CATCH_UP_BYTES = 100_000_000


class InProcessCluster:
    def __init__(self, directory: Path) -> None:
        self.replicas: dict[str, Replica] = {}
        self.read_count = 0
        self._frames: deque[tuple[str, str, bytes]] = deque()
        self._now_ms = 0
        for member in MEMBERS:
            create_ledger(directory / member.name, GENESIS)
            self.start_replica(member.name, directory / member.name)

    def start_replica(self, name: str, path: Path) -> None:
        storage = SqliteLogStorage(path)
        self.replicas[name] = Replica(
            name, GENESIS.hash, MEMBERS, storage, Random(), self._now_ms, WallClocks(int, int)
        )

    def tick_until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            self._now_ms += 20
            for replica in self.replicas.values():
                replica.tick(self._now_ms)
            self.deliver_frames()

    def request_read(self, replica: Replica) -> None:
        replica.request_read(0, self._now_ms)

    def deliver_frames(self) -> None:
        while True:
            for name, replica in self.replicas.items():
                self.read_count += len(replica.flush(self._now_ms, partial(self._send, name)))
            if not self._frames:
                return
            while self._frames:
                sender_name, recipient_name, frame = self._frames.popleft()
                message = msgspec.msgpack.decode(frame, type=Message)
                self.replicas[recipient_name].receive(sender_name, message, self._now_ms)

    def _send(self, sender_name: str, recipient_name: str, message: Message) -> None:
        self._frames.append((sender_name, recipient_name, msgspec.msgpack.encode(message)))


def measure_median_ms(cluster: InProcessCluster, start_operation: Callable[[], object]) -> float:
    durations_ms = []
    for _ in range(500):
        start_seconds = time.perf_counter()
        start_operation()
        cluster.deliver_frames()
        durations_ms.append(1000 * (time.perf_counter() - start_seconds))
    return round(statistics.median(durations_ms), 3)


def measure_cluster(directory: Path) -> dict[str, float]:
    cluster = InProcessCluster(directory)
    cluster.tick_until(lambda: all(r.commit_index > 1 for r in cluster.replicas.values()))
    leader, follower, *_ = sorted(cluster.replicas.values(), key=lambda r: not r.is_leader)
    payload = Random().randbytes(ENTRY_BYTES)
    commit_ms = measure_median_ms(cluster, lambda: leader.propose(payload))
    read_ms = measure_median_ms(cluster, lambda: cluster.request_read(follower))
    assert leader.commit_index == leader.last_index and cluster.read_count == 500

    while leader.last_index * ENTRY_BYTES < CATCH_UP_BYTES:
        for _ in range(100):
            leader.propose(payload)
        cluster.deliver_frames()
    start_seconds = time.perf_counter()
    cluster.start_replica(follower.name, directory / "empty")
    wiped = cluster.replicas[follower.name]
    cluster.tick_until(lambda: wiped.commit_index == leader.last_index)
    catch_up_seconds = round(time.perf_counter() - start_seconds, 2)
    return {"commit_ms": commit_ms, "read_ms": read_ms, "catch_up_seconds": catch_up_seconds}


@click.command(help=__doc__)
def main() -> None:
    with tempfile.TemporaryDirectory() as temporary_directory:
        print(json.dumps(measure_cluster(Path(temporary_directory))))


if __name__ == "__main__":
    main()
