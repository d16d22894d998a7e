# A generous `max_weight` shrank the log-likelihood

An independent model tester gave `max_weight = 1e9` for weights of 20 to 80. The log-likelihood, AIC and BIC were 5 to 9 times too small, and standard errors doubled.

**Cause.** The mean weight was measured once, with a first knot of `max_weight / 2**15`, so the noise took the mean's place.

**Fix.** The measurement is repeated with lower knots until the mean exceeds the first one. The statistics' noise now includes the mean weight's error.

**Cost.** 0.5% of the budget for each repeat: none for a maximum within 30,000 times the mean, and about one for each further factor of 10,000.

**Test.** `test_generous_max_weight_changes_neither_the_log_likelihood_nor_the_errors`.
