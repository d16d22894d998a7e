# A weighted nested logit was refuted as a ridge

An independent model tester oversampled the only region with rail. The fit ended at the right point, `not converged`, at any epsilon. The previous release converged.

**Cause.** The information test compared outer products, which have the square of a resident's weight, with the Hessian, which has the weight once.
Along a direction that residents of relative weight w inform, their ratio is w.

**Fix.** The test's query, and those that measure a ridge, ask for products with one factor of the weight (`has_linear_weights`). A node of an earlier release ignores that field.

**Cost.** A weighted mixed logit now makes that query too, for up to 4% of its budget.

**Test.** `test_nest_that_only_residents_of_low_weight_inform_converges`.

## Without weights

The same tester's nest on the Optima survey was refuted in 15 of 42 fits. A few long trips hold its information, and clipping hid over half of it. The exact ratio was also as low as 0.4.
A nest or correlation has a short range, so a low ratio now widens its interval, and only a ratio within noise of 0 withholds it. In one process 17 of 24 fits converged, against 4 of 12.
Of the other seven, two are partial, and five are still refuted, with theta at 0.25 to 0.62 against 0.69. The intervals of the converged fits are wide.
