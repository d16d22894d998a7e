"""Runs one data node on its directory."""

import asyncio
import contextlib
import functools
import hashlib
import logging
import os
import random
import sys
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from choiceledger.base.runtime import read_monotonic_ms, run_periodically
from choiceledger.dictionary.constraints import apply_constraints
from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.ledger.entries import JobSubmitted
from choiceledger.model.data.diaries import Diaries
from choiceledger.node.agreement import AgreementMonitor
from choiceledger.node.core import TICK_INTERVAL_MS, NodeCore, Presence
from choiceledger.node.dictionary_monitor import DictionaryMonitor
from choiceledger.node.history_file import HistoryFile
from choiceledger.node.host import retain_freed_memory
from choiceledger.node.presence import PRESENCE_FILE_NAME, read_presence, write_presence
from choiceledger.node.scoring.capacity import (
    MAX_DIARY_TRIP_COUNT,
    FixedCapacity,
    choose_fixed_capacity,
    compute_trip_capacity,
    save_fixed_capacity,
)
from choiceledger.node.scoring.known_answers import check_known_answers
from choiceledger.node.scoring.padding import PaddedSource, PaddingContext, sum_without_padding
from choiceledger.node.scoring.scorer import Scorer, SliceAccumulator
from choiceledger.node.scoring.shards import ShardPool, compute_shard_count
from choiceledger.node.scoring.warm_up import preload_node, warm_up_thread
from choiceledger.node.store.diary_store import DiaryStore, StoreError, StoreSnapshot
from choiceledger.node.store.erasure import erase_in_place, find_undeleted_rows
from choiceledger.node.store.store_file import StoreChangedError
from choiceledger.node.store.store_records import StoreRecords
from choiceledger.node.store.versions import RetainedVersions, erase_retained_diaries, find_store
from choiceledger.node.worker import ScoringWorker
from choiceledger.privacy.noise import sample_checked_noise
from choiceledger.protocol.messages import NodeToRelay, RelayToNode
from choiceledger.protocol.queries import NodeQuery
from choiceledger.protocol.wire import create_decoder, encode_message
from choiceledger.tasks.registry import decode_task
from choiceledger.tasks.resident_vectors import VectorSource, create_vector_source
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.files import DirectoryLockedError, lock_directory, write_file_atomically
from choiceledger.transport.identity import Role
from choiceledger.transport.links import Link, maintain_link
from choiceledger.transport.mirrors import MirrorClient

logger = logging.getLogger(__name__)

CHECKPOINT_FILE_NAME = "checkpoint.json"
_CHECKPOINT_INTERVAL_MS = 30_000
# Polls happen at ticks, so an import is noticed within 1.5 s.
_STORE_POLL_INTERVAL_MS = 1250
# Each attempt reads the whole store, and a full disk can fail all of them.
_ERASURE_RETRY_INTERVAL_MS = 30_000
# A thread that waits for the interpreter lock wakes at this interval, even if the holder has no
# core. The worker releases the lock much sooner by itself.
_SWITCH_INTERVAL_SECONDS = 0.05

_decode_message = create_decoder(RelayToNode)


class _CheckpointFile(msgspec.Struct):
    format_version: Literal[1]
    checkpoint: Checkpoint


