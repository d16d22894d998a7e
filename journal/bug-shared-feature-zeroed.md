# A column read as 0 where an unrelated alternative was unavailable

Found by an independent model tester.

**Symptom.** In a nested logit with a generic `b_time` and a driver's deviation on the same column, `fit` and `pooled` both
converged, 56 and 73 standard errors from an independent maximum. Every model on the general evaluator was exposed: nests,
nonlinear terms, correlations and trip weights.

**Cause.** `build_terms` makes two features of one expression if a generic and a specific term use it, and each is zeroed where
none of its own users is available. The general evaluator looked features up by expression alone, so the last one served both.

**Fix.** It looks them up by alternative and expression. There is no cost.

**Test.** `tests/model/test_model_meaning.py::test_shared_column_keeps_its_value_where_another_user_is_unavailable`.
