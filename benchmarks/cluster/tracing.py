"""Runs a production node or a relay, and can record when each query passes it, for time_table.py.

The traces show how long the real work on a node's diaries takes, so use synthetic diaries only.
Every time is in seconds on the wall clock of its own machine.
"""

import functools
import subprocess
import sys
import time
from pathlib import Path

import click
import psutil

from choiceledger.base.runtime import run_process
from choiceledger.ledger.entries import decode_entry
from choiceledger.protocol.queries import NodeAnswer, NodeQuery
from choiceledger.simulation.cluster import Cluster
from choiceledger.transport.identity import Role

MACHINE_NAME = "machine"
SAMPLE_INTERVAL_SECONDS = 0.5


def get_trace_directory(cluster):
    return cluster.directory / "traces"


def start_production_processes(cluster, names, is_traced):
    """Start the named nodes or relays. Tracing also samples this machine's processors."""
    get_trace_directory(cluster).mkdir(exist_ok=True)
    for name in [*names, *[MACHINE_NAME] * is_traced]:
        if not cluster.get_pid_file(name).find_process():
            with cluster.get_log_path(name).open("ab") as log:
                process = subprocess.Popen(
                    [sys.executable, "-m", __spec__.name, cluster.directory, name]
                    + ["--trace"] * is_traced,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )
            cluster.get_pid_file(name).record_process(process.pid)


def write_event(path, kind, *values):
    """A node's shards append to its file too, and close the descriptors that they inherit."""
    with path.open("ab", buffering=0) as file:
        file.write(f"{kind},{time.time():.4f},{','.join(map(str, values))}\n".encode())


def wrap_function(owner, name):
    """Replace owner.name by the decorated function, whose first argument is the original."""

    def install_wrapper(wrapper):
        original = getattr(owner, name)
        setattr(owner, name, lambda *arguments: wrapper(original, *arguments))

    return install_wrapper


def run_production_node(cluster, name):
    from choiceledger.node.process import run_node
    from choiceledger.simulation.presence import PresenceModel

    presence = PresenceModel(cluster.workload.offline_fraction).sample_presence
    run_process(run_node(cluster.get_data_directory(name), presence=presence))


def trace_node(record_event):
    from choiceledger.node.core import NodeCore
    from choiceledger.node.scoring import padding

    query_indices = {}

    @wrap_function(NodeCore, "receive")
    def receive(original, core, message, now_ms):
        if isinstance(message, NodeQuery):
            entry = decode_entry(message.query.payload)
            query_indices[entry.job_id, entry.step] = message.query.index
            record_event("received", message.query.index)
        return original(core, message, now_ms)

    @wrap_function(NodeCore, "start_task")
    def start_task(original, core):
        if task := original(core):
            index = query_indices[task.entry.job_id, task.entry.step]
            record_event("started", index, len(task.rows))
        return task

    @wrap_function(NodeCore, "finish_task")
    def finish_task(original, core, task, *results):
        original(core, task, *results)
        record_event("finished", query_indices[task.entry.job_id, task.entry.step])

    def record_cpu_time(kind, function, *arguments):
        start_seconds = time.thread_time()
        try:
            return function(*arguments)
        finally:
            record_event(kind, 0, f"{time.thread_time() - start_seconds:.5f}")

    @wrap_function(padding, "run_padded")
    def run_padded(original, budget_seconds, compute, *arguments):
        timed = functools.partial(record_cpu_time, "work", compute)
        return record_cpu_time("padded_work", original, budget_seconds, timed, *arguments)

    wrap_function(padding.PaddedSource, "_measure_budget")(
        functools.partial(record_cpu_time, "calibration")
    )


def run_traced_relay(cluster, name, record_event):
    from choiceledger.relay.core import RelayCore
    from choiceledger.relay.process import run_relay

    query_indices = {}

    @wrap_function(RelayCore, "_send_to_node")
    def send_to_node(original, core, node_name, message):
        if isinstance(message, NodeQuery):
            query_indices[message.query.hash] = message.query.index
            record_event("sent", message.query.index, 0, node_name)
        original(core, node_name, message)

    @wrap_function(RelayCore, "receive_from_node")
    def receive_from_node(original, core, node_name, message):
        if isinstance(message, NodeAnswer) and message.masked_words:
            index = query_indices.get(message.query_hash, 0)
            record_event("answered", index, len(message.masked_words), node_name)
        original(core, node_name, message)

    run_process(run_relay(cluster.get_data_directory(name), cluster.processes[name].address))


def sample_processors(record_event):
    while True:
        times = psutil.cpu_times()
        record_event(f"{sum(times):.2f}", f"{times.idle:.2f}", f"{times.iowait:.2f}")
        time.sleep(SAMPLE_INTERVAL_SECONDS)


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(path_type=Path))
@click.argument("name")
@click.option("--trace", "is_traced", is_flag=True)
def main(directory, name, is_traced):
    cluster = Cluster.load(directory)
    record_event = functools.partial(write_event, get_trace_directory(cluster) / f"{name}.csv")
    if name == MACHINE_NAME:
        sample_processors(record_event)
    elif cluster.processes[name].role == Role.NODE:
        if is_traced:
            trace_node(record_event)
        run_production_node(cluster, name)
    else:
        run_traced_relay(cluster, name, record_event)


if __name__ == "__main__":
    main()
