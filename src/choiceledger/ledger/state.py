"""The replicated state machine: a function of the committed log alone.

It has no clock, randomness or I/O, and its decisions use no floating-point arithmetic. A rejected
entry stays in the log and changes nothing. Signatures are checked by `verification`, before an
entry is appended and again in an audit.
"""

from typing import assert_never

from choiceledger.consensus.entries import LogEntry, Membership
from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger import entries
from choiceledger.ledger.consent import ConsentTable
from choiceledger.ledger.job_table import JobTable
from choiceledger.ledger.jobs import JobState
from choiceledger.ledger.nodes import Node, NodeRegistry
from choiceledger.ledger.outcomes import ErrorCode, Outcome, RejectedError, require
from choiceledger.transport.decoding import DECODE_ERRORS
from choiceledger.transport.identity import read_identity


class LedgerFormatError(ChoiceLedgerError):
    """The log holds an entry that this release cannot interpret."""


class LedgerState:
    """The state after applying the log up to applied_index.

    Attributes:
        genesis, genesis_hash: set by the first entry.
        revoked_names: the holders of revoked credentials.
        unenrolled_request_count: the entries signed by a key that no resident had at the time.
    """

    genesis: entries.Genesis
    genesis_hash: bytes

    def __init__(self) -> None:
        self.applied_index = 0
        self.applied_hash = b""
        self.membership = Membership((), 0, 0)
        self.consent = ConsentTable()
        self.registry = NodeRegistry()
        self.jobs = JobTable(self.consent, self.registry)
        self.revoked_names: set[str] = set()
        self.unenrolled_request_count = 0
        self._request_indices: dict[tuple[bytes, str, str], int] = {}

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
            self._change_membership(log_entry.membership)
        try:
            return Outcome(index if entry is None else self._apply_payload(entry))
        except RejectedError as error:
            return Outcome(index, error.code, str(error))
        except DECODE_ERRORS as error:
            return Outcome(index, ErrorCode.INVALID, f"malformed signed message: {error}")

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

    def _apply_payload(self, entry: entries.Entry) -> int:
        """Return the index at which entry took effect."""
        index = self.applied_index
        match entry:
            case entries.QueryOpened():
                self.jobs.open_query(entry, index, self.applied_hash)
            case entries.CohortSealed():
                self.jobs.seal_cohort(entry)
            case entries.StepCommitted():
                self.jobs.commit_step(entry, index)
            case entries.QueryAbandoned():
                self.jobs.abandon_query(entry)
            case entries.QueryVoided():
                self.jobs.void_query(entry)
            case entries.ResidentSigned():
                return self._apply_resident_request(entry)
            case entries.NodeSigned():
                self._apply_node_statement(entry)
            case entries.NodeRegistered():
                name = read_identity(entry.certificate).name
                self.require_valid_credential(name)
                self.registry.register_node(name, entry.certificate)
            case entries.JobSubmitted():
                self.require_valid_credential(entry.researcher)
                return self.jobs.submit_job(entry, index)
            case entries.JobCancelled():
                self.jobs.cancel_job(entry)
            case entries.JobPaused():
                self.jobs.pause_job(entry)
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
            case entries.Genesis():
                self._apply_genesis(entry)
            case _:
                assert_never(entry)
        return index

    def _apply_genesis(self, entry: entries.Genesis) -> None:
        require(self.applied_index == 1, ErrorCode.INVALID, "genesis is not the first entry")
        if entry.format_version > entries.FORMAT_VERSION:
            raise LedgerFormatError(
                f"the ledger has format version {entry.format_version}, "
                f"but this release reads up to {entries.FORMAT_VERSION}"
            )
        self.genesis, self.genesis_hash = entry, self.applied_hash

    def _change_membership(self, membership: Membership) -> None:
        """End all operator keys, sessions and queries. A sealed query keeps its charge."""
        self.membership = membership
        self.registry.replace_operator_keys(
            {member.name: b"" for member in membership.members}, self.applied_index
        )
        for job in self.jobs.active.values():
            job.query = None

    def _revoke_credential(self, entry: entries.CredentialRevoked) -> None:
        self.require_valid_credential(entry.administrator)
        require(
            entry.name not in self.registry.operator_keys,
            ErrorCode.FORBIDDEN,
            f"{entry.name!r} is an operator; remove it from the membership first",
        )
        self.revoked_names.add(entry.name)
        if node := self.registry.nodes_by_name.get(entry.name):
            self.registry.revoke_node(node)
        for job in list(self.jobs.active.values()):
            if job.submission.researcher == entry.name:
                reason = "the researcher's credential was revoked"
                self.jobs.end_job(job, JobState.CANCELLED, reason, job.updated_at_ms)

    def _apply_resident_request(self, entry: entries.ResidentSigned) -> int:
        request = entries.decode_resident_request(entry.message)
        self.unenrolled_request_count += self.consent.find_resident(entry.public_key) is None
        request_key = (entry.public_key, type(request).__name__, request.request_id)
        if request_key not in self._request_indices:
            if isinstance(request, entries.Revocation):
                self.consent.revoke_consent(entry.public_key)
            else:
                require(
                    request.ledger_id == self.genesis_hash.hex(),
                    ErrorCode.FORBIDDEN,
                    "the grant is addressed to another ledger",
                )
                self.consent.grant_consent(entry.public_key, request, entry.allowance_rho_units)
            self._request_indices[request_key] = self.applied_index
        return self._request_indices[request_key]

    def _apply_node_statement(self, entry: entries.NodeSigned) -> None:
        node = self.get_node(entry.node_name)
        match statement := entries.decode_node_statement(entry.message):
            case entries.NodeSessionStarted():
                self.registry.start_session(node, statement, self.applied_index)
            case entries.ResidentsEnrolled():
                self.consent.enrol_residents(node.index, statement)
            case entries.DiariesImported():
                self.registry.record_import(node, statement)
