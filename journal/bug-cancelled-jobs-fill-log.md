# Submitting and cancelling jobs grew the log without bound

Found by an independent model tester.

**How it showed.** It was a lead from reading the code: a cancelled job costs nothing, and its model stays in every
operator's log.

**Cause.** The only limit was 10 submissions a second.

**Fix.** Each HTTP process gives each researcher 16 MiB of submissions a day, and a job counts as at least 8 KiB.

**Cost and limits.** A restart of the process restores the budget.

**Test.** `test_submissions_of_one_researcher_cannot_fill_the_log`.
