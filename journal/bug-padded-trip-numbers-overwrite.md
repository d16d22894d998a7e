# Weekly files numbered 001 or T1 overwrote each other

Found by an independent model tester.

**Symptom.** The second week replaced the first, as did one with plain numbers that differed only in its modes.

**Cause.** The check counted only plain serial numbers, and no change of mode.

**Fix.** It counts every identifier without a date, a timestamp or a long generated code, and a changed mode where a
diary's numbering restarts.

**Cost.** Relabelling most such trips needs `verified`.

**Test.** `test_restarted_numbering_is_refused` in `tests/importer/test_trip_identity.py`.
