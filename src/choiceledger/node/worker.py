"""Computes a node's answers in a second thread, so that a busy node keeps sending heartbeats."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from typing import NamedTuple, NoReturn, TypeVar

import numpy as np
from numpy.typing import NDArray

from choiceledger.base.fair_queue import InstitutionQueue
from choiceledger.base.runtime import read_monotonic_ms
from choiceledger.ledger.faults import FaultKind
from choiceledger.node.core import NodeCore
from choiceledger.node.scoring.cancellation import Cancellation, JobCancelledError
from choiceledger.node.scoring.known_answers import KnownAnswerError
from choiceledger.node.scoring.memory import MemoryLimitError
from choiceledger.node.scoring.scorer import Scorer, ScoringTask
from choiceledger.node.scoring.shards import ShardExitedError
from choiceledger.node.store.store_file import StoreChangedError, StoreError

logger = logging.getLogger(__name__)

# Between two dependent queries, a job would lose the node for another job's whole step.
# After an answer, it therefore keeps its turn for as long as the latest such step took, within
# these limits, and pays for the idle time. That lowers the node's throughput, so only a job whose
# institution has credit does it, or one whose queries are far shorter than that step.
_MIN_ANTICIPATION_MS, _MAX_ANTICIPATION_MS = 500, 10_000
_MIN_STEP_RATIO = 4
_IDLE_STEP_SECONDS = 0.005

_Result = TypeVar("_Result")


class _Computation(NamedTuple):
    task: ScoringTask
    steps: Iterator[NDArray[np.int64] | None]


class ScoringWorker:
    """Computes one step at a time. Between two, it drops superseded queries and selects a job."""

    def __init__(
        self,
        core: NodeCore,
        scorer: Scorer,
        cancellation: Cancellation | None = None,
        list_import_counters: Callable[[], Collection[int]] | None = None,
        executor: Executor | None = None,
    ) -> None:
        """list_import_counters returns those of the stores that queries may read."""
        self._list_import_counters = list_import_counters or (lambda: [core.import_counter])
        self._cancellation = cancellation or Cancellation()
        self._running_task: ScoringTask | None = None
        self._core = core
        self._scorer = scorer
        self._executor = executor or ThreadPoolExecutor(1)
        self._queue = InstitutionQueue(core.get_institution)
        self._computations: dict[str, _Computation] = {}
        self._anticipation_ends_ms: dict[str, float] = {}
        # The job and duration of the latest step, and the duration of the latest of another job.
        self._step_job_id, self._step_ms, self._other_step_ms = "", 0.0, 0.0
        # By job, the time that its latest query has had so far.
        self._query_ms: dict[str, float] = {}
        self._core_changed = asyncio.Event()

    def notify_change(self) -> None:
        """Report that the core may have new queries, jobs or diaries."""
        self._core_changed.set()
        task, core = self._running_task, self._core
        if task and task.entry.job_id not in core.active_job_ids and not core.needs_result(task):
            self._cancellation.set_request()

    async def run(self) -> NoReturn:
        while True:
            self._core_changed.clear()
            self._update_computations()
            if self._computations:
                await self._run_turn()
            else:
                await self._core_changed.wait()

    async def call_in_thread(self, function: Callable[[], _Result]) -> _Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function)

    async def _wait_for_change(self, timeout_seconds: float) -> bool:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._core_changed.wait()
        return self._core_changed.is_set()

    def _update_computations(self) -> None:
        core = self._core
        self._scorer.discard_jobs(core.active_job_ids, self._list_import_counters())
        self._computations = {
            job_id: computation
            for job_id, computation in self._computations.items()
            if core.needs_result(computation.task)
        }
        self._query_ms = {k: v for k, v in self._query_ms.items() if k in core.active_job_ids}
        while task := core.start_task():
            self._query_ms[task.entry.job_id] = 0
            steps = self._scorer.compute_noised_sum(task)
            self._computations[task.entry.job_id] = _Computation(task, steps)

    async def _run_turn(self) -> None:
        start_ms = read_monotonic_ms()
        self._anticipation_ends_ms = {
            job_id: end_ms
            for job_id, end_ms in self._anticipation_ends_ms.items()
            if start_ms < end_ms and job_id in self._core.active_job_ids
        }
        waiting_ids = filter(self._may_keep_turn, self._anticipation_ends_ms)
        job_id = self._queue.select_job([*self._computations, *waiting_ids])
        if job_id in self._computations:
            if job_id != self._step_job_id:
                self._step_job_id, self._other_step_ms = job_id, self._step_ms
            await self._run_step(self._computations[job_id])
            self._step_ms = read_monotonic_ms() - start_ms
            self._query_ms[job_id] = self._query_ms.get(job_id, 0) + self._step_ms
        else:
            await self._wait_for_change(_IDLE_STEP_SECONDS)
        self._queue.record_duration(job_id, read_monotonic_ms() - start_ms)

    def _may_keep_turn(self, job_id: str) -> bool:
        step_ms = self._other_step_ms if job_id == self._step_job_id else self._step_ms
        is_short = _MIN_STEP_RATIO * self._query_ms.get(job_id, 0) < step_ms
        return is_short or self._queue.has_credit(job_id, self._computations)

    async def _run_step(self, computation: _Computation) -> None:
        task, steps = computation
        self._running_task = task
        self._cancellation.clear_request()
        try:
            noised_sum = await self.call_in_thread(lambda: next(steps, None))
        except StoreError:
            raise
        except JobCancelledError:
            return
        except KnownAnswerError as error:
            logger.error("%s", error)
            self._core.fail_task(task, FaultKind.KNOWN_ANSWER)
            return
        except Exception as error:
            # The cause stays in this node's log. The relay learns only that the node declined.
            expected_types = MemoryLimitError, StoreChangedError, ShardExitedError
            is_unexpected = not isinstance(error, expected_types)
            job_id = task.entry.job_id
            logger.error("Declining a query of job %r: %s", job_id, error, exc_info=is_unexpected)
            self._core.finish_task(task, None)
            return
        finally:
            self._running_task = None
        if noised_sum is not None:
            self._core.finish_task(task, noised_sum)
            wait_ms = min(max(self._other_step_ms, _MIN_ANTICIPATION_MS), _MAX_ANTICIPATION_MS)
            self._anticipation_ends_ms[task.entry.job_id] = read_monotonic_ms() + wait_ms
