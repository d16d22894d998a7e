"""The audit routes. The head is a `ledger.export.SignedHead` as JSON."""

from typing import Annotated

import msgspec

HEAD_PATH = "/v1/audit/head"
ENTRIES_PATH = "/v1/audit/entries"


class EntryRange(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The query of ENTRIES_PATH, which returns a prefix of the range as MessagePack LogEntries.

    stop is exclusive.
    """

    start: Annotated[int, msgspec.Meta(ge=1)]
    stop: int
