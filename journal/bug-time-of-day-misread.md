# 08.45 was read as a fraction of a second

Found by an independent model tester.

**Symptom.** `08.45` became 08:00:00.45, a date's offset a time of day, and PM was dropped.

**Cause.** `fromisoformat` accepts any separator and a fraction after the hour.

**Fix.** A pattern checks the time first. It reads AM and PM and one-digit hours, and refuses the rest.

**Test.** `test_ambiguous_time_is_refused` in `tests/importer/test_ambiguous_input.py`, and the test after it.
