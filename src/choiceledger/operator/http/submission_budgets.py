"""Bounds how fast one researcher can grow the log with jobs, which cost nothing if cancelled."""

import functools

from choiceledger.api.protocol import HttpErrorCode
from choiceledger.ledger.entries import JobSubmitted, encode_entry
from choiceledger.operator.http.errors import HttpError
from choiceledger.operator.http.key_rates import KeyRates
from choiceledger.operator.http.routing import Call
from choiceledger.operator.http.service import HttpService

DAILY_BYTES = 16 * 2**20
# Every job also stays in each operator's memory, and in residents' records.
MIN_JOB_BYTES = 8 * 2**10
_DAY_SECONDS = 86_400


def charge_submission(call: Call, entry: JobSubmitted) -> None:
    """Raise HttpError if entry exceeds what is left of its researcher's budget in this process."""
    size_bytes = max(len(encode_entry(entry)), MIN_JOB_BYTES)
    if not _get_budgets(call.service).record_request(entry.researcher.encode(), size_bytes):
        raise HttpError(
            HttpErrorCode.RATE_LIMITED,
            f"too many submissions: the limit is {DAILY_BYTES // MIN_JOB_BYTES:,} jobs or "
            f"{DAILY_BYTES >> 20} MiB a day for each researcher",
        )


@functools.cache
def _get_budgets(service: HttpService) -> KeyRates:
    return KeyRates(DAILY_BYTES / _DAY_SECONDS, DAILY_BYTES)
