# A phone file's stored departures were invisible, and broke other imports

**Found by** an independent model tester, in unreleased code.

**How it showed.** `--merge` stored 20 trips for 12 after a spreadsheet had dropped the seconds. `ignore` did not keep departures out of the store.
A wide file was refused after a phone file. Neither `node status` nor `node export` showed the column.

**Cause.** The column took part in row equality and in the comparison of columns, but not in the mapping or the exports.

**Fix.** Departures are stored to the minute and in local time, so a local midnight counts as a date without a time, as in other files. `--merge` refuses a
doubtful row that equals an omitted trip except in a departure that is missing or on the same day. Other files leave the column missing, `ignore` applies, and both commands show it.

**Cost.** An export with shifted or unreadable departures needs `--replace`.

**Rejected.** Refusing every equal row under `--merge`: a rolling export from which a resident deleted one commute could then not be imported at all.

**Tests.** In `tests/importer/test_phone_files.py`, from `test_departure_without_its_seconds_is_the_same_trip` on.
