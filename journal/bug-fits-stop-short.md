# Intervals that missed because a fit stopped short

Earlier accuracy runs had recorded these: `b_dist` of `optima_rich` covered 90%, London's elasticity coefficient 92% (worst 5.7 standard errors),
London's `b_cost.mu` 88%, and a coefficient of the misspecified `city_logit` 80%. An independent model tester added a dummy with 61 choosers, at -1.21 ± 0.32 for -0.07.

## Causes

I expected the Hessian to be too large at the estimate, and measured the log-likelihood along each parameter's ridge without noise. It was not:
in the worst fits the curvature was 0.75 to 1.0 of the claim. A test of the fall would have passed them.

- **Flattening.** The clipped scores change far less along the path than the Hessian says, so every round's step is short. The errors lay ahead of a drift of
  3 to 5 standard errors, in parameters whose error was a tenth of a unit or more.
- **Skew.** A coefficient that is exponential in its exponent was up to 8 standard errors off when the searched parameter was within 2.
- **A tail in few parameters** (`city_logit`). Score layers 3 and 4 hold 1.3 to 2 sampling errors of some gradients, below their noise. The prior is right on average
  over 34 parameters, so those few keep a bias of about 1.2. The outer products lack the same residents, and put the sampling error 20% too low.
- **A hidden rare choice.** The detected outer products were 1% to 10% of the Hessian, and the estimate ran 2 utility units away from zero.
- **Late nodes.** A reused search Hessian left an interval up to 3% too narrow in a test where the late tenth did not inform it.

## Fix

`widening.py` has a factor for each. None feeds the search or the convergence test, so linear models converge exactly as before.
The constants were chosen on seeds 0 to 119. Seeds from 70,000 gave:

| Case | Converged | Most misses of any coefficient | Largest error | Geometric mean of the standard errors, against other seeds before |
|---|---|---|---|---|
| `optima_rich`, 20,000 residents | 185 of 200 | 1 of 199 | 2.4 | +32%, before the factor for tails |
| `london_elasticity`, 50,000, epsilon 2 | 200 of 200 | 1 of 200 | 2.5 | +47% |
| `london_lognormal`, 25,000, epsilon 2.5 | 30 of 30 | 0 of 30 | 1.6 | +46% |
| `city_logit`, 3,000 diaries resampled | 42 of 42 | 5 of 42, against 5 of 24 | | About +20% |

The factors are empirical, and these intervals now cover more than 95%. Two seeded tests have a standard error above their former limit of 0.5, and are marked so.
The bias of `city_logit` remained, and is [allowed for separately](bug-tail-in-few-parameters.md).

## What failed

- Widening a skewed parameter along its ridge made its exponent as much wider. Withholding it left 6 of 18 London fits converged. So only its standard error is widened.
- The tail's factor without the condition of a heavy tail widened ordinary logits by 30% and more, from noise alone.
- The drift alone, the share of the curvature in the first layer, and the size of the residents' third derivatives did not predict the misses.

**Is the width needed?** For a mode with a share of 0.4%, 100 new samples were evaluated with and without the factor for flattening. At epsilon 4 it widens the constant by 28%, and the worst coverage is 98 against 97.
At epsilon 1 it widens it by 86%, for 75 against 74 of 79, and a largest error of 2.5 against 3.3. So these cases do not need it. It stays, since it is what makes the surveys above cover, and no rule was found that tells them apart.
Six fits with two trips each had errors of at most 1.5 without it, which is too few to judge.

**Tests.** `tests/estimation/test_usable_parameters.py`, `test_reused_hessian_does_not_narrow_an_interval_that_late_nodes_do_not_inform`, and
`tests/estimation/test_known_issues.py` for what remains.
