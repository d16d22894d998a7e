# Cancellations still used residents' limit on grants

Found by an independent model tester, who was trying to break a fix.

**How it showed.** A flood of cancellations had 34 and 38 of 60 grants refused at one operator.

**Cause.** The earlier fix added a class of requests, but no route used it, and no test checked that.

**Fix.** Cancellations, outage rules and withdrawals use it.

**Test.** `test_only_residents_use_the_limit_of_grants` in `tests/http/test_task_sizes.py`.
