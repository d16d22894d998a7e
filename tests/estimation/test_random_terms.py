"""The planner handles every nonlinear model that a submission accepts."""

import contextlib

import numpy as np
import pytest

from choiceledger.estimation.task import FitTask
from choiceledger.model.errors import ModelError
from choiceledger.queries.records import JobContext, StepResult
from choiceledger.tasks.registry import create_planner, describe_task

NAMES = "a", "b", "c"
TEMPLATES = (
    *("({} + {})", "({} - {})", "{} * {}", "{} * {}", "{} / ({})", "({}) ** ({})", "({}) ** 2"),
    *("exp({})", "log({})", "sqrt({})", "boxcox({}, {})", "-({})"),
)
TABLES = (
    *["{}"] * 8,
    *("{ start = 0 }", "{ start = 2 }", "{ fixed = 0.5 }", "{ lower = 0 }", "{ upper = -1 }"),
    *("{ scale = 3 }", '{ distribution = "normal" }', '{ distribution = "lognormal" }'),
)


def draw_term(generator, depth):
    if depth == 0 or generator.random() < 0.2:
        return generator.choice([*NAMES, *NAMES, "x@", "x@", "y@", "z", "z", "1", "0", "z / 0"])
    operands = (draw_term(generator, depth - 1) for _ in range(2))
    return generator.choice(TEMPLATES).format(*operands)


def draw_task(generator):
    while True:
        term = f"{draw_term(generator, 1)} * {draw_term(generator, 3)}"
        names = [name for name in NAMES if name in term.replace("boxcox", "")]
        tables = ", ".join(["asc_1 = {}", *(f"{x} = {generator.choice(TABLES)}" for x in names)])
        second = term.replace("@", "1") if generator.random() < 0.5 else "0"
        task = FitTask(
            f'choice = "choice"\nparameters = {{ {tables} }}\n[alternatives]\n'
            f'0.utility = "{term.replace("@", "0")}"\n1.utility = "asc_1 + {second}"'
        )
        with contextlib.suppress(ModelError):
            describe_task(task)
            return task


@pytest.mark.parametrize("seed", range(60))
def test_random_term_ends_with_finite_candidates(seed):
    generator = np.random.default_rng(seed)
    task, remaining_units = draw_task(generator), 10**9
    planner = create_planner(task, JobContext(seed, remaining_units, 5000, 1.3))
    for _ in range(200):
        plan = planner.propose_query(remaining_units)
        assert np.isfinite(plan.get_candidates()).all(), task.model_text
        remaining_units -= plan.rho_units
        sums = generator.normal(0, 1, plan.word_count) ** (1 + 2 * (seed % 2))
        sums *= 5000 * generator.random() / np.linalg.norm(sums)
        result = StepResult(plan, 5000, sums, 30.0, len(plan.moves), remaining_units)
        if planner.record_result(result).progress == 1:
            return
    pytest.fail(f"the fit did not end: {task.model_text}")
