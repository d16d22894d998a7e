# The check for redundant parameters held every operator for minutes

Found by an independent model tester, who was trying to break a fix.

**How it showed.** One free plan of 8 KB blocked others' plans for over 200 s, with 900 MiB in each HTTP process.

**Cause.** The check bounded trips times the number of features, and not their size.

**Fix.** It counts every operation on each trip, and skips a model beyond its bound.

**Test.** `test_check_for_redundant_parameters_counts_the_size_of_each_feature` in `tests/http/test_task_sizes.py`.
