# A longer export of a one-day survey was refused

**Found by** an independent model tester, as a regression of [the rule for ambiguous imports](bug-imports-guess-trip-identity.md).

**How it showed.** An export with more residents, each with one travel day and times, needed `--merge`.

**Cause.** A date that is constant in a diary dated nothing, since it may be a date of birth.

**Fix.** It counts if its column is named like a trip's date.

**Rejected.** Counting it whenever the times vary: a date of birth beside a commuter's times would then make another week a repeat.

**Test.** `test_one_day_diaries_are_dated_unless_the_date_may_be_of_birth`.
