"""Forks data nodes from one preloaded parent, so that they share its memory and compiled kernels.

Run as a program with the cluster directory as its argument. It preloads, reads node names from
standard input until end of file, forks those nodes and exits. It is a separate program because
forking is safe only without threads, and importing diaries starts some.
"""

import codecs
import gc
import os
import sys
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


def _fork_nodes(cluster: Cluster, names: list[str]) -> str | None:
    """Return a node's name in that node's process, and None in the parent."""
    gc.collect()
    gc.freeze()  # Otherwise a child's first collection copies every shared page.
    for name in names:
        if (pid := os.fork()) == 0:
            return name
        cluster.get_pid_file(name).record_process(pid)
    return None


def _load_presence_model(cluster: Cluster, name: str) -> PresenceModel | ChoiceLedgerError:
    """Return the error of a damaged file, which must stop only the node of that name."""
    path = cluster.get_offline_probabilities_path(name)
    try:
        probabilities = np.load(path) if path.exists() else ()
        return PresenceModel(cluster.workload.offline_fraction, offline_probabilities=probabilities)
    except (OSError, EOFError, ValueError, TypeError) as error:
        advice = "restore it, or delete it to use the cluster's offline fraction"
        return ChoiceLedgerError(f"{path} is damaged ({error}); {advice}")


def _run_forked_node(
    cluster: Cluster,
    name: str,
    relay_addresses: list[str],
    model: PresenceModel | ChoiceLedgerError,
    core_share: float,
) -> None:
    with cluster.get_log_path(name).open("ab") as log:
        os.dup2(log.fileno(), sys.stdout.fileno())
        os.dup2(log.fileno(), sys.stderr.fileno())
    if isinstance(model, ChoiceLedgerError):
        raise model
    os.nice(_NODE_NICENESS)
    directory = cluster.get_data_directory(name)
    presence = model.sample_presence
    run_process(
        run_node(directory, relay_addresses, presence, core_share=core_share, is_simulated=True)
    )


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
    if name := _fork_nodes(cluster, names):
        core_share = min(_MAX_CORE_SHARE_RATIO / len(names), 1)
        relay_addresses = _list_relay_addresses(cluster, indices[name])
        _run_forked_node(cluster, name, relay_addresses, models[name], core_share)
        os._exit(0)  # Finalizing the interpreter would copy every shared page.


if __name__ == "__main__":
    try:
        _run_launcher(Cluster.load(Path(sys.argv[1])))
    except (ChoiceLedgerError, OSError) as error:
        sys.exit(f"Error: {error}")
