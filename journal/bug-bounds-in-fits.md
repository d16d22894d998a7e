# Bounds that spoiled a fit

**A bound near a product.** The journal had recorded that a fit restarts in the reported parameters if it would cross such a bound. With a bound about one standard
error from a willingness to pay or a power's coefficient, 8 of 15 fits then failed on the curved ridge, and one reported a constant 5.4 standard errors off.
The estimation now stays in the search parameters and projects each point onto the bound (`reported_bounds.py`): 18 of 18 converge, within 2 standard errors.
Test: `test_bound_near_a_willingness_to_pay_costs_neither_convergence_nor_coverage`.

**A bound far from the optimum.** An independent model tester suspected a false `not identified` at an active lower bound. It repeated in 6 of 6 fits of a nest
parameter, `sd` and `mu`. The likelihood is convex along the parameter there, and the convergence test took the negative eigenvalue for noise.
If the gradient significantly holds a parameter at its bound, its curvature given the others is now reversed, which leaves the others' Hessian as it is. All 6 converge.
Test: `test_bound_where_the_likelihood_is_convex_is_not_taken_for_a_lack_of_identification`.

**Cost.** None. With `w <= 0` in `b * (cost + w * time)`, the likelihood may be higher toward an infinite w with a positive b. A fit still reports the local maximum at the bound.
