"""The limits and field types that the entries share."""

from typing import Annotated, Literal

import msgspec

FORMAT_VERSION = 5
# The leader appends no larger entry, so that each fits into one frame with its batch.
MAX_ENTRY_BYTES = 14 * 2**20
MINIMUM_COHORT_SIZE = 500
PUBLIC_KEY_SIZE = 32
MAX_STARTED_JOB_COUNT = 16
# Started and queued jobs together. It bounds the work of one pass over the queue.
MAX_ACTIVE_JOB_COUNT = 128
# Epsilon 0.043 at the default delta: a four-hundredth of an allowance of epsilon 1.
MINIMUM_CHARGE_RHO_UNITS = 500_000
DEFAULT_OUTAGE_LIMIT_PERCENT = 10
DEFAULT_OUTAGE_TOLERANCE_PERCENT = 5

Label = Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
Labels = Annotated[tuple[Label, ...], msgspec.Meta(max_length=1024)]
Percent = Annotated[int, msgspec.Meta(ge=0, le=100)]
Count = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
PublicKey = Annotated[bytes, msgspec.Meta(min_length=PUBLIC_KEY_SIZE, max_length=PUBLIC_KEY_SIZE)]
# Everyone, or one of the two halves into which the ledger divides the residents for ever.
Sample = Literal["all", "estimation", "holdout"]


class Record(msgspec.Struct, frozen=True, tag=True, array_like=True, forbid_unknown_fields=True):
    pass


class Part(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    pass
