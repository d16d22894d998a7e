"""Brings the ledger's record of this node up to date, one statement at a time.

Each reply from the leader shows the record, and the node sends the first statement that is still
missing: its certificate, what a forced recovery may have lost, its erasures, its import counter,
moved and new residents, lost stores, then a session. With none missing, the node is ready for that
view.
"""

import logging
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Protocol

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from pyroaring import BitMap

from choiceledger.dictionary.records import Dictionary
from choiceledger.ledger import entries
from choiceledger.ledger.checkpoints import Checkpoint
from choiceledger.ledger.jobs.diary_versions import RetainedVersion
from choiceledger.ledger.outcomes import ErrorCode
from choiceledger.node.history_replica import HistoryReplica
from choiceledger.node.roster_plan import ON_OTHER_NODE, RosterPlan, RosterPlanner
from choiceledger.node.store.diary_store import StoreSnapshot
from choiceledger.node.store.store_file import OUTDATED_STORE_REMEDY, descends_from
from choiceledger.privacy.masks import MaskKey, create_session_keys
from choiceledger.protocol.sync import (
    ROSTER_PAGE_SIZE,
    NodeRecord,
    ResidentLookup,
    SyncReply,
    SyncRequest,
)

logger = logging.getLogger(__name__)

_RETRY_INTERVAL_MS = 1500
_BLOCKED_INTERVAL_MS = 5000
# A ready node syncs now and then, to notice that another process has replaced its session.
_REFRESH_INTERVAL_MS = 60_000


class Signer(Protocol):
    certificate_der: bytes
    genesis_hash: bytes

    def sign(self, message: bytes) -> bytes: ...


@dataclass
class AcceptedIndices:
    """The queries of one job for which a session's keys may have been used.

    They are indices, and every query below oldest_open_index.
    """

    oldest_open_index: int = 0
    indices: set[int] = field(default_factory=set)

    def __contains__(self, index: int) -> bool:
        return index < self.oldest_open_index or index in self.indices

    def add_index(self, index: int, oldest_open_index: int) -> None:
        self.oldest_open_index = max(self.oldest_open_index, oldest_open_index)
        self.indices = {index, *(each for each in self.indices if each >= self.oldest_open_index)}


@dataclass(frozen=True)
class NodeSession:
    """Mask keys that exist in this process only, and the statement that commits them."""

    statement: entries.NodeSessionStarted
    keystreams: list[MaskKey]
    accepted_indices: dict[str, AcceptedIndices] = field(default_factory=dict)


@dataclass(frozen=True)
class DiaryVersion:
    """rows has the row of each enrolled resident in store, or -1 if that has no diary to use."""

    store: StoreSnapshot
    rows: NDArray[np.int64]


@dataclass(frozen=True)
class Readiness:
    """What a node needs to answer queries.

    Attributes:
        resident_indices: the ledger's index of each enrolled resident, in enrolment order.
        rows: the row of each of them in store, or -1 if the store has no diary to use.
        retained_versions: by version_index, what the queries of earlier jobs read instead.
    """

    view_id: bytes
    session_index: int
    session: NodeSession
    store: StoreSnapshot
    resident_indices: NDArray[np.int64]
    rows: NDArray[np.int64]
    retained_versions: Mapping[int, DiaryVersion] = field(default_factory=dict)

    def get_version(self, version_index: int) -> DiaryVersion:
        return self.retained_versions.get(version_index) or DiaryVersion(self.store, self.rows)


class _BlockedError(Exception):
    """The node must stay out of queries until its host or an administrator acts."""


