# A fit in an outage has two intervals

**Problem.** A fit claimed to describe all eligible residents. In an outage it widened its interval for a region of up to two
standard deviations from everyone else. A region with ten times the travel times lay outside it, and no wider factor could be
right, since nothing that the present nodes release bounds the absent ones. The claim was the fault.

| Option | Outcome |
|---|---|
| Always wait for every node | Right, but 3% of 2,000 nodes are always away. It stays available as `--outage-limit 0` |
| Keep one wide interval, and rename it | It would cover those who answered, but be several times wider than they need, and the assumption would stay hidden in it |
| **An interval for those who answered, and a second for everyone** | Chosen, as for the analyses |

**What moves to the second interval.** Only the share that was in an outage during *every* measurement. My first plan moved the whole outage term. That is
wrong twice: a node that left in mid-fit is in the early measurements and not in the late ones, and departures use the same term.
Both are errors of the estimate for those who answered. The variance between nodes in ordinary absence stays in the first interval too, so with ordinary absence it still
covers the generating values, and no second interval appears.

At first the outage's nodes also counted in that variance. An independent model tester found the first interval 3.9 times as wide as without the outage, with 7.5% missing.
They now count only in the second.

**Analyses of such a fit** get the sum of both covariances. With the first alone, a forecast for everyone would have silently lost the allowance that it had before.

**A nonlinear fit** keeps the wider interval as its only one. Its limits come from a profile, and are no sum of variances.

**Cost.** A program that read `standard_error` as covering everyone must now read `all_residents`. The changelog says so.

**Tests.** `test_fit_covers_those_who_answered_however_far_a_missing_region_is` replaces the expected failure. Every earlier test of an outage
requires the same coverage of the second interval. `test_fit_in_an_outage_has_a_second_interval_for_everyone` runs real processes.
