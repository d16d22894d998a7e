"""The replicated state machine: a function of the committed log alone.

It has no clock, randomness or I/O, and its decisions use no floating-point arithmetic. A rejected
entry stays in the log, and changes nothing but the record of its request's outcome. Signatures are
checked by `verification`, before an entry is appended and again in an audit.
"""

import hashlib
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import assert_never

from choiceledger.consensus.entries import LogEntry, Membership
from choiceledger.consensus.forced_recovery import is_restored_term
from choiceledger.dictionary.narrowing import find_narrowed_columns
from choiceledger.dictionary.records import Dictionary
from choiceledger.dictionary.unit_history import UnitHistory
from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger import entries
from choiceledger.ledger.case_folding import record_names
from choiceledger.ledger.faults import FaultTable
from choiceledger.ledger.jobs.diary_versions import DiaryVersions
from choiceledger.ledger.jobs.job_table import JobTable
from choiceledger.ledger.jobs.records import Job, JobState, Query
from choiceledger.ledger.legacy.formats import create_rules
from choiceledger.ledger.nodes import Node, NodeRegistry
from choiceledger.ledger.outcomes import ErrorCode, Outcome, RejectedError, require
from choiceledger.ledger.requests import RequestTable, identify_request
from choiceledger.ledger.residents.consent import ConsentTable
from choiceledger.ledger.residents.links import LinkReplacement
from choiceledger.ledger.residents.resident_histories import HistoryTable, is_well_formed
from choiceledger.transport.decoding import DECODE_ERRORS
from choiceledger.transport.identity import read_identity

_NO_GENESIS = entries.Genesis(0, b"", 0.0, b"")
_NO_MEMBERSHIP = Membership((), 0, 0)
_SCANNING_ENTRIES = (
    entries.JobSubmitted,
    entries.QueryOpened,
    entries.CohortSealed,
    entries.StepCommitted,
    entries.JobCancelled,
    entries.JobFailed,
)


class LedgerFormatError(ChoiceLedgerError):
    """The log holds an entry that this release cannot interpret."""


