# One flipped bit gave an operator an earlier membership

**Found.** An independent model tester. With a damaged SQLite index, two of five operators confirmed a revocation that
was then lost.

**Cause.** The memberships were found through an index that no hash covers, so a missing row went unnoticed.

**Fix.** The checksummed state record lists the last index and the memberships' indexes, and a start compares them
with the rows. For a log of an earlier release, a scan of the table is the second witness. The replay also checks the
hash chain between its batches.

**Cost.** One scan of the table at the first start after an upgrade.

**Test.** `test_damaged_ledger_never_gives_another_membership_or_log` in `tests/operator/test_damaged_files.py`.
