"""Shows where the fits of a traced deployment spent their time.

`reduce` joins one machine's traces. `report` reads the reduced files of all machines, each in a
directory of its own, and an export of the ledger. A *round* is a query with those that overlap it.
"""

from collections import defaultdict
from pathlib import Path

import click
import numpy as np
import pandas as pd
from pyroaring import BitMap

from benchmarks.cluster.critical_path import read_exported_steps
from benchmarks.cluster.tracing import MACHINE_NAME, get_trace_directory
from choiceledger.ledger import entries
from choiceledger.ledger.audit.export import ExportReader
from choiceledger.simulation.cluster import Cluster
from choiceledger.transport.identity import Role, read_identity

CPU_KINDS = ["work", "calibration", "padded_work"]
EVENT_COLUMNS = ["kind", "time", "query", "value", "node"]
path_type = click.Path(path_type=Path)


@click.group(help=__doc__)
def main():
    pass


def reduce_node_trace(name, events):
    """Return a row for each query. CPU time belongs to the query that started last."""
    events = events.sort_values("time", kind="stable")
    starts = events[events.kind == "started"]
    events["started_query"] = starts["query"].reindex(events.index).ffill()
    is_cpu = events.kind.isin(CPU_KINDS)
    cpu = events[is_cpu].pivot_table("value", "started_query", "kind", "sum")
    rows = events[~is_cpu].pivot_table("time", "query", "kind", "min").join(cpu)
    # A superseded query has no end of its own.
    rows["stopped"] = events[is_cpu].groupby("started_query").time.max()
    rows["resident_count"] = starts.groupby("query").value.max()
    return rows.rename_axis("query").reset_index().assign(node=name)


def reduce_relay_trace(events):
    rows = events.pivot_table("time", ["node", "query"], "kind", "min")
    rows["answer_bytes"] = events.groupby(["node", "query"]).value.max()
    return rows.reset_index()


@main.command("reduce")
@click.argument("directory", type=path_type)
@click.argument("output_directory", type=path_type)
def reduce_traces(directory, output_directory):
    """Join the traces of this machine."""
    cluster, tables = Cluster.load(directory), defaultdict(list)
    for path in get_trace_directory(cluster).glob("*.csv"):
        if path.stem == MACHINE_NAME:
            tables[MACHINE_NAME].append(pd.read_csv(path, names=["total", "time", "idle", "disk"]))
        elif not (events := pd.read_csv(path, names=EVENT_COLUMNS)).empty:
            if cluster.processes[path.stem].role == Role.NODE:
                tables["nodes"].append(reduce_node_trace(path.stem, events))
            else:
                tables["relays"].append(reduce_relay_trace(events))
    output_directory.mkdir(parents=True, exist_ok=True)
    for name, parts in tables.items():
        pd.concat(parts).round(3).to_csv(output_directory / f"{name}.csv.xz", index=False)


def read_tables(directory, name):
    paths = directory.glob(f"*/{name}.csv.xz")
    return pd.concat(pd.read_csv(path).assign(machine=path.parent.name) for path in paths)


def read_answers(directory):
    """Return a row for each query sent to a node, with the node's times on the relays' clocks."""
    relays = read_tables(directory, "relays").drop(columns="machine")
    relays = relays.groupby(["node", "query"], as_index=False).min()
    rows = relays.merge(read_tables(directory, "nodes"), "left", ["node", "query"])
    down, up = rows.received - rows.sent, rows.answered - rows.finished
    offsets = (down.groupby(rows.node).min() - up.groupby(rows.node).min()) / 2
    rows["link"] = down + up
    for column in ("received", "started", "finished", "stopped"):
        rows[column] -= rows.node.map(offsets)
    rows["stopped"] = rows.finished.fillna(rows.stopped)
    return rows


def read_node_indices(export_path):
    indices = {}
    with export_path.open("rb") as file:
        for record in ExportReader(file).read_entries():
            entry = record.payload and entries.decode_entry(record.payload)
            if isinstance(entry, entries.NodeRegistered):
                indices.setdefault(read_identity(entry.certificate).name, len(indices))
    return indices


def split_rounds(steps):
    rounds = []
    for step in steps:
        if rounds and step.opening.time_ms < rounds[-1][-1].commit.time_ms:
            rounds[-1].append(step)
        else:
            rounds.append([step])
    return rounds


