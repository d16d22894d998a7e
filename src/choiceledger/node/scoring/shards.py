"""Divides a node's residents into one or more shards, each scored and padded by its own process.

Row r of the store is row r // shard_count of shard r % shard_count, so no diary decides the
division, and each shard is padded as a node of its size would be. The shards advance in lockstep:
no work on diaries outlasts a step of the node's worker. Their sums return over private pipes, and
the node adds its noise once. Threads overran the padding; see journal/node-shards.md.

If a shard's process exits, the node's worker thread scores that shard instead of waiting for it.
"""

import contextlib
import logging
import math
import mmap
import os
import signal
import threading
import time
import traceback
from collections.abc import Callable, Collection, Iterator, Mapping
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from typing import NamedTuple, NoReturn

import numpy as np
from numpy.typing import NDArray

from choiceledger.base.runtime import isolate_forked_child
from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger.entries import JobSubmitted, QueryOpened
from choiceledger.model.data.diaries import Diaries
from choiceledger.node.host import count_cores
from choiceledger.node.scoring.scorer import (
    JobAccumulators,
    ScoringTask,
    SliceAccumulator,
    SliceAccumulatorFactory,
)
from choiceledger.node.store.diary_store import StoreSnapshot, select_trips
from choiceledger.node.store.store_file import StoreChangedError, StoreError
from choiceledger.queries.absence import Weighting

logger = logging.getLogger(__name__)

# A smaller shard would gain little, because its padding has a minimum.
_SHARD_TRIP_CAPACITY = 3 * 2**15
# With fewer residents, shards differ too much in size.
_MIN_SHARD_RESIDENT_COUNT = 128
_HEARTBEAT_INTERVAL_SECONDS = 0.5
# Checks are counted instead of seconds, so that freezing the whole node kills no shard.
_MAX_SILENT_CHECK_COUNT = 24


class ShardExitedError(ChoiceLedgerError):
    """A shard's process has exited between two slices of a query."""


class _Start(NamedTuple):
    """Requests the first slice of a query. rows and weighting are the shard's own."""

    entry: QueryOpened
    job_payload: bytes
    import_counter: int
    rows: NDArray[np.int64]
    weighting: Weighting | None


class _Continue(NamedTuple):
    job_id: str


class _Discard(NamedTuple):
    """Has no reply."""

    active_job_ids: tuple[str, ...]
    import_counters: frozenset[int]


# None follows the last slice.
_Reply = NDArray[np.int64] | Exception | None


def compute_shard_count(resident_count: int, trip_capacity: int, core_share: float) -> int:
    """Return 1 except on Linux, where a process that has loaded NumPy can fork safely."""
    useful_count = min(
        math.ceil(trip_capacity / _SHARD_TRIP_CAPACITY), resident_count // _MIN_SHARD_RESIDENT_COUNT
    )
    return max(1, min(useful_count, math.ceil(core_share * count_cores())))


class ShardPool:
    """A `SliceSource`. It forks, so create it before the process has threads or mask keys."""

    def __init__(
        self,
        create_accumulator: SliceAccumulatorFactory,
        load_snapshot: Callable[[int], StoreSnapshot],
        shard_count: int,
        warm_up: Callable[[], None] = lambda: None,
    ) -> None:
        self.process_ids: list[int] = []
        self._connections: list[Connection] = []
        self._shards = [
            _Shard(create_accumulator, load_snapshot, index, shard_count)
            for index in range(shard_count)
        ]
        self._exited_indices: set[int] = set()
        self._is_killed = False
        self._last_discard: _Discard | None = None
        # Shared memory: for each shard, the number of checks since its last heartbeat.
        self._silent_counts = mmap.mmap(-1, shard_count)
        for index, shard in enumerate(self._shards):
            connection, child_connection = Pipe()
            if (process_id := os.fork()) == 0:
                heartbeat = threading.Thread(target=self._send_heartbeats, args=(index,))
                _run_shard(shard, child_connection, heartbeat, warm_up)
            child_connection.close()
            self.process_ids.append(process_id)
            self._connections.append(connection)

    def kill_processes(self) -> None:
        """This also unblocks a thread that waits for a stopped shard, so that the node can exit."""
        self._is_killed = True
        for index in range(len(self._shards)):
            self._send_signal(index, signal.SIGKILL)
        # A shard that is still starting holds the lock of the node's directory until it has exited.
        for process_id in self.process_ids:
            with contextlib.suppress(ChildProcessError):
                os.waitid(os.P_PID, process_id, os.WEXITED | os.WNOWAIT)

    def check_heartbeats(self) -> None:
        """Resume a stopped shard, and kill one that stays silent.

        Call this about once a second, from any thread.
        """
        for index, silent_count in enumerate(self._silent_counts[:]):
            if silent_count >= _MAX_SILENT_CHECK_COUNT:
                self._send_signal(index, signal.SIGKILL)
                continue
            self._silent_counts[index] += 1
            if silent_count:
                self._send_signal(index, signal.SIGCONT)

    def sum_slices(self, task: ScoringTask) -> Iterator[NDArray[np.int64]]:
        shard_count = len(self._connections)
        rows, shard_indices = np.divmod(task.rows, shard_count)
        requests: dict[int, _Start | _Continue] = {
            index: _Start(
                task.entry,
                task.job_payload,
                task.store.import_counter,
                rows[shard_indices == index],
                task.weighting and task.weighting.select_rows(slice(index, None, shard_count)),
            )
            for index in range(shard_count)
        }
        while requests:
            replies = self._request_slices(requests)
            for reply in replies.values():
                if isinstance(reply, Exception):
                    raise reply
            sums = {key: reply for key, reply in replies.items() if isinstance(reply, np.ndarray)}
            if sums:
                yield np.sum(list(sums.values()), axis=0)
            requests = dict.fromkeys(sums, _Continue(task.entry.job_id))

    def discard_jobs(
        self, active_job_ids: Collection[str], import_counters: Collection[int]
    ) -> None:
        request = _Discard(tuple(active_job_ids), frozenset(import_counters))
        if request != self._last_discard:
            self._last_discard = request
            self._send_requests(dict.fromkeys(range(len(self._shards)), request))
            for index in self._exited_indices:
                self._shards[index].discard_jobs(request)

    def _request_slices(self, requests: Mapping[int, _Start | _Continue]) -> dict[int, _Reply]:
        self._send_requests(requests)
        replies: dict[int, _Reply] = {}
        # This thread scores its own shards first, while the processes score theirs.
        for index in sorted(requests, key=lambda index: index not in self._exited_indices):
            with self._detect_exit(index):
                replies[index] = self._connections[index].recv()
            if index not in replies:
                replies[index] = self._shards[index].create_reply(requests[index])
        return replies

    def _send_requests(self, requests: Mapping[int, object]) -> None:
        for index, request in requests.items():
            with self._detect_exit(index):
                self._connections[index].send(request)

    @contextlib.contextmanager
    def _detect_exit(self, index: int) -> Iterator[None]:
        try:
            yield
        except (EOFError, OSError) as error:
            if self._is_killed:
                raise ShardExitedError("the node is stopping") from error
            if index not in self._exited_indices:
                logger.warning("The process of shard %d has exited; the node now scores it", index)
                self._exited_indices.add(index)

    def _send_signal(self, index: int, signal_number: int) -> None:
        if index not in self._exited_indices:
            os.kill(self.process_ids[index], signal_number)

    def _send_heartbeats(self, index: int) -> NoReturn:
        """Runs in its own thread of a shard, so that no slice's duration counts as silence."""
        while True:
            self._silent_counts[index] = 0
            time.sleep(_HEARTBEAT_INTERVAL_SECONDS)


