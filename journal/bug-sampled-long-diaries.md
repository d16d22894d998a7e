# Forecasts omitted the error of sampling long diaries

Found by an independent model tester. In a large cohort, `predict`, `elasticities` and `calibrate --target` used 16 trips
of each diary, and their intervals omitted that sample's error. It was a fifth of the standard error for `metro` at
epsilon 1, and most of it at a large epsilon.

**Cause.** The sample was a speed-up, and no query measured its variance.

**Fix.** Every trip is used, as in `validate`. Only the derivatives for standard errors still come from a sample.

**Cost.** The sample had cut a `metro` node's time for three scenarios from 197 to 81 ms
([earlier measurement](analysis-jobs.md#a-nodes-work)). Nothing changes unless a diary has over 2^22 / cohort size trips.

**Tests.** `test_prediction_allows_for_the_sampling_of_long_diaries` and `test_large_cohort_is_predicted_from_all_of_its_trips`.
