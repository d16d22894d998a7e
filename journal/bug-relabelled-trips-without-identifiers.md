# A corrected mode without an identifier was stored as a second trip

Found by the project's developers.

**Symptom.** The project's own tests kept both versions, and a repeated import of 200 weekly files reported 13,750 false
ambiguities.

**Cause.** Only skipped rows could replace a trip, and every other week counted as omitted.

**Fix.** A row that differs from a trip only in its mode stops the import if the file repeats part of that diary.
Replacing the trip was tried and [undone](bug-return-trip-replaces-outbound.md). Stored trips that another file of the
import holds are not omitted.

**Test.** `test_changed_dated_trip_without_an_identifier_is_refused` and
`test_repeated_import_of_weekly_files_reports_no_ambiguity` in `tests/importer/test_trip_identity.py`.
