# Error components with one standard deviation were refused as unidentified

Found by an independent model tester.

**Symptom.** `asc + sigma * z`, with a standard normal `z`, was refused: "asc, sigma are not identified".

**Cause.** The check at parsing gave every coefficient one arbitrary value, so the derivative by `sigma` looked like a constant.

**Fix.** In the derivative by a coefficient without a distribution, a random one stays a variable. `sigma * z` with a free distribution
of `z` is still refused before any charge, by the check of redundant parameters. **Cost.** None.

**Test.** `test_error_components_may_share_a_standard_deviation_beside_constants`.
