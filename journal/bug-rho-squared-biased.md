# Rho-squared was many times its noise too high

**Found by** an independent model tester, on ModeCanada at epsilon 1: ten fits gave 0.515 to 0.585 for 0.490, with a noise of 0.011.

**Cause.** The ratio came from the first layers alone, as if clipping scaled everyone's two log-likelihoods alike. With short diaries, the clipped residents are those whom the model predicts worst.

**Fix.** Both log-likelihoods and their ratio come from one estimate of all layers, with even odds of a heavy tail.
In 10 fits each of five surveys and `town` at epsilon 1, the ratio's error fell from up to 9.8 times its noise to at most 1.1 (root mean square). At epsilon 16 it fell from up to 4.5 to 1.8.
The rule was chosen among four on these fits. Summing only the detected layers left 4.5.

**Cost.** The noise of rho-squared is two to three times larger.

**Test.** `test_rho_squared_includes_residents_whose_only_trip_is_badly_predicted`.
