# A late departure missed a regional coefficient

**Found by** an independent model tester.

**How it showed.** A node with 2% of the residents, and half of a dummy's, left after a fit's last round. The fit converged 4.8 to 7.8 standard errors from the
remaining cohort's optimum. A departure two steps earlier gave 6.3 in one process. `screen` missed a district's term with one of its five nodes absent, by 4 errors.

**Cause.** Three places took the residents who determine a value for more than they are.

1. The allowance for a late change used one fraction for all parameters, and none for `screen`'s earlier terms or a job's earlier tables.
2. A Hessian from before the departure is too large for that coefficient, so the following Newton steps fall short.
3. `screen` and `compare` estimated the fraction from the mean magnitude of the scores. Beside a constant, everyone's score is nonzero, and a district of 0.1 looks like 0.36.

**Fix.** Each parameter and term has its own fraction f, and a table's cell that of 500 residents. The Hessian is [measured again](bug-outdated-hessian.md).
The fraction of a score is also limited by its fourth moment, which the layers of its squares give. On a cluster at epsilon 2, noise hid those layers, and a
tester's term still missed 3 of 4 times. So `screen` also uses the layers of the term's information.

**Cost.** None without a departure or an absent node. With one, a small group's coefficient is up to 1 / sqrt(f) times wider than before.

**Tests.** `test_regional_coefficient_describes_those_who_remain`, `test_screened_regional_term_describes_those_who_remain` and `test_screened_term_covers_a_district_with_a_tenth_of_the_residents`.
