# A fit pooled rounds over different populations

**Found by** an independent model tester, twice.

**How it showed.** 3,000 residents joined 10,000 near the end of a fit, which said `converged` with a cohort of 13,000 and was 18 standard
errors from that cohort's optimum. When a node with a tenth of the residents was revoked, fits ended about 5 standard errors from both
populations. After `job continue` the same happened, with a warning.

**Cause.** Eligibility was recomputed at every query, and `pool_measurements` averaged all estimation rounds as if they had one optimum.

**Fix.** In ledger format 4 a job's population only shrinks after its first charge (`ledger/jobs/populations.py`), so counts alone say how two steps
differ. Each step has a running total of the residents who left or whose node imported changed diaries. The store records the last import
that changed an earlier resident's diary, so that adding or erasing residents does not count against the others.

The result describes the last step's population. A measurement from before a share d changed gets the variance d² / f per unit
variance between residents, where f is the share with usable trips. Generalized least squares then prefers the later rounds, and what
weight remains widens the intervals as an outage would. A change after the last round multiplies the covariance by 1 + n d² / f. Analyses
take their values from their last query, except `screen`, which widens the rows of its earlier groups in the same way.

A tester later showed that f must be [each parameter's own](bug-late-departure-regional-coefficient.md).

**Tried and failed.** A departure just before the last round left the fit `not converged`, because the test for a moving parameter saw the
shift of the optimum. That test now allows for the shift. Not built: a node could keep a job's old diaries in memory across an import, which
would cost no width, but a restart loses them and an erasure must not wait.

**Cost.** A tenth of 30,000 residents left before one of the last steps of an 11-step fit (one seed, two parameters). Standard errors grew
19-fold at the last step, by at most 22% at the third last, and by at most 18% earlier. Four revocations cost under 0.1%. A departure at
the last step can also make the step rule reject the estimate, and the fit then does not converge: 1 of 12 fits on a running cluster.
A resident who revokes and grants again stays out of the running jobs.

**Tests.** `tests/ledger/test_populations.py`, `tests/estimation/test_population_changes.py`, and
`test_store_records_the_last_import_that_changed_a_diary`. Both independent checkers replay the rule.

Since ledger format 5, [a job keeps its diaries](diary-versions.md) through an import, and a fit measures again after a late departure.
