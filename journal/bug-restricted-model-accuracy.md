# An accurate restricted model could lie over a standard error from a refit

Found by the accuracy benchmark.

**How it showed.** 2 of 44 derived models with `is_accurate` lay 1.2 and 1.3 standard errors from a refit. On random halves
of the surveys (`python -m benchmarks.accuracy.restricted_models --seed N`, seeds 1 to 3), 15 of 179 lay over 1, and the worst 3.3.

**Cause.** The derivation is exact only for a quadratic log-likelihood, and a fit releases no third derivative. All
15 had a p-value between 0.001 and 0.05.

**Failed attempt.** Multiplying the standard errors by half the t-ratio would have kept every model available. On seeds 1 to 3,
11 models stayed over one widened standard error from the refit, and the worst 2.6.

**Fix.** `is_accurate` needs p of at least 0.05 in the joint test and in each single one. On new seeds 4 to 7, none of 145 models
with one restriction lay over one standard error from the refit (worst 0.95), and 1 of 56 with several did (1.11).

**Cost.** One true restriction in 20 needs a fit of its own for estimates. Its test is unaffected.

The other standard errors of a fit that is `at a bound` ignore the bound. That is left: a variance that is
conditional on the bound is never larger, so those intervals are too wide, not too narrow.

**Test.** `test_accurate_restricted_model_is_within_one_standard_error_of_a_refit`. The cluster test
`test_restrict_table_and_export_spend_nothing` restricted a coefficient to its generating value, which would now be refused
in one run of 20. It restricts it to a value one standard error from the estimate instead.
