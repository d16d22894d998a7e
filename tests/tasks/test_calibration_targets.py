"""Calibrations to targets that availabilities limit, with and without large weights."""

import numpy as np
import pytest
from scipy import special

from benchmarks.cases.winsorized_ratios import compute_winsorized_means
from choiceledger.model.data.diaries import Diaries
from choiceledger.queries.records import FittedModel, Weight
from choiceledger.tasks.calibrate.record import CalibrationTask
from tests.tasks.support import get_cap, has_warning, index_rows, run_analysis, run_seeds
from tests.tasks.travel import MODES, TRUE_VALUES, Travel, format_model

LIMIT_WARNING = "the target is not clearly below the share of the trips on which"


class Town:
    """Of the residents, resident_share have a bike or can walk, and many have both.

    The first heavy_count have neither, and a weight of 50.
    """

    def __init__(self, resident_share, heavy_count=0, lengths=4, max_weight=None):
        self.travel = travel = Travel(10_000, lengths)
        columns, ranks, text = (
            travel.columns,
            travel.owners * 7919 % 10_000 / 10_000,
            format_model(),
        )
        self.is_available = np.ones((travel.size, 4), np.bool)
        for mode, start in ("bike", 0), ("walk", resident_share / 5):
            is_available = (start <= ranks) & (ranks < start + 0.8 * resident_share)
            self.is_available[:, MODES.index(mode)] = is_available & (travel.owners >= heavy_count)
            columns[f"can_{mode}"] = 1.0 * self.is_available[:, MODES.index(mode)]
            text = text.replace(f"{mode} = {{ code", f'{mode} = {{ available = "can_{mode}", code')
        columns["choice"] = np.zeros(travel.size)
        self.weights = columns["weight"] = np.where(travel.owners < heavy_count, 50, 1.0)
        self.limit = np.average(self.is_available[:, 2:].any(axis=1), weights=self.weights)
        self.fit, max_weight = FittedModel(text, TRUE_VALUES), max_weight or 50 * bool(heavy_count)
        self.weight = Weight("weight", max_weight) if max_weight else None

    def create_task(self, excess):
        """The joint target of bike and walk is excess above the share of the trips with either."""
        targets = np.repeat([1 - self.limit - excess, self.limit + excess], 2) / 2
        return CalibrationTask((self.fit,), dict(zip(MODES, targets, strict=True)), self.weight)

    def compute_gaps(self, task, estimate):
        utilities = self.travel.compute_utilities(estimate.parameters)
        shares = special.softmax(np.where(self.is_available, utilities, -np.inf), axis=1)
        offsets, cap = self.travel.diaries.offsets, get_cap(estimate, "gap.bike")
        means = compute_winsorized_means(offsets, shares, cap, self.weights)
        return means - list(task.targets.values())

    def calibrate(self, excess, epsilon=1.0):
        """Return 12 results, each with a model and with intervals that cover its true gaps."""
        task, is_covered = self.create_task(excess), []
        estimates = run_seeds(task, self.travel.diaries, 12, epsilon)
        assert all(item.converged and item.parameters for item in estimates)
        for estimate in estimates:
            rows, gaps = estimate.tables[1].rows, self.compute_gaps(task, estimate)
            is_covered += [x.lower <= gap <= x.upper for x, gap in zip(rows, gaps, strict=True)]
        assert np.mean(is_covered) > 0.83
        return estimates


def test_unreachable_target_gives_the_nearest_model_and_its_gap():
    town = Town(0.5)
    task = town.create_task(0.1)
    estimate = run_analysis(task, town.travel.diaries)
    rows, gaps = index_rows(estimate), town.compute_gaps(task, estimate)
    assert gaps == pytest.approx([0.05, 0.05, -0.05, -0.05], abs=2e-3)
    assert [rows[f"gap.{mode}"].value for mode in MODES] == pytest.approx(gaps, abs=3e-4)
    assert has_warning(estimate, "did not reach the shares, and this is the nearest model")
    assert has_warning(estimate, f"{LIMIT_WARNING} bike or walk is available")
    assert rows["adjustment.bike"].upper == np.inf and estimate.intervals[1][1] is None


