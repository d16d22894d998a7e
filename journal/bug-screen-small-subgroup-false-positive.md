# `screen` found false effects for a small, unusual subgroup at a small epsilon

Found by an independent model tester, who was trying to break a fix.

**How it showed.** At epsilon 0.5, a null term that 10% of the residents have got p < 0.01 in 28 of 180 jobs, and in
22 of 60 in the test.

**Cause.** If noise hid even the norms of the fit's scores on the term's trips, the distance from their maximum was
taken for 0.

**Fix.** Such a term is withheld as too noisy, and the noise of a measured distance always counts. The second change
alone left 21 of 60.

**Cost and limits.** In that test only 4 of 60 jobs give a value, where all 60 did. Such a term needs a larger
epsilon.

**Test.** `test_null_term_of_a_small_unusual_subgroup_is_rarely_significant`, in which no job now has p < 0.01.
