# A bound against the true sign gave a local maximum

[Charts](nonlinear-charts.md) have since replaced the modules named here.

A test of bounds had `w <= 0` in `b * (cost + w * time)`, with a positive true w. The fit ended `converged` at the bound.

**Cause.** The feasible set is two cones that meet at b = 0. The likelihood is higher in the other one, toward b = 0 and an infinite w, so it has no maximum.

**Fix.** `sign_branches.py` takes each nonlinear parameter just past zero in the quadratic model. If that point is feasible and significantly higher, the fit names the parameter and is withheld.

**Test.** `test_local_maximum_at_a_bound_that_excludes_the_true_sign_is_not_usable`. It replaces a case that expected the local maximum to be reported as converged.

## Numerical errors

Failing searches had also ended in "Singular matrix" and "Matrix is not positive definite". Neither was reproduced in a whole fit. By reading, rounding can leave the Newton step's matrix
singular beside a huge penalty, and the covariance behind the skew factors indefinite. Both now allow for that: `test_matrices_that_rounding_has_left_singular_raise_no_error`.