@pytest.mark.parametrize(
    ("resident_share", "excess", "epsilon"), [(0.12, 0.01, 0.5), (0.9, 0.03, 0.5), (0.94, 0.03, 1)]
)
def test_unreachable_joint_target_always_gives_a_warning(resident_share, excess, epsilon):
    estimates = Town(resident_share).calibrate(excess, epsilon)
    assert all(has_warning(item, LIMIT_WARNING) for item in estimates)


@pytest.mark.parametrize(("resident_share", "heavy_count"), [(0.8, 40), (0.97, 15), (1, 10)])
def test_gap_is_that_of_capped_weights_if_large_weights_limit_the_target(
    resident_share, heavy_count
):
    estimates = Town(resident_share, heavy_count).calibrate(0.03)
    if heavy_count == 40:
        assert sum(has_warning(item, "far larger values, weights") for item in estimates) >= 10


def test_gap_is_that_of_capped_weights_for_long_diaries_with_large_weights():
    lengths = np.ceil(np.random.default_rng(3).lognormal(1.1, 0.8, 10_000)).astype(int)
    estimates = Town(0.8, 15, lengths).calibrate(0.003, epsilon=4)
    assert sum(bool(item.warnings) for item in estimates) >= 10


@pytest.mark.parametrize(("resident_share", "excess"), [(0.87, -0.005), (0.87, -0.02), (1, -0.04)])
def test_joint_target_just_below_its_availability_gets_a_model(resident_share, excess):
    town = Town(resident_share)
    gaps = [town.compute_gaps(town.create_task(excess), x) for x in town.calibrate(excess)]
    assert np.abs(gaps).max() < 0.03


@pytest.mark.parametrize(("max_weight", "excess"), [(20, -0.15), (50, -0.07), (100, -0.3)])
def test_reachable_target_gets_a_model_under_an_unused_weight_cap(max_weight, excess):
    town = Town(0.8, max_weight=max_weight)
    estimates = town.calibrate(excess)
    assert max(abs(town.compute_gaps(town.create_task(excess), x)).max() for x in estimates) < 0.02
    assert sum(not item.warnings for item in estimates) >= 10


def test_ordinary_targets_of_seven_modes_with_availabilities_get_a_model():
    generator, resident_count = np.random.default_rng(0), 6000
    constants = np.array([0, -1.5, -1.5, -1.7, -1, -3, -3.5])
    is_available = generator.random((resident_count, 7)) < [0.8, 0.9, 0.7, 0.5, 0.4, 0.3, 0.6]
    is_available[~is_available.any(axis=1), 1] = True
    is_available = is_available.repeat(3, axis=0)
    times = generator.normal(size=is_available.shape)
    probabilities = special.softmax(np.where(is_available, constants - times, -np.inf), axis=1)
    columns, lines = {"choice": 1.0 * probabilities.argmax(axis=1)}, ['choice = "choice"']
    for code in range(7):
        columns |= {f"time_{code}": times[:, code].copy()}
        columns |= {f"can_{code}": 1.0 * is_available[:, code]}
        lines.append(f"parameters.{f'asc_{code}' if code else 'b'} = {{}}")
        utility = f"b * time_{code}" + bool(code) * f" + asc_{code}"
        fields = f'code = {code}, available = "can_{code}", utility = "{utility}"'
        lines.append(f"alternatives.m{code} = {{ {fields} }}")
    fit = FittedModel("\n".join(lines), (-1, *constants[1:] + 0.2))
    targets = {f"m{code}": share for code, share in enumerate(probabilities.mean(axis=0).tolist())}
    diaries = Diaries(3 * np.arange(resident_count + 1), columns)
    estimates = run_seeds(CalibrationTask((fit,), targets), diaries, 12)
    assert all(item.converged for item in estimates)
    assert not any(has_warning(item, "did not reach") for item in estimates)
