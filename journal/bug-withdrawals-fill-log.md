# Withdrawals of made-up requests grew the log by 7 GB a day

Found by an independent model tester, who was trying to break a fix.

**How it showed.** 15,399 random identifiers were committed in 25 s.

**Cause.** The new route, like a change of outage rules, had only a rate limit.

**Fix.** Both count against the caller's daily budget of submissions.

**Test.** `test_withdrawals_of_one_caller_cannot_fill_the_log` in `tests/http/test_task_sizes.py`.
