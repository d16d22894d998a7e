# A weighted nested logit was refuted as a ridge

An independent model tester oversampled the only region with rail. The fit ended at the right point, `not converged`, at any epsilon. The previous release converged.

**Cause.** The information test compared outer products, which have the square of a resident's weight, with the Hessian, which has the weight once.
Along a direction that residents of relative weight w inform, their ratio is w.

**Fix.** The test's query, and those that measure a ridge, ask for products with one factor of the weight (`has_linear_weights`). A node of an earlier release ignores that field.

**Cost.** A weighted mixed logit now makes that query too, for up to 4% of its budget.

**Test.** `test_nest_that_only_residents_of_low_weight_inform_converges`.
