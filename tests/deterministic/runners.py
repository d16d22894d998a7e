"""What a worker process of `python -m tests.deterministic` runs. It cannot import `__main__`."""

import traceback
from collections.abc import Callable

from tests.deterministic.consensus_run import run_consensus_seed
from tests.deterministic.report import RunReport
from tests.deterministic.restore_run import run_restore_seed
from tests.deterministic.system_run import run_system_seed

RUNNERS = {"system": run_system_seed, "consensus": run_consensus_seed, "restore": run_restore_seed}


def run_seed(runner: Callable, operator_count: int, seed: int) -> tuple[int, RunReport | str]:
    """Return the seed with its report, or with the traceback of its failure."""
    try:
        return seed, runner(operator_count, seed)
    except Exception:
        return seed, traceback.format_exc()
