# `pooled` crashed or stayed at its start on valid nonlinear models

Found by an independent model tester.

**Symptom.** `b * (time + w * cost) ** power` ended in a `LinAlgError`. `b * time ** power` and `b * exp(-k * time)`
stayed at an exponent of 0. A willingness-to-pay model whose multiplier started with the wrong sign ran off along a
ridge. The other parameters kept standard errors, and were up to 90 of them off.

**Cause.** There was one start, made of constants. At it some parameters had no information, and their units came from
rounding error. Nothing compared the result with the likelihood away from it.

**Fix.** `pooled/starts.py` separates the coefficients in which the utilities are linear from the rest, and draws up to
24 starts for the rest at the scale of the diaries. Each is climbed on 20,000 trips by scoring with the analytic
gradient, linear coefficients first, and Newton's method refines the best two. Without random coefficients,
`pooled/profiles.py` then profiles each nonlinear and nest parameter: it goes on from any higher point, widens an error
that is over 1.25 times too small, and withholds one that is 4 times too small. A search that does not converge gives no
errors. Models with random coefficients got [their profiles later](bug-pooled-mixed-ridge.md).
Failed attempt: keeping an exponent's start of 0 as one candidate. Its multiplier followed rounding error to
1e15, where cancellation made the likelihood look highest. Cost: a few seconds for each nonlinear model.

**Test.** `tests/model/test_pooled_nonlinear.py::test_default_starts_reach_the_independent_maximum`, and the two after
it.

**Measured.** In 300 fits of the test's 14 models, with new seeds, perturbed values and 2,000 to 30,000 trips, 285 converged.
The other 15 withheld the multiplier of a power. No estimate with an error was over 0.01 of it from the independent maximum, or
over 3.7 from the generating value.
