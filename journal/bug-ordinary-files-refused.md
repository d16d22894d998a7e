# Some ordinary files were refused

Found by the project's developers.

**Symptom.** The project's own variations found a long file with one blank identifier, and tables in `.zip` or `.xz`.

**Cause.** The row's trip would have remained with one mode fewer, and Arrow reads neither compression.

**Fix.** A row without its `trip_id` skips those trips of its resident that lack its mode. A blank `resident_id` still
stops the import, since it would let one diary remove another's trips. The standard library opens both compressions.

**Cost.** Isolated outliers and a differing median still need `verified`.

**Test.** `test_long_row_without_its_trip_id_skips_only_the_trips_that_it_may_belong_to` in
`tests/node/test_trip_identity.py`, and `test_table_may_be_compressed_with_xz_or_zip` in
`tests/node/test_ambiguous_input.py`.
