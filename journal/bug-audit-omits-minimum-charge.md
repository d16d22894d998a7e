# The audit's list of queries understated a job's cost

Found by an independent model tester.

**Symptom.** The lines of a cancelled fit added up to epsilon 0.31, and the resident had paid 2.

**Cause.** A job costs each member at least the minimum charge, which no field showed.

**Fix.** Each line has `minimum_charge_rho_units`.

**Test.** `test_queries_add_up_to_the_charge_with_its_minimum`.
