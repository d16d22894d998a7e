# Job identifiers revealed other researchers' jobs, and could not start with an underscore

Found by an independent model tester.

**Symptoms.** A submission with another researcher's identifier had an error of its own. `_table` was refused, against the API's manual.

**Cause.** All researchers shared one namespace, and the pattern had an undocumented rule for the first character.

**Fix.** If the identifier is taken, the ledger records `JOB@RESEARCHER`, and the researcher's routes translate in both directions.
Checking the identifier last was rejected: a valid submission would still have revealed it. The pattern is now the documented one.

**Tests.** `test_researchers_choose_identifiers_independently`, and the job `_repeated` in the same file.
