# A skipped row was stored if its resident had no other trip

Found by the project's developers, when a test of residents' independence failed after another change.

**How it showed.** A second file without identifiers had only a `not_a_trip` row for one resident. The import counted
it as skipped and stored it too, without a mode. An incomplete trip was stored with its mode.

**Cause.** Skipped rows enter the merge to remove earlier versions, and left it only for residents with several sources.

**Fix.** Every skipped row leaves the merge.

**Test.** `test_skipped_row_of_a_resident_without_trips_is_not_stored` in `tests/node/test_overlapping_files.py`.
