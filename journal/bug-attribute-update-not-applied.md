# New attributes did not reach stored trips

Found by an independent model tester.

**Symptom.** A recalibrated weight left a diary with `[1, 5]`, or was not read at all.

**Cause.** The table was joined only to new files.

**Fix.** It is checked against the dictionary and applied to the stored trips of the residents whom it lists, also
without a diary file.

**Cost.** An attribute that changes over time belongs in the diary files.

**Test.** `test_new_attributes_are_checked_and_reach_stored_trips` in `tests/importer/test_ambiguous_input.py`.
