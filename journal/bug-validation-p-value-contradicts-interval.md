# A validation's p-value contradicted its interval

**Found by** an independent model tester: with weights, 7 of 168 rows had an interval that excluded 0 and a p-value of up to 0.42, or the reverse.

**Cause.** The p-value used the standard error of a symmetric interval, although margins for large weights widen the two sides unequally.

**Fix.** It uses the margin toward 0, so it is below 0.05 exactly if the interval excludes 0.

**Test.** `test_validation_p_value_is_significant_only_if_the_interval_excludes_zero`.
