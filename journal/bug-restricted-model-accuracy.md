# An accurate restricted model can lie over a standard error from a refit

Found by the accuracy benchmark, and still open.

**How it showed.** 2 of 44 derived models with `is_accurate` lay 1.2 and 1.3 standard errors from a refit.

**Cause.** The derivation is exact only for a quadratic log-likelihood, and a fit releases no third derivative.

**Considered.** A threshold of p = 0.05 would exclude both cases of [the benchmark](restricted-models.md). But it would
refuse one true restriction in 20, and more of several, and each refusal costs a refit's budget. A bound needs the
likelihood at the derived estimates, which is a paid query.

**Test.** `test_accurate_restricted_model_is_within_one_standard_error_of_a_refit`, expected to fail.
