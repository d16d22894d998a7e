"""The replicated state machine: a function of the committed log alone.

It has no clock, randomness or I/O, and its decisions use no floating-point arithmetic. A rejected
entry stays in the log, and changes nothing but the record of its request's outcome. Signatures are
checked by `verification`, before an entry is appended and again in an audit.
"""

import hashlib
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import assert_never

import numpy as np
from pyroaring import BitMap

from choiceledger.consensus.entries import LogEntry, Membership
from choiceledger.consensus.vouching import is_restored_term
from choiceledger.dictionary.narrowing import find_narrowed_columns
from choiceledger.dictionary.records import Dictionary
from choiceledger.dictionary.unit_history import UnitHistory
from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger import entries
from choiceledger.ledger.case_folding import fold_name
from choiceledger.ledger.faults import FaultTable
from choiceledger.ledger.formats import get_format_rules
from choiceledger.ledger.jobs.diary_versions import DiaryVersions
from choiceledger.ledger.jobs.job_table import JobTable
from choiceledger.ledger.jobs.query_table import QueryTable
from choiceledger.ledger.jobs.records import Job, JobState, Query
from choiceledger.ledger.nodes import DeclaredMove, Node, NodeRegistry
from choiceledger.ledger.outcomes import ErrorCode, Outcome, RejectedError, require
from choiceledger.ledger.requests import RequestTable, identify_request
from choiceledger.ledger.residents import moves
from choiceledger.ledger.residents.consent import ConsentTable
from choiceledger.ledger.residents.links import LinkReplacement
from choiceledger.ledger.residents.resident_histories import HistoryTable, is_well_formed
from choiceledger.transport.decoding import DECODE_ERRORS
from choiceledger.transport.identity import read_identity

