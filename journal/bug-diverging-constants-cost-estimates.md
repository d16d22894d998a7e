# Constants without an optimum cost the other estimates

Found by running the test of an unchosen base alternative with 20 other seeds: 2 of 20 fits at epsilon 5 gave no standard error at all.

**Cause.** The constants diverge together, with so little curvature that the trust region took them for collinear. Noise moved them by 190 utility units in one fit, and back by 11 in the other,
to where the basis could measure nothing.

**Fix.** Where the curvature along a step has fallen by a factor of e, `inference.py` limits every parameter to about a unit. Parameters that the separation test names move no further.
With the limit, all of 124 fits named the constants and estimated the slope. In one, its standard error was 0.054, above the test's limit of 0.05.

One of 42 further fits still had none. Its basis grew to 2,300 utility units along the constants, so its probes left the plateau and spoiled the Hessian. An axis of over 100 units now stops the basis
once the curvature along the drift has fallen by a factor of e². Collinear models keep their curvature. All of 210 fits then estimated the slope, two with a standard error above 0.05.

**Tests.** `test_diverging_constants_do_not_cost_the_other_estimates` and `test_slope_is_estimated_beside_constants_that_have_diverged_far`.
