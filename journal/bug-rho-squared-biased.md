# Rho-squared was many times its noise too high

**Found by** an independent model tester, on ModeCanada at epsilon 1: ten fits gave 0.515 to 0.585 for 0.490, with a noise of 0.011.

**Cause.** The ratio came from the first layers alone, as if clipping scaled everyone's two log-likelihoods alike. With short diaries, the clipped residents are those whom the model predicts worst.

**Fix.** Both log-likelihoods and their ratio come from one estimate of all layers, with even odds of a heavy tail.
In 10 fits each of five surveys and `town` at epsilon 1, the ratio's error fell from up to 9.8 times its noise to at most 1.1 (root mean square). At epsilon 16 it fell from up to 4.5 to 1.8.
The rule was chosen among four on these fits. Summing only the detected layers left 4.5.

**Cost.** The noise of rho-squared is two to three times larger.

## Totals that omitted a minority

Testers also found a log-likelihood near 0 where 1,100 of 6,000 residents had trips, and one a third too small where 150 of 30,000 had 400 trips instead of 4. No single layer showed them.

The first knot now comes from the Hessian's curvature if that implies longer diaries, and is per resident with trips. In 49 converged fits of four such minorities, the largest error was 1.8 times the noise.

**Still open** for the long diaries, by 7 to 30 times the noise. An allowance from the Hessian's far layers changed nothing in these fits.
Testing the cumulative sums of the layers, as weighted fits do, found them in 10 of 12 fits at epsilon 4 but 1 of 12 at epsilon 1 or 2. A false detection put another fit 3.7 times its noise off, so it was undone.

**Tests.** `test_rho_squared_includes_residents_whose_only_trip_is_badly_predicted` and `tests/estimation/test_log_likelihood_totals.py`.