class LedgerSync:
    """The node's view of the ledger.

    Attributes:
        readiness: None until the ledger and this process agree.
        dictionary: the published data dictionary. It is for the host; a job carries its own.
        erased_ids: residents whose diaries are erased, even if store still has them.
        enrolled_keys: by identifier, the key under which this node, under any name, has enrolled a
            resident. A store that was rebuilt from the original residents file has other keys.
        missing_import_counter: the ledger's counter if store does not descend from that import,
            and otherwise 0; None before the first reply. It may be that of a revoked node.
        has_current_diaries: whether the node has residents to answer for despite that counter.
        load_version: returns the earlier store with an import counter, or None if it is lost.
        needed_counters: those of the stores that a job reads or may read; None before a reply.
    """

    def __init__(
        self,
        name: str,
        signer: Signer,
        store: StoreSnapshot,
        checkpoint: Checkpoint | None,
        histories: HistoryReplica,
        send: Callable[[SyncRequest], None],
        random_bytes: Callable[[int], bytes],
    ) -> None:
        self.readiness: Readiness | None = None
        self.checkpoint = checkpoint
        self.dictionary: Dictionary | None = None
        self.erased_ids = frozenset[str]()
        self.enrolled_keys: dict[str, bytes] = {}
        self.missing_import_counter: int | None = None
        self.has_current_diaries = False
        self.load_version: Callable[[int], StoreSnapshot | None] = lambda _: None
        self.needed_counters: frozenset[int] | None = None
        self._retained_versions: tuple[RetainedVersion, ...] = ()
        self._dictionary_version = 0
        self._histories = histories
        self._return_entry: entries.NodeSigned | None = None
        self._name = name
        self._signer = signer
        self.store = store
        self._send = send
        self._random_bytes = random_bytes
        self._view_id = b""
        self._request: SyncRequest | None = None
        self._due_ms = 0.0
        self._session: NodeSession | None = None
        self._roster: list[tuple[str, int, bytes]] = []
        self._erased_copies: dict[str, bytes] = {}
        self._planner: RosterPlanner | None = None
        # The plan's list whose first statement the request carries.
        self._sent_statements: list[entries.NodeStatement] = []
        self._last_warning = ""

    def set_view(self, view_id: bytes, now_ms: float) -> None:
        if view_id != self._view_id:
            self._view_id, self.readiness = view_id, None
            self._start_request(None, now_ms)

    def set_store(self, store: StoreSnapshot, now_ms: float) -> None:
        self.store, self.readiness, self._planner = store, None, None
        self._start_request(None, now_ms)

    @property
    def has_residents(self) -> bool:
        return bool(self._roster)

    def set_active_jobs(self, job_ids: Collection[str], now_ms: float) -> None:
        """Ask at once whether an earlier store can be deleted, if its job seems to have ended."""
        if self._request is None and any(x.job_id not in job_ids for x in self._retained_versions):
            self._due_ms = now_ms

    def record_commit(self, index: int, entry_hash: bytes) -> None:
        """Advance the checkpoint to an entry of the view in which the node is ready."""
        if self.checkpoint and index > self.checkpoint.index:
            self.checkpoint = Checkpoint(index, entry_hash, self.checkpoint.recovery_count)

    def tick(self, now_ms: float) -> None:
        if now_ms < self._due_ms or not self._view_id:
            return
        if self._request is None:
            self._start_request(None, now_ms)
        else:
            self._due_ms = now_ms + _RETRY_INTERVAL_MS
            self._send(self._request)

    def handle_reply(self, reply: SyncReply, now_ms: float) -> None:
        request = self._request
        if not request or (reply.request_id, reply.view_id) != (request.request_id, self._view_id):
            return
        self._request = None
        try:
            record = self._accept_record(reply)
            if request.entry and request.entry is self._return_entry and not reply.outcome.error:
                self._histories.confirm_return()
            has_roster = len(self._roster) >= record.roster_size
            missing = self._find_missing_part(record, now_ms) if has_roster else None
        except _BlockedError as error:
            self._warn(f"Staying out of queries: {error}")
            self.readiness, self._due_ms = None, now_ms + _BLOCKED_INTERVAL_MS
            return
        if isinstance(missing, ResidentLookup):
            self._start_request(None, now_ms, missing)
        elif missing or not has_roster:
            self.readiness = None
            self._start_request(missing, now_ms)
        elif self._session and record.sealed_keys == self._session.statement.sealed_keys:
            self.readiness = self._create_readiness(record.last_session_index, self._session)
            jitter = 1 + self._random_bytes(1)[0] / 256
            # A resident who is left out can move here as soon as their node is revoked.
            is_waiting = self._get_plan().left_out_counts
            interval_ms = _BLOCKED_INTERVAL_MS if is_waiting else _REFRESH_INTERVAL_MS
            self._due_ms = now_ms + interval_ms * jitter
        else:
            self.readiness, self._due_ms = None, now_ms + _RETRY_INTERVAL_MS

    def _start_request(
        self,
        entry: entries.NodeRegistered | entries.NodeSigned | None,
        now_ms: float,
        lookup: ResidentLookup | None = None,
    ) -> None:
        if entry is None and self._sent_statements:
            # Only a new lookup shows whether that statement has committed.
            self._planner, self._sent_statements = None, []
        self._request = SyncRequest(
            self._random_bytes(8),
            self.checkpoint,
            len(self._roster),
            entry,
            self._dictionary_version,
            len(self._erased_copies),
            lookup,
        )
        self._due_ms = now_ms
        self.tick(now_ms)

    def _accept_record(self, reply: SyncReply) -> NodeRecord:
        record, outcome = reply.record, reply.outcome
        if record is None or outcome.error not in (None, ErrorCode.STALE):
            raise _BlockedError(outcome.message)
        if record.genesis_hash != self._signer.genesis_hash:
            raise _BlockedError("the ledger's genesis hash is not the one in the credentials")
        if (
            not self.checkpoint
            or self.checkpoint.recovery_count != record.checkpoint.recovery_count
        ):
            self.checkpoint, self._planner, self._session = record.checkpoint, None, None
            self._dictionary_version, self._erased_copies = 0, {}
        if record.dictionary:
            self.dictionary, self._dictionary_version = record.dictionary, record.dictionary_version
        self.record_commit(record.checkpoint.index, record.checkpoint.hash)
        self._roster[record.roster_start :] = record.roster
        self._erased_copies.update(record.erased_copies)
        self.enrolled_keys.update(record.erased_copies)
        self._retained_versions = record.retained_versions
        counters = (each.import_counter for each in record.retained_versions)
        self.needed_counters = frozenset({record.import_counter, *counters})
        self._advance_plan(record, is_committed=outcome.error is None)
        return record

    def _advance_plan(self, record: NodeRecord, is_committed: bool) -> None:
        """Discard the plan if it may be outdated, but finish one whose statements commit."""
        statements, self._sent_statements = self._sent_statements, []
        if self._planner is None:
            return
        planner, plan = self._planner, self._planner.plan
        if statements and is_committed:
            del statements[0]
            # Without lookups, a second plan would repeat the enrolments that the ledger skipped.
            if not (plan.erasures or plan.additions) and record.location_revision is not None:
                self._planner = None
        elif not is_committed or planner.location_revision != record.location_revision:
            self._planner = None
        elif planner.lookup and record.lookup_result:
            planner.record_result(record.lookup_result)

    def _get_plan(self) -> RosterPlan:
        assert self._planner
        return self._planner.plan

    def _find_missing_part(
        self, record: NodeRecord, now_ms: float
    ) -> entries.NodeRegistered | entries.NodeSigned | ResidentLookup | None:
        if self._signer.certificate_der not in record.certificates:
            return entries.NodeRegistered(self._signer.certificate_der)
        if returned := self._histories.get_return(record.checkpoint.recovery_count):
            self._return_entry = self._sign_statement(returned)
            return self._return_entry
        self._histories.follow_roster(self._roster, now_ms)
        erased_indices = BitMap.deserialize(record.erased_indices or BitMap().serialize())
        self.erased_ids |= {name for name, index, _ in self._roster if index in erased_indices}
        self.erased_ids |= self._erased_copies.keys() - {name for name, _, _ in self._roster}
        self._planner = self._planner or self._create_planner(record)
        if self._planner.lookup:
            return self._planner.lookup
        plan = self._planner.plan
        # An import would give the roster's key to another person with that identifier, and so hide
        # whose it is.
        roster = [each for each in self._roster if each[0] not in plan.conflicting_ids]
        self.enrolled_keys.update((name, key) for name, _, key in roster)
        statement: entries.NodeStatement | None = None
        if record.erased_indices is not None:
            retained_ids = (name for name, index, _ in roster if index not in erased_indices)
            statement = self._create_erasure(retained_ids)
        statement = statement or self._create_statement(record, plan)
        return self._sign_statement(statement) if statement else None

    def _sign_statement(self, statement: entries.NodeStatement) -> entries.NodeSigned:
        message = entries.encode_entry(statement)
        return entries.NodeSigned(self._name, message, self._signer.sign(message))

    def _create_planner(self, record: NodeRecord) -> RosterPlanner:
        roster_keys = {name: key for name, _, key in self._roster}
        changed_keys = {
            each.resident_id: each.public_key
            for each in self.store.residents
            if roster_keys.get(each.resident_id, each.public_key) != each.public_key
        }
        residents = {
            row: replace(
                each,
                public_key=self.enrolled_keys.get(each.resident_id, each.public_key),
                is_erased=each.is_erased or each.resident_id in self.erased_ids,
            )
            for row, each in enumerate(self.store.residents)
            if each.resident_id not in roster_keys
        }
        return RosterPlanner(
            self._name, self.store, residents, changed_keys, record, set(self._erased_copies)
        )

    def _create_statement(
        self, record: NodeRecord, plan: RosterPlan
    ) -> entries.NodeStatement | None:
        store = self.store
        if not plan.erasures:
            self._require_current_store(record, plan)
            self._require_own_diaries()
            if store.import_counter > record.import_counter:
                # A ledger that records no erasures predates keeps_diaries too.
                keeps_diaries = (
                    record.erased_indices is not None
                    and store.diary_counter <= record.import_counter
                )
                self.needed_counters = frozenset(
                    {store.import_counter, *(self.needed_counters or ())}
                )
                return entries.DiariesImported(
                    store.import_counter, tuple(store.column_names), keeps_diaries
                )
        if statements := plan.erasures or plan.additions:
            self._sent_statements = statements
            return statements[0]
        for version in record.retained_versions:
            if self.load_version(version.import_counter) is None:
                logger.warning(
                    "Job %r now reads the current diaries: its own are lost", version.job_id
                )
                return entries.DiaryVersionLost(version.import_counter)
        return self._create_session(record)

    def _require_current_store(self, record: NodeRecord, plan: RosterPlan) -> None:
        """A node answers for its other residents, even if those of a revoked node are outdated."""
        is_current = descends_from(self.store.lineage, record.import_counter)
        counter = max(plan.missing_import_counter, 0 if is_current else record.import_counter)
        self.missing_import_counter = counter
        self.has_current_diaries = is_current and bool(self._roster or plan.additions)
        if counter and not self.has_current_diaries:
            raise _BlockedError(
                f"the diary store (import {self.store.import_counter}) is behind the ledger "
                f"(import {counter}); {OUTDATED_STORE_REMEDY}"
            )

    def _require_own_diaries(self) -> None:
        """A recovery that lacks a file must not answer from the part that it has."""
        resident_ids = {self.store.residents[row].resident_id for row in self.store.incomplete_rows}
        resident_ids -= self.erased_ids
        if resident_ids and (missing := [x for x, _, _ in self._roster if x in resident_ids]):
            raise _BlockedError(
                f"the store lacks saved trips of {len(missing)} residents, such as {missing[0]!r}; "
                "import the rest. If there are no more, run `choiceledger node import` with "
                "--allow-empty-diaries"
            )

    def _create_erasure(self, retained_ids: Iterable[str]) -> entries.DiariesErased | None:
        """Return a statement of some of retained_ids whose diaries this node has erased, if any."""
        erased_ids = self.erased_ids | {
            each.resident_id for each in self.store.residents if each.is_erased
        }
        new_ids = [name for name in retained_ids if name in erased_ids]
        return entries.DiariesErased(tuple(new_ids[:ROSTER_PAGE_SIZE])) if new_ids else None

    def _create_session(self, record: NodeRecord) -> entries.NodeSessionStarted | None:
        """Return None if this process's session is current, or if none can be started yet."""
        pending = self._session and self._session.statement
        if not record.operator_keys or (pending and pending.sealed_keys == record.sealed_keys):
            return None
        position = record.last_session_index, record.key_version
        if pending and (pending.replaces_index, pending.key_version) == position:
            return pending
        keystreams, sealed_keys = create_session_keys(record.operator_keys, self._random_bytes)
        self._session = NodeSession(entries.NodeSessionStarted(*position, sealed_keys), keystreams)
        return self._session.statement

    def _create_readiness(self, session_index: int, session: NodeSession) -> Readiness:
        residents = self.store.residents
        excluded_ids = self.erased_ids | self._get_plan().conflicting_ids
        excluded_ids |= {each.resident_id for each in residents if each.is_erased}
        current = self._create_version(self.store, excluded_ids)
        rows = current.rows.tolist()
        rekeyed_count = sum(
            row >= 0 and residents[row].public_key != public_key
            for row, (_, _, public_key) in zip(rows, self._roster, strict=True)
        )
        skipped_count = sum(each.resident_id not in excluded_ids for each in residents)
        skipped_count -= sum(row >= 0 for row in rows)
        counts = dict(self._get_plan().left_out_counts)
        if self._planner and self._planner.location_revision is None:
            counts[ON_OTHER_NODE] = skipped_count  # Only the ledger knows why it skipped them.
        problems = [
            f"{count} residents are left out, because {reason}"
            for reason, count in counts.items()
            if count
        ]
        if rekeyed_count:
            problems.append(
                f"{rekeyed_count} residents were enrolled before with other keys; their original "
                "links and rules stay valid, and links from this store do not work"
            )
        if problems:
            self._warn(". ".join(problems))
        return Readiness(
            self._view_id,
            session_index,
            session,
            self.store,
            np.array([index for _, index, _ in self._roster], np.int64),
            current.rows,
            {
                version.version_index: self._create_version(store, excluded_ids)
                for version in self._retained_versions
                if (store := self.load_version(version.import_counter))
            },
        )

    def _create_version(self, store: StoreSnapshot, excluded_ids: Collection[str]) -> DiaryVersion:
        rows_by_id = {
            resident.resident_id: row
            for row, resident in enumerate(store.residents)
            if not resident.is_erased and resident.resident_id not in excluded_ids
        }
        rows = [rows_by_id.get(resident_id, -1) for resident_id, _, _ in self._roster]
        return DiaryVersion(store, np.array(rows, np.int64))

    def _warn(self, message: str) -> None:
        if message != self._last_warning:
            self._last_warning = message
            logger.warning("%s", message)
