# `job restrict --output` failed for correlated coefficients

Found by an independent model tester.

**How it showed.** Removing a distribution gave an error about a correlation.

**Cause.** The correlations of that coefficient stayed in the file.

**Fix.** They are removed on both sides.

**Test.** `test_restricted_model_drops_the_correlations_of_a_removed_distribution` in
`tests/client/test_derived_values.py`.
