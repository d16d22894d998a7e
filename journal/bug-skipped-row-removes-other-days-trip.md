# A skipped row removed the trip of another day that had its number

Found by an independent model tester.

**How it showed.** A `not_a_trip` row with number 1 on 20 March deleted trip 1 of 1 March.

**Cause.** A skipped row kept only its identifier, so the check of reused numbers did not see its date.

**Fix.** It keeps its dates, and another day stops the import, as for a usable row. A second tester found the same loss for a long
file's trip without a chosen row, which now keeps its dates too.

**Test.** `test_skipped_row_of_another_day_removes_no_trip` in `tests/importer/test_trip_identity.py`.

A later tester showed the same loss for a long file whose date is not under `trip_columns`, and so is stored once for each mode. A skipped
long trip now carries its date under each of those keys (`test_long_trip_of_another_day_without_a_choice_removes_no_trip`).
