"""Runs jobs in the deterministic simulation, each with one flipped bit, and counts the outcomes.

    python -m tests.deterministic.flip_benchmark --seeds 1000:2000 --processes 3

A job that commits a wrong sum, blames a process that had no part in it, or does not finish, fails.
Most flips without a recorded fault have no effect, like one in a bit that packing drops.
"""

import multiprocessing
from collections import Counter, defaultdict

import click

from tests.deterministic.flip_run import FlipResult, run_flip

_COLUMNS = "flips", "named", "named sender", "unrecorded", "repeated query", "cost budget"


def try_flip(seed: int) -> FlipResult | str:
    try:
        return run_flip(seed)
    except Exception as error:
        return f"{seed=}: {error!r}"


@click.command(help=__doc__)
@click.option("--seeds", default="1000:2000", show_default=True, help="START:STOP")
@click.option("--processes", "process_count", default=1, show_default=True)
def main(seeds: str, process_count: int) -> None:
    with multiprocessing.Pool(process_count) as pool:
        results = pool.map(try_flip, range(*map(int, seeds.split(":"))))
    counts: dict[str, Counter] = defaultdict(Counter)
    for result in (each for each in results if isinstance(each, FlipResult)):
        blames = (result.blame == each for each in ("flipped", "other", ""))
        flags = True, *blames, result.abandoned_count > 0, result.lost_rho_units > 0
        counts[result.site_name].update(dict(zip(_COLUMNS, map(int, flags), strict=True)))
    counts["all"] = sum(counts.values(), Counter())
    click.echo(" | ".join(["site", *_COLUMNS]))
    for name, row in counts.items():
        click.echo(" | ".join([name, *(str(row[column]) for column in _COLUMNS)]))
    if failures := [each for each in results if isinstance(each, str)]:
        raise click.ClickException("\n".join(failures))


if __name__ == "__main__":
    main()
