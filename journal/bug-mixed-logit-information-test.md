# Linear mixed logits took no information test

Found by reading. No wrong fit of such a model is known.

**Options.** In 51 right fits of surveys and random models, the estimation's outer products along the distributions' ridges were as low as 0.46 of the Hessian, because clipping hides their long tails.
The nonlinear models' test, with its limit of 0.5, would thus withhold right fits, and cost 4% of the budget. So these parameters are tested with the same products, raised by what undetected
layers could hold. Those were at least 1.0 in all 51.

That alone had power only where the budget excludes hidden residents: at epsilon 1, a fourfold Hessian passed, with a fifth of the right standard error.
So detected products below 0.5 now widen the intervals until they would pass. That touched 3 of about 90 right fits, whose ratios were 0.26, 0.46 and 0.49, so a low ratio does not withhold.

**Tests.** `test_mixed_logit_is_usable_only_if_its_likelihood_falls_as_the_hessian_claims` and `test_mixed_logit_at_a_small_epsilon_is_widened_if_its_hessian_is_too_large` enlarge the nodes' second differences.
