# One cell of a skipped row kept other residents' removed trips

Found by an independent model tester.

**Symptom.** With `12 min` in one skipped row, none of 2,000 relabelled trips was removed. A second tester showed the
same for a longitude of 999.

**Cause.** An error was suppressed for a whole column of the batch.

**Fix.** Each cell of a skipped row has its own parser, and an unreadable one equals no stored value.

**Test.** `test_no_cell_changes_the_trips_of_other_residents` in `tests/node/test_resident_independence.py`.
