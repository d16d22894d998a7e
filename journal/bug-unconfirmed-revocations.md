# A revocation can be unconfirmed

Known from the promises: the brief allows only a commit within 10 s or an error, and `unconfirmed` is an error that may still take effect.

**Why it stays.** Suppose that the client's link fails after it has sent the request. It sees the same silence whether the operators
committed the revocation or never received it. No number of further messages removes the last unacknowledged one, as in the problem
of the two generals. So within any time limit, an error must cover a case in which the revocation was committed.

**Considered.** A deadline in the request would bound when it can take effect, but the client still would not know whether it had.
It would also discard revocations that a resident asked for, and make them depend on a clock. A revocation that takes effect after an
error errs toward privacy, and repeating it settles the matter.

**Overload is one cause.** With [every hostile load at once](bug-new-jobs-starve-running-job.md) and all processes on 4 cores, 1 of 800 revocations reached the client's
timeout. No order of service helps a process that gets no CPU time, and a longer timeout would break the bound of 10 s. The promise allows that error.

**Test.** `test_write_is_refused_only_if_no_attempt_can_take_effect` checks that `refused` is never claimed wrongly. `test_revocation_without_a_reply_is_unconfirmed_and_never_called_refused` checks the case above.
