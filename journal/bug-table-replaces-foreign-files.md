# `job table --output` replaced a researcher's own file

Found by an independent model tester.

**How it showed.** A CSV file with the header `parameter,published estimate,source` was replaced.

**Cause.** The signature of a text or CSV table was an ordinary header.

**Fix.** It also requires the verdict row, and the table's own closing note or last row. Earlier tables still match.

**Test.** `test_table_does_not_replace_a_file_with_a_similar_header` in `tests/client/test_exports.py`.
