# Two stored columns with one source kept only the last

Found by an independent model tester.

**Symptom.** `distance_walk` was absent.

**Cause.** The new names were keyed by the source column.

**Fix.** A source column may have several names.

**Test.** `test_one_source_column_fills_several_stored_ones` in `tests/importer/test_ambiguous_input.py`.
