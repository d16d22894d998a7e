# A weighted fit's log-likelihood had the wrong scale

**Found by** an independent model tester, twice.

**How it showed.** With weights of 1 / days, a fit reported a log-likelihood of -99,000 where `pooled` gave -226,000. After a heavily weighted
node had left, another was 23% too small. AIC and BIC followed. The estimates were right.

**Cause.** The weights were divided by their mean per resident, as measured in the fit's first queries.

**Fix.** The query that measures the log-likelihood also sums the weighted and the plain numbers of trips, and scales the result by their ratio.
The first mean now only sets the units of the search.

**A regression on the way.** A tester found that rho-squared then had the error of all layers and the noise of the first few. Both now come from [all layers](bug-rho-squared-biased.md).
Where noise hid 2% of the residents with 20 times the weight, the result was that of the others, 4.5 times its noise off at epsilon 4 (root mean square).
More layers now count if their weighted trips stand out together, which gives 1.3, and 2.4 instead of 5.0 on the tester's cluster. At epsilon 1 they do not stand out, and the error was 2.3 times the noise.

So a weighted fit now spends 4% of its budget on that query, instead of 1%. The noise also includes the weighted trips that the layers could hide, up to `max_weight` or 16 times the mean weight.
In five cases of 0.5% to 4% of the residents with 8 to 50 times the weight, with 12 seeds each, the error is 0.7 to 1.9 times the noise, and the largest fell from 4.9 to 2.6.

**Still open.** With 0.25% or 0.5% of the residents at 300 times the weight, it is 12 or 7 times the noise (`test_log_likelihood_allows_for_a_hidden_group_with_huge_weights`).
An allowance up to `max_weight` alone made the noise of rho-squared 0.47 on ordinary weights under a generous maximum, against 0.04. The scores and the Hessian did not show these groups either.

**Cost.** The estimation of a weighted fit has 3% less of the budget.

**Tests.** `test_weighted_log_likelihood_has_a_mean_weight_of_1_per_trip` and `test_weighted_log_likelihood_is_within_its_noise`.
