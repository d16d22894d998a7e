# Weekly files with household numbers in their identifiers overwrote each other

**Found by** an independent model tester.

**How it showed.** Two undated weeks numbered their trips like `10234-01-03` or `1711023401_3`. The second replaced all 1,000 trips of the first, and exited with 0.

**Cause.** An identifier was exempt from the check for renumbered trips if any run of its characters looked like a date, a Unix time or a generated code.

**Fix.** It is exempt only if it has a valid date with hyphens, or is entirely a UUID or a long hexadecimal code.

**Cost.** With other identifiers and no dates, such as `20260302_1`, a file that corrects most of the trips that it repeats needs `--merge`.

**Test.** `test_restarted_numbering_is_refused`.
