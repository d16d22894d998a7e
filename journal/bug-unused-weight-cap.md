# A high weight cap made values noisy although no weight was near it

Found when [intervals began to allow for the maximum weight](analysis-jobs.md#weights-that-the-norms-cannot-show).

**Cause.** The value was read at the clip bound that the interval needs, a quarter of the largest possible residual.

**Fix.** The value is read at the bound that the norms show, unless the two readings differ at p = 0.001. The interval
still contains the one at the higher bound. With lognormal weights and a cap of 100, at epsilon 1, a share's root mean
squared error fell from 5.4% to 1.6% of its value, and a mean's from 9.0% to 1.3%.

**Cost and limits.** Where a few heavily weighted residents do differ, the value omits them more often, and its error was up to 1.5 times
as large. Intervals are up to 1.2 times as wide. In nine populations of 50 seeds, coverage of shares, means and trips did not
fall; the lowest was 92%. A high cap still widens an interval, because noise can hide residents who have it.

**Test.** `test_unused_high_weight_cap_adds_little_error`.
