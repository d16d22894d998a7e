# Files were applied in another order than the given one

Found by an independent model tester, in an earlier fix.

**Symptom.** `export.csv fixes.csv` ignored the corrections, since `fixes.csv` had been imported first before.

**Cause.** Known files in alphabetical order were always put into the order of their earlier imports.

**Fix.** That happens only while the store is lost or outdated. Otherwise an alphabetical order that contradicts the
history stops the import if the files disagree, since a wildcard looks the same.

**Cost.** Such files must be imported one at a time.

**Test.** `test_known_files_are_not_reordered_outside_a_recovery` in `tests/node/test_store_recovery.py`.
