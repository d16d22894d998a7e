"""Runs a preset on this machine with one process per node, and reports time, CPU and memory.

The workload is that of `choiceledger demo`. With --profile, Linux `perf` samples the whole machine
during the first fit, so nothing else should be running.
"""

import collections
import contextlib
import dataclasses
import json
import re
import subprocess
import time
from concurrent import futures
from pathlib import Path

import click
import numpy as np
import psutil

from benchmarks.cluster.local_clusters import find_processes, start_benchmark, time_command
from benchmarks.cluster.timed_fit import time_audit, time_fit
from choiceledger.simulation.cluster import Cluster
from choiceledger.simulation.demo import OFFLINE_FRACTION, REVOCATIONS_PER_HOUR
from choiceledger.simulation.local.workspace import open_workspace
from choiceledger.simulation.synthetic.populations import PRESETS, draw_layout, format_node_name
from choiceledger.simulation.synthetic.synth import write_population

# The likelihood kernel is the only code that Numba compiles, for which perf names a map file.
CATEGORY_PATTERNS = {
    "likelihood_kernel": r"perf-\d+\.map",
    "numpy": "umath|openblas|linalg|_generator|libm[.-]",
    "python": "python",
    "linux": "kernel",
    "libc": r"libc\.so",
    "other": "",
}
TYPICAL_RESIDENT_COUNT = 200
MEMORY_INTERVAL_SECONDS = 0.2
SUMMARY_NAMES = (
    "wall_seconds",
    "step_count",
    "converged",
    "rms_standardized_error",
    "cpu_seconds",
    "cluster_gib",
)


@contextlib.contextmanager
def profile_machine(path, shares):
    """Fill shares with each category's share of the samples in which a CPU was not idle."""
    command = ["perf", "record", "--all-cpus", "--freq", "19", "--no-buildid", "--output", path]
    # perf starts this command after it has read the memory map of every process.
    command += ["--", "sh", "-c", "echo started; exec cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as recorder:
        recorder.stdout.readline()
        yield
    script = ["perf", "script", "--input", path, "--fields", "pid,ip,dso"]
    counts = collections.Counter()
    for line in subprocess.check_output(script, text=True).splitlines():
        pid, _, library = line.split(maxsplit=2)
        if pid != "0":
            name = library.rpartition("/")[2]
            counts[next(k for k, v in CATEGORY_PATTERNS.items() if re.search(v, name))] += 1
    shares.update({name: round(count / counts.total(), 3) for name, count in counts.most_common()})


def read_cpu_seconds(cluster):
    """Return the CPU time of each role's processes and their children, such as shards."""
    seconds = dict.fromkeys(("node", "relay", "operator"), 0)
    roles = {each.pid: role for role in seconds for each in find_processes(cluster, role).values()}
    for process in psutil.process_iter(["ppid", "cpu_times"]):
        if role := roles.get(process.pid) or roles.get(process.info["ppid"]):
            seconds[role] += sum(process.info["cpu_times"][:2])
    return seconds


def measure_fit(cluster, preset, idle_bytes):
    """Return `time_fit`'s job and summary, with each role's CPU time and the peak of the memory."""
    start_seconds, peak_bytes = read_cpu_seconds(cluster), 0
    with futures.ThreadPoolExecutor(1) as executor:
        future = executor.submit(time_fit, cluster.config_path, preset)
        while futures.wait([future], MEMORY_INTERVAL_SECONDS).not_done:
            peak_bytes = max(peak_bytes, psutil.virtual_memory().used - idle_bytes)
    job, steps, summary = future.result()
    summary["step_count"], summary["cluster_gib"] = len(steps), round(peak_bytes / 2**30, 1)
    summary["cpu_seconds"] = {
        role: round(seconds - start_seconds[role])
        for role, seconds in read_cpu_seconds(cluster).items()
    }
    return job, summary


def measure_node_memory(cluster, node_sizes):
    """Return the peak resident set, shared pages included, of a typical and the largest node."""
    nodes, peaks = find_processes(cluster, "node"), {}
    for index in (np.abs(node_sizes - TYPICAL_RESIDENT_COUNT).argmin(), node_sizes.argmax()):
        status = Path(f"/proc/{nodes[format_node_name(index)].pid}/status").read_text()
        peaks[int(node_sizes[index])] = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10
    return peaks


@click.command(help=__doc__)
@click.option("--preset", type=click.Choice(list(PRESETS)), default="metro")
@click.option("--seed", default=0, help="Of the population.")
@click.option("--idle-seconds", default=60.0, help="The wait before the first fit.")
@click.option("--fits", "fit_count", default=1, help="The number of fits, back to back.")
@click.option("--commands", "has_commands", is_flag=True, help="Then run command_times.py.")
@click.option("--profile", "should_profile", is_flag=True)
@click.option("--nodes-per-process", default=1)
def main(preset, seed, nodes_per_process, idle_seconds, fit_count, has_commands, should_profile):
    result, spec = {}, PRESETS[preset]
    with open_workspace() as workspace:
        population, directory = workspace.directory / "population", workspace.directory / "cluster"
        if fit_count > 1 or has_commands:
            spec = dataclasses.replace(spec, epsilon=spec.epsilon * (1 + fit_count))  # Allowances.
        write_population(spec, seed, population)
        idle_bytes = psutil.virtual_memory().used
        command = ["local", "up", directory, "--population", population]
        command += ["--nodes-per-process", nodes_per_process]
        command += ["--offline-fraction", OFFLINE_FRACTION]
        command += ["--revocations-per-hour", REVOCATIONS_PER_HOUR]
        result["up_seconds"] = time_command(workspace, *command)
        cluster = Cluster.load(directory)
        time.sleep(idle_seconds)
        with contextlib.ExitStack() as stack:
            if should_profile:
                shares = result["cpu_shares"] = {}
                stack.enter_context(profile_machine(workspace.directory / "perf.data", shares))
            job, result["fit"] = measure_fit(cluster, preset, idle_bytes)
        for number in range(2, fit_count + 1):
            _, fit = measure_fit(cluster, preset, idle_bytes)
            click.echo(json.dumps({"fit": number} | {name: fit[name] for name in SUMMARY_NAMES}))
        node_sizes = np.diff(draw_layout(spec, seed)[0])
        result["node_peak_mib_by_resident_count"] = measure_node_memory(cluster, node_sizes)
        if has_commands:
            arguments = [cluster.config_path, population / "model.toml", "--fit", job.job_id]
            start_benchmark(workspace, "command_times", *arguments).wait()
        result["audit"] = time_audit(cluster.config_path)
    click.echo(json.dumps(result))


if __name__ == "__main__":
    main()
