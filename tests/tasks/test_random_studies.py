"""Every analysis of random studies, without noise, against pandas and NumPy.

A study draws a data dictionary's codes and cap, a filter, a weight, a model family and a scenario.
The expected values share no code with the product.
"""

import numpy as np
import pandas as pd
import pytest
from scipy import special

from choiceledger.dictionary.constraints import apply_constraints
from choiceledger.dictionary.models import select_constraints
from choiceledger.dictionary.records import ColumnDefinition, Dictionary, Mode
from choiceledger.model.data.diaries import Diaries
from choiceledger.queries import records
from choiceledger.tasks.calibrate.record import CalibrationTask
from choiceledger.tasks.compare.record import ComparisonTask
from choiceledger.tasks.elasticities.record import ElasticityTask
from choiceledger.tasks.predict.record import PredictionTask
from choiceledger.tasks.registry import describe_task
from choiceledger.tasks.screen.record import ScreeningTask
from choiceledger.tasks.tabulate.record import TabulationTask
from choiceledger.tasks.tabulate.table_syntax import parse_segmentation, parse_table
from choiceledger.tasks.validate.record import ValidationTask
from tests.tasks.support import create_fit, index_rows, run_analysis

MODES, CARS = ("drive", "bus", "walk"), ("0", "1", "2+")
RESIDENT_COUNT = 3000
# The text of a filter, and the trips that it keeps. A missing value excludes a trip.
FILTERS = (
    (None, lambda trips: trips.km > 0),
    ("cars != 0", lambda trips: trips.cars != "0"),
    ("age >= 25 or km > 3", lambda trips: (trips.age >= 25) | (trips.km > 3)),
    ("not (age > 70)", lambda trips: trips.age <= 70),
)
SCENARIOS = (
    ({"fare": "min(fare, 1.5)"}, lambda trips: trips.assign(fare=trips.fare.clip(upper=1.5))),
    (
        {"fare": "0", "km": "km / 2"},
        lambda trips: trips.assign(fare=0 * trips.fare, km=trips.km / 2),
    ),
    ({"fare": "fare + km"}, lambda trips: trips.assign(fare=trips.fare + trips.km)),
)
# The walk's term, the last parameter, and what else the model file needs.
FAMILIES = {
    "logit": ("b_km * km", "", ""),
    "nested": (
        "b_km * km",
        "extra = {}",
        'nests.n = {parameter = "extra", alternatives = ["bus", "walk"]}',
    ),
    "box_cox": ("b_km * boxcox(km, extra)", "extra = {}", ""),
}


