# A file of five corrections was refused

Found by an independent model tester, in an earlier fix.

**Symptom.** The file counted as renumbered, and the remedy turned the check off for all later files of that mapping.

**Cause.** A file of corrections changes all identifiers that it repeats.

**Fix.** Up to 20 corrections count only in diaries whose numbering restarts: the file changes half of the trips or
the first two, or adds a number below an earlier one. `verified` takes a file's name, which the error suggests.

**Cost.** Up to 20 reused numbers pass if they are scattered and have no dates.

**Test.** `test_scattered_corrections_need_no_confirmation` in `tests/importer/test_trip_identity.py`, and the test after
it.
