# Operators on different Python versions derived different consent

Found by an independent model tester.

**Symptom.** A rule spelled a purpose with U+A7DC, and a job with its lower case. Operators on Python 3.14 ran and charged the job,
and one on 3.11 rejected its seal. `status` said healthy.

**Cause.** The state machine called `str.casefold()`, which follows the interpreter's Unicode tables.

**Fix.** From format 4 it folds only the ranges that have foldings in Unicode 14, where Unicode's stability policy fixes the result.
Earlier formats keep the interpreter's folding, under which they were written.

**The same kind.** The conversion from epsilon used `sum()`, whose rounding changed in Python 3.12. It now uses `math.fsum`, and a
repeated submission is recognized by its epsilon instead of by the converted budget.

**Cost.** Letters that Unicode added after version 14 must match in case.

**Tests.** `tests/ledger/test_case_folding.py`, `test_conversion_does_not_depend_on_the_interpreters_sum`.
