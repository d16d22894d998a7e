# A corrected mode without an identifier was stored as a second trip

Found by the project's developers.

**Symptom.** The project's own tests kept both versions, and a repeated import of 200 weekly files reported 13,750 false
ambiguities.

**Cause.** Only skipped rows could replace a trip, and every other week counted as omitted.

**Fix.** A row that differs from a dated trip only in its mode replaces it. An undated one stops the import if the file
repeats part of that diary. Stored trips that another file of the import holds are not omitted.

**Test.** `test_dated_trip_without_an_identifier_gets_its_corrected_mode` in `tests/node/test_trip_identity.py`, and the
test after it.
