# A stray quotation mark dropped the following rows

Found by an independent model tester.

**Symptom.** An unclosed mark in an ignored column swallowed 89 of 100 rows, and gave one resident another's values.

**Cause.** Values may span lines, and only parsed columns and the file's last cell were checked.

**Fix.** Every column is checked for a value whose first and last lines complete a row, with nothing or a whole row
between them. Refusing all line breaks would have rejected ordinary addresses and notes.

**Cost.** A real multi-line text with that many separators is refused.

**Test.** `test_stray_quote_in_an_ignored_column_is_refused` in `tests/importer/test_ambiguous_input.py`.
