# `pooled` failed on a normal coefficient of an attribute of 99,999

The journal had recorded it, from a study of random models.

**Symptom.** The fit did not converge, or its standard errors changed severalfold with the draws.

**Cause.** Such a trip puts a step into the resident's posterior where the coefficient is 0. The derivatives let the draws move
across it. Its whole contribution then comes from the rare draw that lands on it, so the Hessian was mostly noise.

**Fix.** For a resident whose attribute times the standard deviation is well over 20, the draws move so that the coefficient stays constant,
and one remaining term is integrated by parts. The errors are now stable from 64 draws on.

The general evaluator, for nests, nonlinear terms and correlations, cannot read the attributes' sizes. It takes the gradient five standard
deviations to either side of the mode, which is the edge's normal vector times its steepness, and holds the draws along that vector.
A nested logit that had not converged in 60 passes now takes 14. With the nest's parameter fixed at 1, its estimates are within 0.1
standard errors of the standard evaluator's, and its errors within 10%.

**Cost.** None measured.

**Test.** `test_normal_coefficient_on_a_code_for_no_path_converges`, and `tests/model/test_pooled_codes.py`.
