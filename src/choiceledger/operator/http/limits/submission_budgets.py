"""Bounds how fast one caller can grow the log with requests that cost no allowance."""

import functools

from choiceledger.api.protocol import HttpErrorCode
from choiceledger.ledger.entries import Entry, JobSubmitted, encode_entry
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.limits.key_rates import KeyRates
from choiceledger.operator.http.routing import Call
from choiceledger.operator.http.service import HttpService

DAILY_BYTES = 16 * 2**20
# Every job also stays in each operator's memory, and in residents' records.
MIN_JOB_BYTES = 8 * 2**10
_MIN_ENTRY_BYTES = 2**10
_DAY_SECONDS = 86_400


def charge_entry(call: Call, entry: Entry) -> None:
    """Raise HttpError if entry exceeds what is left of its caller's budget in this process."""
    minimum_bytes = MIN_JOB_BYTES if isinstance(entry, JobSubmitted) else _MIN_ENTRY_BYTES
    size_bytes = max(len(encode_entry(entry)), minimum_bytes)
    if not _get_budgets(call.service).record_request(call.caller.name.encode(), size_bytes):
        raise HttpError(
            HttpErrorCode.RATE_LIMITED,
            f"too many submissions: the limit is {DAILY_BYTES // MIN_JOB_BYTES:,} jobs or "
            f"{DAILY_BYTES >> 20} MiB of writes a day for each caller",
        )


@functools.cache
def _get_budgets(service: HttpService) -> KeyRates:
    return KeyRates(DAILY_BYTES / _DAY_SECONDS, DAILY_BYTES)
