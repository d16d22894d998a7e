# A report converted a value of time with a later dictionary's units

Found by an independent model tester.

**How it showed.** After a change from minutes to seconds, the same fit's 8.875 dollars per hour became 532.5.

**Cause.** The report read the current dictionary, and a job did not record its units.

**Fix.** A job records each column's unit and mode, and its details return them.

**Cost and limits.** A job of an earlier format gets automatic values of time only while the dictionary has never
changed. `--ratio` always works.

**Test.** `test_job_records_the_units_of_its_values_of_time` in `tests/client/test_derived_values.py`.
