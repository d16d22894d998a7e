# One screened term's missing values changed the other terms

Found by an independent model tester. Beside a parking fee that only work trips have, `b_rain` was
-0.13 for a refit of -0.29.

**Cause.** All candidates were appended to one model, so they shared its usable trips.

**Fix.** A first query counts, for each term, the residents who lose a trip. A term with a
measurable count is tested in queries of its own, on its own trips, with a warning. The others are
tested together, and lose at most what that count's noise hides.

**Cost.** 4% of the budget, and up to five more queries for each such term.

**Test.** `test_each_term_is_tested_on_its_own_trips`.
