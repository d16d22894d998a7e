# Stray quotation marks in adjacent rows can lose a trip (open)

Found by an independent model tester, who was trying to break a fix.

**How it showed.** Ditto marks in two rows, of which only the first had right-aligned numbers, gave 19 of 20 trips
without a warning.

**Cause.** The first line of the merged value has a space after every comma, and so looks like prose.

**Fix.** None yet. The same text is a valid note, so a rule on commas cannot settle both this and [the refusal of a
valid note](bug-valid-multiline-note-refused.md). Refusing every line break in a value unless the mapping permits it
would.

**Test.** `test_ditto_marks_in_adjacent_rows_lose_no_trip`, which is expected to fail.