class _NodeDriver:
    def __init__(
        self,
        directory: Path,
        credentials: Credentials,
        presence: Presence | None,
        trip_capacity: int | None,
        core_share: float,
        is_simulated: bool,
        shared_executor: Executor | None = None,
    ) -> None:
        self._is_padded = shared_executor is None
        self._padding_context = PaddingContext(consumes_cpu=not is_simulated)
        self._presence_path = directory / PRESENCE_FILE_NAME
        self._directory = directory
        self._store = DiaryStore(directory)
        self._versions = RetainedVersions(directory, self._load_snapshot)
        self._has_checked_versions = False
        self._records = StoreRecords(directory)
        self._saved_ledger_counter: tuple[int, bool] | None = None
        self._saved_erased_ids = frozenset[str]()
        self._pending_erasure_ids: set[str] = set()
        self._erasure_markers: set[str] = set()
        self._checkpoint_path = directory / CHECKPOINT_FILE_NAME
        self._saved_checkpoint = _read_checkpoint(self._checkpoint_path)
        self._saved_view_id = b""
        self._checkpoint_due_ms = self._poll_due_ms = self._erasure_due_ms = 0.0
        self._link: Link | None = None
        self._dictionary_monitor = DictionaryMonitor(directory)
        self._fixed_capacity: FixedCapacity | None = None
        if not is_simulated:
            offsets = self._store.load_snapshot().diaries.offsets
            has_run = self._saved_checkpoint is not None
            self._fixed_capacity = choose_fixed_capacity(directory, trip_capacity, offsets, has_run)
        self._capacity_dither = _derive_capacity_dither(credentials)
        self.shards = shards = self._start_shards(core_share)
        self._history_file = HistoryFile(directory)
        self._core = NodeCore(
            credentials.identity.name,
            credentials,
            self._load_current_store(),
            self._saved_checkpoint,
            self._send_message,
            os.urandom,
            presence,
            read_presence(self._presence_path),
            self._history_file.read_copy(credentials.genesis_hash),
        )
        self._update_work_size()
        self._saved_keys = self._records.read_enrolled_keys()
        self._core.sync.enrolled_keys = dict(self._saved_keys)
        self._core.sync.load_version = self._versions.load_version
        try:
            save_fixed_capacity(directory, self._fixed_capacity)
        except OSError as error:
            logger.error("Cannot record the trip capacity, so imports do not check it: %s", error)
        self._note_recorded_erasures()
        self._agreement = AgreementMonitor()
        scorer = Scorer(
            self._create_accumulator, sample_checked_noise, shards, self._agreement.record_sum
        )
        self.worker = ScoringWorker(
            self._core,
            scorer,
            self._padding_context.cancellation,
            self._list_import_counters,
            shared_executor,
        )

    def tick(self) -> None:
        now_ms = read_monotonic_ms()
        self._core.tick(now_ms)
        self._agreement.report_ended_jobs(self._core.active_job_ids)
        self._history_file.start_write(self._core.histories, now_ms)
        if self._link and self._core.should_change_relay:
            logger.warning(
                "Leaving relay %s, which is silent or has no leader", self._link.peer.name
            )
            self._link.close()
        if now_ms >= self._poll_due_ms:
            self._poll_due_ms = now_ms + _STORE_POLL_INTERVAL_MS
            if self.shards:
                self.shards.check_heartbeats()
            self._save_ledger_records()
            self._delete_unused_versions()
            self._erase_pending_diaries(now_ms)
            self._refresh_store(now_ms)
            if readiness := self._core.sync.readiness:
                self._dictionary_monitor.check_store(self._core.sync.dictionary, readiness.store)
        if now_ms >= self._checkpoint_due_ms and self._core.sync.readiness:
            self._checkpoint_due_ms = now_ms + _CHECKPOINT_INTERVAL_MS * random.uniform(1, 2)
            self._save_records()

    def save_state(self) -> None:
        self._save_records()
        self._history_file.flush_copy(self._core.histories)

    def _save_records(self) -> None:
        self._save_ledger_records()
        self._save_checkpoint()
        with _log_write_error(self._presence_path):
            write_presence(self._presence_path, self._core.presence_history.create_record())

    def _save_checkpoint(self) -> None:
        checkpoint = self._core.sync.checkpoint
        if checkpoint and checkpoint != self._saved_checkpoint:
            with _log_write_error(self._checkpoint_path):
                content = msgspec.json.encode(_CheckpointFile(1, checkpoint))
                write_file_atomically(self._checkpoint_path, content)
                self._saved_checkpoint = checkpoint

    def handle_connect(self, link: Link) -> None:
        self._link = link
        link.watch_progress(self._core.record_activity)
        self._core.connect_relay(read_monotonic_ms())

    def handle_disconnect(self, link: Link) -> None:
        if self._link is link:
            self._link = None

    def handle_frame(self, link: Link, frame: memoryview | bytes) -> None:
        message, now_ms = _decode_message(frame), read_monotonic_ms()
        if message is None:
            return
        # A query that opens after an erasure must not wait for the next poll.
        if isinstance(message, NodeQuery) and not self._refresh_store(now_ms):
            return
        if self._core.receive(message, now_ms):
            self.worker.notify_change()
        self._history_file.start_write(self._core.histories, now_ms)
        # After a forced recovery, the stored checkpoint shows that the disks lack a later leader's
        # entries.
        if (readiness := self._core.sync.readiness) and readiness.view_id != self._saved_view_id:
            self._saved_view_id = readiness.view_id
            self._save_checkpoint()

    def _refresh_store(self, now_ms: float) -> bool:
        """Return whether the core has the current store. Otherwise the next call reads it."""
        with contextlib.suppress(StoreChangedError):
            if self._store.read_import_counter() != self._core.import_counter:
                self._core.set_store(self._load_current_store(), now_ms)
                self._update_work_size()
                self._note_recorded_erasures()
                self.worker.notify_change()
            elif self._has_changed_version():
                self._core.set_store(self._core.sync.store, now_ms)
                self.worker.notify_change()
            elif self._records.list_erasure_markers() != self._erasure_markers:
                erased_ids = self._core.sync.erased_ids
                self._note_recorded_erasures()
                if self._core.sync.erased_ids != erased_ids:
                    self._core.set_store(self._core.sync.store, now_ms)
                    self.worker.notify_change()
            return True
        return False

    def _has_changed_version(self) -> bool:
        """Return whether a job's earlier store has changed on disk, as by an erasure."""
        readiness = self._core.sync.readiness
        if not (readiness and readiness.retained_versions):
            return False
        self._versions.discard_changed_snapshots()
        snapshots = self._versions.list_snapshots()
        return any(each.store not in snapshots for each in readiness.retained_versions.values())

    def _list_import_counters(self) -> set[int]:
        snapshots = self._core.sync.store, *self._versions.list_snapshots()
        return {each.import_counter for each in snapshots}

    def _delete_unused_versions(self) -> None:
        sync = self._core.sync
        if sync.needed_counters is None:
            return
        # A renamed node learns which stores the jobs read only once its residents have moved.
        inherited = () if sync.has_residents else self._versions.initial_counters
        counters = self._list_import_counters()
        self._versions.delete_other_versions(
            {sync.store.import_counter, *sync.needed_counters, *inherited}
        )
        if counters != self._list_import_counters():
            self.worker.notify_change()

    def _note_recorded_erasures(self) -> None:
        """Exclude the erased diaries that a store still has, as after a backup or a full disk."""
        sync = self._core.sync
        self._erasure_markers = self._records.list_erasure_markers()
        stored_ids = set(find_undeleted_rows(sync.store))
        sync.erased_ids |= self._records.select_erased(stored_ids)
        self._pending_erasure_ids = stored_ids & sync.erased_ids
        self._has_checked_versions = False

    def _save_ledger_records(self) -> None:
        """Tell imports what the ledger knows of the store."""
        sync = self._core.sync
        counter = sync.missing_import_counter or 0, sync.has_current_diaries
        if sync.missing_import_counter is not None and counter != self._saved_ledger_counter:
            self._saved_ledger_counter = counter
            self._records.save_ledger_counter(*counter)
        keys = sync.enrolled_keys
        if keys != self._saved_keys and self._records.save_enrolled_keys(keys):
            self._saved_keys = dict(keys)
        if new_ids := sync.erased_ids - self._saved_erased_ids:
            self._saved_erased_ids = sync.erased_ids
            self._records.save_erasures(new_ids)
            self._has_checked_versions = False
            self._pending_erasure_ids |= new_ids.intersection(find_undeleted_rows(sync.store))

    def _erase_pending_diaries(self, now_ms: float) -> None:
        """Erase one diary for each poll, since each erasure reads the whole store."""
        is_pending = self._pending_erasure_ids or not self._has_checked_versions
        if not is_pending or now_ms < self._erasure_due_ms:
            return
        try:
            store = self._store.load_snapshot()
            for resident_id, row in find_undeleted_rows(store).items():
                if resident_id in self._pending_erasure_ids:
                    erase_in_place(self._store, row)
                    logger.warning("Erased the diary of %s again", resident_id)
                    return
            self._pending_erasure_ids = set()
            erased_ids = {each.resident_id for each in store.residents if each.is_erased}
            if erased_ids := erased_ids | self._core.sync.erased_ids:
                erase_retained_diaries(self._directory, erased_ids)
            self._has_checked_versions = True
        except (OSError, DirectoryLockedError, StoreChangedError) as error:
            logger.error("Cannot delete an erased diary, which no query uses: %s", error)
            if isinstance(error, OSError):
                self._erasure_due_ms = now_ms + _ERASURE_RETRY_INTERVAL_MS

    def _send_message(self, message: NodeToRelay) -> None:
        if self._link:
            self._link.send(encode_message(message))

    def _start_shards(self, core_share: float) -> ShardPool | None:
        """Even one shard gets a process, unless the node is simulated or cannot fork safely.

        In a thread, the real work would delay heartbeats and pings more than the padding does, and
        a trace of its memory would count the other threads' work on the store.
        """
        diaries = self._store.load_snapshot().diaries
        trip_capacity = self._compute_capacity(diaries)
        shard_count = compute_shard_count(diaries.resident_count, trip_capacity, core_share)
        if self._fixed_capacity:
            sharded = msgspec.structs.replace(self._fixed_capacity, shard_count=shard_count)
            resident_count = -(-diaries.resident_count // shard_count)
            trip_capacity = shard_count * sharded.compute_shard_capacity(resident_count)
        shard_count = min(
            shard_count, self._padding_context.memory.count_affordable_processes(trip_capacity)
        )
        self._padding_context.memory.process_count = shard_count
        if self._fixed_capacity:
            self._fixed_capacity = msgspec.structs.replace(
                self._fixed_capacity, shard_count=shard_count
            )
            self._fixed_capacity.check_diaries(diaries.offsets)
        del diaries  # A shard would keep its copy even after an erasure.
        if shard_count == 1 and (not self._fixed_capacity or sys.platform != "linux"):
            return None
        create_accumulator = functools.partial(self._create_accumulator, shard_count=shard_count)
        return ShardPool(create_accumulator, self._find_snapshot, shard_count, warm_up_thread)

    def _load_current_store(self) -> StoreSnapshot:
        snapshot = self._load_snapshot(self._store)
        self._versions.retain_store(snapshot)
        return snapshot

    def _find_snapshot(self, import_counter: int) -> StoreSnapshot:
        return self._load_snapshot(find_store(self._directory, import_counter))

    def _load_snapshot(self, store: DiaryStore) -> StoreSnapshot:
        snapshot = store.load_snapshot()
        snapshot.verify_checksums()
        if self._fixed_capacity:
            self._fixed_capacity.check_diaries(snapshot.diaries.offsets)
        list(snapshot.diaries.labels.values())  # Builds the label tables, which no query may do.
        if long_count := np.count_nonzero(np.diff(snapshot.diaries.offsets) > MAX_DIARY_TRIP_COUNT):
            logger.warning(
                "%d diaries have over %d trips, so this node cannot divide a query into slices, "
                "which concurrent jobs can notice; import a shorter period with --replace",
                long_count,
                MAX_DIARY_TRIP_COUNT,
            )
        return snapshot

    def _create_accumulator(
        self, job: JobSubmitted, diaries: Diaries, shard_count: int = 1
    ) -> SliceAccumulator:
        check_known_answers(decode_task(job.task))
        create_source = functools.partial(_create_source, job)
        if not self._is_padded:
            return functools.partial(sum_without_padding, create_source(diaries), diaries.offsets)
        trip_capacity, context = self._compute_capacity(diaries), self._padding_context
        work = msgspec.msgpack.encode((job.task, job.constraints, list(diaries.columns)))
        work_id = hashlib.sha256(work).digest()
        source = PaddedSource(create_source, diaries, trip_capacity, shard_count, context, work_id)
        return source.sum_slices

    def _update_work_size(self) -> None:
        diaries, fixed = self._core.sync.store.diaries, self._fixed_capacity
        capacity = self._compute_capacity(diaries)
        if fixed:
            capacity = fixed.compute_node_capacity(diaries.resident_count)
        self._core.work_size = capacity // self._padding_context.memory.process_count

    def _compute_capacity(self, diaries: Diaries) -> int:
        """diaries are those of one shard, once the node has shards."""
        if self._fixed_capacity:
            return self._fixed_capacity.compute_shard_capacity(diaries.resident_count)
        return compute_trip_capacity(diaries.offsets, self._capacity_dither)


def _create_source(job: JobSubmitted, diaries: Diaries) -> VectorSource:
    task = decode_task(job.task)
    constrained = apply_constraints(diaries, job.constraints, task.list_weight_columns())
    return create_vector_source(task, constrained, np.random.default_rng())


def _derive_capacity_dither(credentials: Credentials) -> float:
    """Return a secret in [0, 1). It survives restarts, so that observations cannot average it."""
    digest = hashlib.sha256(credentials.sign(b"choiceledger capacity dither")).digest()
    return int.from_bytes(digest[:4]) / (1 << 32)


@contextlib.contextmanager
def _log_write_error(path: Path) -> Iterator[None]:
    """The state in memory still serves this process, and the next save retries."""
    try:
        yield
    except OSError as error:
        logger.error("Cannot write %s: %s", path, error.strerror)


def _read_checkpoint(path: Path) -> Checkpoint | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_CheckpointFile).checkpoint
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise StoreError(
            f"{path} is corrupt ({error}); delete it to trust the ledger as it is"
        ) from None


