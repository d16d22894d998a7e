"""Forks data nodes from one preloaded parent, so that they share its memory and compiled kernels.

Run as a program with the cluster directory as its argument. It preloads, reads node names from
standard input until end of file, forks those nodes and exits. It is a separate program because
forking is safe only without threads, and importing diaries starts some.
"""

import asyncio
import codecs
import gc
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from choiceledger.base.runtime import run_process
from choiceledger.errors import ChoiceLedgerError
from choiceledger.node.process import run_node
from choiceledger.node.scoring.warm_up import preload_node
from choiceledger.simulation.cluster import Cluster
from choiceledger.simulation.local.link_profiles import LINK_PROFILES, choose_link_class
from choiceledger.simulation.presence import PresenceModel
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.identity import Role

# Thousands of computing nodes must not delay the operators' heartbeats. Where the scheduler groups
# processes by session, niceness has no effect across sessions; there the nodes share this
# program's session and each operator and relay has its own, with the same result.
_NODE_NICENESS = 10
# A node may have shards for this many times the mean node's share of the cores. More would find no
# free core, and each costs as much memory as a node.
_MAX_CORE_SHARE_RATIO = 20


def _preload_transport(cluster: Cluster) -> None:
    """Initialize OpenSSL and the codec of host names once. That saves 5 MiB in each node."""
    credentials = Credentials.load(cluster.get_credentials_directory(Role.AUDITOR))
    credentials.sign(b"")
    credentials.create_client_context()
    codecs.lookup("idna")


def _fork_nodes(cluster: Cluster, names: list[str]) -> list[str]:
    """Return the names of a process's nodes in that process, and none in the parent."""
    gc.collect()
    gc.freeze()  # Otherwise a child's first collection copies every shared page.
    size = cluster.workload.nodes_per_process
    for start in range(0, len(names), size):
        if (pid := os.fork()) == 0:
            return names[start : start + size]
        for name in names[start : start + size]:
            cluster.get_pid_file(name).record_process(pid)
    return []


def _load_presence_model(cluster: Cluster, name: str) -> PresenceModel | ChoiceLedgerError:
    """Return the error of a damaged file, which must stop only the node of that name."""
    path = cluster.get_offline_probabilities_path(name)
    try:
        probabilities = np.load(path) if path.exists() else ()
        return PresenceModel(cluster.workload.offline_fraction, offline_probabilities=probabilities)
    except (OSError, EOFError, ValueError, TypeError) as error:
        advice = "restore it, or delete it to use the cluster's offline fraction"
        return ChoiceLedgerError(f"{path} is damaged ({error}); {advice}")


def _redirect_output(cluster: Cluster, name: str) -> None:
    with cluster.get_log_path(name).open("ab") as log:
        os.dup2(log.fileno(), sys.stdout.fileno())
        os.dup2(log.fileno(), sys.stderr.fileno())


async def _run_nodes(
    cluster: Cluster,
    indices: dict[str, int],
    models: dict[str, PresenceModel | ChoiceLedgerError],
    core_share: float,
) -> None:
    """Run the nodes that indices names. Those that share a process have no shards."""
    executor = ThreadPoolExecutor(1) if cluster.workload.nodes_per_process > 1 else None
    runs = []
    for name, index in indices.items():
        if isinstance(model := models[name], ChoiceLedgerError):
            raise model
        run = run_node(
            cluster.get_data_directory(name),
            _list_relay_addresses(cluster, index),
            model.sample_presence,
            core_share=0 if executor else core_share,
            is_simulated=True,
            shared_executor=executor,
        )
        runs.append(run)
    await asyncio.gather(*runs)


def _list_relay_addresses(cluster: Cluster, node_index: int) -> list[str]:
    relays = cluster.select_processes(Role.RELAY)
    addresses = [str(relay.address) for relay in relays]
    if link_classes := LINK_PROFILES[cluster.workload.link_profile]:
        class_index = choose_link_class(link_classes, node_index)
        addresses = [relay.proxy_addresses[class_index] for relay in relays]
    first = node_index % len(addresses)
    return addresses[first:] + addresses[:first]


def _run_launcher(cluster: Cluster) -> None:
    indices = {node.name: index for index, node in enumerate(cluster.select_processes(Role.NODE))}
    preload_node()
    _preload_transport(cluster)
    names = sys.stdin.read().split()
    # Code that runs only before the fork copies no pages in the nodes.
    models = {name: _load_presence_model(cluster, name) for name in names}
    if own_names := _fork_nodes(cluster, names):
        _redirect_output(cluster, own_names[0])
        os.nice(_NODE_NICENESS)
        core_share = min(_MAX_CORE_SHARE_RATIO / len(names), 1)
        own_indices = {name: indices[name] for name in own_names}
        run_process(_run_nodes(cluster, own_indices, models, core_share))
        os._exit(0)  # Finalizing the interpreter would copy every shared page.


if __name__ == "__main__":
    try:
        _run_launcher(Cluster.load(Path(sys.argv[1])))
    except (ChoiceLedgerError, OSError) as error:
        sys.exit(f"Error: {error}")
