# Exported random coefficients were correlated in ActivitySim

Found by an independent model tester.

**How it showed.** Independent coefficients had a correlation of 0.22 in ActivitySim 1.6.0.

**Cause.** Each call of `rng.normal_for_df` advances a person's stream by one uniform number, but consumes two or
more. The earlier test replaced that generator with NumPy's.

**Fix.** The export applies the Box-Muller transform to `rng.random_for_df`, whose count is exact. The test's
generator now has ActivitySim's offsets.

**Test.** `test_independent_coefficients_are_drawn_independently` in `tests/client/test_exports.py`.
