# A refused export had already replaced the coefficient file

Found by an independent model tester.

**How it showed.** The new coefficients stood beside another model's nests.

**Cause.** Each path was checked and written in turn.

**Fix.** All files are checked and written under temporary names before any is renamed.

**Test.** `test_refused_export_changes_no_file` in `tests/client/test_exports.py`.
