# A return trip by another mode replaced the outbound trip

Found by an independent model tester, in an earlier fix.

**Symptom.** One file for each mode, with dates and no identifiers, stored 100 of 200 trips.

**Cause.** A row that differed from a dated trip only in its mode was taken for its correction.

**Fix.** That rule is undone. Both trips are kept and reported, or the import stops if the file also repeats trips of
that resident. Keeping the rule for files that repeat the rest of the diary was rejected: a transit export does so too
for a resident who once returned by car.

**Cost.** A mode without an identifier is corrected only with `--replace`.

**Test.** `test_return_trips_in_another_file_are_kept` in `tests/importer/test_trip_identity.py`.
