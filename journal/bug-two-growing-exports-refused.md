# Two growing exports without identifiers were refused one at a time

Found by an independent model tester, who was trying to break a fix.

**How it showed.** The second week's `work.csv` was refused, because `leisure.csv` had a trip of the same day and
mode.

**Cause.** Such a row may be a correction, and the store did not record which file a trip came from.

**Fix.** A store without identifiers keeps, for each trip, a hash of the name of the file that first held it. A file
must repeat only the trips of its own name and of the files that it overlaps. A trip of an earlier release takes the
name of the first file that repeats it.

**Cost.** One more column of 8 bytes in such a store.

**Tests.** `test_two_growing_exports_may_be_imported_one_at_a_time` and
those of [the rule that replaced this fix](bug-imports-guess-trip-identity.md).
