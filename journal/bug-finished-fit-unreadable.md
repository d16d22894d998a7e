# A finished fit whose result no command could read

An independent model tester fitted a model with a correlated coefficient whose standard deviation was 0, as `job restrict --output` writes it.
The fit converged and spent its budget. Then `fit`, `job show`, `table`, `ratio`, `export` and `report` all failed with "incompatible release".

**Cause.** The correlation is 0 / 0. The table stored NaN, JSON encoded it as `null`, and the client's `Statistic.value` refuses `null`.

**Fix.** `withhold_undefined_rows` turns a row whose value or noise is not finite into a withheld one with the note `undefined`, and drops
any other number that is not finite. The fit applies it before it commits. The HTTP API applies it to every stored table, so results
that are already on a ledger become readable, those of analyses too. The table printed a missing number as 0, and now prints the note.

**Cost.** None.

**Test.** `tests/estimation/test_result_documents.py`.
