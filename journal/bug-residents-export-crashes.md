# One far expiry made node residents crash

Found by an independent model tester.

**Symptom.** `9999-12-31T23:59:59.9999999` gave a traceback and no output.

**Cause.** It was rounded into the year 10000.

**Fix.** Imports and exports limit a time to the last second of 9999.

**Test.** `test_far_expiry_can_be_exported` in `tests/importer/test_ambiguous_input.py`.
