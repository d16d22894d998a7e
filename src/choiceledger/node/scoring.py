"""Turns diaries into a clipped, noised sum. Nothing else derived from a diary leaves a node."""

from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from choiceledger.ledger.entries import JobSubmitted, QueryOpened, decode_entry
from choiceledger.model.diaries import Diaries
from choiceledger.node.memory import MemoryLimitError
from choiceledger.node.store import StoreSnapshot
from choiceledger.privacy.noise import compute_node_noise_scale
from choiceledger.queries.absence import Weighting
from choiceledger.queries.records import QueryPlan

NoiseSampler = Callable[[float, int], NDArray[np.int64]]
# Given a plan, store rows and a weighting, returns clipped sums over disjoint slices of the rows.
SliceSummer = Callable[
    [QueryPlan, NDArray[np.int64], Weighting | None], Iterable[NDArray[np.int64]]
]
SliceSummerFactory = Callable[[JobSubmitted, Diaries], SliceSummer]


@dataclass(frozen=True, eq=False)
class ScoringTask:
    """rows are the store rows of the residents to include. weighting covers the whole store."""

    entry: QueryOpened
    job_payload: bytes
    store: StoreSnapshot
    rows: NDArray[np.int64]
    weighting: Weighting | None = None


class SliceSource(Protocol):
    """One thread at a time may use it."""

    def sum_slices(self, task: ScoringTask) -> Iterator[NDArray[np.int64]]:
        """Yield clipped sums, without noise, that add up to that of task.rows."""

    def discard_jobs(self, active_job_ids: Collection[str], import_counter: int) -> None:
        """Free what belongs to an ended job, or to a store that may hold an erased diary."""


@dataclass
class _JobState:
    payload: bytes
    import_counter: int
    summer: SliceSummer


class JobSummers:
    """A `SliceSource` that keeps each job's design arrays between queries."""

    def __init__(self, create_summer: SliceSummerFactory) -> None:
        self._create_summer = create_summer
        self._jobs: dict[str, _JobState] = {}

    def sum_slices(self, task: ScoringTask) -> Iterator[NDArray[np.int64]]:
        try:
            if len(task.rows):
                yield from self._get_job(task).summer(task.entry.plan, task.rows, task.weighting)
        except MemoryLimitError:
            # Otherwise jobs that each fit alone would hold their arrays, and wait for one another.
            self._jobs.pop(task.entry.job_id, None)
            raise

    def discard_jobs(self, active_job_ids: Collection[str], import_counter: int) -> None:
        self._jobs = {
            job_id: job
            for job_id, job in self._jobs.items()
            if job_id in active_job_ids and job.import_counter == import_counter
        }

    def _get_job(self, task: ScoringTask) -> _JobState:
        job, key = self._jobs.get(task.entry.job_id), (task.job_payload, task.store.import_counter)
        if job is None or (job.payload, job.import_counter) != key:
            submission = decode_entry(task.job_payload)
            assert isinstance(submission, JobSubmitted)
            summer = self._create_summer(submission, task.store.diaries)
            job = self._jobs[task.entry.job_id] = _JobState(*key, summer)
        return job


class Scorer:
    """Adds the node's noise to its clipped sums. With shards, those compute the sums."""

    def __init__(
        self,
        create_summer: SliceSummerFactory,
        sample_noise: NoiseSampler,
        shards: SliceSource | None = None,
    ) -> None:
        self._sample_noise = sample_noise
        self._source = shards or JobSummers(create_summer)

    def compute_noised_sum(self, task: ScoringTask) -> Iterator[NDArray[np.int64] | None]:
        """Yield None wherever another job may run, and lastly the noised sum."""
        entry, plan = task.entry, task.entry.plan
        # The node derives its noise from the charge, and takes no scale on trust.
        scale = compute_node_noise_scale(
            plan.rho_units, entry.minimum_node_count, entry.collusion_bound
        )
        total = np.zeros(plan.word_count, np.int64)
        for slice_sum in self._source.sum_slices(task):
            total += slice_sum
            yield None
        yield total + self._sample_noise(scale, plan.word_count)

    def discard_jobs(self, active_job_ids: Collection[str], import_counter: int) -> None:
        self._source.discard_jobs(active_job_ids, import_counter)
