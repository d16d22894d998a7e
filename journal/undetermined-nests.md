# Intervals beside an undetermined nest

## Problem

London's nested logit of 16 parameters, with 5,891 households at epsilon 1.5, converged in none of 10 fits. Each spent its budget, and
almost no parameter got an interval. The plain logit converged in 9.

A resident's whitened Hessian has a norm of 17.3 with the nest, against 8.8 without. The Hessian's noise is then about as large as its
smallest eigenvalues. The estimates are not at fault: the withheld standard errors covered 95% to 100%.

## Options

| Option | Result |
|---|---|
| Coefficients divided by a power of the nest parameter, or its logarithm as the coordinate | A norm of 15.6 at best |
| Holding the nest parameter in a first search, with 12% to 30% of the budget | 2 of 12 converged |
| Epsilon 2, 2.5 and 3 | 2, 5 and 9 of 12 |
| Three copies of the households at epsilon 1.5 | 22 of 22 |
| Errors given the nest parameter, widened over its whole range, with the usual test of the Hessian | 4 of 18 fits gave all 16 intervals |
| The same, if every eigenvalue is 1.96 times its noise | 24 of 48 |
| The same, also where only other parameters are undetermined, and with conditional noise in the test for flatness | 35 of 58; coverage 97% |

## Decision

The last option replaces `partial_results.py`, which kept only parameters that no ridge could involve. Such a fit is not `converged`.

[A later entry](nest-coordinates.md) found the cause. At this point, the aim of 9 converged fits in 10 is not met: 6 of 58 converge. One of those six had a parameter 5.3 standard errors from the `pooled`
estimate. A fit does not stop early either, because the norms that it measures within a tenth of its budget do not predict the outcome.
