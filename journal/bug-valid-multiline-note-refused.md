# A valid note of two lines can stop an import (open)

Found by an independent model tester, who was trying to break a fix.

**How it showed.** A note whose second line was "Paid 1,200 for bus, tram, train, taxi" was taken for a swallowed row.
The previous release imported it.

**Cause.** Since [the fix for padded cells](bug-padded-cell-hides-stray-quote.md), one comma without a space makes all
of its line's commas count.

**Fix.** None yet. That fix stays, because the bug that it ended lost trips, and this one only refuses a file.

**Test.** `test_note_of_two_lines_may_have_a_thousands_separator`, which is expected to fail.
