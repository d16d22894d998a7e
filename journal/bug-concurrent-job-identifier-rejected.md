# One of two simultaneous submissions of a job ID is refused (open)

Found by an independent model tester, who was trying to break a fix.

**How it showed.** In 8 of 8 simultaneous pairs, one researcher got `forbidden`, which also shows that the ID is
taken.

**Cause.** The HTTP process qualifies the ID from its own state, before the commit.

**Fix.** None yet. The state machine cannot rename the job, because nodes read its ID from the logged entry.
Submitting again works.

**Test.** `test_two_researchers_may_submit_one_job_id_at_once`, which is expected to fail.
