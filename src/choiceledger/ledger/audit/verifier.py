"""Offline verification of an exported ledger.

Replay runs the operators' own state machine, which recomputes every eligibility check, cohort,
charge, checksum and step decision, and repeats the checks of signatures and epsilon conversions
that precede an append. An entry that lost a race or fails its checksum has no effect, and is
counted. An invalid one fails the audit.
"""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import BinaryIO

import msgspec

from choiceledger.consensus.entries import LogEntry
from choiceledger.errors import ChoiceLedgerError
from choiceledger.ledger import entries
from choiceledger.ledger.audit.export import AuditError, ExportReader, encode_head_message
from choiceledger.ledger.audit.state_digest import compute_state_digest
from choiceledger.ledger.faults import FaultSummary
from choiceledger.ledger.jobs.records import Job
from choiceledger.ledger.legacy.results import has_checksums
from choiceledger.ledger.outcomes import ErrorCode, RejectedError
from choiceledger.ledger.residents.links import LinkReplacement
from choiceledger.ledger.state import LedgerState
from choiceledger.ledger.verification import verify_entry
from choiceledger.privacy.accounting import convert_rho_units_to_epsilon
from choiceledger.transport.identity import (
    CredentialError,
    Identity,
    Role,
    verify_certificate,
    verify_signature,
)

# Called with the number of entries done and the total.
ProgressCallback = Callable[[int, int], None]


class JobSummary(msgspec.Struct, frozen=True):
    """parameters is the incumbent after the last step, and empty before the first."""

    job_id: str
    researcher: str
    purpose: str
    sample: str
    state: str
    step: int
    epsilon_spent: float
    refused_count: int
    parameters: dict[str, float]


class AuditReport(msgspec.Struct, frozen=True):
    """What a verified export holds.

    Attributes:
        effective_entry_counts: by entry type, the entries that took effect.
        rejected_entry_count: entries that the state machine rejected, and that changed nothing.
        vouch_count: how often an administrator forced a recovery. Entries may have been lost then.
        checked_step_count: the steps whose sums have a checksum, as they do from ledger format 5.
        corrupt_entry_count: the rejected entries that are seals or steps with a wrong checksum.
        faults: every process against which a fault is recorded.
        link_replacements: every private link that a host has replaced, oldest first.
    """

    genesis_hash: str
    is_genesis_pinned: bool
    head_hash: str
    signed_by: str
    entry_count: int
    effective_entry_counts: dict[str, int]
    rejected_entry_count: int
    vouch_count: int
    node_count: int
    resident_count: int
    cohort_count: int
    step_count: int
    jobs: list[JobSummary]
    checked_step_count: int = 0
    corrupt_entry_count: int = 0
    faults: list[FaultSummary] = []
    link_replacements: list[LinkReplacement] = []


