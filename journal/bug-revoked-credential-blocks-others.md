# One caller used up the rate limits of the others

Found by an independent model tester.

**How it showed.** With a revoked researcher's flood, 35 of 36 plans of another were refused. A valid researcher could
do the same.

**Cause.** Revocation was checked after admission, limits were per class alone, and researchers' cancellations shared
a class with residents' grants.

**Fix.** A credential that is known to be revoked is rejected before admission. Each class keeps a reserve for callers
with no request in progress, cancellations have their own class, and callers take turns on the background thread.

**Cost and limits.** The reserve holds one more second of a class's rate, so it helps against fewer flooding callers
than that rate.

**Test.** `test_one_researcher_does_not_use_up_the_limit_of_another` in `tests/cluster/test_request_guards.py`, and
`test_callers_take_turns_on_the_background_thread`.
