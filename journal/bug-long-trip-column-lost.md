# A long file's trip column was lost unless the chosen row held it

Found by an independent model tester.

**Symptom.** `rain` was missing in exactly the trips that did not choose the first mode.

**Cause.** The comparison ignored blanks, and the chosen row's value was taken.

**Fix.** A trip takes the value from any row that has it.

**Test.** `test_trip_column_may_be_in_any_row_of_a_long_trip` in `tests/importer/test_ambiguous_input.py`.
