# A forecast left out a fifth of the trips with no warning

Found by an independent model tester. At epsilon 0.5, 20 of 30 jobs had no warning.

**Cause.** The omitted share was a cheap ratio, and one that was too noisy counted as 0.

**Fix.** A query of one bounded word counts the residents with an omitted trip. The job also warns
if it cannot exclude 5%.

**Cost.** One more query, with 0.2% to 8% of a scenario job's budget.

**Test.** `test_omitted_trips_always_give_a_warning`.
