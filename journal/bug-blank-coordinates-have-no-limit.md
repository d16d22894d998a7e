# Trips without coordinates escaped the limit on incomplete trips

Found by an independent model tester.

**Symptom.** 900 of 1,000 trips, all by transit, were skipped by an import that succeeded.

**Cause.** They were counted as outside the zones.

**Fix.** They count as incomplete.

**Test.** `test_blank_coordinates_count_as_incomplete_trips` in `tests/importer/test_ambiguous_input.py`.
