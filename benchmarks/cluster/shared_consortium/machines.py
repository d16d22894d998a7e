"""What runs on the operators', relays' and nodes' machines, their faults included."""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet
from msgspec.structs import replace

from benchmarks.cluster.shared_consortium import node_process
from benchmarks.cluster.shared_consortium import scenario as settings
from choiceledger.dictionary.files import read_dictionary
from choiceledger.importer.operations import import_diaries
from choiceledger.node.scoring.warm_up import preload_node
from choiceledger.simulation.local.cluster_status import list_processes
from choiceledger.simulation.local.launcher import start_agents
from choiceledger.simulation.population_files import NodeInput, import_nodes
from choiceledger.simulation.synthetic.populations import format_node_name, generate_node

# Operator machines read the leader's name this long before its loss, so that all read the same.
_LEADER_LOOKUP_SECONDS = 5


def sleep_until(unix_time):
    time.sleep(max(0, unix_time - time.time()))


def get_batch_path(cluster, name):
    return cluster.directory / "batches" / f"{name}.parquet"


def import_node(cluster, scenario, node_index):
    """Import the node's diaries, but for the new batch, which stays in a file."""
    name = format_node_name(node_index)
    residents, diaries = generate_node(scenario.population, scenario.seed, node_index)
    rows = np.repeat(np.arange(len(residents)), np.diff(diaries.offsets))
    columns = {"resident_id": pa.array([each.resident_id for each in residents]).take(rows)}
    for key, values in diaries.columns.items():
        labels = diaries.labels.get(key)
        columns[key] = pa.array(labels).take(values.astype(np.int64)) if labels else values
    table, is_new = pa.table(columns), settings.find_batch_trips(diaries.offsets)
    get_batch_path(cluster, name).parent.mkdir(exist_ok=True)
    pyarrow.parquet.write_table(table.filter(is_new), get_batch_path(cluster, name))
    allowance = scenario.allowance_epsilon
    residents = [replace(each, epsilon_allowance=allowance) for each in residents]
    with tempfile.TemporaryDirectory(dir=cluster.directory) as directory:
        pyarrow.parquet.write_table(table.filter(~is_new), path := Path(directory, "first.parquet"))
        cluster.restore_credentials(name)
        import_nodes(cluster, [NodeInput(name, path, residents)], [name])


def start_nodes(cluster, scenario, node_indices):
    """A repeated call keeps the imports and the processes that exist."""
    for index in node_indices:
        if not cluster.get_import_counter_path(format_node_name(index)).exists():
            import_node(cluster, scenario, index)
    preload_node()  # Otherwise every node would compile the kernels.
    for name in map(format_node_name, node_indices):
        if not cluster.get_pid_file(name).find_process():
            with cluster.get_log_path(name).open("ab") as log:
                process = subprocess.Popen(
                    [sys.executable, "-m", node_process.__name__, cluster.directory, name],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )
            cluster.get_pid_file(name).record_process(process.pid)


def inject_node_events(cluster, scenario, node_indices, start_time):
    """Start the freezes and the bit flips. Later import the new batch, and return its duration."""
    sleep_until(start_time)
    start_agents(cluster)
    (cluster.directory / node_process.FLIP_MARKER_NAME).touch()
    sleep_until(start_time + settings.BATCH_TIME * scenario.interval_seconds)
    import_time, dictionary = time.time(), read_dictionary(cluster.dictionary_path)
    for name in map(format_node_name, node_indices):
        directory, paths = cluster.get_data_directory(name), [get_batch_path(cluster, name)]
        if pyarrow.parquet.read_metadata(paths[0]).num_rows:
            import_diaries(directory, paths, [], dictionary=dictionary, batch_name="new")
    return {"import_seconds": round(time.time() - import_time, 1)}


def inject_operator_loss(cluster, scenario, start_time):
    """Kill this machine's operator if it leads. It never returns."""
    loss_time = start_time + settings.OPERATOR_LOSS_TIME * scenario.interval_seconds
    sleep_until(loss_time - _LEADER_LOOKUP_SECONDS)
    names = [each.name for each in list_processes(cluster) if each.is_leader]
    sleep_until(loss_time)
    for name in names:
        parent = cluster.get_pid_file(name).find_process()
        for process in (parent, *parent.children(recursive=True)):
            process.kill()
    return {"killed": names}


def measure_machine(cluster):
    """Return the use of resources by this machine's processes, and the errors in their logs."""
    parents = filter(None, (cluster.get_pid_file(x).find_process() for x in cluster.processes))
    processes = [each for parent in parents for each in (parent, *parent.children(recursive=True))]
    paths = sorted((cluster.directory / "logs").glob("*.log"))
    lines = [line for path in paths for line in path.read_text(errors="replace").splitlines()]
    errors = [line for line in lines if '"error"' in line.lower() or "Traceback" in line]
    sizes = (path.stat().st_size for path in cluster.directory.rglob("*") if path.is_file())
    return {
        "cpu_seconds": round(sum(sum(each.cpu_times()[:2]) for each in processes)),
        "memory_mib": sum(each.memory_full_info().pss for each in processes) >> 20,
        "available_memory_mib": psutil.virtual_memory().available >> 20,
        "disk_mib": sum(sizes) >> 20,
        "flip_count": sum(node_process.FLIP_MESSAGE in line for line in lines),
        "error_count": len(errors),
        "last_error": errors[-1][:300] if errors else "",
    }
