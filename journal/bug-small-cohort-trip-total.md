# A small cohort's count of trips was far too low, with a narrow interval

Found by an independent model tester. With 2,100 residents at epsilon 1, 14 of 1,994 counts were
over 5 standard errors off, and the worst 11.

**Cause.** A negative measurement of the excess fell back to the interval for no excess, without its
noise. The only segment's share of the trips was also estimated, though it is 1.

**Fix.** A negative excess counts as 0 and keeps its noise, and that share is exact.

**Cost.** The median interval is 1.35 times wider there, and unchanged at 20,000 residents. Of 2,000
counts, 95.7% were covered, and the worst error was 3.3 standard errors.

## It returned with the winsorized totals

That estimator was later replaced, and a cluster then covered 466 of 500 plain totals, the worst 4.3 standard errors too low.

**Cause.** The intervals covered the winsorized total exactly (standard deviation of the z-scores 1.00), so the fault was the cap. It
came from two quantiles of a release whose noise is a tenth of the cohort, and ranged from 1.3 to 60 times the mean diary. A low cap
lowers the total and narrows its interval together.

**Fix.** A total's cap is at least 4 times the mean contribution, as far as noise hides those quantiles. A large cohort is
unaffected, so equal diaries there keep their exact total. An unconditional floor would have lost that.

| 2,100 lognormal diaries, epsilon 1, 2,000 fresh seeds | Plain total covered | Worst error too low | Lowest cap | Median standard error |
|---|---|---|---|---|
| Before | 91.6% | 4.8 | 6.6 | 0.573 |
| After | 94.1% | 3.4 | 11.1 | 0.578 |

The winsorized total of those seeds has errors of up to 3.8 from noise alone. The test's limits had been 87% and 4.5, which hid this.

**Test.** `test_plain_total_of_a_small_cohort_is_covered`.