async def run_node(
    directory: Path,
    relay_addresses: Sequence[str] | None = None,
    presence: Presence | None = None,
    trip_capacity: int | None = None,
    core_share: float = 1.0,
    is_simulated: bool = False,
    shared_executor: Executor | None = None,
) -> None:
    """Run until cancelled.

    The node starts at the first of relay_addresses, or at a random relay of its credentials.
    Its answers take as long as trip_capacity trips would; see `FixedCapacity` for the default.
    Its shards use at most core_share of the machine's cores. If is_simulated, whoever can time the
    node also holds its diaries, so its capacity follows the store and its padding only sleeps.
    Simulated nodes of one process compute on the one thread of shared_executor, without padding.
    """
    credentials = Credentials.load(directory, Role.NODE)
    addresses = list(relay_addresses or credentials.relay_addresses)
    # Each node has its own order of fallbacks, so a lost relay's nodes spread over the others.
    first_shuffled = 1 if relay_addresses else 0
    fallbacks = addresses[first_shuffled:]
    addresses[first_shuffled:] = random.sample(fallbacks, len(fallbacks))
    with lock_directory(directory):
        preload_node()
        retain_freed_memory()
        sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
        driver = _NodeDriver(
            directory,
            credentials,
            presence,
            trip_capacity,
            core_share,
            is_simulated,
            shared_executor,
        )
        if not driver.shards:
            await driver.worker.call_in_thread(warm_up_thread)
        logger.info("Node %s is running", credentials.identity.name)
        try:
            await asyncio.gather(
                maintain_link(
                    addresses, credentials, Role.RELAY, MirrorClient(credentials, driver)
                ),
                run_periodically(TICK_INTERVAL_MS, driver.tick),
                driver.worker.run(),
            )
        finally:
            if driver.shards:
                driver.shards.kill_processes()
            driver.save_state()
