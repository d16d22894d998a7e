# An old job claimed that its intervals were widened

**Found by** an independent model tester.

**How it showed.** After an upgrade, a job of ledger format 2 that had run in an outage said "The intervals are widened". They were unchanged,
and 11 standard errors off.

**Cause.** The warning is built when a job is read, and ignored the job's format.

**Fix.** `FormatRules.outage_deviation_count` says what each format's intervals cover, and the warning follows it.

**Test.** `test_outage_warning_follows_the_format_of_its_job`.
