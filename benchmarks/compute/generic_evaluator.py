"""Compares the generic evaluator with the tuned kernel, on one core.

    python -m benchmarks.compute.generic_evaluator [CASE...]

Times are for an incumbent, a move and 62 probes, with a nest added for the generic evaluator. A
resumed call repeats the previous one's anchors. Errors are those of one resident's whitened score
and Hessian without the nest, against the tuned kernel with 4,096 draws. The bias is the root mean
square error of the mean score, in sampling standard errors at 400,000 residents.
"""

import time
from functools import partial

import click
import numpy as np

from benchmarks.accuracy.surveys import load_specification, select_diaries
from choiceledger.likelihood.generic.differences import compute_central_differences
from choiceledger.likelihood.generic.evaluator import GenericLikelihood
from choiceledger.likelihood.kernel_evaluator import LikelihoodEvaluator
from choiceledger.model.specification import parse_model
from choiceledger.simulation.synthetic.populations import (
    PRESETS,
    generate_population,
    resize_population,
)

RESIDENT_COUNT = 200
AXIS_COUNT = 7
_NEST = '[parameters.theta]\n[nests.active]\nparameter = "theta"\nalternatives = ["walk", "{}"]\n'


def load_case(name):
    """Return the model file, a nest for it, the diaries and the parameters by name."""
    if name in PRESETS:
        spec = resize_population(PRESETS[name], resident_count=RESIDENT_COUNT, node_count=1)
        diaries = generate_population(spec, 0)[1]
        return spec.model.format_model_text(), _NEST.format("bike"), diaries, spec.truth
    survey, reference = load_specification(name)
    diaries = select_diaries(name, np.arange(RESIDENT_COUNT))
    values = dict(zip(reference.names, reference.optimum, strict=True))
    return survey.format_model(), _NEST.format("cycle"), diaries, values


def time_calls(likelihood, centre, draw_count, needs_second_order=True):
    """Return the least CPU milliseconds of a call with a new move, and of a resumed call."""
    generator, seconds = np.random.default_rng(0), np.zeros((15, 2))
    for row in seconds:
        move = centre * (1 + 0.01 * generator.normal(size=len(centre)))
        probes = move * (1 + 1e-3 * generator.normal(size=(62, len(centre))))
        arguments = np.vstack([centre, move, probes]), np.arange(RESIDENT_COUNT), draw_count
        for index in range(2):
            start_time = time.thread_time()
            likelihood.score_candidates(*arguments, [0] + [1] * 63, needs_second_order)
            row[index] = time.thread_time() - start_time
    return (1000 * seconds.min(axis=0)).round(1)


def differentiate(likelihood, centre, axes, draw_count):
    def evaluate(needs_second_order, candidates):
        arguments = candidates, np.arange(RESIDENT_COUNT), draw_count, [0] * len(candidates)
        return likelihood.score_candidates(*arguments, needs_second_order).differences

    first, second = (
        compute_central_differences(partial(evaluate, needs_second_order), centre, 0.005 * axes)
        for needs_second_order in (False, True)
    )
    return first[1] / 0.005, second[2] / 0.005**2


@click.command(help=__doc__)
@click.argument("names", nargs=-1)
@click.option("--repeats", default=100)
def main(names, repeats):
    for name in names or ("city", "town", "london_normal", "london_lognormal"):
        text, nest, diaries, values = load_case(name)
        model, nested = parse_model(text), parse_model(text + nest)
        centre = np.array([values[key] for key in model.parameter_names])
        generator = np.random.default_rng(0)
        tuned, generic, nested_generic = (
            kind(item, diaries, generator)
            for kind, item in (
                (LikelihoodEvaluator, model),
                (GenericLikelihood, model),
                (GenericLikelihood, nested),
            )
        )
        for options in ((8, False), (16, False), (16, True)):
            nested_times = time_calls(nested_generic, np.append(centre, 0.8), *options)
            times = f"tuned {time_calls(tuned, centre, *options)} ms, nested {nested_times} ms"
            click.echo(f"{name}, draws and curvature {options}: {times}")
        if not repeats:
            continue
        expansion = tuned.expand_log_likelihoods(
            centre + np.eye(len(centre) + 1, len(centre), -1), np.arange(RESIDENT_COUNT), 512
        )
        eigenvalues, vectors = np.linalg.eigh(expansion.negative_hessians.mean(axis=0))
        rotation = np.linalg.qr(generator.normal(size=vectors.shape))[0][:AXIS_COUNT]
        axes = rotation @ (vectors / np.sqrt(np.abs(eigenvalues))).T
        references = [differentiate(tuned, centre, axes, 4096) for _ in range(8)]
        references = [np.mean(item, axis=0) for item in zip(*references, strict=True)]
        for label, likelihood in (("tuned", tuned), ("generic", generic)):
            results = [differentiate(likelihood, centre, axes, 16) for _ in range(repeats)]
            scores, hessians = map(np.subtract, zip(*results, strict=True), references)
            bias, hessian_bias = (np.sqrt(np.mean(x.mean((0, 1)) ** 2)) for x in (scores, hessians))
            click.echo(
                f"  {label}: score variance {np.mean(scores**2):.2%}, bias {632 * bias:.2f}; "
                f"Hessian noise {np.sqrt(np.mean(hessians**2)):.2f}, bias {hessian_bias:.3f}"
            )


if __name__ == "__main__":
    main()