class Replay:
    """One replay of an export. Construction checks the hashes and the head's signature."""

    def __init__(
        self,
        file: BinaryIO,
        expected_genesis_hash: bytes | None = None,
        keeps_participations: bool = True,
    ) -> None:
        """Without keeps_participations, `state` lacks what ended jobs charged each resident."""
        self._file = file
        self.state = LedgerState()
        self.state.jobs.archive.stores_blocks = keeps_participations
        self.rejected_entry_count = self.corrupt_entry_count = 0
        # A first pass keeps unauthenticated entries away from the state machine.
        reader = ExportReader(file)
        log_entries = reader.read_entries()
        genesis_entry = next(log_entries)
        for _ in log_entries:
            pass
        if expected_genesis_hash not in (None, genesis_entry.hash):
            raise AuditError(
                f"the export is of another ledger: its genesis hash is {genesis_entry.hash.hex()}"
            )
        self.head = reader.head
        self.signer = self._verify_signer(genesis_entry)

    def apply_entries(
        self, report_progress: ProgressCallback | None = None
    ) -> Iterator[entries.Entry]:
        """Yield each entry that takes effect, just after `state` has applied it."""
        return (entry for entry in self.replay_log(report_progress) if entry is not None)

    def replay_log(
        self, report_progress: ProgressCallback | None = None
    ) -> Iterator[entries.Entry | None]:
        """Like apply_entries, and yield None after each other entry of the log."""
        reader = ExportReader(self._file)
        if reader.head != self.head:
            raise AuditError("the export changed while it was being read")
        for log_entry in reader.read_entries():
            try:
                entry = self._apply_entry(log_entry)
            except (ChoiceLedgerError, msgspec.DecodeError) as error:
                raise AuditError(f"entry {log_entry.index} is invalid: {error}") from error
            yield entry
            if report_progress:
                report_progress(log_entry.index, self.head.index)
        if self.signer.name not in self.state.membership.names:
            raise AuditError(f"the export is signed by {self.signer}, which is not a member")
        if self.head.state_digest not in (b"", compute_state_digest(self.state)):
            raise AuditError(
                f"the state of {self.signer} differs from the replay of its log; delete its "
                "snapshot.cache and jobs.cache and restart it, and export from the other operators"
            )

    def _apply_entry(self, log_entry: LogEntry) -> entries.Entry | None:
        entry = entries.decode_entry(log_entry.payload) if log_entry.payload else None
        if entry is not None:
            verify_entry(self.state, entry)
        outcome = self.state.apply_entry(log_entry)
        is_invalid = outcome.error is ErrorCode.INVALID
        if is_invalid and not self.state.rules.is_unchecked_proposal(self.state, entry):
            raise RejectedError(ErrorCode.INVALID, outcome.message)
        if outcome.error is not None:
            self.rejected_entry_count += 1
            self.corrupt_entry_count += outcome.error is ErrorCode.CORRUPT
            return None
        is_repetition = outcome.index != log_entry.index
        return None if is_repetition else entry

    def _verify_signer(self, genesis_entry: LogEntry) -> Identity:
        head = self.head
        try:
            genesis = msgspec.msgpack.decode(genesis_entry.payload, type=entries.Genesis)
            signer = verify_certificate(head.certificate, genesis.authority_certificate)
            message = encode_head_message(head.index, head.hash, head.state_digest)
            verify_signature(head.certificate, message, head.signature)
        except (CredentialError, msgspec.DecodeError) as error:
            raise AuditError(f"the export is not authentic: {error}") from error
        if signer.role is not Role.OPERATOR:
            raise AuditError(f"the export is signed by {signer}, which is not an operator")
        return signer


def verify_export(
    file: BinaryIO,
    expected_genesis_hash: bytes | None = None,
    report_progress: ProgressCallback | None = None,
    check_entry: Callable[[LedgerState, entries.Entry], None] = lambda *_: None,
) -> AuditReport:
    """Replay an export, or raise AuditError.

    Without expected_genesis_hash, a consistent ledger of any consortium passes. check_entry sees
    each entry just after it has taken effect.
    """
    replay = Replay(file, expected_genesis_hash, keeps_participations=False)
    state, counts = replay.state, Counter[str]()
    for entry in replay.apply_entries(report_progress):
        counts[type(entry).__name__] += 1
        check_entry(state, entry)
    summaries, checked_step_count = [], 0
    for job in map(state.jobs.get_job, state.jobs.summaries):
        summaries.append(_summarize_job(job))
        checked_step_count += has_checksums(job) * len(job.steps)
    return AuditReport(
        genesis_hash=state.genesis_hash.hex(),
        is_genesis_pinned=expected_genesis_hash is not None,
        head_hash=replay.head.hash.hex(),
        signed_by=replay.signer.name,
        entry_count=replay.head.index,
        effective_entry_counts=dict(counts),
        rejected_entry_count=replay.rejected_entry_count,
        vouch_count=state.recovery_count,
        node_count=len(state.registry.nodes),
        resident_count=len(state.consent),
        cohort_count=counts[entries.CohortSealed.__name__],
        step_count=counts[entries.StepCommitted.__name__],
        jobs=summaries,
        checked_step_count=checked_step_count,
        corrupt_entry_count=replay.corrupt_entry_count,
        faults=state.faults.list_summaries(),
        link_replacements=sorted(
            (
                each
                for row in state.consent.links.links
                for each in state.list_link_replacements(row)
            ),
            key=lambda each: each.commit_index,
        ),
    )


def get_incumbent(job: Job) -> dict[str, float]:
    if not job.steps:
        return {}
    return dict(zip(job.submission.parameter_names, job.steps[-1].get_parameters(), strict=True))


def _summarize_job(job: Job) -> JobSummary:
    submission = job.submission
    return JobSummary(
        job_id=job.job_id,
        researcher=submission.researcher,
        purpose=submission.purpose,
        sample=submission.sample,
        state=job.state,
        step=len(job.steps),
        epsilon_spent=convert_rho_units_to_epsilon(job.charged_rho_units, submission.delta),
        refused_count=len(job.refused),
        parameters=get_incumbent(job),
    )
