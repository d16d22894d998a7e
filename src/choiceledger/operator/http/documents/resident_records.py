"""One resident's view of the ledger."""

import asyncio
import contextlib
import itertools
from collections.abc import Iterator

import msgspec

from choiceledger.api.residents import Change, Confirmation, JobRange, ResidentRecord, Study
from choiceledger.api.studies import create_study
from choiceledger.api.times import format_time
from choiceledger.ledger.entries import (
    Grant,
    ResidentSigned,
    Revocation,
    decode_entry,
    decode_resident_request,
)
from choiceledger.ledger.outcomes import ErrorCode, RejectedError
from choiceledger.ledger.state import LedgerState
from choiceledger.operator.http.service import HttpService
from choiceledger.privacy.accounting import convert_rho_units_to_epsilon

_MAX_LISTED_CHANGE_COUNT = 20
# Years of jobs take tens of milliseconds to read, so one pass of the event loop reads one batch.
JOB_BATCH_SIZE = 16
_archive_lock = asyncio.Lock()


def get_resident_index(state: LedgerState, public_key: bytes) -> int:
    resident_index = state.consent.find_resident(public_key)
    if resident_index is None:
        raise RejectedError(ErrorCode.UNKNOWN_RESIDENT, "no resident is enrolled with this key")
    return resident_index


def require_current_link(state: LedgerState, public_key: bytes) -> None:
    """The message is how a resident learns of a replacement that they did not ask for."""
    if not state.consent.is_replaced(public_key):
        return
    row = get_resident_index(state, public_key)
    keys = [each.link.public_key for each in state.consent.links.list_links(row)][::-1]
    later = state.list_link_replacements(row)[
        : keys.index(public_key) if public_key in keys else None
    ]
    renewal = "Consent had been withdrawn, and has been given again with the new link. "
    raise RejectedError(
        ErrorCode.LINK_REPLACED,
        "The organization that holds the diary replaced this link on "
        f"{format_time(later[-1].time_ms)}, so it no longer works. "
        f"{renewal * any(each.renewal_index for each in later)}"
        "If you did not ask for a new link, tell the consortium",
    )


def compute_spent_fraction(spent: int, allowance: int) -> float:
    return spent / allowance if spent < allowance else 1.0


async def create_resident_record(
    service: HttpService, public_key: bytes, job_range: JobRange
) -> ResidentRecord:
    state, time_ms = service.state, service.get_time_ms()
    consent, delta = state.consent, state.genesis.delta
    resident_index = get_resident_index(state, public_key)
    rule = consent.get_rule(resident_index)
    allowance = int(consent["allowance"][resident_index])
    spent = int(consent["spent"][resident_index])
    remaining = max(0, allowance - spent)
    reserved = min(remaining, state.jobs.get_reserved_rho_units(resident_index))
    changes = tuple(_list_changes(state, public_key))
    revocations = list(itertools.takewhile(lambda change: change.action == "revoke", changes))
    job_indices = job_range.select_indices(len(state.jobs.summaries))
    record = ResidentRecord(
        ledger_id=state.genesis_hash.hex(),
        public_key=public_key,
        commit_index=state.applied_index,
        entry_hash=state.applied_hash.hex(),
        time_ms=time_ms,
        resident_id=consent.resident_ids[resident_index],
        node=state.registry.nodes[consent["node_index"][resident_index]].name,
        rule=rule,
        version=int(consent["version"][resident_index]),
        is_revoked=bool(consent["is_revoked"][resident_index]),
        is_expired=rule.expires_at_ms is not None and rule.expires_at_ms <= time_ms,
        delta=delta,
        epsilon_spent=convert_rho_units_to_epsilon(spent, delta),
        epsilon_left=convert_rho_units_to_epsilon(remaining, delta),
        spent_fraction=compute_spent_fraction(spent, allowance),
        studies=(),
        reserved_fraction=reserved / max(1, allowance),
        revoked_at_ms=revocations[-1].time_ms if revocations else None,
        changes=changes,
        earlier_job_count=job_indices.start,
        is_erased=state.registry.is_diary_erased(resident_index),
        restored_fraction=state.histories.get_returned_charge(resident_index) / max(1, allowance),
        link_replacements=tuple(
            state.list_link_replacements(resident_index)[:_MAX_LISTED_CHANGE_COUNT]
        ),
    )
    studies = await _list_studies(state, resident_index, job_indices, allowance)
    return msgspec.structs.replace(record, studies=studies)


def create_confirmation(
    service: HttpService,
    public_key: bytes,
    commit_index: int,
    request_type: type[Revocation | Grant] | None = None,
) -> Confirmation:
    """State the request of public_key that took effect at commit_index.

    A merge after a forced recovery can apply a grant and then a revocation. request_type selects
    one.
    """
    [log_entry] = service.read_entries(commit_index, commit_index + 1, max_bytes=1)
    if isinstance(entry := decode_entry(log_entry.payload), ResidentSigned):
        request = decode_resident_request(entry.message)
    else:
        requests = service.state.histories.find_returned_requests(public_key, commit_index)
        request = requests[0 if request_type is Grant else -1]
    consent = service.state.consent
    resident_index = consent.find_resident(public_key)
    return Confirmation(
        ledger_id=service.state.genesis_hash.hex(),
        public_key=public_key,
        commit_index=commit_index,
        entry_hash=log_entry.hash.hex(),
        time_ms=service.get_time_ms(),
        request=request,
        resident_id=None if resident_index is None else consent.resident_ids[resident_index],
    )


def _list_changes(state: LedgerState, public_key: bytes) -> Iterator[Change]:
    indices = state.get_requests(public_key)
    for key, index in itertools.islice(reversed(indices.items()), _MAX_LISTED_CHANGE_COUNT):
        yield Change.from_request_key(key, index)


async def _list_studies(
    state: LedgerState, resident_index: int, job_indices: range, allowance: int
) -> tuple[Study, ...]:
    """Return the studies as of the call. Reads of more than one batch take turns."""
    participations = state.jobs.list_participations(
        resident_index, job_indices.start, job_indices.stop
    )
    studies = []
    async with _archive_lock if len(job_indices) > JOB_BATCH_SIZE else contextlib.nullcontext():
        for job_count, participation in enumerate(participations, 1):
            if participation:
                studies.append(create_study(participation, allowance, state.genesis.delta))
            if job_count % JOB_BATCH_SIZE == 0:
                await asyncio.sleep(0)
    return tuple(studies)
