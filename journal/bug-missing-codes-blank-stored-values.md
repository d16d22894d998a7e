# A mapping's missing-value codes blanked stored values

Found by an independent model tester.

**Symptom.** Importing a survey with `[missing] toll = [0]` blanked the zeros of other residents' earlier trips.

**Cause.** The codes were applied to the whole store, so that trips without identifiers still matched their files.

**Fix.** They now apply only to the comparison. A stored value changes only if the file repeats that trip.

**Test.** `test_missing_codes_of_one_file_leave_stored_trips_alone` in `tests/node/test_resident_independence.py`.
