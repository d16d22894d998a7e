# Stray quotation marks in adjacent rows lost a trip

Found by an independent model tester, who was trying to break a fix.

**How it showed.** Ditto marks in two rows, of which only the first had right-aligned numbers, gave 19 of 20 trips
without a warning.

**Cause.** The first line of the merged value has a space after every comma, and so looks like prose.

**Fix.** No rule on commas can settle both this and [the refusal of a valid note](bug-valid-multiline-note-refused.md),
so the three rules on prose are gone. A record is refused if two of its lines are
rows: they have the header's number of fields, and in the identifier's position a text that has digits, letters and
spaces as one of the file's identifiers has.

A tester then lost 300 of 330 rows, whose identifiers were of another kind than those before the mark. So a line with exactly
the header's fields and no space after a separator is a row too, and the check for a mark that is never closed is back. It
now reads the file's last character, so that a last row may have a note.

**Rejected.** Refusing every line break unless the mapping permits it would stop ordinary addresses and notes.

**Cost.** A note is still refused if its lines have a row's separators and a word like an identifier in that position.

**Tests.** `test_ditto_marks_in_adjacent_rows_lose_no_trip` and `test_stray_quote_loses_no_row_in_any_layout`.
