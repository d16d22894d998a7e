# A weekly import returned a node with a lost disk to queries

Found by an independent model tester.

**Symptom.** The node answered from one week of trips, with a drive share of 0.999 for 0.500.

**Cause.** A first import with the saved residents counted as a complete recovery.

**Fix.** Only `--replace`, or all files of the directory's import history, replaces a lost store.

**Cost.** A recovery on an empty disk needs `--replace`.

**Test.** `test_weekly_import_with_saved_residents_is_no_recovery` in `tests/node/test_store_recovery.py`.
