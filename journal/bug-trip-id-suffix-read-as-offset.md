# An identifier's suffix was read as a UTC offset

Found by an independent model tester, in an earlier fix.

**Symptom.** Daily files with identifiers such as `2026-03-02_17-15` stored 120 of 200 trips.

**Cause.** Identifiers were normalized with the lenient parser of dates, for which `17-15` is 17:00 at offset -15.

**Fix.** A time in an identifier needs colons. A negative offset must be a time zone's, and follow a `T` or seconds.

**Cost.** Other spellings of one instant are different identifiers.

**Test.** `test_different_identifiers_are_different_trips` in `tests/importer/test_trip_identity.py`.
