# A move hid changed diaries from a paused fit

Found by an independent model tester.

**How it showed.** While a fit was paused, a node took over another's residents, with one more week of their trips. The fit converged
24 standard errors from the optimum of those diaries, without a warning.

**Cause.** A job [counted changes](bug-population-changes.md) by each resident's present node, whose import had only added residents.

**Fix.** The ledger records when residents moved, and a job counts those who moved since its previous query as changed.

**Cost.** A move with unchanged diaries widens a paused job's intervals too.

**Test.** `test_move_of_format_4_counts_its_residents_once`.
