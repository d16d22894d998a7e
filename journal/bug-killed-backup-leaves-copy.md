# A killed backup or restore left a hidden copy of the ledger

**Found.** An independent model tester, with SIGTERM during the copy.

**Cause.** The temporary directory was removed only on a normal exit.

**Fix.** SIGTERM now unwinds the command. For SIGKILL and power cuts, a copy locks its directory, and the next backup,
restore or operator start in that location deletes the unlocked ones.

**Test.** `test_next_backup_removes_the_copy_of_a_killed_one` in `tests/operator/test_damaged_files.py`.
