# A damaged backup was restored and called verified

**Found.** An independent model tester. The restored operator stopped, or ran with a retired membership.

**Cause.** Only the hash chain of the rows that a scan returned was checked.

**Fix.** Both commands also run the checks of an operator's start, one write, and SQLite's `integrity_check`.

**Cost.** One more pass over the file.

**Test.** `test_damaged_backup_is_refused_or_restores_the_whole_log` in `tests/operator/test_damaged_files.py`.
