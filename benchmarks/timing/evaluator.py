"""Measures how the generic evaluator's CPU time depends on the values in diaries.

    python -m benchmarks.timing.evaluator [FAMILY...]

Every resident of a node gets the same kind of values, so one resident's effect is far smaller than
the one shown. A cell is the median ratio to the time on ordinary values, measured alternately. The
padding hides a ratio of up to 1.5 over the column `sample`, a calibration sample's values.
"""

import time

import click
import numpy as np
import pandas as pd

from benchmarks.cases.families import FAMILIES
from choiceledger.likelihood.generic.evaluator import GenericLikelihood
from choiceledger.model.prediction import ChoicePredictor

TRIP_COUNTS = np.tile([4, 16, 32, 128], 32)
STAGES = ("design", "first query", "new move", "resumed", "distant moves", "prediction")
_SPECIAL_VALUES = [np.nan, np.inf, 0, -1.5, 1e-310, 1e-140, 1e-40, 1, 1e3, 1e11]
# Each gives a time or a cost from its ordinary values and a generator.
VARIANTS = {
    "ordinary": lambda values, _: values,
    "sample": lambda values, generator: np.ceil(2 * generator.random(len(values))),
    "zero": lambda values, _: 0 * values,
    "missing": lambda values, _: np.nan * values,
    "negative": lambda values, _: -values,
    **{
        f"x {factor:g}": lambda values, _, factor=factor: factor * values
        for factor in (1e-310, 1e-140, 1e-40, 1e-20, 10, 300, 1e5, 1e10)
    },
    "mixed": lambda values, generator: generator.choice(_SPECIAL_VALUES, len(values)),
    "wide": lambda values, generator: 10 ** generator.uniform(-25, 11, len(values)),
}


def time_stages(family, variant):
    """Return the CPU seconds of each of STAGES."""
    generator, diaries = np.random.default_rng(0), family.generate_diaries(TRIP_COUNTS)
    for name, values in diaries.columns.items():
        if name.startswith(("cost", "time")):
            values[:] = VARIANTS[variant](values, generator)
    model, truth, rows = family.model, family.truth, np.arange(len(TRIP_COUNTS))
    offsets = generator.normal(size=(64, len(truth)))
    probes = truth * (1 + 1e-3 * offsets)
    move = np.vstack([probes[0], 1.01 * probes[1:]]), [0] + [1] * 63
    times = [time.thread_time()]
    likelihood = GenericLikelihood(model, diaries, generator)
    for candidates, anchors in (probes, [0] * 64), move, move, (truth * (1 + offsets[:4] / 4), ()):
        times.append(time.thread_time())
        likelihood.score_candidates(candidates, rows, 16, anchors)
    times.append(time.thread_time())
    with np.errstate(all="ignore"):
        ChoicePredictor(model, [{}]).predict_trips(diaries, truth[np.newaxis], 8, generator)
    return np.diff([*times, time.thread_time()])


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(FAMILIES))
@click.option("--repeats", "repeat_count", default=15, show_default=True)
def measure_ratios(names, repeat_count):
    generator = np.random.default_rng(0)
    for name in names or FAMILIES:
        ratios = []
        for _ in range(repeat_count):
            order = generator.permutation(list(VARIANTS))
            seconds = {variant: time_stages(FAMILIES[name], variant) for variant in order}
            ratios.append([seconds[variant] / seconds["ordinary"] for variant in VARIANTS])
        table = pd.DataFrame(np.median(ratios, axis=0).T, STAGES, list(VARIANTS))
        table["ordinary"] = 1000 * seconds["ordinary"]
        table = table.rename(columns={"ordinary": "ordinary, ms"})
        click.echo(f"{name}\n{table.round(2).to_string()}")


if __name__ == "__main__":
    measure_ratios()
