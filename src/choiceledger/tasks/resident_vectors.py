"""Computes each resident's contribution to a query, for every kind of task. Runs on data nodes."""

import numpy as np

from choiceledger.dictionary.tasks import Task
from choiceledger.likelihood.kernel_evaluator import compile_kernels
from choiceledger.model.data.diaries import Diaries
from choiceledger.tasks.common.minimum_count import MinimumCountSource
from choiceledger.tasks.handlers import VectorSource
from choiceledger.tasks.registry import describe_task

__all__ = ["VectorSource", "create_vector_source", "warm_up"]


def create_vector_source(
    task: Task, diaries: Diaries, generator: np.random.Generator
) -> VectorSource:
    handler = describe_task(task)
    if handler.counts_residents:
        return MinimumCountSource(handler, diaries, generator)
    return handler.create_vector_source(diaries, generator)


def warm_up() -> None:
    """Compile or load every kernel, so that no query has to."""
    compile_kernels()
