# A Parquet timestamp beyond 9999 gave a traceback

Found by an independent model tester.

**Symptom.** The import ended in `OverflowError`.

**Cause.** The values were converted outside the code that locates errors.

**Fix.** Each is converted inside it.

**Test.** `test_far_parquet_timestamp_is_located` in `tests/importer/test_ambiguous_input.py`.
