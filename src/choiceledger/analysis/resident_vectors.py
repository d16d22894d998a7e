"""Computes each resident's contribution to a query, for every kind of task. Runs on data nodes."""

import numpy as np

from choiceledger.analysis.handlers import VectorSource
from choiceledger.analysis.minimum_count import MinimumCountSource
from choiceledger.analysis.registry import describe_task
from choiceledger.model.diaries import Diaries
from choiceledger.model.families.likelihood import compile_interpreter
from choiceledger.model.likelihood import compile_kernels
from choiceledger.queries.records import Task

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
    compile_interpreter()
