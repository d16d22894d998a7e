# Screening reported coefficients many times too large

Found by an independent model tester. A dummy that 750 of 50,000 residents have got 5 for a refit of
0.5. Against a Box-Cox fit an irrelevant term got 756 with p = 0. `income ** 2` in yen was 2,500
times too large and distorted the job's other terms. An irrelevant dummy whose mode was chosen on 61
of its trips got p = 1e-70.

**Cause.** All Hessian entries shared one fixed clip bound. A member of a group with the share p has
entries of 1 / p, and a nonlinear utility adds large terms with a mean of 0. The clipped mean was
too small, so each round lengthened the probes. The knots of an attribute's variance ended at 1e20.
The 61 large scores were too few for a release of norms to show.

**Fix.** Each term has its own blocks, in the radial code. Families without random coefficients that
the tuned kernel does not serve use Fisher's information (`trip_scores.py`). A score's bound is at
least twice the magnitude that the model expects, E|g|^3 / E g^2, which is spread over every
resident who could have made the rare choice. With weights it uses the maximum weight. A term gets
no value if its last layer is saturated, or if its information is below a quarter of what the
Hessian predicted.

The first version shrank a nearly collinear term on the Canada survey from 1.20 to 0.78: noise in
the Hessian left loadings that added to its information. The last query now measures and subtracts
them, which gives 1.16.

**Cost.** Four terms at epsilon 1, with lognormal diary lengths, had median standard errors 1.2 to
2.9 times the earlier ones at 20,000 residents (24 jobs), and 1.5 to 2.8 times at 5,000 (30 jobs).
All still got values, and the worst coverage of the refit was 92%. At epsilon 2 and 20,000
residents, a group of 600 got a value in 106 of 120 jobs, with 95% coverage and a worst error of 3.7
standard errors. A group of 300 gets no value at epsilon 1. In `benchmarks.accuracy.analysis_surveys
--seeds 40`, 341 of 360 terms got a value, and 95.0% were covered (94.4% on the worst survey).

**Test.** `tests/tasks/test_screening_extremes.py`.
