# Both advised commands were wrong for overlapping phone exports

**Found by** an independent model tester, as a fault of [the rule for ambiguous imports](bug-imports-guess-trip-identity.md).

**How it showed.** Exports of days 1 to 14 and 8 to 21 had departure times but no identifiers. The import stopped, but `--merge` then stored 28 of 42 trips, and `--append` 56.

**Cause.** Departures are not stored, so the trips are undated, and neither option fits undated files that overlap in part. The error did not say what does.

**Fix.** The error names the departure column, and advises it as `trip_id`. It describes `--merge` as being for an export with all earlier trips.

**Rejected.** Making the departure the default identifier: stores of earlier releases have none, so every phone import into them would fail, and so would files whose rounded times repeat.

**Test.** `test_overlapping_exports_without_identifiers_are_told_to_use_the_departure`. Such an export still does not import unaided:
`test_later_departure_without_an_identifier_is_a_new_trip` is expected to fail.
