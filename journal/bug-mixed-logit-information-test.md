# Linear mixed logits took no information test

Found by reading. No wrong fit of such a model is known.

**Options.** In 51 right fits of surveys and random models, the estimation's outer products along the distributions' ridges were as low as 0.46 of the Hessian, because clipping hides their long tails.
The nonlinear models' test, with its limit of 0.5, would thus withhold right fits, and cost 4% of the budget. So these parameters are tested with the same products, raised by what undetected
layers could hold. Those were at least 1.0 in all 51.

**Limit.** The test needs no query and changes no search, but it has power only where the budget excludes hidden residents.

**Test.** `test_mixed_logit_is_usable_only_if_its_likelihood_falls_as_the_hessian_claims` triples the nodes' second differences.
