# A note with line breaks and commas was refused

Found by an independent model tester, in an earlier fix.

**Symptom.** An ignored note was reported as an unclosed quotation mark.

**Cause.** Any comma made a line look like a row.

**Fix.** A separator before a space is prose, unless the row's own cells start with spaces. Without a whole row in
between, the last line must end exactly in the note's column.

**Cost.** A note whose lines have a row's separators, without spaces, is still refused.

**Test.** `test_ignored_note_may_have_lines_with_commas` in `tests/importer/test_ambiguous_input.py`.
