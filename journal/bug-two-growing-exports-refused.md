# Two growing exports without identifiers are refused one at a time (open)

Found by an independent model tester, who was trying to break a fix.

**How it showed.** The second week's `work.csv` was refused, because `leisure.csv` had a trip of the same day and
mode.

**Cause.** Such a row may be a correction, and the store does not record which file a trip came from.

**Fix.** None yet. The refusal stays, since the alternative stores a corrected trip twice without a word. Importing
both files in one command works.

**Test.** `test_two_growing_exports_may_be_imported_one_at_a_time`, which is expected to fail.
