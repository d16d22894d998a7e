"""An independent replay of the ledger, which judges each cohort, charge and step.

An entry that lost a race is ignored, as docs/auditors.md says. If the product applied such an
entry, its answers to clients differ from this replay, and `observations` reports that.

It models format 5 under the default job limits, except what the recorded workload does not
use: jobs that do not queue, cancellation by an administrator, the limits of 16 jobs, changes of a
job's outage limits, nodes that have been absent for a week, merges of nodes during a job, and
erasures that bind a chain of renamed nodes.
"""

import collections
import json
from dataclasses import dataclass, field
from types import SimpleNamespace
from typing import Any

import numpy as np
from cryptography import x509
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey
from pyroaring import BitMap

from tests.history import arithmetic
from tests.history.export import Entry, decode_payload
from tests.history.history import Violations

MINIMUM_COHORT_SIZE = 500
ABSENCE_CAUSES = ("offline", "late", "unreachable")
OUTAGE_TOLERANCE_PERCENT = 5
_SEAL_GRACE_MS = 10_000
_CANDIDATE_COUNT = 64
_DAY_MS = 86_400_000
_MINIMUM_CHARGE = 500_000
_MAX_LATE_PERCENT = 10
_OUTAGE_WAIT_MS = 120_000
_MAX_QUERIES_IN_FLIGHT, _MAX_LATER_QUERY_COUNT = 16, 32
_STARTED_JOBS_PER_RESEARCHER = 4
_UNSEALED_BURST_COUNT, _UNSEALED_INTERVAL_MS = 20, 30_000
_RESIDENT_COLUMNS = ("node", "scope", "version", "is_revoked", "expiry_ms", "allowance", "spent")


@dataclass(frozen=True)
class JobVersion:
    """What a read of the job returns from index until the next version."""

    index: int
    step: int
    state: str
    spent: int
    refused_count: int


@dataclass
class Step:
    entry: Entry
    opened_index: int
    sealed_index: int
    plan: dict[str, Any]
    parameters: list[float]
    cohort_size: int
    eligible_count: int
    absent_counts: dict[str, int]


@dataclass
class Query:
    """The per-resident arrays are as of the opening entry, except that allowances follow a raise.

    Other jobs may spend a raised allowance before this query is sealed.
    """

    job: "Job"
    index: int
    opened: SimpleNamespace
    is_revoked: np.ndarray
    consents: np.ndarray
    is_eligible: np.ndarray
    allowances: np.ndarray
    members: np.ndarray | None = None
    sealed_index: int = 0
    absent_counts: dict[str, int] = field(default_factory=dict)


@dataclass
class Job:
    """The arrays are per resident; refused_at is 0 without a refusal.

    eligible_rho_units is the cost of the steps for which the resident was eligible. is_member
    flags those who consented at the latest reservation. Nobody joins them after the first charge.
    budget is the job's cap as lowered, and instalments what it has reserved of that so far.
    """

    entry: Entry
    used: np.ndarray
    charged: np.ndarray
    reserved: np.ndarray
    refused_at: np.ndarray
    eligible_rho_units: np.ndarray
    offline_query_counts: np.ndarray
    late_query_counts: np.ndarray
    unreachable_query_counts: np.ndarray
    is_member: np.ndarray
    state: str = "paused"
    is_queued: bool = True
    has_started: bool = False
    reason: str = ""
    spent: int = 0
    budget: int = 0
    instalments: int = 0
    suspended_nodes: frozenset[int] = frozenset()
    void_count: int = 0
    outage_start_ms: int | None = None
    is_last_query_sealed: bool = False
    queries: list[Query] = field(default_factory=list)
    cohort: BitMap = field(default_factory=BitMap)
    sealed_word_counts: list[int] = field(default_factory=list)
    steps: list[Step] = field(default_factory=list)
    versions: list[JobVersion] = field(default_factory=list)
    # By node name, the earlier store that the job reads.
    import_counters: dict[str, int] = field(default_factory=dict)

    @property
    def held(self) -> int:
        return min(self.budget, self.instalments) - self.spent


