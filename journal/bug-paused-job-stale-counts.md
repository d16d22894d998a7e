# A waiting job did not notice expiries or enrolments

**Found by** an independent model tester.

**How it showed.** A job waited for a node with 20% of its residents. After their rules had expired, or 5,000 others had enrolled, it still
waited for 20%, while an identical new job finished.

**Cause.** `count_eligible_by_node` used the time and the rows of the job's last query, and the wait opens none.

**Fix.** The leader passes the present time. Until the job's first charge, the count includes newcomers who can pay, also for `job continue`.
After it they [cannot join](bug-population-changes.md).

**Tests.** `test_counts_of_a_waiting_job_follow_expiries` and `test_newcomers_join_a_job_that_has_spent_nothing`.
