# A weighted `calibrate` accepts a target that a few large weights make unreachable

Open. An independent model tester suspected it. Of 10,000 residents, 40 have a weight of 50 and no car, so driving is available on
67% of the weighted trips. A target of 74% gave a model in 35 of 36 jobs at epsilon 0.5 to 2. The adjustments' standard errors were
about 4 or more, since they do allow for large weights.

**Cause.** The availabilities are clipped without margins for outliers, and `Reachability` ignores the shares' margins.

**Failed attempt.** With `SHARE_LIMITS` on the availabilities and both margins in `Reachability`, 2 of 36 jobs gave a model. But
reachable targets were then withheld after the charge. With an unused cap of 100, a target of 50% for an availability of 80% gave a
model in 9 of 36 jobs instead of all. With 100 weights of 5, a target of 70% for 77% gave one in 20 of 36. A fix needs tighter
margins, as from an unclipped sum of the weights of the trips without each mode.

**Test.** `test_target_that_a_few_large_weights_make_unreachable_is_withheld` is expected to fail.
