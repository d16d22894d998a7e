# An expiry under another name was ignored

Found by an independent model tester.

**Symptom.** 1,200 residents whose `expiration_date` was in 2020 were enrolled without an expiry, and a job charged
them.

**Cause.** Only names that closely resembled a known one were refused.

**Fix.** Every unknown column of a residents file stops the import, unless it is a usual personal detail or is listed
under `ignore`. No list of suspicious names can cover other languages.

**Cost.** Hosts with other columns must list them once.

**Test.** `test_unknown_column_of_a_residents_file_is_refused_unless_ignored` in `tests/importer/test_ambiguous_input.py`.
