# A skipped row was stored if its resident had no other trip

Found by the project's developers, when a test of residents' independence failed after another change, and by an
independent model tester.

**How it showed.** A second file without identifiers had only a `not_a_trip` row for one resident. The import counted
it as skipped and stored it too, without a mode. An incomplete trip was stored with its mode.

**Cause.** Skipped rows enter the merge to remove earlier versions, and left it only for residents with several sources.

**Fix.** Every skipped row leaves the merge. Such a row could hold infinity for a label, which crashed later imports and erasures, so
stores now read that as missing. Only `--replace` removes the rows that were stored.

**Tests.** `test_skipped_row_of_a_resident_without_trips_is_not_stored` and the test after it, in `tests/importer/test_overlapping_files.py`.
