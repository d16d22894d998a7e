# Missing-value codes were stored as identifiers

Found by an independent model tester.

**Symptom.** Each week's trip -9 replaced the previous week's.

**Cause.** Identifiers knew only the built-in missing texts.

**Fix.** The mapping's codes apply to them, except that a resident or a trip may be numbered like a positive code.

**Test.** `test_missing_value_code_is_no_identifier` in `tests/importer/test_trip_identity.py`.
