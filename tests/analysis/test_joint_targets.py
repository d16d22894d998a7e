"""Calibrations of modes whose availabilities overlap."""

import numpy as np
import pytest
from scipy import special

from choiceledger.model.diaries import Diaries
from choiceledger.queries.records import CalibrationTask, FittedModel, Weight
from tests.analysis.support import run_seeds
from tests.analysis.travel import MODES, TRUE_VALUES, Travel, format_model


def count_models(resident_share, heavy_count, excess, epsilon=1.0):
    """Return how many of 12 jobs give a model for a joint target of bike and walk.

    Of the residents, resident_share have one of these modes. The first heavy_count have neither,
    and a weight of 50. The target is excess above the share of the trips that have one.
    """
    travel, text = Travel(10_000), format_model()
    columns, ranks = travel.columns, travel.owners * 7919 % 10_000 / 10_000
    for mode, start in ("bike", 0), ("walk", 0.2):
        is_available = (start <= ranks) & (ranks < start + resident_share - 0.2)
        columns[f"can_{mode}"] = 1.0 * (is_available & (travel.owners >= heavy_count))
        text = text.replace(f"{mode} = {{ code", f'{mode} = {{ available = "can_{mode}", code')
    columns["choice"] = np.zeros(travel.size)
    columns["weight"] = np.where(travel.owners < heavy_count, 50, 1.0)
    has_mode = np.maximum(columns["can_bike"], columns["can_walk"])
    target = np.average(has_mode, weights=columns["weight"]) + excess
    targets = dict(zip(MODES, np.repeat([1 - target, target], 2) / 2, strict=True))
    weight = Weight("weight", 50) if heavy_count else None
    task = CalibrationTask((FittedModel(text, TRUE_VALUES),), targets, weight)
    return sum(item.converged for item in run_seeds(task, travel.diaries, 12, epsilon))


RARE_MODES_BUG = pytest.mark.xfail(strict=True, reason="noise hides 10 residents of weight 50")


@pytest.mark.parametrize(
    ("resident_share", "heavy_count", "epsilon"),
    [
        (0.8, 40, 1),
        (0.97, 15, 1),
        (0.9, 0, 0.5),
        (0.94, 0, 1),
        pytest.param(1, 10, 1, marks=RARE_MODES_BUG),
    ],
)
def test_unreachable_joint_target_gives_no_model(resident_share, heavy_count, epsilon):
    assert count_models(resident_share, heavy_count, 0.03, epsilon) == 0


@pytest.mark.parametrize(("resident_share", "excess"), [(0.92, -0.07), (1, -0.04)])
def test_reachable_joint_target_gets_a_model(resident_share, excess):
    assert count_models(resident_share, 0, excess) >= 10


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
    assert sum(item.converged for item in estimates) >= 10


@pytest.mark.xfail(strict=True, reason="noise cannot tell the target from an unreachable one")
def test_joint_target_just_below_its_availability_gets_a_model():
    assert count_models(0.87, 0, -0.005) >= 10
