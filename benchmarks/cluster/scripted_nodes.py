"""Runs many data nodes that speak the whole protocol but hold no diaries, until SIGTERM.

Each has its own certificate, TLS link, enrolment and masks, and answers at once with zeros plus
Gaussian noise from NumPy, so a fit takes little but the time of coordination. One node in each
process adds the sums of a small sample of diaries, without which a fit would stop early.
SIGUSR1 makes every node drop its connection and reconnect.
"""

import asyncio
import multiprocessing
import os
import signal
import tempfile
from pathlib import Path
from types import SimpleNamespace

import click
import msgspec
import numpy as np
from nacl.signing import SigningKey

from benchmarks.cluster.sample_scorer import SampleScorer
from choiceledger.base.runtime import read_monotonic_ms, run_periodically, run_process
from choiceledger.consortium import Consortium
from choiceledger.dictionary.files import format_dictionary
from choiceledger.model.specification import parse_model
from choiceledger.node.core import TICK_INTERVAL_MS, NodeCore
from choiceledger.node.store.diary_store import StoredResident
from choiceledger.node.store.store_file import Holdings
from choiceledger.privacy.checksums import append_checksum
from choiceledger.privacy.noise import compute_node_noise_scale
from choiceledger.protocol.messages import RelayToNode
from choiceledger.protocol.wire import encode_message
from choiceledger.simulation.cluster import Cluster
from choiceledger.simulation.local.launcher import publish_first_dictionary
from choiceledger.simulation.presence import PresenceModel
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.simulation.synthetic.dictionaries import create_preset_dictionary
from choiceledger.simulation.synthetic.populations import DEMO_PURPOSE, PRESETS
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role
from choiceledger.transport.links import maintain_link
from choiceledger.transport.mirrors import MirrorClient

NODES_PER_RELAY = 125
# A process with more nodes yields its core to the servers.
_MAX_UNTHROTTLED_NODE_COUNT = 20
COLUMN_NAMES = tuple(parse_model(PRESETS["metro"].model_text).column_names)
decode_message = msgspec.msgpack.Decoder(RelayToNode).decode


def create_resident(index, secret):
    resident_id = f"r{index:07d}"
    public_key = bytes(SigningKey(derive_resident_seed(secret, resident_id)).verify_key)
    return StoredResident(resident_id, public_key, (DEMO_PURPOSE,), 100.0)


class ScriptedNode:
    def __init__(self, credentials, residents, generator):
        name = credentials.identity.name
        store = SimpleNamespace(
            import_counter=1,
            diary_counter=1,
            lineage=((1, 1),),
            column_names=COLUMN_NAMES,
            residents=residents,
            incomplete_rows=(),
            holdings=Holdings([0] * len(residents)),
            trip_counts=[1] * len(residents),
        )
        presence = PresenceModel(0.03).sample_presence
        self.core = NodeCore(name, credentials, store, None, self.send, os.urandom, presence)
        self.generator = generator
        self.link = self.scorer = None

    def send(self, message):
        if self.link:
            self.link.send(encode_message(message))

    def handle_connect(self, link):
        self.link = link
        self.core.connect_relay(read_monotonic_ms())

    def handle_disconnect(self, link):
        self.link = None

    def handle_frame(self, link, frame):
        self.core.receive(decode_message(frame), read_monotonic_ms())
        while task := self.core.start_task():
            entry = task.entry
            scale = compute_node_noise_scale(
                entry.plan.rho_units, entry.minimum_node_count, entry.collusion_bound
            )
            noise = self.generator.normal(0, scale, entry.plan.word_count)
            if self.scorer:
                noise += self.scorer.compute_sums(task)
            self.core.finish_task(task, append_checksum(noise.astype(np.int64), len(task.rows)))


async def run_nodes(consortium, secret, node_indices, resident_count, credentials_directory):
    generator, nodes, tasks = np.random.default_rng(), [], []
    asyncio.get_running_loop().add_signal_handler(
        signal.SIGUSR1, lambda: [node.link.close() for node in nodes if node.link]
    )
    for index in node_indices:
        directory = credentials_directory / str(index)
        consortium.issue_credentials(
            Role.NODE, f"scripted-{index}", directory, institution="none", is_renewal=True
        )
        credentials = Credentials.load(directory)
        indices = range(index * resident_count, (index + 1) * resident_count)
        node = ScriptedNode(credentials, [create_resident(i, secret) for i in indices], generator)
        nodes.append(node)
        first = index // NODES_PER_RELAY % len(credentials.relay_addresses)
        addresses = credentials.relay_addresses[first:] + credentials.relay_addresses[:first]
        ticks = run_periodically(TICK_INTERVAL_MS, lambda n=node: n.core.tick(read_monotonic_ms()))
        dialing = maintain_link(addresses, credentials, Role.RELAY, MirrorClient(credentials, node))
        tasks += map(asyncio.create_task, (dialing, ticks))
        await asyncio.sleep(0)
    for node in nodes[:1]:
        node.scorer = SampleScorer(len(nodes), seed=node_indices[0])
    await asyncio.gather(*tasks)


def run_worker(consortium, secret, node_indices, resident_count):
    if len(node_indices) > _MAX_UNTHROTTLED_NODE_COUNT:
        os.nice(10)
    with tempfile.TemporaryDirectory() as directory:
        run_process(run_nodes(consortium, secret, node_indices, resident_count, Path(directory)))


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(path_type=Path))
@click.argument("first_index", type=int)
@click.argument("stop_index", type=int)
@click.option("--residents-per-node", default=200)
@click.option("--processes", "process_count", default=os.cpu_count())
def main(directory, first_index, stop_index, residents_per_node, process_count):
    cluster = Cluster.load(directory)
    if first_index == 0:
        dictionary = create_preset_dictionary(PRESETS["metro"].model)
        cluster.dictionary_path.write_text(format_dictionary(dictionary), "utf-8")
        publish_first_dictionary(cluster)
    consortium = Consortium.load(directory / "consortium")
    workers = [
        multiprocessing.get_context("fork").Process(
            target=run_worker,
            args=(
                consortium,
                cluster.resident_secret,
                range(first_index + k, stop_index, process_count),
                residents_per_node,
            ),
        )
        for k in range(process_count)
    ]
    for worker in workers:
        worker.start()
    signal.signal(signal.SIGTERM, lambda *_: [worker.terminate() for worker in workers])
    signal.signal(signal.SIGUSR1, lambda number, _: [os.kill(each.pid, number) for each in workers])
    for worker in workers:
        worker.join()


if __name__ == "__main__":
    main()
