# Both advised commands were wrong for overlapping phone exports

**Found by** an independent model tester, as a fault of [the rule for ambiguous imports](bug-imports-guess-trip-identity.md).

**How it showed.** Exports of days 1 to 14 and 8 to 21 had departure times but no identifiers. The import stopped, but `--merge` then stored 28 of 42 trips, and `--append` 56.

**Cause.** Departures were not stored, so the trips were undated, and neither option fits undated files that overlap in part. The error did not say what does.

**Fix.** Without identifiers, the store keeps the departure in a column that only imports read, so the usual rules for dates apply.

**Cost.** 8 bytes a trip, and the host's store holds departure times. A store of an earlier release needs `--replace` once.

**Failed attempt.** Advising the column as `trip_id` in the error. The same tester showed that this merges commutes if it holds only times of day.

**Rejected.** Making the departure the default identifier: stores of earlier releases have none, so every phone import into them would fail, and so would files whose rounded times repeat.

**Test.** `test_rolling_exports_without_identifiers_are_dated_by_their_departures`.