class _Shard:
    def __init__(
        self,
        create_accumulator: SliceAccumulatorFactory,
        load_snapshot: Callable[[int], StoreSnapshot],
        index: int,
        shard_count: int,
    ) -> None:
        def create_shard_accumulator(job: JobSubmitted, diaries: Diaries) -> SliceAccumulator:
            if shard_count == 1:
                return create_accumulator(job, diaries)
            starts, stops = diaries.offsets[index:-1], diaries.offsets[index + 1 :]
            shard = select_trips(diaries, starts[::shard_count], stops[::shard_count])
            return create_accumulator(job, shard)

        self._accumulators = JobAccumulators(create_shard_accumulator)
        self._load_snapshot = load_snapshot
        self._stores: dict[int, StoreSnapshot] = {}
        # By job: the import counter of its query's store, and that query's remaining slices.
        self._slices: dict[str, tuple[int, Iterator[NDArray[np.int64]]]] = {}

    def discard_jobs(self, request: _Discard) -> None:
        """Also load a changed store, so that no query waits for that."""
        self._accumulators.discard_jobs(*request)
        self._slices = {
            job_id: (counter, slices)
            for job_id, (counter, slices) in self._slices.items()
            if job_id in request.active_job_ids and counter in request.import_counters
        }
        for import_counter in self._stores.keys() - request.import_counters:
            del self._stores[import_counter]
        for import_counter in request.import_counters:
            with contextlib.suppress(StoreChangedError, StoreError):  # The next query reports it.
                self._get_store(import_counter)

    def create_reply(self, request: _Start | _Continue) -> _Reply:
        try:
            return self._sum_slice(request)
        except Exception as error:
            error.add_note(traceback.format_exc())
            return error

    def _sum_slice(self, request: _Start | _Continue) -> NDArray[np.int64] | None:
        if isinstance(request, _Continue):
            if request.job_id not in self._slices:
                raise ShardExitedError("a shard's process has exited during the query")
            return next(self._slices[request.job_id][1], None)
        entry, job_payload, import_counter, rows, weighting = request
        task = ScoringTask(entry, job_payload, self._get_store(import_counter), rows, weighting)
        slices = self._accumulators.sum_slices(task)
        self._slices[entry.job_id] = import_counter, slices
        return next(slices, None)

    def _get_store(self, import_counter: int) -> StoreSnapshot:
        if import_counter not in self._stores:
            store = self._load_snapshot(import_counter)
            if store.import_counter != import_counter:
                raise StoreChangedError(f"the store has changed since {import_counter=}")
            self._stores[import_counter] = store
        return self._stores[import_counter]


def _run_shard(
    shard: _Shard, connection: Connection, heartbeat: threading.Thread, warm_up: Callable[[], None]
) -> NoReturn:
    """Serve requests until the node's end of the pipe closes."""
    try:
        isolate_forked_child(connection.fileno())
        heartbeat.start()
        warm_up()
        while True:
            request = connection.recv()
            if isinstance(request, _Discard):
                shard.discard_jobs(request)
            else:
                connection.send(shard.create_reply(request))
    except (EOFError, ConnectionError):
        pass
    except Exception:
        logger.exception("A shard has failed")
    finally:
        os._exit(0)
