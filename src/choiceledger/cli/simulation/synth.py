"""The synth command."""

import re
from dataclasses import replace
from pathlib import Path
from typing import Literal

import click

from choiceledger.cli.options import FiniteRange, json_option, print_result


def _parse_node_range(
    _context: click.Context, _option: click.Parameter, text: str | None
) -> range | None:
    if text is None:
        return None
    if not (match := re.fullmatch(r"(\d+):(\d+)", text)):
        raise click.BadParameter(f"expected START:STOP, such as 0:10; got {text!r}")
    return range(int(match[1]), int(match[2]))


@click.command("synth")
@click.option(
    "--preset", type=click.Choice(["town", "city", "metro", "consortium", "phone"]), required=True
)
@click.option(
    "--output",
    "output_directory",
    type=click.Path(file_okay=False, path_type=Path),
    required=True,
    help="The population directory to write.",
)
@click.option("--seed", type=click.IntRange(min=0), default=0, show_default=True)
@click.option(
    "--residents", "resident_count", type=click.IntRange(1, 10**7), help="[default: the preset's]"
)
@click.option(
    "--node-count", type=click.IntRange(1, 10_000), help="[default: in proportion to --residents]"
)
@click.option(
    "--largest-node-ratio",
    type=click.IntRange(1, 120),
    help="The largest node's residents over the mean, as nearly as the node count allows.  "
    "[default: the preset's]",
)
@click.option(
    "--offline-fraction",
    type=FiniteRange(0, 0.5),
    default=0.0,
    help="The mean offline_probability. Residents who like transit are offline more often.",
)
@click.option(
    "--neighbourhood-share",
    type=FiniteRange(0, 0.5),
    default=0.0,
    help="The share of the transit constant's variance that lies between nodes.",
)
@click.option(
    "--unreliable-fraction",
    type=FiniteRange(0, 0.5),
    default=0.0,
    help="The share of nodes that are frozen 30% of the time, and whose residents like transit.",
)
@click.option(
    "--nodes",
    "node_indices",
    metavar="START:STOP",
    callback=_parse_node_range,
    help="Write only these nodes (STOP excluded), exactly as in the whole population.",
)
@click.option(
    "--format",
    "file_format",
    type=click.Choice(["parquet", "csv"]),
    default="parquet",
    show_default=True,
)
@click.option(
    "--processes",
    "process_count",
    type=click.IntRange(min=1),
    help="Worker processes.  [default: one per core]",
)
@json_option
def synth_command(
    preset: str,
    output_directory: Path,
    seed: int,
    resident_count: int | None,
    node_count: int | None,
    largest_node_ratio: int | None,
    offline_fraction: float,
    neighbourhood_share: float,
    unreliable_fraction: float,
    node_indices: range | None,
    file_format: Literal["parquet", "csv"],
    process_count: int | None,
    as_json: bool,
) -> None:
    """Write a synthetic population with its model and generating values."""
    from choiceledger.simulation.synthetic.absence import AbsenceSpec
    from choiceledger.simulation.synthetic.populations import PRESETS, resize_population
    from choiceledger.simulation.synthetic.synth import write_population

    spec = resize_population(PRESETS[preset], resident_count, node_count, largest_node_ratio)
    spec = replace(
        spec, absence=AbsenceSpec(offline_fraction, neighbourhood_share, unreliable_fraction)
    )
    trip_count = write_population(
        spec, seed, output_directory, node_indices, file_format, process_count
    )
    node_count = len(node_indices) if node_indices else spec.node_count
    print_result(
        {
            "directory": str(output_directory),
            "node_count": node_count,
            "trip_count": trip_count,
            "epsilon": spec.epsilon,
        },
        f"Wrote {trip_count:,} trips on {node_count:,} nodes to {output_directory}",
        as_json,
    )
