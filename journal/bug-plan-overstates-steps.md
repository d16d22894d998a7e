# `plan` overstated the steps of a large fit

Recorded with the search by outer products, which the forecast did not know. It assumed eleven Hessians, where such a fit measures two or three.

**Fix.** If the budget allows that search and the noise is small, the forecast is for it: 67 steps for `city` and 48 for `metro`, which had taken 65 and 37, instead of 219.
A plan reads no diary, so its note gives the larger count for short or extreme ones. The misspecified `city_logit` is such a case, with 162 steps against a forecast of 52.
`wide`, whose budget is too small for that search, was still overstated: about 1,800 steps against 880. With as little noise, its estimation needs two Hessians too, so the forecast is now 820. That rests on one fit.

**Tests.** `test_plan_forecasts_the_iterations_of_a_large_fit` and `test_plan_forecasts_the_iterations_of_a_fit_that_cannot_afford_outer_products`.
