# Analyses of a fit with an optional column skipped the count of 500

Found by an independent model tester. `predict`, `calibrate` and `screen` gave results for about 400 residents of a holdout sample,
and `compare` for the 200 who had both models' optional columns.

**Cause.** [The earlier fix](bug-invalid-values-select-residents.md) marked only the fit's own task. It also overlooked no-service
codes, which drop a trip if another mode's utility reads the column, and leave no choice if several modes have one.

**Fix.** Each fit of an analysis is marked at submission by the same rule, which now includes columns with such codes.

**Cost.** One query and 0.5% of the budget in those jobs, or 10% more if the count is near 500.

**Open.** A dictionary does not show that stored values violate a narrowed range, and nodes must not tell. Only a count in every
job would catch it, and its margin would fail ordinary jobs on 500 to 700 residents. For the same reason, availabilities in a
separate column for each mode take no count.

**Tests.** `test_analyses_of_a_fit_that_omits_trips_need_the_minimum_count`.
`test_narrowed_range_that_selects_residents_needs_the_minimum_count` shows what remains.
