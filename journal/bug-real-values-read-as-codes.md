# A real value was stored as the dictionary's code

Found by an independent model tester.

**Symptom.** 999 seconds became the code 999, and not 16.65 minutes.

**Cause.** Codes were compared with values in the file's unit.

**Fix.** A duration is always converted. Another value that is both a code and a permitted quantity stops the import
until the mapping says which.

**Test.** `test_duration_is_never_a_code` in `tests/importer/test_ambiguous_input.py`, and the test after it.
