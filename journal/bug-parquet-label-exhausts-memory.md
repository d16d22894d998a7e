# One long Parquet label exhausted the memory

Found by an independent model tester.

**Symptom.** A file of 16 kB needed 5 GB.

**Cause.** A batch's repeated text was decoded before its length was checked.

**Fix.** Texts are read as dictionaries, and a batch is cut so that a column decodes to at most 64 MiB.

**Test.** `test_repeated_parquet_text_is_decoded_in_small_batches` in `tests/importer/test_ambiguous_input.py`.
