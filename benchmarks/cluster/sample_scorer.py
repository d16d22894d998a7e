"""Gives scripted nodes' answers the signal of real diaries, so that a planner does all its work."""

import functools
from dataclasses import replace

import numpy as np

from benchmarks.accuracy.harness import InProcessNodes
from choiceledger.ledger.entries import decode_entry
from choiceledger.simulation.synthetic.populations import PRESETS, generate_population
from choiceledger.tasks.registry import decode_task

_SAMPLE = replace(PRESETS["metro"], resident_count=128, node_count=1, trip_count=2560)
_CACHED_JOB_COUNT = 32


class SampleScorer:
    """Scores a small sample of `metro`, and scales its sums up to node_count nodes like its own."""

    def __init__(self, node_count, seed):
        self._weight, self._seed = node_count / _SAMPLE.resident_count, seed
        self._get_nodes = functools.lru_cache(_CACHED_JOB_COUNT)(self._create_nodes)

    def compute_sums(self, task):
        nodes = self._get_nodes(task.job_payload)
        sums = nodes.sum_vectors(task.entry.plan, np.arange(_SAMPLE.resident_count))
        return self._weight * len(task.rows) * sums

    def _create_nodes(self, job_payload):
        task = decode_task(decode_entry(job_payload).task)
        return InProcessNodes(task, [generate_population(_SAMPLE, self._seed)[1]], self._seed)
