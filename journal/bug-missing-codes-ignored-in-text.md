# Numeric missing-value codes were stored as labels

Found by an independent model tester.

**Symptom.** With `missing_values = [-9]`, a text column held `-9`.

**Cause.** The cell was compared with the text `-9.0`, and `[missing]` skipped text columns.

**Fix.** Codes are compared as numbers or dates, in every column.

**Test.** `test_numeric_code_is_missing_in_a_text_column` in `tests/importer/test_ambiguous_input.py`.
