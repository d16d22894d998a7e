# `cars != 0` dropped every trip whose label was `3+`

Found by an independent model tester.

**Symptom.** A count with that filter gave 79,149 trips for 118,940, with no warning.

**Cause.** Operators checked the number as a label, but nodes compared numbers, and a text label read as missing.

**Fix.** `==` and `!=` with a number are missing only if the cell is. Any other use of a column that has a text label is
ambiguous, and is now refused before any charge. `yes` and `no` read as 1 and 0 in a column stored as text too.
`model/data/columns.py` states these rules once.

**Test.** `tests/dictionary/test_value_semantics.py::test_text_label_differs_from_every_number`, and the two after it.
