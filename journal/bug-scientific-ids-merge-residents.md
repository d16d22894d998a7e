# Rounded identifiers merged residents

Found by an independent model tester.

**Symptom.** 50 residents whom a spreadsheet had saved as `2.02601E+11` became one.

**Cause.** Any text was an identifier.

**Fix.** That notation, and a Parquet float beyond its type's exact integers, stop the import.

**Test.** `test_rounded_identifiers_are_refused` in `tests/importer/test_trip_identity.py`.
