# A respelled identifier stored a trip twice

Found by an independent model tester.

**Symptom.** The same table as Parquet, or with `2026/03/02` or `8:15`, doubled the trips.

**Cause.** The identifier's text was hashed.

**Fix.** Dates, times and UUIDs are normalized first. Other codes keep their
[letter case](bug-trip-id-case-overwrites.md). An import also computes the hash of the text, and renames a stored trip that has it, so
older stores gain no duplicate.

**Cost.** An older store recognizes only its own spelling, until that has been imported once more. Hashed identifiers
take longer to import.

**Test.** `test_respelled_identifier_corrects_and_removes_its_trip` in `tests/importer/test_trip_identity.py`, and the two
tests after it.
