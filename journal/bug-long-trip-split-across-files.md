# A long trip in two files lost a mode or vanished

Found by an independent model tester.

**Symptom.** A trip at the cut of an export was stored with a mode unavailable, or removed.

**Cause.** Each file was pivoted alone, and the part without a choice counted as a skipped version.

**Fix.** A part without a choice whose modes are disjoint from another version's stops the import.

**Cost.** If the part without a choice was imported by an earlier command, it was only counted as skipped.

**Test.** `test_long_trip_in_two_files_is_refused` in `tests/importer/test_trip_identity.py`.
