# A valid note of two lines stopped an import

Found by an independent model tester, who was trying to break a fix.

**How it showed.** A note whose second line was "Paid 1,200 for bus, tram, train, taxi" was taken for a swallowed row.
The previous release imported it.

**Cause.** Since [the fix for padded cells](bug-padded-cell-hides-stray-quote.md), one comma without a space makes all
of its line's commas count.

**Fix.** A line is a row only if it also [has an identifier](bug-adjacent-quotes-in-padded-row-lose-trip.md).

**Tests.** `test_note_of_two_lines_may_have_a_thousands_separator` and `test_last_row_may_have_a_note_with_lines_and_commas`.
