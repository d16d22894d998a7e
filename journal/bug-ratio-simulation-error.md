# A ratio's simulation error was three times its interval's half-width

Found by an independent model tester.

**How it showed.** `job ratio --statistic mean` gave 11.20 (10.80 to 11.60) for a true 9.97.

**Cause.** A ratio without a closed form came from 2,048 fixed Sobol points, whose error moved the estimate and the
whole interval.

**Fix.** 2^20 points give the statistic at the estimates, and 4,096 give only its change with each parameter draw. A
mean uses an importance sample for each term, shifted to cancel its lognormal tail. The change of a median is that of
the middle tenth's mean, because one sample point would give it the wrong slope. Against quadrature, with standard
errors of 0.001 and `sigma` up to 2.5, the error is under 5% of the half-width.

**Test.** `test_simulation_error_is_negligible_beside_the_interval_of_a_large_fit` in
`tests/client/test_derived_values.py`.
