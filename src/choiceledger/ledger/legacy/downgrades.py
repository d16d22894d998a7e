"""Writes an entry as the release of an earlier format does, which decodes no later field."""

from msgspec.structs import astuple

from choiceledger.ledger import entries

# By entry type and format version, where the type has gained fields since.
_FIELD_COUNTS: dict[tuple[type, int], int] = {
    (entries.CredentialRevoked, 1): 2,
    (entries.CredentialRevoked, 2): 2,
    (entries.CredentialRevoked, 3): 2,
    (entries.JobPaused, 1): 2,
    (entries.JobPaused, 2): 3,
    (entries.OutageLimitsSet, 3): 5,
}


def downgrade_entry(entry: object, format_version: int) -> object:
    """Return what to encode in place of entry while the ledger has format_version."""
    if format_version == 1 and isinstance(entry, entries.JobCancelledByAdministrator):
        return entries.JobFailed(entry.job_id, entry.describe_reason(), entry.time_ms)
    if field_count := _FIELD_COUNTS.get((type(entry), format_version)):
        assert isinstance(entry, entries.Entry)
        return (type(entry).__name__, *astuple(entry)[:field_count])
    return entry
