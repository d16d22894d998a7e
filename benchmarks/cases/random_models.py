"""A different small mixed logit for every seed, so that no estimator can be tuned to the cases."""

from dataclasses import dataclass

import numpy as np

from choiceledger.model.data.diaries import Diaries


@dataclass(frozen=True)
class RandomCase:
    model_text: str
    diaries: Diaries
    truth: dict[str, float]
    epsilon: float


def generate_case(seed: int) -> RandomCase:
    """Draw 2 to 4 modes, of which some may be rare, with skewed attributes and uneven diaries."""
    generator = np.random.default_rng([seed, 3])
    resident_count, mode_count = generator.integers(8000, 25_000), generator.integers(2, 5)
    log_trip_counts = generator.normal(
        generator.uniform(0, 3), generator.uniform(0, 0.9), resident_count
    )
    trip_counts = np.ceil(np.exp(log_trip_counts)).astype(np.int64)
    truth, declarations = {}, []

    def draw_coefficient(name, distribution, location, stddev):
        """Return its value on each trip."""
        if distribution == "fixed":
            declarations.append(f"{name} = {{}}")
            truth[name] = location
            return location
        declarations.append(f'{name}.distribution = "{distribution}"')
        draws = stddev * np.repeat(generator.normal(size=resident_count), trip_counts)
        if distribution == "normal":
            truth.update({f"{name}.mean": location, f"{name}.sd": stddev})
            return location + draws
        truth.update({f"{name}.mu": np.log(-location), f"{name}.sigma": stddev})
        return location * np.exp(draws)

    shape = mode_count, trip_counts.sum()
    utilities, columns = generator.gumbel(size=shape), {}
    for mode in range(1, mode_count):
        distribution = generator.choice(["fixed", "normal"])
        values = generator.uniform([-5, 0.3], [1, 2.5])
        utilities[mode] += draw_coefficient(f"asc{mode}", distribution, *values)
    distances = generator.lognormal(0, generator.uniform(0.3, 1), shape[1])
    for name in ("time", "cost"):
        distribution = generator.choice(["fixed", "normal", "negative_lognormal"])
        location, stddev = generator.uniform([-2, 0.2], [-0.4, 1.2])
        stddev *= -location if distribution == "normal" else 1
        attributes = distances * generator.lognormal(0, 0.5, shape)
        utilities += draw_coefficient(f"b_{name}", distribution, location, stddev) * attributes
        columns |= {f"{name}{mode}": values for mode, values in enumerate(attributes)}
    alternatives = [
        f'{mode}.utility = "b_time * time{mode} + b_cost * cost{mode} + {constant}"'
        for mode, constant in enumerate(["0", *(f"asc{mode}" for mode in range(1, mode_count))])
    ]
    lines = ['choice = "choice"', "[parameters]", *declarations, "[alternatives]", *alternatives]
    columns["choice"] = utilities.argmax(axis=0).astype(float)
    diaries = Diaries(np.r_[0, np.cumsum(trip_counts)], columns)
    return RandomCase("\n".join(lines), diaries, truth, float(generator.choice([1, 1, 2, 4])))
