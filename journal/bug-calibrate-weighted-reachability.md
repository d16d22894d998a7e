# A weighted `calibrate` accepted a target that a few large weights make unreachable

An independent model tester suspected it. Of 10,000 residents, 40 have a weight of 50 and no car, so driving is available on
67% of the weighted trips. A target of 74% gave a model in 35 of 36 jobs at epsilon 0.5 to 2. The adjustments' standard errors were
about 4 or more, since they do allow for large weights.

**Cause.** The availabilities were clipped without margins for outliers, and `Reachability` ignored the shares' margins.

**Fix.** Both have their margins. The first attempt subtracted them, and withheld too many reachable targets. Hidden trips also add to the
denominator, so an availability A with the margin m is at least A / (1 + m / A). The margins are those of the last measurement, which is the more precise.

That fix withheld ordinary targets, which bug-calibrate-withheld-reachable-target.md reduces. "Now" below is the state before that.

**Cost.** Where the budget cannot exclude such residents, a reachable target is withheld after the charge. No test could do otherwise: ten residents more or
fewer look nearly the same. The cells are the models in 20 jobs at epsilon 0.5, 1 and 2. The median standard error is that of the old adjustment at epsilon 1.

| Weights, and their maximum | Availability, target | Before | First attempt | Now | Standard error |
|---|---|---|---|---|---|
| 40 of 50; 50 | 67%, 74% | 15, 20, 18 | 0, 0, 0 | 0, 0, 0 | 4.4 |
| 10 of 100; 100 | 73%, 76% | 16, 20, 20 | 0, 0, 0 | 0, 0, 0 | 8.8 |
| Lognormal, 20,000 residents; 10 | 80%, 70% | 20, 20, 20 | 19, 20, 20 | 19, 20, 20 | 0.17 |
| All 1; 20 | 80%, 65% | 20, 20, 20 | 2, 18, 20 | 12, 20, 20 | 0.41 |
| All 1; 100 | 80%, 50% | 20, 20, 20 | 0, 0, 16 | 0, 5, 20 | 1.1 |
| 100 of 5; 5 | 77%, 70% | 18, 20, 20 | 5, 10, 20 | 7, 10, 19 | 0.48 |
| 100 of 5; 50 | 77%, 70% | 18, 20, 20 | 0, 0, 0 | 0, 0, 4 | 1.7 |

**Tests.** `test_target_that_a_few_large_weights_make_unreachable_is_withheld` and the one after it.
