# A later not_a_trip row had no effect within one file

Found by an independent model tester.

**Symptom.** Concatenated exports kept a withdrawn trip.

**Cause.** All skipped rows of a file were ordered before its other rows.

**Fix.** A row that names an excluded mode keeps its position. An incomplete copy still yields to a usable one.

**Test.** `test_last_labelled_row_of_a_file_decides` in `tests/importer/test_trip_identity.py`.