class Study:
    """trips has NaN for every code, and the capped weights. values are the model's parameters."""

    def __init__(self, seed):
        self.generator = generator = np.random.default_rng(seed)
        lengths = generator.integers(1, 7, RESIDENT_COUNT)
        owners = np.repeat(np.arange(RESIDENT_COUNT), lengths)
        size, cap = len(owners), float(generator.choice([2, 10]))
        fare_code, age_code = map(float, generator.choice([-1, 99, 999], 2))
        trips = pd.DataFrame(
            {
                "owner": owners,
                "km": generator.uniform(0.5, 6, size),
                "fare": generator.uniform(0, 3, size),
                "age": 1.0 * generator.integers(16, 90, RESIDENT_COUNT)[owners],
                "cars": generator.choice(CARS, RESIDENT_COUNT)[owners],
                "weight": generator.uniform(0.5, 4, size),
            }
        )
        trips.loc[generator.random(size) < 0.2, "fare"] = np.nan
        trips.loc[owners % 10 == 0, "age"] = np.nan
        self.family = list(FAMILIES)[seed % len(FAMILIES)]
        self.values = np.r_[generator.uniform(-0.5, 0.5, 2), generator.uniform(-0.6, -0.3, 2)]
        self.values = np.r_[self.values, [0.6] * (self.family != "logit")]
        cumulative = self.predict(trips, self.values).cumsum(axis=1)
        trips["choice"] = (generator.random((size, 1)) > cumulative).sum(axis=1)
        stored = trips.fillna({"fare": fare_code, "age": age_code})
        stored["cars"] = stored.cars.map(CARS.index)
        self.diaries = Diaries(
            np.cumulative_sum(lengths, include_initial=True),
            {name: np.array(stored[name], float) for name in stored},
            {"cars": CARS, "choice": MODES},
        )
        self.dictionary = Dictionary(
            tuple(map(Mode, MODES)),
            (
                ColumnDefinition("choice", "category", labels=MODES),
                ColumnDefinition("cars", "category", labels=CARS),
                ColumnDefinition("km", minimum=0.1, maximum=6),
                ColumnDefinition(
                    "fare", mode="bus", minimum=0, maximum=3, unavailable_values=(fare_code,)
                ),
                ColumnDefinition("age", minimum=0, maximum=95, missing_values=(age_code,)),
                ColumnDefinition("weight", minimum=0, maximum=cap),
            ),
        )
        self.filter, select = FILTERS[seed % len(FILTERS)]
        self.is_weighted = bool(generator.integers(2))
        trips["weight"] = trips.weight.clip(upper=cap) if self.is_weighted else 1.0
        self.trips = trips[select(trips)]

    def create_fit(self, values):
        term, parameter, nest = FAMILIES[self.family]
        settings = [f'filter = "{self.filter}"'] * bool(self.filter)
        settings += ['weight = "weight"'] * self.is_weighted
        text = "\n".join(
            [
                'choice = "choice"',
                *settings,
                'alternatives.drive.utility = "0"',
                'alternatives.bus.utility = "asc_bus + b_fare * fare"',
                f'alternatives.walk.utility = "asc_walk + {term}"',
                nest,
                "[parameters]\nasc_bus = {}\nasc_walk = {}\nb_fare = {}\nb_km = {}",
                parameter,
            ]
        )
        return create_fit(text, values, 1e-3 * np.eye(len(values)))

    def predict(self, trips, values, walk_offsets=0.0):
        km = special.boxcox(trips.km, values[4]) if self.family == "box_cox" else trips.km
        bus = (values[0] + values[2] * trips.fare).fillna(-np.inf)
        scale = values[4] if self.family == "nested" else 1.0
        scaled = np.c_[bus, values[1] + values[3] * km + walk_offsets] / scale
        nest_share = special.expit(scale * special.logsumexp(scaled, axis=1, keepdims=True))
        return np.c_[1 - nest_share, nest_share * special.softmax(scaled, axis=1)]

    def compute_shares(self, trips, values):
        return np.average(self.predict(trips, values), axis=0, weights=trips.weight)

    def run_task(self, task):
        task = (task).resolve(self.dictionary)
        names = describe_task(task).column_names
        constraints = select_constraints(names, self.dictionary)
        diaries = apply_constraints(self.diaries, constraints, (task).list_weight_columns())
        return run_analysis(task, diaries)

    def assert_values(self, task, expected, **tolerances):
        rows = index_rows(self.run_task(task))
        actual = {name: np.nan if rows[name].note else rows[name].value for name in expected}
        assert actual == pytest.approx(
            expected, nan_ok=True, **{"rel": 1e-3, "abs": 5e-4} | tolerances
        )


@pytest.fixture(scope="module", params=range(12))
def study(request):
    return Study(request.param)


def name_modes(template, values):
    return dict(zip(map(template.format, MODES), values, strict=True))


def compute_observed_shares(trips):
    return np.bincount(trips.choice, trips.weight) / trips.weight.sum()


