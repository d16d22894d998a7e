# `tabulate count` warned that no dictionary applies

Found by an independent model tester.

**How it showed.** The warning appeared although one was published.

**Cause.** A job without columns has no constraints, which was taken for a missing dictionary.

**Fix.** Only a job that reads a column can get the warning.

**Test.** `test_job_that_reads_no_column_has_no_dictionary_warning`.
