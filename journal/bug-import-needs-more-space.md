# A longer export needed 3.6 times the store's size

Found by an independent model tester.

**Symptom.** An import failed with three times the size free.

**Cause.** The sort spilled the stored trips too, and kept its file until the new store was written.

**Fix.** The store is already sorted, so it is streamed. Pages of the spill file are freed once they are read, where the
file system allows.

**Cost.** Repeating an import of a million trips peaks at 621 MiB instead of 502.

**Test.** `test_longer_export_needs_less_than_twice_the_size_of_the_store` in `tests/importer/test_ambiguous_input.py`.
