# The Python client's standard errors omitted the widening for skew

**Found.** By an independent model tester. For `b_cost * cost * income ** b_power`, `job show` gave `b_cost` standard
errors of 1,842, 74 and 130 in three fits, and Python, `job table` and the export gave 111, 25 and 47.

**Cause.** The client took the errors from the covariance matrix, which has the delta method's value. Ratios and Wald
tests used the same matrix.

**Fix.** A fit's errors are the job's. The client scales the covariance to them and keeps the correlations, for ratios
and Wald tests. Restricted estimates come from the unscaled matrix. A restriction that moves a skewed parameter far is
marked inaccurate, since its derivation follows the ridge's tangent.

**Failed attempt.** Widening the covariance along each skewed parameter's ridge. A second model tester showed that a
factor of thousands then reached every parameter with a slight correlation: a t-ratio of 9 had a Wald p-value near 1.

**Cost.** Ratios with a skewed term are wider, or refused as unbounded. Not measured.

**Test.** `tests/client/test_skewed_estimates.py`.
