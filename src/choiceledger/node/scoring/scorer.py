"""Turns diaries into a clipped, noised sum. Nothing else derived from a diary leaves a node."""

import weakref
from collections.abc import Callable, Collection, Generator, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from choiceledger.ledger.entries import JobSubmitted, QueryOpened, decode_entry
from choiceledger.model.data.diaries import Diaries
from choiceledger.node.scoring.memory import MemoryLimitError
from choiceledger.node.store.diary_store import StoreSnapshot
from choiceledger.privacy.noise import compute_node_noise_scale
from choiceledger.queries.absence import Weighting
from choiceledger.queries.records import QueryPlan

# Given a scale and a count, returns a checked vector.
NoiseSampler = Callable[[float, int], NDArray[np.int64]]
# Given a plan, store rows and a weighting, returns checked sums over disjoint slices of the rows.
SliceAccumulator = Callable[
    [QueryPlan, NDArray[np.int64], Weighting | None], Iterable[NDArray[np.int64]]
]
SliceAccumulatorFactory = Callable[[JobSubmitted, Diaries], SliceAccumulator]
_SliceGenerator = Generator[NDArray[np.int64], None, None]


@dataclass(frozen=True, eq=False)
class ScoringTask:
    """rows are the store rows of the residents to include. weighting covers the whole store.

    clipped_sums receives the task's checked sum before its noise. With is_repeat, it
    already holds that of an earlier query.
    """

    entry: QueryOpened
    job_payload: bytes
    store: StoreSnapshot
    rows: NDArray[np.int64]
    weighting: Weighting | None = None
    clipped_sums: list[NDArray[np.int64]] = field(default_factory=list, repr=False)
    is_repeat: bool = False


class SliceSource(Protocol):
    """One thread at a time may use it."""

    def sum_slices(self, task: ScoringTask) -> Iterator[NDArray[np.int64]]:
        """Yield checked, clipped sums, without noise, that add up to that of task.rows."""

    def discard_jobs(
        self, active_job_ids: Collection[str], import_counters: Collection[int]
    ) -> None:
        """Free what belongs to an ended job, or to a store that may hold an erased diary."""


@dataclass
class _JobState:
    payload: bytes
    import_counter: int
    accumulator: SliceAccumulator


def _decode_submission(job_payload: bytes) -> JobSubmitted:
    submission = decode_entry(job_payload)
    assert isinstance(submission, JobSubmitted)
    return submission


def _compute_job_order(job_id: str, job_payload: bytes) -> tuple[int, str]:
    return _decode_submission(job_payload).time_ms, job_id


class JobAccumulators:
    """A `SliceSource` that keeps each job's design arrays between queries.

    A job that does not fit evicts the arrays of newer jobs. The order comes from the ledger and is
    the same on all nodes, so two jobs never wait for one another's memory.
    """

    def __init__(self, create_accumulator: SliceAccumulatorFactory) -> None:
        self._create_accumulator = create_accumulator
        self._jobs: dict[str, _JobState] = {}
        self._job_ids_by_query = weakref.WeakKeyDictionary[_SliceGenerator, str]()
        # For a job that did not fit even after an eviction, the older jobs that then held arrays.
        self._blocking_job_ids: dict[str, set[str]] = {}

    def sum_slices(self, task: ScoringTask) -> Iterator[NDArray[np.int64]]:
        job_id, has_yielded = task.entry.job_id, False
        while len(task.rows):
            slices = self._generate_slices(task)
            self._job_ids_by_query[slices] = job_id
            try:
                for slice_sum in slices:
                    has_yielded = True
                    self._blocking_job_ids.pop(job_id, None)
                    yield slice_sum
            except MemoryLimitError:
                # Otherwise jobs that each fit alone would hold their arrays, and wait for ever.
                self._jobs.pop(job_id, None)
                if has_yielded or not self._evict_newer_jobs(task):
                    raise
                continue
            if slices not in self._job_ids_by_query:
                raise MemoryLimitError(f"an older job needs the memory of job {job_id!r}")
            return

    def discard_jobs(
        self, active_job_ids: Collection[str], import_counters: Collection[int]
    ) -> None:
        self._jobs = {
            job_id: job
            for job_id, job in self._jobs.items()
            if job_id in active_job_ids and job.import_counter in import_counters
        }
        for job_id in self._blocking_job_ids.keys() - active_job_ids:
            del self._blocking_job_ids[job_id]

    def _generate_slices(self, task: ScoringTask) -> _SliceGenerator:
        yield from self._get_job(task).accumulator(task.entry.plan, task.rows, task.weighting)

    def _evict_newer_jobs(self, task: ScoringTask) -> bool:
        """Return False if there is none, or if eviction has failed beside the same older jobs."""
        order = _compute_job_order(task.entry.job_id, task.job_payload)
        newer_ids = {
            job_id
            for job_id, job in self._jobs.items()
            if _compute_job_order(job_id, job.payload) > order
        }
        blocking_ids = self._blocking_job_ids.get(task.entry.job_id)
        if not newer_ids or (blocking_ids is not None and blocking_ids <= self._jobs.keys()):
            return False
        for job_id in newer_ids:
            del self._jobs[job_id]
        for slices, job_id in list(self._job_ids_by_query.items()):
            if job_id in newer_ids:  # A suspended query refers to its job's arrays too.
                del self._job_ids_by_query[slices]
                slices.close()
        self._blocking_job_ids[task.entry.job_id] = set(self._jobs)
        return True

    def _get_job(self, task: ScoringTask) -> _JobState:
        job, key = self._jobs.get(task.entry.job_id), (task.job_payload, task.store.import_counter)
        if job is None or (job.payload, job.import_counter) != key:
            accumulator = self._create_accumulator(
                _decode_submission(task.job_payload), task.store.diaries
            )
            job = self._jobs[task.entry.job_id] = _JobState(*key, accumulator)
        return job


class Scorer:
    """Adds the node's noise to its clipped sums. With shards, those compute the sums."""

    def __init__(
        self,
        create_accumulator: SliceAccumulatorFactory,
        sample_noise: NoiseSampler,
        shards: SliceSource | None = None,
        record_sum: Callable[[ScoringTask, NDArray[np.int64]], None] = lambda _task, _words: None,
    ) -> None:
        """record_sum is given each sum before its noise, which must not leave the node."""
        self._sample_noise, self._record_sum = sample_noise, record_sum
        self._source = shards or JobAccumulators(create_accumulator)

    def compute_noised_sum(self, task: ScoringTask) -> Iterator[NDArray[np.int64] | None]:
        """Yield None wherever another job may run, and lastly the checked, noised sum."""
        entry, plan = task.entry, task.entry.plan
        # The node derives its noise from the charge, and takes no scale on trust.
        scale = compute_node_noise_scale(
            plan.rho_units, entry.minimum_node_count, entry.collusion_bound
        )
        if not task.is_repeat:
            total = np.zeros(plan.word_count + 1, np.int64)
            for slice_sum in self._source.sum_slices(task):
                total += slice_sum
                yield None
            task.clipped_sums[:] = [total]
        [total] = task.clipped_sums
        self._record_sum(task, total[:-1])
        yield total + self._sample_noise(scale, plan.word_count)

    def discard_jobs(
        self, active_job_ids: Collection[str], import_counters: Collection[int]
    ) -> None:
        self._source.discard_jobs(active_job_ids, import_counters)