class Replay:
    """Apply entries in order. request_indices maps (key, request_id) to where it took effect."""

    def __init__(self, violations: Violations, offline_fraction: float) -> None:
        self.delta, self._nonce = 0.0, b""
        self.dictionaries: list[tuple[int, dict | None]] = [(0, None)]  # Log index and content.
        self.jobs: dict[str, Job] = {}
        self.rows: dict[str, int] = {}
        self.resident_ids: list[str] = []
        self.rules: list[dict[str, Any]] = []
        self.columns = {name: np.zeros(0, np.int64) for name in _RESIDENT_COLUMNS}
        self.request_indices: dict[tuple[str, str], int] = {}
        self.logged_requests: set[tuple[str, str]] = set()
        self.counts: collections.Counter[str] = collections.Counter()
        self._violations, self._offline_fraction = violations, offline_fraction
        self._active: dict[str, Job] = {}
        self._node_columns: dict[str, frozenset[str]] = {}
        self._node_indices: dict[str, int] = {}
        self._import_counters: dict[str, int] = {}
        self._enrolled: dict[tuple[str, str], int] = {}
        self._erased_rows: list[int] = []
        self._retired_rows: set[int] = set()
        self._erased_copies: dict[str, set[int]] = {}
        # By row, the index of the declared move and its target.
        self._declared_moves: dict[int, tuple[int, str]] = {}
        self._scopes: dict[tuple, int] = {}
        self._tombstones: set[str] = set()
        self._revoked_names: set[str] = set()
        self._refill_times_ms: dict[str, int] = {}
        self._rate_limited_indices: set[int] = set()
        self._link_rows: dict[str, int] = {}
        self._current_links: dict[int, tuple[str, int]] = {}  # By row, the key and its time.
        self._increases: dict[int, tuple[float, int]] = {}  # By row, epsilon and when it is due.
        self._quotas: dict[str, int | None] = {}
        self._suspended_nodes: frozenset[int] = frozenset()
        self._index = 0

    def apply_entry(self, entry: Entry) -> None:
        self._index, payload = entry.index, entry.payload
        if entry.membership is not None:
            for job in self._active.values():
                _clear_queries(job)
        jobs = list(self._active.values())
        job = self._active.get(getattr(payload, "job_id", None))
        query_index = getattr(payload, "query_index", None)
        # Only a job's oldest query can be sealed or ended.
        query = next((q for j in jobs for q in j.queries[:1] if q.index == query_index), None)
        is_sealed = query is not None and query.members is not None
        # A leader seals or abandons only the queries that its ledger has opened.
        self._require(
            query_index not in self._rate_limited_indices,
            "P4.rate_limit",
            f"query {query_index} ran although its researcher had no token",
        )
        if payload.kind == "QueryOpened" and job and self._is_rate_limited(job, payload.time_ms):
            self._rate_limited_indices.add(entry.index)
        # No recorded run recovers from old disks, so no other disk can hold more than the
        # ledger.
        statement = decode_payload(payload.message) if payload.kind == "NodeSigned" else payload
        self._require(
            statement.kind not in ("HistoriesReturned", "HistoriesMerged"),
            "P1.lost",
            "a disk held a rule change or a charge that the ledger had lost",
        )
        match payload.kind:
            case "Genesis":
                self.delta, self._nonce = payload.delta, payload.nonce
            case "Empty" | "OperatorKeyPublished" | "ConsentFormPublished" | "JobShared":
                pass
            case "AllowancesIncreased":
                self._increase_allowances(payload.time_ms, dict(payload.conversions))
            case "QuotaSet":
                self._quotas[payload.institution.casefold()] = payload.rho_units
            case "NodeSuspensionSet":
                nodes = {self._node_indices[payload.node_name]}
                self._suspended_nodes -= nodes
                self._suspended_nodes |= nodes if payload.is_suspended else set()
            case "DictionaryPublished" if payload.replaces_version == len(self.dictionaries) - 1:
                if payload.dictionary != self.dictionaries[-1][1]:
                    self.dictionaries.append((entry.index, payload.dictionary))
            case "NodeRegistered":
                subject = x509.load_der_x509_certificate(payload.certificate).subject
                name = subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME)[0].value
                self._node_indices.setdefault(name, len(self._node_indices))
                self._node_columns.setdefault(name, frozenset())
            case "NodeSigned" if payload.node_name not in self._revoked_names:
                self._apply_node_statement(payload.node_name, statement)
            case "CredentialRevoked":
                self._revoked_names.add(payload.name)
                moves = self._declared_moves.items()
                self._declared_moves = {row: x for row, x in moves if x[1] != payload.name}
                for job in jobs:
                    if job.entry.payload.researcher == payload.name:
                        self._end_job(job, "cancelled")
            case "FaultRecorded" | "QuarantineEnded":
                # No history flips a bit, so this would blame a process that only crashed or paused.
                self._require(False, "P2.false_fault", f"a fault is recorded for {payload.name}")
            case "ResidentsRetired" if rows := self._select_rows(payload.node_name, payload):
                self._retired_rows.update(rows)
            case "MoveDeclared" if rows := self._select_rows(payload.source_name, payload):
                self._declared_moves |= dict.fromkeys(rows, (entry.index, payload.target_name))
            case "ResidentSigned":
                self._apply_resident_request(payload)
            case "JobSubmitted" if payload.job_id not in self.jobs:
                if not (submitted := self._submit_job(entry)):
                    return
                jobs += submitted
            case "JobCancelled" if job:
                self._end_job(job, "cancelled")
            case "JobFailed" if job:
                self._end_job(job, "failed", payload.reason)
            case "JobPaused" if job and not job.is_queued:
                job.state = "paused"
                if job.outage_start_ms is None and payload.missing_node_indices:
                    job.outage_start_ms = payload.time_ms
            case "QueryOpened" if job and self._is_next_query(job, payload):
                self._open_query(job, payload)
            case "CohortSealed" if query and not is_sealed and _is_timely(query, payload):
                self._seal_cohort(query, payload)
            case "QueryAbandoned" if query and not is_sealed:
                self._end_queries(query.job)
            case "QueryVoided" if is_sealed:
                self._end_queries(query.job)
                query.job.void_count += 1
                query.job.state = "paused" if query.job.void_count > 1 else query.job.state
            case "StepCommitted" if is_sealed:
                self._commit_step(query, entry)
            case _:
                self.counts[f"ignored {payload.kind}"] += 1
                return
        self.counts[payload.kind] += 1
        if payload.kind in ("JobSubmitted", "JobPaused", "QuotaSet") or len(self._active) < len(
            jobs
        ):
            self._start_queued_jobs(getattr(payload, "time_ms", 0))
        if payload.kind not in ("ResidentSigned", "NodeSigned", "NodeRegistered"):
            for job in jobs:
                refused_count = np.count_nonzero(job.refused_at)
                charge = job.spent and max(job.spent, _MINIMUM_CHARGE)
                job.versions.append(
                    JobVersion(entry.index, len(job.steps), job.state, charge, refused_count)
                )

    def _require(self, condition: object, code: str, message: str) -> None:
        self._violations.require(condition, code, f"entry {self._index}: {message}")

    # Residents

    def _apply_node_statement(self, node_name: str, statement: SimpleNamespace) -> None:
        if statement.kind == "DiariesImported":
            if statement.import_counter >= (counter := self._import_counters.get(node_name, 0)):
                if statement.import_counter > counter > 0 and not statement.keeps_diaries:
                    for job in self._active.values():
                        job.import_counters.setdefault(node_name, counter)
                self._import_counters[node_name] = statement.import_counter
                self._node_columns[node_name] = _fold_names(statement.column_names)
        elif statement.kind == "DiariesErased":
            keys = self._enrolled.keys() & {(node_name, each) for each in statement.resident_ids}
            self._erased_rows += [self._enrolled[key] for key in keys]
        elif statement.kind == "CopiesErased":
            keys = self.rows.keys() & {key.hex() for key in statement.public_keys}
            self._erased_copies.setdefault(node_name, set()).update(map(self.rows.get, keys))
        elif statement.kind == "LinkReplaced":
            row = self._enrolled.get((node_name, statement.resident_id))
            key, (_, time_ms) = statement.public_key.hex(), self._current_links.get(row, ("", -1))
            is_known = any(key in each for each in (self.rows, self._link_rows, self._tombstones))
            if row is not None and not is_known and statement.time_ms > time_ms:
                self._link_rows[key], self._current_links[row] = row, (key, statement.time_ms)
        elif statement.kind == "MoveAccepted":
            self._accept_move(node_name, statement)
        elif statement.kind == "DiaryVersionLost":
            node_rows = np.flatnonzero(self.columns["node"] == self._node_indices[node_name])
            for job in self._active.values():
                if job.import_counters.get(node_name) == statement.import_counter:
                    del job.import_counters[node_name]
                    self._end_unsealed_queries(job, node_rows)
        elif statement.kind == "ResidentsEnrolled":
            first_row, added = len(self.rows), []
            for resident_id, key, rule_index in zip(
                statement.resident_ids, statement.public_keys, statement.rule_indices, strict=True
            ):
                if key.hex() not in self.rows and (node_name, resident_id) not in self._enrolled:
                    self._enrolled[node_name, resident_id] = len(self.rows)
                    self.rows[key.hex()] = len(self.rows)
                    self.resident_ids.append(resident_id)
                    added.append((key.hex(), rule_index))
            self._add_rows(len(added))
            self.columns["node"][first_row:] = self._node_indices[node_name]
            for row, (key, rule_index) in enumerate(added, first_row):
                self._write_rule(row, statement.rules[rule_index], statement.allowances[rule_index])
                self.columns["is_revoked"][row] = key in self._tombstones

    def _select_rows(self, node_name: str, payload: SimpleNamespace) -> list[int]:
        """Return an administrator's residents, if all are on the revoked node."""
        rows = list(BitMap.deserialize(payload.resident_indices))
        is_on_node = self.columns["node"][rows] == self._node_indices.get(node_name)
        return rows if node_name in self._revoked_names and is_on_node.all() else []

    def _accept_move(self, node_name: str, statement: SimpleNamespace) -> None:
        source_name = list(self._node_indices)[statement.source_index]
        expected = (statement.move_index, node_name) if statement.move_index else None
        source_rows = np.flatnonzero(self.columns["node"] == statement.source_index).tolist()
        assigned = {row for row in source_rows if self._declared_moves.get(row) == expected}
        rows = sorted(assigned - {*self._erased_rows, *self._erased_copies.get(node_name, ())})
        if source_name not in self._revoked_names or len(rows) != statement.resident_count:
            return
        for row in assigned if expected else ():
            del self._declared_moves[row]
        self._retired_rows |= assigned  # Those who stay behind are erased.
        self._retired_rows.difference_update(rows)
        self.columns["node"][rows] = self._node_indices[node_name]
        for resident_id in map(self.resident_ids.__getitem__, rows):
            self._enrolled[node_name, resident_id] = self._enrolled.pop((source_name, resident_id))
        for job in self._active.values():
            job.import_counters.pop(node_name, None)
            counter = job.import_counters.get(source_name, statement.source_import_counter)
            if not expected and counter != self._import_counters[node_name]:
                job.import_counters[node_name] = counter
            self._end_unsealed_queries(job, np.array(rows, int))

    def _end_unsealed_queries(self, job: Job, changed_rows: np.ndarray) -> None:
        for query in _list_unsealed_queries(job)[:1]:
            if query.is_eligible[changed_rows[changed_rows < len(query.is_eligible)]].any():
                if query is job.queries[0]:
                    self._end_queries(job)
                job.queries = job.queries[:1]

    def _add_rows(self, row_count: int) -> None:
        self.rules += [{}] * row_count
        self.columns = {name: np.pad(each, (0, row_count)) for name, each in self.columns.items()}
        for job in self.jobs.values():
            for name in (
                "used",
                "charged",
                "reserved",
                "refused_at",
                "eligible_rho_units",
                "is_member",
                *(f"{cause}_query_counts" for cause in ABSENCE_CAUSES),
            ):
                setattr(job, name, np.pad(getattr(job, name), (0, row_count)))

    def _write_rule(self, row: int, rule: dict[str, Any], allowance: int) -> None:
        self._require(
            not arithmetic.exceeds_epsilon(allowance, rule["epsilon_allowance"], self.delta),
            "P4.conversion",
            f"{allowance=} exceeds epsilon {rule['epsilon_allowance']}",
        )
        scope = tuple(
            None if rule.get(name) is None else _fold_names(rule[name])
            for name in ("purposes", "institutions", "columns")
        )
        expiry_ms = rule.get("expires_at_ms")
        self.rules[row] = rule
        self.columns["scope"][row] = self._scopes.setdefault(scope, len(self._scopes))
        self.columns["expiry_ms"][row] = 2**63 - 1 if expiry_ms is None else expiry_ms
        self.columns["allowance"][row] = allowance
        for query in (query for job in self._active.values() for query in job.queries):
            if row < len(query.allowances):
                query.allowances[row] = max(query.allowances[row], allowance)
        self.columns["is_revoked"][row] = False
        self.columns["version"][row] += 1

    def _apply_resident_request(self, payload: SimpleNamespace) -> None:
        try:
            VerifyKey(payload.public_key).verify(payload.message, payload.signature)
        except BadSignatureError:
            self._require(False, "P3.signature", "the resident did not sign this request")
        key, message = payload.public_key.hex(), json.loads(payload.message)
        request, row = (key, message["request_id"]), self.rows.get(key, self._link_rows.get(key))
        self.logged_requests.add(request)
        if self._current_links.get(row, (key,))[0] != key:
            return
        if request in self.request_indices:
            self.counts["repeated resident requests"] += 1
            return
        if message["action"] == "grant":
            if row is None or message["replaces_version"] != self.columns["version"][row]:
                return
            self._write_rule(row, message["rule"], payload.allowance)
            self._increases.pop(row, None)
            if (due_ms := message["rule"].get("next_increase_at_ms")) is not None:
                self._increases[row] = message["rule"]["yearly_epsilon"], due_ms
        elif row is None:
            self._tombstones.add(key)
        else:
            self.columns["is_revoked"][row] = True
            self.columns["version"][row] += 1
            self._increases.pop(row, None)
        self.request_indices[request] = self._index

    def _increase_allowances(self, time_ms: int, amounts: dict[float, int]) -> None:
        for row, (epsilon, due_ms) in self._increases.items():
            if due_ms <= time_ms - time_ms % _DAY_MS and due_ms < self.columns["expiry_ms"][row]:
                self.columns["allowance"][row] += amounts[epsilon]
                while due_ms <= time_ms:
                    due_ms += 365 * _DAY_MS
                self._increases[row] = epsilon, due_ms

    # Jobs

    def _compute_consent(self, job: Job, time_ms: int) -> np.ndarray:
        submission, is_in_base = job.entry.payload, True
        if base := self.jobs.get(submission.base_job_id):
            is_in_base = (base.is_member != 0) & (base.refused_at == 0)
        suspended_nodes = job.suspended_nodes if job.has_started else self._suspended_nodes
        column_names = _fold_names(submission.column_names)
        use = (
            _fold_names([submission.purpose]),
            _fold_names([submission.institution]),
            column_names,
        )
        is_permitted = [
            all(limit is None or names <= limit for names, limit in zip(use, scope, strict=True))
            for scope in self._scopes
        ]
        is_usable = [bool(held) and column_names <= held for held in self._node_columns.values()]
        is_held_out = arithmetic.compute_holdout(self._nonce, len(self.rows))
        return (
            np.array(is_permitted, bool)[self.columns["scope"]]
            & np.array(is_usable, bool)[self.columns["node"]]
            & (self.columns["is_revoked"] == 0)
            & ~np.isin(np.arange(len(self.rows)), [*self._erased_rows, *self._retired_rows])
            & {"all": True, "estimation": ~is_held_out, "holdout": is_held_out}[submission.sample]
            & (time_ms < self.columns["expiry_ms"])
            & ~np.isin(self.columns["node"], list(suspended_nodes))
            & is_in_base
        )

    def _compute_quota_left(self, job: Job, reserving_jobs: list[Job]) -> float:
        """Return what the institution's other jobs leave for all of job."""
        name = job.entry.payload.institution.casefold()
        left = np.inf if self._quotas.get(name) is None else self._quotas[name]
        for other in self.jobs.values():
            if other is not job and other.entry.payload.institution.casefold() == name:
                cost = other.spent + other.held * (other in reserving_jobs)
                left -= cost and max(cost, _MINIMUM_CHARGE)
        return left

    def _compute_affordable(self, job: Job) -> int:
        """Return what the quota and 99% of the job's members can still pay for it."""
        others = self._list_started_jobs(job)
        is_funded = (job.is_member != 0) & (job.refused_at == 0) & (job.reserved + job.charged > 0)
        amounts = np.sort(self._compute_available(others)[is_funded])
        return min(amounts[len(amounts) // 100], self._compute_quota_left(job, others) - job.spent)

    def _reserve_instalment(self, job: Job, cost: int) -> bool:
        """Return False if the budget is lowered, and no longer covers a query of cost."""
        total = (
            job.spent + cost + sum(q.opened.plan["rho_units"] for q in _list_unsealed_queries(job))
        )
        needed = total + total // 16 + 1
        if job.instalments < min(needed, job.budget):
            limit = job.spent + self._compute_affordable(job)
            job.instalments = max(job.instalments, min(max(2 * job.instalments, needed), limit))
            self.counts["instalments"] += 1
            if job.instalments < min(needed, job.budget):
                job.budget = job.instalments
                self.counts["lowered budgets"] += 1
                return total <= job.budget
        return True

    def _compute_available(self, other_jobs: list[Job]) -> np.ndarray:
        reserved = sum(other.reserved for other in other_jobs)
        return self.columns["allowance"] - self.columns["spent"] - reserved

    def _list_started_jobs(self, excluded_job: Job) -> list[Job]:
        return [j for j in self._active.values() if j is not excluded_job and not j.is_queued]

    def _count_funded(self, job: Job, other_jobs: list[Job], time_ms: int) -> int:
        is_funded = self._compute_available(other_jobs) >= job.held
        return np.count_nonzero(self._compute_consent(job, time_ms) & is_funded)

    def _reserve_budget(self, job: Job, cost: int, time_ms: int) -> tuple[np.ndarray, np.ndarray]:
        """Reserve what other jobs have not. Return who consents, and who can pay cost."""
        consents = self._compute_consent(job, time_ms)
        is_closed = job.spent or job.entry.payload.base_job_id
        job.is_member = consents = consents & (job.is_member != 0) if is_closed else consents
        available = self._compute_available(self._list_started_jobs(job))
        remaining = _compute_charge(job, job.held)
        unsealed = _list_unsealed_queries(job)
        unsealed_cost = sum(query.opened.plan["rho_units"] for query in unsealed)
        needed = np.where(job.charged > 0, _compute_charge(job, unsealed_cost + cost), remaining)
        is_eligible = consents & (job.refused_at == 0) & (available >= needed)
        may_be_charged = np.zeros_like(is_eligible)
        for query in unsealed:
            may_be_charged[np.flatnonzero(query.is_eligible)] = True
        kept = may_be_charged * np.minimum(job.reserved, _compute_charge(job, unsealed_cost))
        job.reserved = np.where(is_eligible, np.minimum(available, remaining), kept)
        return consents, is_eligible

    def _submit_job(self, entry: Entry) -> list[Job]:
        submission = entry.payload
        self._require(
            not arithmetic.exceeds_epsilon(
                submission.rho_units, submission.epsilon, submission.delta
            ),
            "P4.conversion",
            f"rho_units={submission.rho_units} exceeds epsilon {submission.epsilon}",
        )
        job = Job(entry, *np.zeros((9, len(self.rows)), np.int64))
        job.budget = submission.rho_units
        job.instalments = max(submission.instalment_rho_units or job.budget, _MINIMUM_CHARGE)
        if base := self.jobs.get(submission.base_job_id):
            uses = {
                (each.purpose.casefold(), each.institution.casefold(), each.sample)
                for each in (submission, base.entry.payload)
            }
            if len(uses) > 1 or not base.steps or submission.base_job_id in self._active:
                return []
        if job.held > self._compute_quota_left(job, []):
            return []
        consents = self._compute_consent(job, submission.time_ms)
        if _has_too_few_residents(job, self._count_funded(job, [], submission.time_ms), consents):
            return []
        self.jobs[submission.job_id] = self._active[submission.job_id] = job
        return [job]

    def _must_wait(self, job: Job, other_jobs: list[Job], time_ms: int) -> bool:
        researchers = [other.entry.payload.researcher for other in other_jobs]
        alone_count, shared_count = (self._count_funded(job, j, time_ms) for j in ([], other_jobs))
        return (
            researchers.count(job.entry.payload.researcher) >= _STARTED_JOBS_PER_RESEARCHER
            or 100 * shared_count < 99 * alone_count
            or shared_count < MINIMUM_COHORT_SIZE <= alone_count
            or job.held > self._compute_quota_left(job, other_jobs)
        )

    def _start_queued_jobs(self, time_ms: int) -> None:
        queue = [job for job in self._active.values() if job.is_queued]
        for job in queue:
            others, displaced = self._list_started_jobs(job), []
            is_over_quota = job.held > self._compute_quota_left(job, [])
            if is_over_quota and len(others) < _STARTED_JOBS_PER_RESEARCHER:
                self._end_job(job, "failed", "quota")
                continue
            if self._must_wait(job, others, time_ms) and not job.has_started:
                displaced = [j for j in others if j.state == "paused" and not j.spent]
                others = [j for j in others if j.state != "paused" or j.spent]
            if self._must_wait(job, others, time_ms):
                continue
            if self._count_funded(job, others, time_ms) < MINIMUM_COHORT_SIZE:
                self._end_job(job, "failed", "too few eligible residents")
                continue
            for other in displaced:
                self._end_queries(other)
                other.is_queued = True
            queue += displaced
            job.state = job.state if job.has_started else "running"
            is_first_start, job.is_queued, job.has_started = not job.has_started, False, True
            if is_first_start:
                job.suspended_nodes, job.is_member = self._suspended_nodes, job.is_member | True
            self._reserve_budget(job, job.held, time_ms)
            if is_first_start:
                job.budget = min(job.budget, max(job.held, self._compute_affordable(job)))

    def _end_job(self, job: Job, state: str, reason: str = "") -> None:
        self._end_queries(job)
        job.state, job.reason = state, reason
        del self._active[job.entry.payload.job_id]

    def _get_refill_delay_ms(self, job: Job, time_ms: int) -> int:
        return max(0, self._refill_times_ms.get(job.entry.payload.researcher, 0) - time_ms)

    def _take_token(self, job: Job, time_ms: int) -> None:
        delay_ms = self._get_refill_delay_ms(job, time_ms)
        max_delay_ms = max(delay_ms, _UNSEALED_BURST_COUNT * _UNSEALED_INTERVAL_MS)
        self._refill_times_ms[job.entry.payload.researcher] = time_ms + min(
            delay_ms + _UNSEALED_INTERVAL_MS, max_delay_ms
        )

    def _end_queries(self, job: Job) -> None:
        if (unsealed := _list_unsealed_queries(job)) and job.is_last_query_sealed:
            self._take_token(job, unsealed[-1].opened.time_ms)
        _clear_queries(job)

    def _is_rate_limited(self, job: Job, time_ms: int) -> bool:
        used_tokens = self._get_refill_delay_ms(job, time_ms) / _UNSEALED_INTERVAL_MS
        return not job.is_last_query_sealed and used_tokens + 1 > _UNSEALED_BURST_COUNT

    def _is_next_query(self, job: Job, opened: SimpleNamespace) -> bool:
        later_count = sum(len(other.queries[1:]) for other in self._active.values())
        may_overlap = (
            job.is_last_query_sealed
            and len(job.queries) < _MAX_QUERIES_IN_FLIGHT
            and later_count < _MAX_LATER_QUERY_COUNT
        )
        return (
            (not job.queries or may_overlap)
            and not job.is_queued
            and not self._is_rate_limited(job, opened.time_ms)
            and opened.step == len(job.steps) + len(job.queries) + 1
            and opened.collusion_bound >= len(self._node_indices.keys() - self._revoked_names) // 5
        )

    def _open_query(self, job: Job, opened: SimpleNamespace) -> None:
        self._require(
            job.queries or _starts_at_incumbent(job, opened),
            "P2.trajectory",
            f"candidate 0 of step {opened.step} is not the result of the step before",
        )
        plan = opened.plan
        candidate_count = len(plan["candidates"]) // (4 * plan["parameter_count"] or 1)
        # A query lists whole iterations, which share candidate 0. Nodes derive any others.
        listed_count, remainder = divmod(candidate_count - 1, _CANDIDATE_COUNT - 1)
        is_whole = not remainder and 1 <= listed_count <= plan.get("iteration_count", 1)
        self._require(
            job.entry.payload.task[0] != "fit" or is_whole,
            "P2.candidates",
            f"step {opened.step} of a fit has {candidate_count=}",
        )
        if not self._reserve_instalment(job, plan["rho_units"]):
            self._reserve_budget(job, 0, opened.time_ms)
            return
        consents, is_eligible = self._reserve_budget(job, opened.plan["rho_units"], opened.time_ms)
        job.refused_at[consents & ~is_eligible & (job.refused_at == 0)] = self._index
        if _has_too_few_residents(job, np.count_nonzero(is_eligible), consents):
            if job.queries and job.queries[0].members is not None:
                job.queries = job.queries[:1]  # The sealed query still gives its step.
            else:
                self._end_job(job, "failed", "too few eligible residents")
            return
        if not job.spent:
            job.import_counters = {}
        is_revoked, allowances = self.columns["is_revoked"] != 0, self.columns["allowance"].copy()
        query = Query(job, self._index, opened, is_revoked, consents, is_eligible, allowances)
        self.counts["overlapping queries"] += bool(job.queries)
        job.queries.append(query)
        if not job.is_last_query_sealed:
            self._take_token(job, opened.time_ms)

    def _seal_cohort(self, query: Query, seal: SimpleNamespace) -> None:
        job, charge = query.job, query.opened.plan["rho_units"]
        query.sealed_index = self._index
        job.cohort = job.cohort ^ BitMap.deserialize(seal.cohort_delta)
        members = query.members = np.array(job.cohort.to_array(), np.int64)
        charges = _compute_charge(job, charge)[members]
        self.columns["spent"][members] += charges
        job.charged[members] += charges
        job.reserved[members] -= charges
        job.used[members] += charge
        token_count = 1 if job.is_last_query_sealed else 2
        self._refill_times_ms[job.entry.payload.researcher] -= token_count * _UNSEALED_INTERVAL_MS
        job.is_last_query_sealed = True
        job.spent += charge
        job.sealed_word_counts.append(query.opened.plan["word_count"])
        remaining = _compute_charge(job, job.held)
        job.reserved = np.minimum(job.reserved, remaining)
        node_indices = list(BitMap.deserialize(seal.node_indices))
        late_indices = BitMap.deserialize(seal.late_node_indices) if seal.late_node_indices else ()
        self._check_absences(query, node_indices, list(late_indices))
        self._check_outage_wait(query, seal.time_ms)
        self._check_imbalance(query, node_indices, seal.imbalance[0])
        self._check_cohort(query, node_indices)
        self._require(
            arithmetic.has_word_checksum(seal.masked_sum),
            "P2.checksum",
            f"the masked sum of query {query.index} does not match its checksum",
        )
        self._require(
            int.from_bytes(seal.masked_sum[-24:-16], "little")
            == arithmetic.compute_checksum(members),
            "P2.cohort",
            f"the sums of query {query.index} are not over its recorded cohort",
        )

    def _check_absences(
        self, query: Query, node_indices: list[int], late_indices: list[int]
    ) -> None:
        nodes, is_absent = self.columns["node"][: len(query.is_eligible)], query.is_eligible.copy()
        is_absent[query.members] = False
        has_answered, is_late = np.isin(nodes, node_indices), np.isin(nodes, late_indices)
        masks = has_answered, is_late, ~has_answered & ~is_late
        for cause, mask in zip(ABSENCE_CAUSES, masks, strict=True):
            rows = np.flatnonzero(mask & (is_absent if cause == "offline" else query.is_eligible))
            query.absent_counts[cause] = len(rows)
            getattr(query.job, f"{cause}_query_counts")[rows] += 1
        for code, cause, max_percent in (
            ("P2.quorum", "late", _MAX_LATE_PERCENT if query.opened.plan.get("is_search") else 0),
            ("P2.outage", "unreachable", query.job.entry.payload.outage_limits["limit_percent"]),
        ):
            count = query.absent_counts[cause]
            self._require(
                100 * count <= max_percent * query.is_eligible.sum(),
                code,
                f"query {query.index} has {count} {cause} residents, over {max_percent}%",
            )
        self._require(
            not is_late[query.members].any(), "P4.late_charge", "a late node's resident is charged"
        )

    def _check_outage_wait(self, query: Query, time_ms: int) -> None:
        job, count = query.job, query.absent_counts["unreachable"]
        percent = job.entry.payload.outage_limits["tolerance_percent"]
        percent = OUTAGE_TOLERANCE_PERCENT if percent is None else percent
        if 100 * count <= percent * query.is_eligible.sum():
            job.outage_start_ms = None
            return
        self._require(
            job.outage_start_ms is not None and time_ms - job.outage_start_ms >= _OUTAGE_WAIT_MS,
            "P2.outage_wait",
            f"query {query.index} was sealed at {time_ms=} with {count} unreachable residents, "
            f"over {percent}%, in a pause that began at {job.outage_start_ms}",
        )

    def _check_imbalance(self, query: Query, node_indices: list[int], node_scale: float) -> None:
        """Independent absent nodes cause an error of the norm of their shares of the residents.

        The leader's counts may be seconds old, so half of that norm is required. No interval
        depends on a search query.
        """
        nodes = self.columns["node"][: len(query.is_eligible)][query.is_eligible]
        absent_shares = np.bincount(nodes[~np.isin(nodes, node_indices)]) / len(nodes)
        self._require(
            query.opened.plan.get("is_search") or node_scale >= np.linalg.norm(absent_shares) / 2,
            "P2.imbalance",
            f"query {query.index} has {node_scale=} without {absent_shares.sum():.1%} of residents",
        )

    def _check_cohort(self, query: Query, node_indices: list[int]) -> None:
        members, submission = query.members, query.job.entry.payload
        charge, eligible_count = query.opened.plan["rho_units"], query.is_eligible.sum()
        has_answered = np.isin(self.columns["node"][: len(query.is_eligible)], node_indices)
        is_overspent = self.columns["spent"][members] > query.allowances[members]
        for code, is_wrong, description in (
            ("P3.included", query.is_revoked[members], "had revoked"),
            ("P3.no_consent", ~query.consents[members], "did not consent"),
            ("P4.ineligible", ~query.is_eligible[members], "were not eligible"),
            ("P4.allowance", is_overspent, "are charged beyond their allowance"),
            ("P2.absent_node", ~has_answered[members], "are on nodes that did not answer"),
        ):
            self._require(
                not is_wrong.any(),
                code,
                f"members {members[is_wrong][:5]} of query {query.index} {description}",
            )
        reachable_count = eligible_count - query.absent_counts["unreachable"]
        floor = max(MINIMUM_COHORT_SIZE, reachable_count * submission.participation_percent / 100)
        self._require(len(members) >= floor, "P4.small_cohort", f"{len(members)} < {floor}")
        self._require(
            len(node_indices) >= query.opened.minimum_node_count,
            "P4.few_nodes",
            f"the noise of {len(node_indices)} nodes is below {query.opened.minimum_node_count}",
        )
        self._require(
            charge > 0 and query.job.spent <= query.job.budget,
            "P4.budget",
            f"after {charge=} the job has spent {query.job.spent} of {submission.rho_units}",
        )
        # An eligible resident on a node that answered may be missing only by being offline.
        expected_count = np.count_nonzero(query.is_eligible & has_answered)
        offline_mean = expected_count * self._offline_fraction
        self._require(
            expected_count - len(members) <= offline_mean + 7 * offline_mean**0.5,
            "P4.dropped",
            f"{expected_count - len(members)} of {expected_count} eligible residents are missing",
        )

    def _commit_step(self, query: Query, entry: Entry) -> None:
        job, plan, payload = query.job, query.opened.plan, entry.payload
        words = np.frombuffer(payload.sums, "<i8").tolist()
        self._require(
            len(words) == plan["word_count"] + 1
            and arithmetic.has_word_checksum(payload.sums, len(query.members)),
            "P2.checksum",
            f"the sums of query {query.index} do not match their checksum",
        )
        decision = arithmetic.decide_step(plan, words, job.entry.payload.seed, query.opened.step)
        self._require(
            payload.accepted_index == decision,
            "P2.decision",
            f"accepted_index={payload.accepted_index}, but the step rule gives {decision}",
        )
        parameters, eligible_count = _get_candidate(plan, decision), int(query.is_eligible.sum())
        counts = len(query.members), eligible_count, query.absent_counts
        job.steps.append(Step(entry, query.index, query.sealed_index, plan, parameters, *counts))
        job.eligible_rho_units[: len(query.is_eligible)] += plan["rho_units"] * query.is_eligible
        job.queries, job.state, job.void_count = job.queries[1:], "running", 0
        if payload.estimate["progress"] >= 1:
            self._end_job(job, "finished")
        elif job.queries and not _starts_at_incumbent(job, job.queries[0].opened):
            self._end_queries(job)


def _has_too_few_residents(job: Job, funded_count: int, consents: np.ndarray) -> bool:
    may_refuse_most = job.spent or job.entry.payload.allows_refusals
    return funded_count < max(MINIMUM_COHORT_SIZE, 0 if may_refuse_most else consents.sum() / 2)


def _list_unsealed_queries(job: Job) -> list[Query]:
    return [query for query in job.queries if query.members is None]


def _clear_queries(job: Job) -> None:
    if _list_unsealed_queries(job):
        job.is_last_query_sealed = False
    job.queries = []


def _starts_at_incumbent(job: Job, opened: SimpleNamespace) -> bool:
    return not job.steps or _get_candidate(opened.plan, 0) == job.steps[-1].parameters


def _compute_charge(job: Job, cost: int) -> np.ndarray:
    return np.maximum(job.used + cost, _MINIMUM_CHARGE) - job.charged


def _fold_names(names: list[str]) -> frozenset[str]:
    return frozenset(name.casefold() for name in names)


def _get_candidate(plan: dict[str, Any], index: int) -> list[float]:
    count = plan["parameter_count"]
    return np.frombuffer(plan["candidates"], "<f4", count, 4 * count * index).tolist()


def _is_timely(query: Query, seal: SimpleNamespace) -> bool:
    timeout_ms = query.job.entry.payload.timeout_ms
    return seal.time_ms <= query.opened.time_ms + timeout_ms + _SEAL_GRACE_MS
