"""The bytes are those that the earlier releases' own types encode."""

import msgspec
import pytest

from choiceledger.ledger import entries
from choiceledger.ledger.legacy.downgrades import downgrade_entry

PAUSE = entries.JobPaused("job", "reason", 5)
LIMITS = entries.OutageLimits(40)
LIMITS_FIELDS = {"limit_percent": 40, "tolerance_percent": None}
CHANGE = entries.OutageLimitsSet("job", "lab", LIMITS, LIMITS, b"x", "request", 7)
CANCELLATION = entries.JobCancelledByAdministrator("job", "admin", "", 5)


@pytest.mark.parametrize(
    ("entry", "format_version", "expected"),
    [
        (PAUSE, 1, ["JobPaused", "job", "reason"]),
        (PAUSE, 2, ["JobPaused", "job", "reason", 5]),
        (PAUSE, 3, ["JobPaused", "job", "reason", 5, b""]),
        (CHANGE, 3, ["OutageLimitsSet", "job", "lab", LIMITS_FIELDS, LIMITS_FIELDS, b"x"]),
        (CANCELLATION, 1, ["JobFailed", "job", "cancelled by administrator admin", 5]),
        (CANCELLATION, 2, ["JobCancelledByAdministrator", "job", "admin", "", 5]),
    ],
)
def test_entry_has_the_fields_of_its_format(entry, format_version, expected):
    payload = entries.encode_entry(downgrade_entry(entry, format_version))
    assert payload == msgspec.msgpack.encode(expected)
    assert downgrade_entry(entry, entries.FORMAT_VERSION) is entry
