# A date in a filter silently matched no trip

Found by an independent model tester.

**Symptom.** `date != '2026/03/02'` kept that day's trips, 24 standard errors from the right share, and so did an ISO
day on a column with times. `date >= 2026-10-10` compared with the number 2006.

**Cause.** Any text was accepted for a date column, though nodes parse only ISO dates, and a day was compared with its
midnight.

**Fix.** A day matches all of its times. Other spellings, and comparisons of a date with a number below 1e8, are refused
before any charge.

**Test.** `tests/dictionary/test_value_semantics.py::test_day_matches_each_of_its_times`, and the one after it.