def measure_round(steps, start_seconds, answers):
    """Return the round's milestones, the mean node's time until 90%, and the last tenth's."""
    end_seconds = steps[-1].commit.time_ms / 1000
    sealed = {step.commit.query_index: BitMap.deserialize(step.seal.node_indices) for step in steps}
    rows = answers[answers["query"].isin(sealed) & answers.received.notna()].sort_values("sent")
    pairs = zip(rows["query"], rows.node_index, strict=True)
    rows["counted"] = rows.answered.where([index in sealed[query] for query, index in pairs])
    nodes = rows.groupby("node")
    finishes = nodes.counted.max()
    half, ninety, last = finishes.quantile([0.5, 0.9, 1.0])

    def clip_time(times):
        return times.clip(start_seconds, ninety)

    busy = clip_time(rows.stopped) - clip_time(rows.started)
    fractions = (busy / (rows.stopped - rows.started)).clip(0, 1)
    cpu = rows[CPU_KINDS].mul(fractions, axis=0).sum() / len(finishes)
    busy_seconds = busy.sum() / len(finishes)
    # A node waits for the leader while its relay has sent it no query that it has yet to answer.
    answered = rows.answered.fillna(rows.stopped).groupby(rows.node).cummax()
    previous = answered.groupby(rows.node).ffill().groupby(rows.node).shift().fillna(start_seconds)
    before = (clip_time(rows.sent) - clip_time(previous)).clip(0).sum() / len(finishes)
    after = (ninety - clip_time(nodes.answered.max().fillna(np.inf))).mean()
    tail = rows[rows.node.isin(finishes.index[finishes > ninety])]
    return {
        "queries": len(steps),
        "half": half - start_seconds,
        "90%": ninety - start_seconds,
        "last": last - start_seconds,
        "committed": end_seconds - start_seconds,
        "late nodes": rows.counted.isna().sum() / len(steps),
        "real work": cpu.work,
        "calibration": cpu.calibration,
        "padding": cpu.padded_work - cpu.work,
        "core or sleep": busy_seconds - cpu.calibration - cpu.padded_work,
        "links": ninety - start_seconds - before - after - busy_seconds,
        "leader": before,
        "other nodes": after,
    }, tail


def describe_nodes(rows):
    """Return the medians that tell more work from a slower core and a slower link."""
    cpu = rows.calibration + rows.padded_work
    return {
        "residents": rows.resident_count.median(),
        "CPU, s": cpu.median(),
        "elapsed / CPU": ((rows.finished - rows.started) / cpu).median(),
        "queued, s": (rows.started - rows.received).median(),
        "link, s": rows.link.median(),
        "answer, bytes": rows.answer_bytes.median(),
    }


def describe_machines(samples, roles, start_seconds, end_seconds):
    during = samples[samples.time.between(start_seconds, end_seconds)].groupby("machine")
    changes = during[["total", "idle", "disk"]].agg(np.ptp)
    shares = pd.DataFrame(
        {
            "busy": 1 - (changes.idle + changes.disk) / changes.total,
            "on disk": changes.disk / changes.total,
        }
    )
    return shares.groupby(lambda name: roles.get(name, "operators")).agg(["median", "max"])


def describe_fit(steps, answers, samples, roles):
    rounds = split_rounds(steps)
    ends = [steps[0].opening.time_ms / 1000, *(each[-1].commit.time_ms / 1000 for each in rounds)]
    answers = answers[answers["query"].isin([step.commit.query_index for step in steps])]
    measured = [measure_round(*pair, answers) for pair in zip(rounds, ends, strict=False)]
    phases = pd.DataFrame([each for each, _ in measured])
    kinds = [" + ".join(dict.fromkeys(step.kind for step in each)) for each in rounds]
    numbers = np.cumsum([a != b for a, b in zip(kinds, [None, *kinds], strict=False)])
    labels = [f"{number}. {kind}" for number, kind in zip(numbers, kinds, strict=True)]
    sums = dict.fromkeys(phases, "sum") | {"late nodes": "mean"}
    table = phases.groupby(np.array(labels), sort=False).agg(sums)
    table.loc["total"] = phases.agg(sums)
    last_rows = pd.concat(tail.nlargest(1, "counted") for _, tail in measured)
    groups = {
        "all nodes": answers,
        "last tenth": pd.concat(tail for _, tail in measured),
        "last node": last_rows,
    }
    latencies = pd.DataFrame(
        {
            "query, from opening to step": pd.Series(
                [(step.commit.time_ms - step.opening.time_ms) / 1000 for step in steps]
            ).quantile([0.5, 0.99]),
            "answer, at the relay": (answers.answered - answers.sent).quantile([0.5, 0.99]),
        }
    )
    cpu_seconds = answers.groupby("machine")[CPU_KINDS].sum()
    return [
        f"Job {steps[0].opening.job_id}: {ends[-1] - ends[0]:.1f} s, {len(rounds)} rounds",
        table,
        pd.DataFrame({name: describe_nodes(rows) for name, rows in groups.items()}).T,
        latencies.T,
        cpu_seconds.quantile([0.5, 0.9, 1.0]).T.rename_axis("CPU seconds of a machine"),
        describe_machines(samples, roles, ends[0], ends[-1]),
    ]


@main.command("report")
@click.argument("directory", type=path_type)
@click.argument("export_path", type=path_type)
def report_times(directory, export_path):
    """Print the tables of every fit."""
    answers, samples = read_answers(directory), read_tables(directory, MACHINE_NAME)
    answers["node_index"] = answers.node.map(read_node_indices(export_path))
    roles = {
        path.parent.name: role
        for role in ("relays", "nodes")
        for path in directory.glob(f"*/{role}.csv.xz")
    }
    for steps in read_exported_steps(export_path):
        for part in describe_fit(steps, answers, samples, roles):
            click.echo(part if isinstance(part, str) else part.round(2).to_string(), nl=False)
            click.echo("\n")


if __name__ == "__main__":
    main()
