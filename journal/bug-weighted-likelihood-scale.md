# A weighted fit's log-likelihood had the wrong scale

**Found by** an independent model tester, twice.

**How it showed.** With weights of 1 / days, a fit reported a log-likelihood of -99,000 where `pooled` gave -226,000. After a heavily weighted
node had left, another was 23% too small. AIC and BIC followed. The estimates were right.

**Cause.** The weights were divided by their mean per resident, as measured in the fit's first queries.

**Fix.** The query that measures the log-likelihood also sums the weighted and the plain numbers of trips, and scales the result by their ratio.
The first mean now only sets the units of the search.

**Cost.** The two sums share that block's budget.

**Test.** `test_weighted_log_likelihood_has_a_mean_weight_of_1_per_trip`.
