# A job that failed lost the step that it had just paid for

**Found** by listing every way in which a sealed query can end, after one job of a 360 s history had a charge without a step.
That query was sealed when every operator was restored from a backup without its key, which [has no fix](bug-operator-change-fails-job.md). Its fit still converged.

| A sealed query ends without its step when | Outcome |
|---|---|
| A later query opens with fewer than 500 eligible residents, which fails the job | Fixed |
| The plan of a later query is invalid, too large or missing, and the job's failure shares a batch with the seal | Fixed |
| A vouch relies on backups, and the operators have their keys | [Fixed](bug-operator-change-fails-job.md) |
| Every holder of a mask key has lost it, or stays away for 5 minutes | The sum cannot be unmasked |
| After a vouch, a node has seen more, or most return without a checkpoint | Unmasking could expose the difference of two cohorts |
| The check words are wrong | The sum is not that of the cohort |
| The planner fails on this very result, or its step is invalid | There is no step to commit |
| The job is cancelled, or its researcher is revoked | The result is no longer wanted |

A change of operators, an upgrade of the format, the expiry of a pause and a return to the queue all wait for the step, or apply only to jobs that have spent nothing.

In 250 seeds of the simulation, the only such ends were cancellations and 57 voids for lost keys. In all 33 voids of a sample, no majority still had its keys.

**Cause.** A seal shares its batch with the next opening, and both failures ended every query of the job.

**Fix.** In format 4, such an opening ends only the unsealed queries, and the next one, after the step, ends the job. The leader proposes
a failure only in a pass in which it has proposed nothing else for the job. The error recurs until then, and by then the step is in the log.

**Tests.** `test_job_that_loses_too_many_residents_fails_only_after_its_paid_step` and `test_invalid_later_plan_fails_the_job_only_after_its_paid_step`.