@dataclass(eq=False, repr=False)
class LedgerState:
    """The state after applying the log up to applied_index.

    Its dataclass fields, and those of its tables, are what a snapshot stores.

    Attributes:
        genesis, genesis_hash: set by the first entry.
        format_version: decides which entries may be appended, and the rules of new jobs.
        revoked_names: the holders of revoked credentials.
        unenrolled_request_count: the entries signed by a key that no resident had at the time.
        request_indices: by resident key, then by action and request_id, where each took effect.
        known_purposes, known_institutions: those of enrolments and jobs, by case-folded name.
        decision_digest: covers each rejection, count of eligible residents and total of charges.
        skipped_recovery_number_count: the numbers below the latest forced recovery's that no forced
            recovery here has.
        rollback_recovery_number: that of the latest forced recovery when the jobs were last held,
            or 0.
        narrowed_columns: those in which diaries that were imported earlier may lack a valid value.
        scanned_row_count: the resident count, summed over the entries whose time grows with it.
    """

    applied_index: int = 0
    applied_hash: bytes = b""
    genesis: entries.Genesis = _NO_GENESIS
    genesis_hash: bytes = b""
    format_version: int = 0
    membership: Membership = _NO_MEMBERSHIP
    consent: ConsentTable = field(default_factory=ConsentTable)
    registry: NodeRegistry = field(default_factory=NodeRegistry)
    jobs: JobTable = field(default_factory=JobTable)
    histories: HistoryTable = field(default_factory=HistoryTable)
    former_operator_names: set[str] = field(default_factory=set)
    revoked_names: set[str] = field(default_factory=set)
    unenrolled_request_count: int = 0
    request_indices: dict[bytes, dict[tuple[str, str], int]] = field(default_factory=dict)
    dictionary: Dictionary | None = None
    dictionary_version: int = 0
    consent_form: bytes = b""
    consent_form_version: int = 0
    known_purposes: dict[str, str] = field(default_factory=dict)
    known_institutions: dict[str, str] = field(default_factory=dict)
    requests: RequestTable = field(default_factory=RequestTable)
    decision_digest: bytes = b""
    skipped_recovery_number_count: int = 0
    rollback_recovery_number: int = 0
    unit_history: UnitHistory = field(default_factory=UnitHistory)
    narrowed_columns: set[str] = field(default_factory=set)
    faults: FaultTable = field(default_factory=FaultTable)

    def __post_init__(self) -> None:
        self.jobs.attach_tables(self.consent, self.registry)
        self.histories.attach_tables(self.consent, self.registry, self.request_indices)
        self.diary_versions = DiaryVersions(self.jobs, self.consent)
        self._set_format_version(self.format_version)
        self.scanned_row_count = 0

    @property
    def is_legacy(self) -> bool:
        """Whether the ledger has yet to be founded or upgraded to this release's format."""
        return self.format_version < entries.FORMAT_VERSION

    @property
    def recovery_count(self) -> int:
        """How many forced recoveries the log records."""
        return self.membership.recovery_count - self.skipped_recovery_number_count

    def apply_entry(self, log_entry: LogEntry) -> Outcome:
        """Apply the next committed entry."""
        index = log_entry.index
        assert index == self.applied_index + 1, f"{index=} does not follow {self.applied_index=}"
        try:
            entry = entries.decode_entry(log_entry.payload) if log_entry.payload else None
        except DECODE_ERRORS as error:
            raise LedgerFormatError(
                f"entry {index} cannot be decoded ({error}); it may be from a later release"
            ) from error
        self.applied_index, self.applied_hash = index, log_entry.hash
        if log_entry.membership is not None:
            is_forced_recovery = (
                log_entry.membership.recovery_count > self.membership.recovery_count
            )
            if is_forced_recovery:
                self._record_forced_recovery(log_entry.membership.recovery_count, log_entry.term)
            self._change_membership(log_entry.membership, is_forced_recovery)
        self.scanned_row_count += len(self.consent) * isinstance(entry, _SCANNING_ENTRIES)
        request = identify_request(entry)
        outcome = self.requests.find_outcome(*request) or self._decide_entry(entry)
        # The operator repeats a submission that lost its job_id to another, with a qualified one.
        if not (
            isinstance(entry, entries.JobSubmitted)
            and self.jobs.is_taken(entry.job_id, entry.researcher)
        ):
            self.requests.record_outcome(*request, outcome)
        if self.rules.has_decision_digest:
            self._record_decision(entry, outcome)
        return outcome

    def validate_seal(self, job: Job, query: Query, entry: entries.CohortSealed) -> None:
        """Raise RejectedError unless entry can seal query after the job's earlier steps."""
        self._queries.validate_seal(job, query, entry)

    def list_request_indices(self, public_key: bytes) -> list[int]:
        """Return the ascending log indexes of a key's grants and revocations that took effect."""
        return list(self.get_requests(public_key).values())

    def get_requests(self, public_key: bytes) -> dict[tuple[str, str], int]:
        """Return the request_indices of a key's resident, under any of their links."""
        return self.request_indices.get(self.consent.get_enrolled_key(public_key), {})

    def list_link_replacements(self, row: int) -> list[LinkReplacement]:
        """Return those of one resident, latest first."""
        grants = self.histories.list_grants(self.consent.public_keys[row])
        return [
            LinkReplacement(
                self.consent.resident_ids[row],
                link.node_name,
                index,
                link.time_ms,
                link.was_revoked,
                next((x for at, x in grants if link.was_revoked and at > link.position), None),
            )
            for link, index in reversed(self.consent.links.list_links(row))
        ]

    def validate_histories(self, histories: Iterable[entries.ResidentHistory]) -> None:
        self.rules.require_format_5(
            "take back the consent changes and charges that a vouch has lost"
        )
        require(
            all(is_well_formed(each, self.genesis_hash.hex()) for each in histories),
            ErrorCode.INVALID,
            "a history has a change of another key, action or ledger",
        )

    def require_applicable_grant(self, public_key: bytes, grant: entries.Grant) -> None:
        require(
            grant.ledger_id == self.genesis_hash.hex(),
            ErrorCode.FORBIDDEN,
            "the grant is addressed to another ledger",
        )
        if grant.rule.yearly_epsilon:
            self.rules.require_format_5("increase an allowance yearly")
        self.consent.require_replaced_version(public_key, grant)

    def get_node(self, node_name: str) -> Node:
        """Return a registered node whose credential is not revoked."""
        self.require_valid_credential(node_name)
        node = self.registry.nodes_by_name.get(node_name)
        if node is None:
            raise RejectedError(ErrorCode.STALE, f"node {node_name!r} is not registered")
        return node

    def require_valid_credential(self, name: str) -> None:
        require(
            name not in self.revoked_names,
            ErrorCode.FORBIDDEN,
            f"the credential of {name!r} is revoked",
        )

    def _record_decision(self, entry: entries.Entry | None, outcome: Outcome) -> None:
        if outcome.error:
            decision = str(outcome.error)
        elif isinstance(entry, entries.QueryOpened):
            query = self.jobs.find_query(self.applied_index)
            decision = str(query and query.eligible_count)
        elif isinstance(entry, entries.CohortSealed):
            # A running total would be faster, but would miss a damaged row.
            decision = str(self.consent["spent"].sum())
        else:
            return
        content = self.decision_digest + f"{self.applied_index} {decision}".encode()
        self.decision_digest = hashlib.sha256(content).digest()[:16]

    def _decide_entry(self, entry: entries.Entry | None) -> Outcome:
        index = self.applied_index
        try:
            outcome = Outcome(index if entry is None else self._apply_payload(entry))
        except RejectedError as error:
            return Outcome(index, error.code, str(error))
        except DECODE_ERRORS as error:
            return Outcome(index, ErrorCode.INVALID, f"malformed signed message: {error}")
        self.jobs.finish_entry(self.applied_hash, self.queue.start_queued_jobs)
        return outcome

    def _apply_payload(self, entry: entries.Entry) -> int:
        """Return the index at which entry took effect."""
        index = self.applied_index
        change_index = self.rules.get_change_index(index)
        match entry:
            case entries.QueryOpened():
                self._queries.open_query(entry, index, self.applied_hash)
            case entries.CohortSealed():
                self._queries.seal_cohort(entry)
                self.histories.last_charge_index = index
            case entries.StepCommitted():
                self._queries.commit_step(entry, index)
            case entries.QueryAbandoned():
                self._queries.abandon_query(entry)
            case entries.QueryVoided():
                self._queries.void_query(entry)
            case entries.ResidentSigned():
                return self._apply_resident_request(entry)
            case entries.AllowancesIncreased():
                self.consent.increase_allowances(entry.time_ms, dict(entry.conversions))
            case entries.HistoriesMerged():
                self.require_valid_credential(entry.administrator)
                self.merge_histories(entry.histories)
            case entries.NodeSigned():
                self.statements.apply_statement(entry)
            case entries.NodeRegistered():
                name = read_identity(entry.certificate).name
                self.require_valid_credential(name)
                self.registry.register_node(name, entry.certificate)
            case entries.JobSubmitted():
                return self._submit_job(entry)
            case entries.JobCancelled():
                self.jobs.cancel_job(entry)
            case entries.JobCancelledByAdministrator():
                self.require_valid_credential(entry.administrator)
                self.jobs.cancel_job(entry)
            case entries.JobLimitsSet():
                self.require_valid_credential(entry.administrator)
                self.jobs.set_limits(entry, change_index)
            case entries.QuotaSet():
                self.require_valid_credential(entry.administrator)
                self.jobs.set_quota(entry)
            case entries.JobShared():
                self.require_valid_credential(entry.researcher)
                self.jobs.share_job(entry)
            case entries.NodeSuspensionSet():
                self.require_valid_credential(entry.administrator)
                self.registry.set_suspension(entry.node_name, entry.is_suspended)
            case entries.OutageLimitsSet():
                self.jobs.set_outage_limits(entry, change_index)
            case entries.AbsentNodesListed():
                self.registry.record_absences(entry)
            case entries.MoveDeclared():
                self.statements.declare_move(entry)
            case entries.ResidentsRetired():
                self.statements.retire_residents(entry)
            case entries.RollbackDetected():
                self._record_rollback()
            case entries.FaultRecorded():
                self.faults.record_fault(entry)
            case entries.QuarantineEnded():
                self.require_valid_credential(entry.administrator)
                self.faults.end_quarantine(entry)
            case entries.JobPaused():
                self.jobs.pause_job(entry, change_index)
            case entries.JobFailed():
                self.jobs.fail_job(entry)
            case entries.OperatorKeyPublished():
                require(
                    entry.epoch == self.membership.epoch
                    and entry.operator_name in self.registry.operator_keys,
                    ErrorCode.STALE,
                    f"the key of {entry.operator_name!r} is not for epoch {self.membership.epoch}",
                )
                self.registry.publish_operator_key(entry, index)
            case entries.CredentialRevoked():
                self._revoke_credential(entry)
            case entries.RequestWithdrawn():
                self.requests.withdraw_request(entry, index)
            case entries.DictionaryPublished():
                self._publish_dictionary(entry)
            case entries.ConsentFormPublished():
                self._publish_consent_form(entry)
            case entries.FormatUpgraded():
                self._upgrade_format(entry)
            case entries.Genesis():
                self._apply_genesis(entry)
            case _:
                assert_never(entry)
        return index

    def _apply_genesis(self, entry: entries.Genesis) -> None:
        require(self.applied_index == 1, ErrorCode.INVALID, "genesis is not the first entry")
        self._set_format_version(entry.format_version)
        self.genesis, self.genesis_hash = entry, self.applied_hash
        self.consent.sample_seed, self.consent.delta = entry.nonce, entry.delta

    def _upgrade_format(self, entry: entries.FormatUpgraded) -> None:
        require(
            entry.format_version > self.format_version,
            ErrorCode.STALE,
            f"the ledger has format version {self.format_version} already",
        )
        for job in list(self.jobs.active.values()):
            reason = "the consortium was upgraded while the job was active; submit it again"
            self.jobs.end_job(job, JobState.FAILED, reason, entry.time_ms)
        self.rules.convert_state(self, entry.format_version)
        self._set_format_version(entry.format_version)

    def _set_format_version(self, format_version: int) -> None:
        if format_version > entries.FORMAT_VERSION:
            raise LedgerFormatError(
                f"the ledger has format version {format_version}, "
                f"but this release reads up to {entries.FORMAT_VERSION}"
            )
        self.format_version = format_version
        rules = self.rules = create_rules(format_version)
        tables = self.consent, self.registry
        for table in tables:
            table.set_rules(rules.nodes)
        rate_limit = rules.rate_limit_type(self.jobs.refill_times_ms)
        self.jobs.set_rules(rules.funding_type(*tables), rate_limit)
        self.queue = rules.queue_type(self.jobs, *tables)
        self._queries = rules.query_table_type(self.jobs, self.queue, *tables, rules.check_words)
        self.statements = rules.statements_type(self)

    def _publish_dictionary(self, entry: entries.DictionaryPublished) -> None:
        self.require_valid_credential(entry.administrator)
        if entry.dictionary != self.dictionary:
            _require_version("dictionary", entry.replaces_version, self.dictionary_version)
            if self.dictionary or self.jobs.summaries:
                self.narrowed_columns |= find_narrowed_columns(self.dictionary, entry.dictionary)
            self.dictionary = entry.dictionary
            self.dictionary_version += 1
            self.unit_history.record_dictionary(entry.dictionary, self.applied_index)

    def _publish_consent_form(self, entry: entries.ConsentFormPublished) -> None:
        self.require_valid_credential(entry.administrator)
        if entry.content != self.consent_form:
            _require_version("form", entry.replaces_version, self.consent_form_version)
            self.consent_form = entry.content
            self.consent_form_version += 1

    def _submit_job(self, entry: entries.JobSubmitted) -> int:
        self.require_valid_credential(entry.researcher)
        index = self.queue.submit_job(entry, self.applied_index, self.format_version)
        record_names(self.known_purposes, [entry.purpose])
        record_names(self.known_institutions, [entry.institution])
        return index

    def _record_forced_recovery(self, number: int, term: int) -> None:
        self.skipped_recovery_number_count += number - self.membership.recovery_count - 1
        self.histories.record_forced_recovery(number, self.applied_index)
        if is_restored_term(term):
            self._hold_jobs(number)

    def _record_rollback(self) -> None:
        """Hold the jobs once for each recovery, so that a late node cannot undo `job continue`."""
        if not 0 < self.rollback_recovery_number == self.membership.recovery_count:
            self._hold_jobs(self.membership.recovery_count)

    def _hold_jobs(self, recovery_number: int) -> None:
        self.rollback_recovery_number = recovery_number
        for job in self.jobs.active.values():
            job.requires_manual_resume = True
            if job.query and job.query.seal:
                del job.queries[1:]
            else:
                job.clear_queries()

    def _change_membership(self, membership: Membership, is_forced_recovery: bool) -> None:
        """End all operator keys, sessions and queries."""
        self.former_operator_names.update(self.membership.names)
        self.former_operator_names.difference_update(membership.names)
        self.membership = membership
        self.registry.replace_operator_keys(
            {member.name: b"" for member in membership.members}, self.applied_index
        )
        for job in self.jobs.active.values():
            self._queries.end_queries(job, self.applied_index if is_forced_recovery else 0)

    def _revoke_credential(self, entry: entries.CredentialRevoked) -> None:
        self.require_valid_credential(entry.administrator)
        require(
            entry.name not in self.registry.operator_keys,
            ErrorCode.FORBIDDEN,
            f"{entry.name!r} is an operator; remove it from the membership first",
        )
        self.revoked_names.add(entry.name)
        self.registry.cancel_moves(entry.name)
        if node := self.registry.nodes_by_name.get(entry.name):
            self.registry.revoke_node(node)
        for job in list(self.jobs.active.values()):
            if job.submission.researcher == entry.name:
                reason = "the researcher's credential was revoked"
                self.jobs.end_job(
                    job, JobState.CANCELLED, reason, entry.time_ms or job.updated_at_ms
                )

    def _apply_resident_request(self, entry: entries.ResidentSigned) -> int:
        request = entries.decode_resident_request(entry.message)
        require(
            not self.consent.is_replaced(entry.public_key),
            ErrorCode.LINK_REPLACED,
            "this link has been replaced, and no longer works",
        )
        self.unenrolled_request_count += self.consent.find_resident(entry.public_key) is None
        request_key = (type(request).__name__, request.request_id)
        indices = self.get_requests(entry.public_key)
        if request_key not in indices:
            if isinstance(request, entries.Revocation):
                self.consent.revoke_consent(entry.public_key)
            else:
                self.require_applicable_grant(entry.public_key, request)
                self.consent.grant_consent(entry.public_key, request, entry.allowance_rho_units)
            indices[request_key] = self.applied_index
            self.request_indices[self.consent.get_enrolled_key(entry.public_key)] = indices
            self.histories.record_change(entry.public_key, self.applied_index)
        return indices[request_key]

    def merge_histories(self, histories: tuple[entries.ResidentHistory, ...]) -> None:
        self.validate_histories(histories)
        self.histories.merge_histories(histories, self.applied_index)


def _require_version(document_name: str, replaces_version: int, current_version: int) -> None:
    require(
        replaces_version == current_version,
        ErrorCode.VERSION_CONFLICT,
        f"the {document_name} replaces version {replaces_version}, "
        f"but the current one is {current_version}",
    )
