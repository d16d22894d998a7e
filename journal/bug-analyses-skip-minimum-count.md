# Analyses of a fit with an optional column skipped the count of 500

Found by an independent model tester. `predict`, `calibrate` and `screen` gave results for about 400 residents of a holdout sample,
and `compare` for the 200 who had both models' optional columns.

**Cause.** [The earlier fix](bug-invalid-values-select-residents.md) marked only the fit's own task. It also overlooked no-service
codes, which drop a trip if another mode's utility reads the column, and leave no choice if several modes have one.

**Fix.** Each fit of an analysis is marked at submission by the same rule, which now includes columns with such codes.

**Cost.** One query and 0.5% of the budget in those jobs, or 10% more if the count is near 500.

**Narrowed ranges.** A stored value that a later dictionary forbids reads as missing, and nodes must not tell. So the ledger keeps the columns that any
version added or narrowed, and a model that reads one is marked too.

**Empty diaries.** The ledger does not show an import that ignored the dictionary, or preceded the first one. Nor does it show how many residents have a choice
if each mode's availability has its own column, as in every preset. A tester also showed a fit to 100 diaries among 3,000 enrolled residents, and the ledger must not show who has no trips.
Only a count catches those three.

So the operator adds the count to every analysis of a fit whose cohort is large enough that 90% of it passes the first attempt by three deviations of the noise.
That costs one step and 0.5% of the budget, and fails no job whose residents all have trips. `tests/cluster/test_empty_diaries.py` shows it.

**Open** for fits, and in smaller cohorts: under about 1,400 residents at epsilon 1, and 4,500 at epsilon 0.2.

**Failed attempt for fits.** The same rule stopped the fit of 100 diaries, but broke two promises of every default fit, as the fault tests showed: the count has
one candidate instead of 64, and it waits for a stalled node, so that the search never starts. The first query's own `is_active` word has at most 0.06% of the budget, and a noise of over 400 residents at epsilon 1.

**Failed attempt.** With a count in every job, ordinary fits failed after a charge. At epsilon 1, those that converged fell from 9 of 10 to 0 on 520 residents, from 7 to 0 on 560, from 10 to 5 on 600,
and from 10 to 9 on 700. At epsilon 4 they fell from 10 to 2 on 520. No private count can tell 499 from 520 at such budgets, so this trades lost budget for a leak that the noise already limits.

**Tests.** `test_analyses_of_a_fit_that_omits_trips_need_the_minimum_count` and `test_narrowed_range_that_selects_residents_needs_the_minimum_count`.
The latter's last case, `test_availabilities_in_separate_columns_need_the_minimum_count` and `test_empty_diaries_need_the_minimum_count` show what remains.
