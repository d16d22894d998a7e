# A worker's timeout only ever doubled

Found by the developers.

**How it showed.** After three kills, an operator waited 80 s for a stuck planner until its next restart.

**Fix.** The timeout halves after 30 times its length without a kill. Resetting it at the next result was rejected: a quick request before a slow one would keep the
slow one from ever finishing.

**Test.** `tests/operator/test_worker_timeout.py`.