_NO_GENESIS = entries.Genesis(0, b"", 0.0, b"")
_NO_MEMBERSHIP = Membership((), 0, 0)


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
        skipped_vouch_number_count: the numbers below the latest vouch's that no vouch here has.
        rollback_vouch_number: that of the latest vouch when the jobs were last held, or 0.
        narrowed_columns: those in which diaries that were imported earlier may lack a valid value.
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
    skipped_vouch_number_count: int = 0
    rollback_vouch_number: int = 0
    unit_history: UnitHistory = field(default_factory=UnitHistory)
    narrowed_columns: set[str] = field(default_factory=set)
    faults: FaultTable = field(default_factory=FaultTable)

    def __post_init__(self) -> None:
        self._set_format_version(self.format_version)
        self.jobs.attach_tables(self.consent, self.registry)
        self.histories.attach_tables(self.consent, self.registry, self.request_indices)
        self._queries = QueryTable(self.jobs, self.consent, self.registry)
        self.diary_versions = DiaryVersions(self.jobs, self.consent)

    @property
    def vouch_count(self) -> int:
        """How many vouches the log records."""
        return self.membership.vouch_count - self.skipped_vouch_number_count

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
            is_vouch = log_entry.membership.vouch_count > self.membership.vouch_count
            if is_vouch:
                self._record_vouch(log_entry.membership.vouch_count, log_entry.term)
            self._change_membership(log_entry.membership, is_vouch)
        request = identify_request(entry)
        outcome = self.requests.find_outcome(*request) or self._decide_entry(entry)
        # The operator repeats a submission that lost its job_id to another, with a qualified one.
        if not (
            isinstance(entry, entries.JobSubmitted)
            and self.jobs.is_taken(entry.job_id, entry.researcher)
        ):
            self.requests.record_outcome(*request, outcome)
        if get_format_rules(self.format_version).has_decision_digest:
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
        requests = self.get_requests(self.consent.public_keys[row]).items()
        grant_indices = [index for (name, _), index in requests if name == entries.Grant.__name__]
        return [
            LinkReplacement(
                self.consent.resident_ids[row],
                link.node_name,
                index,
                link.time_ms,
                link.was_revoked,
                next((each for each in grant_indices if link.was_revoked and each >= index), None),
            )
            for link, index in reversed(self.consent.links.list_links(row))
        ]

    def validate_link(self, node: Node, statement: entries.LinkReplaced) -> int:
        """Return the resident's row, or raise RejectedError. A repetition is valid."""
        self._require_format_5("replace a link")
        row = self.consent.get_roster(node.index).get(statement.resident_id)
        if row is None:
            message = f"node {node.name!r} has not enrolled a resident {statement.resident_id!r}"
            raise RejectedError(ErrorCode.UNKNOWN_RESIDENT, message)
        current, key = self.consent.links.find_current_link(row), statement.public_key
        if current is None or current.public_key != key:
            require(
                self.consent.find_resident(key) is None
                and key not in self.consent.tombstones
                and (current is None or current.time_ms < statement.time_ms),
                ErrorCode.STALE,
                "the link's key is not new, or a later link has been issued; repeat the command",
            )
        return row

    def validate_histories(self, histories: Iterable[entries.ResidentHistory]) -> None:
        self._require_format_5("take back the consent changes and charges that a vouch has lost")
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
            self._require_format_5("increase an allowance yearly")
        self.consent.require_replaced_version(public_key, grant)

    def require_moves(self) -> None:
        require(
            get_format_rules(self.format_version).moves_residents,
            ErrorCode.INVALID,
            f"format version {self.format_version} does not move residents",
        )

    def validate_move(self, node: Node, statement: entries.ResidentsMoved) -> list[int]:
        """Return the residents that statement moves to node, or raise RejectedError."""
        self.require_moves()
        require(
            not get_format_rules(self.format_version).declares_moves,
            ErrorCode.FORBIDDEN,
            f"node {node.name!r} must be upgraded before it takes over residents",
        )
        rows = moves.list_movable_rows(self.consent, self.registry, node, statement)
        # A seal must find its residents on the nodes that they had when its query opened.
        indices = np.array(rows, np.intp)
        queries = (query for job in self.jobs.active.values() for query in job.unsealed_queries)
        require(
            not any(each.eligible[indices[indices < len(each.eligible)]].any() for each in queries),
            ErrorCode.REFUSED,
            "a query from before the revocation of these residents' earlier node is still open",
        )
        return rows

    def require_declared_moves(self) -> None:
        require(
            get_format_rules(self.format_version).declares_moves,
            ErrorCode.INVALID,
            f"format version {self.format_version} has no declared moves or diary versions",
        )

    def validate_acceptance(self, node: Node, statement: entries.MoveAccepted) -> BitMap:
        """Return the residents that statement moves to node, or raise RejectedError."""
        self.require_declared_moves()
        return moves.list_accepted_rows(self.consent, self.registry, node, statement)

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

    def _require_format_5(self, action: str) -> None:
        require(
            self.format_version >= 5,
            ErrorCode.UPGRADE_REQUIRED,
            f"a ledger of format version {self.format_version} cannot {action}; finish the upgrade",
        )

    def _record_decision(self, entry: entries.Entry | None, outcome: Outcome) -> None:
        if outcome.error:
            decision = str(outcome.error)
        elif isinstance(entry, entries.QueryOpened):
            query = self.jobs.find_query(self.applied_index)
            decision = str(query and query.eligible_count)
        elif isinstance(entry, entries.CohortSealed):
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
        self.jobs.finish_entry(self.applied_hash)
        return outcome

    def _apply_payload(self, entry: entries.Entry) -> int:
        """Return the index at which entry took effect."""
        index = self.applied_index
        change_index = index if get_format_rules(self.format_version).records_change_indices else 0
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
                self._merge_histories(entry.histories)
            case entries.NodeSigned():
                self._apply_node_statement(entry)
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
                self._declare_move(entry)
            case entries.ResidentsRetired():
                self.registry.retired_rows |= self._select_residents(entry, entry.node_name)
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
        had_declared_moves = get_format_rules(self.format_version).declares_moves
        self._set_format_version(entry.format_version)
        if get_format_rules(self.format_version).declares_moves and not had_declared_moves:
            # Until now, a node's revocation also retired its residents.
            for node in filter(lambda node: node.is_revoked, self.registry.nodes):
                self.registry.retired_rows.update(self.consent.get_roster(node.index).values())
            self.registry.location_revision += 1
        for job in list(self.jobs.active.values()):
            reason = "the consortium was upgraded while the job was active; submit it again"
            self.jobs.end_job(job, JobState.FAILED, reason, entry.time_ms)

    def _set_format_version(self, format_version: int) -> None:
        if format_version > entries.FORMAT_VERSION:
            raise LedgerFormatError(
                f"the ledger has format version {format_version}, "
                f"but this release reads up to {entries.FORMAT_VERSION}"
            )
        self.format_version = format_version
        rules = get_format_rules(format_version)
        self.registry.set_rules(rules)
        self.consent.set_case_folding(rules.has_fixed_folding)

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
        index = self.jobs.submit_job(entry, self.applied_index, self.format_version)
        _record_names(self.known_purposes, [entry.purpose])
        _record_names(self.known_institutions, [entry.institution])
        return index

    def _record_vouch(self, number: int, term: int) -> None:
        self.skipped_vouch_number_count += number - self.membership.vouch_count - 1
        self.histories.record_vouch(number, self.applied_index)
        if is_restored_term(term):
            self._hold_jobs(number)

    def _record_rollback(self) -> None:
        """One vouch holds the jobs once, so that a late node cannot undo `job continue`."""
        if not 0 < self.rollback_vouch_number == self.membership.vouch_count:
            self._hold_jobs(self.membership.vouch_count)

    def _hold_jobs(self, vouch_number: int) -> None:
        self.rollback_vouch_number = vouch_number
        for job in self.jobs.active.values():
            job.is_held = True
            if job.query and job.query.seal:
                del job.queries[1:]
            else:
                job.clear_queries()

    def _change_membership(self, membership: Membership, is_vouch: bool) -> None:
        """End all operator keys, sessions and queries. A sealed query keeps its charge.

        After a vouch, it remains until the leader unmasks or voids it.
        """
        self.former_operator_names.update(self.membership.names)
        self.former_operator_names.difference_update(membership.names)
        self.membership = membership
        self.registry.replace_operator_keys(
            {member.name: b"" for member in membership.members}, self.applied_index
        )
        for job in self.jobs.active.values():
            query = job.query
            job.clear_queries()
            if is_vouch and job.rules.keeps_seals_at_vouch and query and query.seal:
                query.vouch_index = query.vouch_index or self.applied_index
                job.queries = [query]
            elif query and query.seal:
                job.record_deficit()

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

    def _select_residents(
        self, entry: entries.MoveDeclared | entries.ResidentsRetired, node_name: str
    ) -> BitMap:
        self.require_declared_moves()
        self.require_valid_credential(entry.administrator)
        source = moves.get_revoked_node(self.registry, node_name)
        return moves.decode_source_rows(self.consent, source, entry.resident_indices)

    def _declare_move(self, entry: entries.MoveDeclared) -> None:
        rows, nodes = self._select_residents(entry, entry.source_name), self.registry.nodes_by_name
        self.require_valid_credential(entry.target_name)
        if target := nodes.get(entry.target_name):
            moves.require_free_ids(self.consent, target, rows)
        move = DeclaredMove(nodes[entry.source_name].index, entry.target_name, rows)
        self.registry.declare_move(move, self.applied_index)

    def _accept_move(self, node: Node, statement: entries.MoveAccepted) -> None:
        rows = self.validate_acceptance(node, statement)
        source = self.registry.nodes[statement.source_index]
        assigned = moves.list_assigned_rows(
            self.consent, self.registry, source, statement.move_index
        )
        self.registry.erased_copy_rows |= assigned - rows
        move = self.registry.declared_moves.pop(statement.move_index, None)
        self.diary_versions.record_move(node, source, rows, is_rename=move is None)
        if move is None and source.index in self.registry.suspended_nodes:
            self.registry.set_suspension(node.name, True)  # It holds the same diaries.
        self._move_residents(node, source, list(rows))

    def _move_residents(self, node: Node, source: Node, rows: list[int]) -> None:
        self.consent.move_residents(rows, source.index, node.index)
        self.registry.record_move(node, source, rows, self.applied_index)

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

    def _merge_histories(self, histories: tuple[entries.ResidentHistory, ...]) -> None:
        self.validate_histories(histories)
        self.histories.merge_histories(histories, self.applied_index)

    def _apply_node_statement(self, entry: entries.NodeSigned) -> None:
        node = self.get_node(entry.node_name)
        match statement := entries.decode_node_statement(entry.message):
            case entries.NodeSessionStarted():
                self.registry.start_session(node, statement, self.applied_index)
            case entries.LinkReplaced():
                row = self.validate_link(node, statement)
                self.histories.replace_link(row, node.name, statement, self.applied_index)
            case entries.HistoriesReturned():
                self._merge_histories(statement.histories)
            case entries.ResidentsEnrolled():
                self.consent.enrol_residents(node.index, statement)
                self.histories.record_enrolment(statement.public_keys, self.applied_index)
                for rule in statement.rules:
                    _record_names(self.known_purposes, rule.purposes)
                    _record_names(self.known_institutions, rule.institutions or ())
            case entries.ResidentsMoved():
                if rows := self.validate_move(node, statement):
                    self._move_residents(node, self.registry.nodes[statement.source_index], rows)
            case entries.MoveAccepted():
                self._accept_move(node, statement)
            case entries.DiaryVersionLost():
                self.require_declared_moves()
                self.diary_versions.record_loss(node, statement.import_counter)
            case entries.CopiesErased():
                self.require_moves()
                copies = map(self.consent.find_resident, statement.public_keys)
                self.registry.record_erased_copies(node, (row for row in copies if row is not None))
            case entries.DiariesImported():
                is_counted = get_format_rules(self.format_version).fixes_population
                require(
                    is_counted or not statement.keeps_diaries,
                    ErrorCode.INVALID,
                    f"format version {self.format_version} has no keeps_diaries",
                )
                self.diary_versions.record_import(node, statement)
                self.registry.record_import(node, statement, is_counted * self.applied_index)
            case entries.DiariesErased():
                require(
                    get_format_rules(self.format_version).records_erasures,
                    ErrorCode.INVALID,
                    f"format version {self.format_version} does not record erasures",
                )
                roster = self.consent.get_roster(node.index)
                rows = [roster[each] for each in statement.resident_ids if each in roster]
                self.registry.record_erasures(node, rows)
                for row in rows:
                    self.histories.record_change(self.consent.public_keys[row], self.applied_index)


def _require_version(document_name: str, replaces_version: int, current_version: int) -> None:
    require(
        replaces_version == current_version,
        ErrorCode.VERSION_CONFLICT,
        f"the {document_name} replaces version {replaces_version}, "
        f"but the current one is {current_version}",
    )


def _record_names(known_names: dict[str, str], names: Iterable[str]) -> None:
    for name in filter(None, names):
        known_names.setdefault(fold_name(name, has_fixed_folding=True), name)
