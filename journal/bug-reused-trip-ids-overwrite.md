# Files that numbered their trips anew overwrote each other

Found by an independent model tester.

**Symptom.** Two weekly files numbered from 1 left 5 of 10 trips. Without identifiers or dates, a week's commute was
taken for a repeat.

A second tester found that `pooled` likewise used only the last of two such files. It now refuses them, and counts corrections.

**Cause.** Any row with a known identifier was a correction, and any equal row a repeat.

**Fix.** The import stops if an identifier returns with another day, if most repeated serial numbers change their
values, or if an undated file repeats part of a diary and adds to it. `verified = ["trip_id"]` confirms corrections,
which the summary now counts. A first version refused any file that overlapped partly and added anything; it rejected
ordinary excerpts, so the test is now for each resident.

**Cost.** Large real corrections need `verified`. A week that wholly equals another, or fewer than three renumbered
trips without dates, still cannot be told from a repeat or a correction.

**Test.** `test_files_that_number_their_trips_anew_are_refused` in `tests/importer/test_trip_identity.py`, and the two tests
after it.
