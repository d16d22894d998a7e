"""Bounds the effect of diary values on the time that a node takes to build its design arrays.

    python benchmarks/timing/design.py

Each model repeats one operation. Every trip has the same kind of value, so the range of the times
over the kinds, divided by trips and repetitions, is what one trip can change per operation.
"""

import time

import click
import numpy as np

from choiceledger.model.data.design import build_design
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import Model, parse_model

TRIP_COUNT = 8000
REPETITION_COUNT = 40
TERMS = ["x", "x*x", "1/x", "log(x)", "exp(x)", "sqrt(x)", "x**x", "x**2", "2**x", "max(x,1)"]
TERMS += ["(x<1)", "(x and x)", "(x=='a')"]
VALUES = [1.7, 1, 0, -1.7, 1e-310, 1e-160, -720, 1e9, 1e300, np.inf, np.nan]


def create_cases() -> dict[str, Diaries]:
    generator, offsets = np.random.default_rng(0), np.array([0, TRIP_COUNT])
    columns = {f"{value:g}": np.full(TRIP_COUNT, float(value)) for value in VALUES}
    columns["mixed"] = generator.choice(VALUES, TRIP_COUNT)
    cases = {
        name: Diaries(offsets, {"x": values, "choice": np.zeros(TRIP_COUNT)})
        for name, values in columns.items()
    }
    indexes = generator.permutation(TRIP_COUNT).astype(float)
    labels = {"x": tuple(f"label {index}" for index in range(TRIP_COUNT))}
    return cases | {"labels": Diaries(offsets, {"x": indexes, "choice": 0 * indexes}, labels)}


def time_design(model: Model, diaries: Diaries) -> float:
    """Return nanoseconds per trip."""
    start_time = time.thread_time_ns()
    build_design(model, diaries, np.float32)
    return (time.thread_time_ns() - start_time) / diaries.trip_count


@click.command(help=__doc__)
def main() -> None:
    cases = create_cases()
    print("Term: nanoseconds per trip and term, with the value; microseconds per distinct label")
    for term in TERMS:
        model = parse_model(
            'choice = "choice"\nparameters.b = {}\nalternatives.0.utility = "b * x * 1.001"\n'
            f'alternatives.1.utility = "b * ({"+".join([term] * REPETITION_COUNT)})"'
        )
        rounds = np.array(
            [[time_design(model, item) for item in cases.values()] for _ in range(30)]
        )
        # Scaling each round to the same median removes changes in the machine's speed.
        rounds *= np.median(rounds) / np.median(rounds, axis=1, keepdims=True)
        times = dict(zip(cases, np.median(rounds, axis=0), strict=True))
        label_time = times.pop("labels") - times["nan"]
        fastest, *_, slowest = sorted(times, key=times.get)
        ends = [f"{times[name] / REPETITION_COUNT:.1f} ({name})" for name in (fastest, slowest)]
        print(f"{term}: {' to '.join(ends)}; {label_time / 1000:.1f}")


if __name__ == "__main__":
    main()
