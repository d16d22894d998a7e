"""Times the likelihood of a fit's three kinds of query, for each model family, on one core.

    python -m benchmarks.compute.family_queries [--residents 200] [FAMILY...]

The diaries are `metro`'s, with 150 trips a resident. A move has the incumbent, a new centre and 62
probes. A Hessian has a probe for each axis and each pair of axes. A grid has 64 distant
candidates without variances. Times are median thread CPU milliseconds. For AVX2, set
NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES=+avx2,+fma.
"""

import dataclasses
import re
import time

import click
import numpy as np

from choiceledger.likelihood import create_likelihood
from choiceledger.model.specification import parse_model
from choiceledger.node.host import retain_freed_memory
from choiceledger.simulation.synthetic.populations import PRESETS, generate_population

METRO = PRESETS["metro"]
_MIXED = METRO.model_text
_LOGIT = re.sub(r'distribution = "\w+"', "", _MIXED)
_NEST = '[parameters.theta]\n[nests.active]\nparameter = "theta"\nalternatives = ["walk", "bike"]\n'
_TIME = r"b_time \* time_(\w+) / 10"
_BOX_COX = r"b_time * boxcox(time_\1 / 10, power)"
MODELS = {
    "mixed": _MIXED,
    "logit": _LOGIT,
    "weighted_logit": 'weight = "expansion"\nmax_weight = 2\n' + _LOGIT,
    "nested": _LOGIT + _NEST,
    "box_cox": re.sub(_TIME, _BOX_COX, _LOGIT) + "[parameters.power]",
    "two_classes": re.sub(r'"\w*normal"', '"discrete"', _MIXED)
    + '[parameters.c]\n[classes.a]\n[classes.b]\nmembership = "c"',
    "correlated_mixed": _MIXED.replace("b_cost = { ", 'b_cost = { correlation = ["b_time"], '),
    "nested_mixed": _MIXED + _NEST,
    "wtp_mixed": re.sub(_TIME, r"b_cost * b_time * time_\1 / 10", _MIXED).replace(
        'b_time = { distribution = "negative_', 'b_time = { distribution = "'
    ),
    "box_cox_mixed": re.sub(_TIME, _BOX_COX, _MIXED) + "[parameters.power]",
}
# Steps are multiples of this, so that float32 candidates hold their sums exactly.
_SPACING = 2.0**-22


def create_queries(model, centre, generator):
    """Return the arguments of `score_candidates` after the rows, by kind of query."""
    size, is_deviation = len(centre), np.array([x.is_standard_deviation for x in model.parameters])
    move = np.round((centre + 0.02 * generator.normal(size=size)) / _SPACING) * _SPACING
    steps = np.round(3e-4 * generator.normal(size=(size, size)) / _SPACING) * _SPACING

    def create_probes(offsets):
        # A fit steps in a logarithm of each standard deviation.
        return np.where(is_deviation, move * np.exp(offsets), move + offsets)

    probes = create_probes(np.vstack([steps, -steps, 2 * steps])[:62] / 4)
    pairs = create_probes(np.vstack([steps, steps[np.array(np.tril_indices(size))].sum(axis=0)]))
    grid = np.tile(centre * ~is_deviation, (64, 1))
    grid[np.arange(1, 64), np.flatnonzero(~is_deviation)[np.arange(63) // 9]] -= np.arange(1, 64)
    return {
        "move": (np.vstack([centre, move, probes]), 8, [0] + [1] * 63, False),
        "hessian": (np.vstack([move, pairs]), 8, [0] * (1 + len(pairs)), True),
        "ladder": (grid, 16, (), True),
    }


def load_diaries(resident_count):
    spec = dataclasses.replace(
        METRO, resident_count=resident_count, node_count=1, trip_count=150 * resident_count
    )
    diaries = generate_population(spec, seed=1)[1]
    weights = np.random.default_rng(0).uniform(0.5, 2, diaries.trip_count)
    return dataclasses.replace(diaries, columns={**diaries.columns, "expansion": weights})


def choose_centre(model):
    values = {name.split(".")[0]: -np.exp(x) for name, x in METRO.truth.items() if ".mu" in name}
    values |= {name.removesuffix(".mean"): x for name, x in METRO.truth.items()} | METRO.truth
    return np.array(
        [values.get(x.name, values.get(x.name.split(".")[0], x.value)) for x in model.parameters]
    )


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(MODELS)))
@click.option("--residents", "resident_count", default=200)
@click.option("--repeats", "repeat_count", default=7)
def main(names, resident_count, repeat_count):
    retain_freed_memory()
    diaries, rows = load_diaries(resident_count), np.arange(resident_count)
    for name in names or MODELS:
        model, generator, seconds = parse_model(MODELS[name]), np.random.default_rng(0), {}
        likelihood, centre = create_likelihood(model, diaries, generator), choose_centre(model)
        for _ in range(1 + repeat_count):
            queries = create_queries(model, centre, generator)
            for kind, (candidates, *options) in queries.items():
                start_seconds = time.thread_time()
                likelihood.score_candidates(candidates, rows, *options)
                seconds.setdefault(kind, []).append(time.thread_time() - start_seconds)
            centre = queries["move"][0][1]
        times = ", ".join(f"{kind} {1e3 * np.median(x[1:]):.1f}" for kind, x in seconds.items())
        click.echo(f"{name}: {times}")


if __name__ == "__main__":
    main()
