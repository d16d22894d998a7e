"""Freezes and resumes this machine's data nodes at random, as sleeping or overloaded hosts would.

Run as a program with the cluster directory as its argument.
"""

import contextlib
import random
import signal
import sys
from collections.abc import Iterator, Mapping
from pathlib import Path

import psutil

from choiceledger.base.runtime import run_periodically, run_process
from choiceledger.simulation.cluster import CHURN_NAME, Cluster, ClusterError
from choiceledger.simulation.local.processes import get_state
from choiceledger.transport.identity import Role

STEP_MS = 100
MEAN_FROZEN_MS = 60_000


def schedule_freezes(
    probabilities: Mapping[str, float], generator: random.Random, is_stationary: bool = True
) -> Iterator[set[str]]:
    """Yield the frozen nodes of each step. Each node is a two-state Markov chain.

    Unless is_stationary, at most one node is frozen at first: several at once would be an outage.
    """
    resume_probability = STEP_MS / MEAN_FROZEN_MS
    freeze_probabilities = {
        name: resume_probability * probability / (1 - probability)
        for name, probability in probabilities.items()
        if 0 < probability < 1
    }
    frozen = {name for name in probabilities if generator.random() < probabilities[name]}
    frozen = frozen if is_stationary else set(sorted(frozen)[:1])
    while True:
        yield frozen
        frozen = frozen ^ {
            name
            for name, freeze_probability in freeze_probabilities.items()
            if generator.random() < (resume_probability if name in frozen else freeze_probability)
        }


@contextlib.contextmanager
def freeze_region(cluster: Cluster, region: str) -> Iterator[list[str]]:
    """Yield the names of the region's nodes while they are frozen."""
    from choiceledger.simulation.synthetic.absence_files import NODES_FILE_NAME, read_regions

    directory = Path(cluster.workload.population_directory)
    regions = read_regions(directory, [node.name for node in cluster.select_processes(Role.NODE)])
    if not (names := [name for name in regions if regions[name] == region.casefold()]):
        raise ClusterError(
            f"{directory / NODES_FILE_NAME} puts no node in region {region!r}; "
            f"its regions are: {', '.join(sorted({*regions.values()})) or 'none'}"
        )
    with contextlib.ExitStack() as stack:
        # The churn process is frozen first, since it would resume some of the nodes.
        for name in (CHURN_NAME, *names):
            process = cluster.get_pid_file(name).find_process()
            if process and get_state(process) != "paused":
                stack.callback(_send_signal, cluster, name, signal.SIGCONT)
                _send_signal(cluster, name, signal.SIGSTOP)
        yield names


def _send_signal(cluster: Cluster, name: str, signal_number: int) -> None:
    with contextlib.suppress(psutil.NoSuchProcess):
        if process := cluster.get_pid_file(name).find_process():
            process.send_signal(signal_number)


async def _run_churn(cluster: Cluster) -> None:
    names = [node.name for node in cluster.select_processes(Role.NODE)]
    probabilities = {name: cluster.workload.get_frozen_probability(name) for name in names}
    schedule = schedule_freezes(probabilities, random.Random(), is_stationary=False)
    frozen: set[str] = set()

    def set_frozen_nodes(expected: set[str]) -> None:
        for name in frozen ^ expected:
            _send_signal(cluster, name, signal.SIGSTOP if name in expected else signal.SIGCONT)
            frozen.symmetric_difference_update([name])

    try:
        await run_periodically(STEP_MS, lambda: set_frozen_nodes(next(schedule)))
    finally:
        set_frozen_nodes(set())


if __name__ == "__main__":
    run_process(_run_churn(Cluster.load(Path(sys.argv[1]))))
