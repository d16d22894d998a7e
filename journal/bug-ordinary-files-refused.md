# Some ordinary files were refused

Found by the project's developers.

**Symptom.** The project's own variations found a long file with one blank identifier, and tables in `.zip` or `.xz`.

**Cause.** The row's trip would have remained with one mode fewer, and Arrow reads neither compression.

**Fix.** A row without its `trip_id` skips those trips of its resident that lack its mode. A row without its
`resident_id` skips the one trip that has its identifier and lacks its mode. If there are several the import stops, since
one diary would remove another's trips (`test_long_row_that_several_trips_may_own_is_refused`). The standard library opens both compressions.

**Cost.** Isolated outliers and a differing median still need `verified`.

**Test.** `test_long_row_without_its_trip_id_skips_only_the_trips_that_it_may_belong_to` in
`tests/importer/test_trip_identity.py`, and `test_table_may_be_compressed_with_xz_or_zip` in
`tests/importer/test_ambiguous_input.py`.
