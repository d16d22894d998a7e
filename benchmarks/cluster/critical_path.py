"""Shows where a running cluster's fits spent their time, from the times on its ledger."""

import itertools
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import click

from choiceledger.client.audit import export_ledger
from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.estimation.measurement.statistics import decode_statistic
from choiceledger.ledger import entries
from choiceledger.ledger.audit.export import ExportReader
from choiceledger.transport.identity import Role


class Step(NamedTuple):
    opening: entries.QueryOpened
    seal: entries.CohortSealed
    commit: entries.StepCommitted

    @property
    def kind(self):
        plan = self.opening.plan
        statistic = decode_statistic(plan.statistic)
        name = statistic.probes.kind if statistic.probes else statistic.blocks[0].name
        return f"{'quorum' if plan.is_search else 'everyone'} {name}/{statistic.draw_count}"


def read_exported_steps(export_path):
    """Return the steps of each job, in the order of the jobs' first steps."""
    openings, seals, steps = {}, {}, defaultdict(list)
    with export_path.open("rb") as file:
        for record in ExportReader(file).read_entries():
            match entry := record.payload and entries.decode_entry(record.payload):
                case entries.QueryOpened():
                    openings[record.index] = entry
                case entries.CohortSealed():
                    seals[entry.query_index] = entry
                case entries.StepCommitted():
                    opening, seal = openings.pop(entry.query_index), seals.pop(entry.query_index)
                    steps[opening.job_id].append(Step(opening, seal, entry))
    return list(steps.values())


def read_steps(config_path):
    with (
        tempfile.TemporaryDirectory() as directory,
        Connection.from_config(load_config(config_path), Role.AUDITOR) as connection,
    ):
        export_ledger(connection, path := Path(directory) / "export")
        return read_exported_steps(path)


def describe_fit(steps):
    """Return a summary, and the seconds of each run of similar queries."""
    start_ms = end_ms = steps[0].opening.time_ms
    lines = []
    for kind, group in itertools.groupby(steps, lambda step: step.kind):
        times_ms = [step.commit.time_ms for step in group]
        lines.append(f"  {len(times_ms)} x {kind}: {(times_ms[-1] - end_ms) / 1000:.2f} s")
        end_ms = times_ms[-1]
    plans = [step.opening.plan for step in steps]
    full_plans = [plan for plan in plans if not plan.is_search]
    share = sum(plan.rho_units for plan in full_plans) / sum(plan.rho_units for plan in plans)
    summary = (
        f"{(end_ms - start_ms) / 1000:.2f} s, {len(steps)} iterations, "
        f"{sum(step.commit.accepted_index > 0 for step in steps)} accepted moves, "
        f"{sum(plan.word_count for plan in plans)} words; "
        f"{len(full_plans)} queries with {share:.0%} of the budget waited for everyone"
    )
    return [summary, *lines]


@click.command(help=__doc__)
@click.argument("config_path", type=click.Path(path_type=Path))
@click.option("--fits", "fit_count", default=1, help="How many of the latest fits to show.")
def main(config_path, fit_count):
    for steps in read_steps(config_path)[-fit_count:]:
        click.echo("\n".join(describe_fit(steps)))


if __name__ == "__main__":
    main()
