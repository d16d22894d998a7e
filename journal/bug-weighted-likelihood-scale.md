# A weighted fit's log-likelihood had the wrong scale

**Found by** an independent model tester, twice.

**How it showed.** With weights of 1 / days, a fit reported a log-likelihood of -99,000 where `pooled` gave -226,000. After a heavily weighted
node had left, another was 23% too small. AIC and BIC followed. The estimates were right.

**Cause.** The weights were divided by their mean per resident, as measured in the fit's first queries.

**Fix.** The query that measures the log-likelihood also sums the weighted and the plain numbers of trips, and scales the result by their ratio.
The first mean now only sets the units of the search.

**A regression on the way.** A tester found that rho-squared then had the error of all layers and the noise of the first few. It has the precise layers' ratio again.
Where noise hid 2% of the residents with 20 times the weight, the result was that of the others, 4.5 times its noise off at epsilon 4 (root mean square).
More layers now count if their weighted trips stand out together, which gives 1.3, and 2.4 instead of 5.0 on the tester's cluster. At epsilon 1 they do not stand out, and the error was 2.3 times the noise.

So the noise now includes the weighted trips that the layers up to `max_weight` could hide, whose log-likelihood may differ from the others' by its whole size.
In five cases of 0.5% to 4% of the residents with 8 to 50 times the weight, with 12 new seeds each, the error fell from 1.8 to 2.1 times the noise to 0.7 to 1.4, and the largest from 4.9 to 2.4.

**Cost.** The two sums share that block's budget. With 20,000 residents and lognormal weights at epsilon 1, the noise is a quarter of the log-likelihood.
The allowance depends on `max_weight`, whether or not anyone has it. At that size and epsilon, the noise of rho-squared is 0.06 with a maximum of twice the mean weight, 0.15 with 15 times and 0.47 with 750 times, against about 0.05 before.

**Tests.** `test_weighted_log_likelihood_has_a_mean_weight_of_1_per_trip` and `test_weighted_log_likelihood_is_within_its_noise`.
