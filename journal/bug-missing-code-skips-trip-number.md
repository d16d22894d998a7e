# A missing-value code skipped the trip of that number

Found by an independent model tester, in an earlier fix.

**Symptom.** With `missing_values = [99]`, every resident's trip 99 was skipped.

**Cause.** Only residents were exempt from positive codes.

**Fix.** An unsigned whole number is a missing identifier only under its column's `[missing]`. If a trip with such a
code returns with several other values, the import stops.

**Test.** `test_trip_may_be_numbered_like_a_missing_value_code` in `tests/importer/test_trip_identity.py`, and the test
after it.
