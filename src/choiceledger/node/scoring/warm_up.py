"""Takes the one-time costs of scoring before the first job, whose padding would multiply them."""

import functools
import os
import sys

import numpy as np

from choiceledger.base.runtime import isolate_forked_child
from choiceledger.estimation.task import FitTask
from choiceledger.node.host import release_compiler_pages, release_freed_memory
from choiceledger.node.scoring.padding import sum_vectors
from choiceledger.node.store.diary_store import StoredColumn, create_diaries
from choiceledger.queries.records import JobContext, QueryPlan
from choiceledger.tasks.registry import create_planner
from choiceledger.tasks.resident_vectors import create_vector_source, warm_up

_TASK = FitTask("""
choice = "x"
parameters = { a = { distribution = "normal" }, b = {} }
alternatives.first = { code = 1, utility = "a + b * x * (x > 0)" }
alternatives.second = { code = 2, utility = "b * log(x) / 2" }
""")
_CONTEXT = JobContext(seed=0, rho_units=10**9, resident_count=1000, noise_inflation=1.0)


@functools.cache
def preload_node() -> None:
    """Load the kernels. It forks, so call it before any thread starts."""
    _fill_kernel_cache()
    warm_up()
    release_compiler_pages()
    _score_sample()
    release_freed_memory()


def _fill_kernel_cache() -> None:
    """Compile in a child, since the compiler keeps 130 MiB. If that fails, the caller compiles."""
    if sys.platform != "linux":
        return
    if (process_id := os.fork()) == 0:
        try:
            isolate_forked_child()
            warm_up()
        finally:
            os._exit(0)
    os.waitpid(process_id, 0)


def warm_up_thread() -> None:
    """Take the page faults of the calling thread's heap, and of copy-on-write after a fork."""
    _score_sample()


def _score_sample() -> None:
    diaries = create_diaries([2], [StoredColumn("x", "number")], lambda _: np.array([1.0, 2.0]))
    source = create_vector_source(_TASK, diaries, np.random.default_rng())
    sum_vectors(source, _create_sample_plan(), np.arange(1))


@functools.cache
def _create_sample_plan() -> QueryPlan:
    """A forked node that ran the planner would copy its pages, which no query needs."""
    return create_planner(_TASK, _CONTEXT).propose_query(_CONTEXT.rho_units)
