# The limit on texts counted the store

Found by an independent model tester.

**Symptom.** A file with 1,001 texts was refused for having over 100,000.

**Cause.** One encoder served the store and all files.

**Fix.** Only a file's new texts count.

**Test.** `test_limit_on_texts_applies_to_each_file` in `tests/importer/test_ambiguous_input.py`.
