# The Python client's standard errors omitted the widening for skew

**Found.** By an independent model tester. For `b_cost * cost * income ** b_power`, `job show` gave `b_cost` standard
errors of 1,842, 74 and 130 in three fits, and Python, `job table` and the export gave 111, 25 and 47.

**Cause.** The client took the errors from the covariance matrix, which has the delta method's value. Ratios and Wald
tests used the same matrix.

**Fix.** A fit's errors are the job's. The client widens the covariance along each skewed parameter's ridge, so a ratio
of terms that share the skewed factor stays precise. A restriction that moves a skewed parameter far is marked
inaccurate, since its derivation follows the ridge's tangent.

**Cost.** Ratios with a skewed term are wider, or refused as unbounded. Not measured.

**Test.** `tests/client/test_skewed_estimates.py`.
