# One of two simultaneous submissions of a job ID was refused

Found by an independent model tester, who was trying to break a fix.

**How it showed.** In 8 of 8 simultaneous pairs, one researcher got `forbidden`, which also shows that the ID is
taken.

**Cause.** The HTTP process qualifies the ID from its own state, before the commit.

**Fix.** The state machine cannot rename the job, because nodes read its ID from the logged entry. So the operator that
loses the race submits the job again under the qualified ID. The ledger records no outcome for the lost attempt, so
both carry the same request identifier, and a withdrawal or a late copy covers both.

**Test.** `test_two_researchers_may_submit_one_job_id_at_once` and `test_request_that_lost_its_job_id_stays_undecided`.
