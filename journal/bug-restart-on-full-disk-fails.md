# A node with a fixed capacity could not start on a full disk

Found by an independent model tester.

**Symptom.** It exited with `No space left on device`.

**Cause.** It rewrote the unchanged capacity file.

**Fix.** The file is written only if it differs, and a failure is logged.

**Test.** `test_unchanged_capacity_is_not_written_again` in `tests/node/test_store_recovery.py`.
