# A file of corrected rows without identifiers added them as new trips

Found by the project's developers.

**How it showed.** A file with one row, which changed a dated trip's mode, left both versions in the store.

**Cause.** Only a file that also repeated trips was checked, and [replacing the trip](bug-return-trip-replaces-outbound.md)
had deleted return trips.

**Fix.** The import stops if most rows of a file nearly equal earlier trips: in all but the mode, in their date and time,
or in their day and all but one of at least three other values. A file with a few such rows is ordinary, and imports.

**Cost.** A file that consists mostly of return trips by another mode needs `verified`. A corrected value in a row without
a date cannot be told from the next week's commute, and is a new trip.

**Test.** `test_file_of_only_corrected_rows_is_refused` in `tests/importer/test_overlapping_files.py`.
