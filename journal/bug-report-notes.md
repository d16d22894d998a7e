# Notes and labels of reports and job lists were false

Found by an independent model tester.

**How it showed.** The note on a standard error omitted the clipping allowance, often its largest part. A caption
described a band that the plots lacked, one note was no sentence, long labels were cut to the same text, and `job list`
called a partly converged fit "not converged".

**Cause.** The texts were fixed strings, and a job's summary does not record partial convergence.

**Fix.** The notes follow the job's kind and standard errors, and labels wrap. The list reads each unconverged fit from
the archive, at the cost of one read each.

**Test.** `tests/client/test_report.py` and `test_job_list_names_a_partly_converged_fit`.
