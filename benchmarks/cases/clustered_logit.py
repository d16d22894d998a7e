"""A binary panel with heterogeneity that its logit omits, and that logit's exact clustered fit."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray
from scipy import special

from choiceledger.model.data.diaries import Diaries

Array = NDArray[np.float64]


def generate_panel(resident_count: int, seed: int) -> Diaries:
    """Only time, rain and a resident's taste affect choices. age and owner are a resident's."""
    generator = np.random.default_rng(seed)
    trip_counts = np.ceil(generator.lognormal(2.2, 0.7, resident_count)).astype(np.int64)
    ages, tastes, others = np.repeat(generator.normal(size=(3, resident_count)), trip_counts, 1)
    columns = {
        "time": generator.lognormal(3, 0.5, len(ages)),
        "rain": 1.0 * (generator.random(len(ages)) < 0.2),
        "cost": generator.normal(size=len(ages)),
        "age": 45 + 15 * ages,
        "owner": 1.0 * (others > 1),
    }
    utilities = 1 - 0.05 * columns["time"] - 0.3 * columns["rain"] + 1.5 * tastes
    columns["choice"] = 1.0 * (generator.logistic(size=len(ages)) < utilities)
    return Diaries(np.cumulative_sum(trip_counts, include_initial=True), columns)


def format_model_text(names: Sequence[str]) -> str:
    return f"""
        choice = "choice"
        parameters = {{ asc = {{}}, {", ".join(f"b_{name} = {{}}" for name in names)} }}
        alternatives.0.utility = "0"
        alternatives.1.utility = "asc + {" + ".join(f"b_{name} * {name}" for name in names)}"
    """


def fit_logit(diaries: Diaries, names: Sequence[str]) -> tuple[Array, Array]:
    """Return the estimates, the constant first, and their covariance clustered by resident."""
    features = np.column_stack([np.ones(diaries.trip_count), *map(diaries.columns.get, names)])
    values = np.zeros(len(names) + 1)
    for _ in range(8):
        probabilities = special.expit(features @ values)
        scores = features * (diaries.columns["choice"] - probabilities)[:, None]
        inverse = np.linalg.inv(features.T * probabilities * (1 - probabilities) @ features)
        values += inverse @ scores.sum(axis=0)
    influences = np.add.reduceat(scores, diaries.offsets[:-1]) @ inverse
    return values, influences.T @ influences
