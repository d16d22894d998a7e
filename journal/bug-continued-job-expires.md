# A restored job failed ten minutes after `job continue`

**Found.** An independent model tester. The job had been held for two days, and one node was still down.

**Cause.** A held job does not expire, but its pause kept the time at which the hold began.

**Fix.** The end of a hold clears that time, so the next pause has the whole timeout.

**Test.** `test_hold_does_not_count_toward_the_expiry_of_a_continued_job`.