def test_tabulation(study):
    trips, tables = study.trips, ("count", "share choice by age(45)", "mean fare by cars")
    weight = records.Weight("weight", np.inf) if study.is_weighted else None
    young = trips[trips.age < 45]
    is_withheld = young.owner.nunique() < 500
    fares = trips[(trips.cars == "2+") & trips.fare.notna()]
    study.assert_values(
        TabulationTask(tuple(map(parse_table, tables)), study.filter, weight),
        {
            "trips": trips.weight.sum(),
            "residents": trips.groupby("owner").weight.mean().sum(),
            "mean.fare[cars=2+]": np.average(fares.fare, weights=fares.weight),
        }
        | name_modes(
            "share.choice.{}[age=under 45]",
            np.where(is_withheld, np.nan, compute_observed_shares(young)),
        ),
    )


def test_calibration_and_prediction(study):
    targets, trips = study.generator.dirichlet([40, 20, 30]), study.trips
    fit = study.create_fit(study.values)
    task = CalibrationTask((fit,), name_modes("{}", targets))
    values = study.run_task(task).parameters
    assert study.compute_shares(trips, values) == pytest.approx(targets, abs=1e-3)
    changes, apply_changes = SCENARIOS[study.generator.integers(len(SCENARIOS))]
    changed, members = apply_changes(trips), trips[trips.cars == "2+"]
    before, after = (study.predict(item, values) for item in (trips, changed))
    # The utility of driving is 0, so its probability is exp(-logsum).
    surpluses = np.log(before[:, 0] / after[:, 0]) / -values[2]
    revenues = after[:, 1] * changed.fare.fillna(0) - before[:, 1] * trips.fare.fillna(0)
    study.assert_values(
        PredictionTask(
            (study.create_fit(values),),
            changes,
            segmentations=(parse_segmentation("cars"),),
            surplus="b_fare",
            revenue={"bus": "fare"},
        ),
        name_modes("change.{}", np.average(after - before, axis=0, weights=trips.weight))
        | name_modes("share.{}[cars=2+]", study.compute_shares(members, values))
        | {
            "surplus_change": np.average(surpluses, weights=trips.weight),
            "revenue_change.bus": np.average(revenues, weights=trips.weight),
        },
    )


def test_elasticities_and_validation(study):
    trips, fit = study.trips, study.create_fit(study.values)
    shares = study.compute_shares(trips, study.values)
    changed = study.compute_shares(trips.assign(fare=trips.fare * 1.00001), study.values)
    study.assert_values(
        ElasticityTask((fit,), ("fare",)),
        name_modes("elasticity.{}.fare", 1e5 * (changed / shares - 1)),
    )
    study.assert_values(
        ValidationTask((fit,)),
        name_modes("difference.{}", compute_observed_shares(trips) - shares),
    )


def test_comparison(study):
    trips, others = study.trips, study.values + study.generator.normal(0, 0.1, len(study.values))
    first, second = (
        np.log(study.predict(trips, values)[np.arange(len(trips)), trips.choice])
        for values in (study.values, others)
    )
    task = ComparisonTask((study.create_fit(study.values), study.create_fit(others)))
    value, _ = study.run_task(task).statistics["log_likelihood_difference"]
    expected = trips.weight @ (second - first) / trips.weight.mean()
    assert value == pytest.approx(expected, rel=2e-3, abs=0.05)


def test_screening(study):
    """The expected value is one step of Fisher's scoring on the trips that have an age."""
    trips, centre = study.trips.dropna(subset="age"), np.r_[study.values, 0]

    def predict(values):
        return study.predict(trips, values[:-1], values[-1] * trips.age)

    steps, probabilities = 1e-6 * np.eye(len(centre)), predict(centre)
    scores = np.array([predict(centre + x) - predict(centre - x) for x in steps]) / 2e-6
    scores /= np.maximum(probabilities, 1e-300)
    information = np.einsum("atj,btj,tj,t->ab", scores, scores, probabilities, trips.weight)
    inverse = np.linalg.inv(information)
    expected = inverse[-1] @ scores[:, np.arange(len(trips)), trips.choice] @ trips.weight
    task = ScreeningTask((study.create_fit(study.values),), {"b": {"walk": "age"}})
    study.assert_values(task, {"b": expected}, abs=0.05 * np.sqrt(inverse[-1, -1]))
