# The clipped mean's cap made large fits repeat their Hessians

**Found** by timing `demo --preset city` against `4f6402e`. That took 50 to 82 s with 61 to 79 steps, and the new code passed a limit of 130 s in all three runs.
Every test had passed, because the [clipped mean](clipped-mean.md) was measured on surveys, whose Hessians take a few tiles.

**Cause.** A round measures the matrices again if the scores' tail is heavy. The new sign of that was a cap of over twice the bulk's knot. But the cap
is a high quantile, and diaries of unequal length alone exceed that. So all eight rounds measured 17 tiles, and could not merge.

| Population | Cap over the bulk's knot |
|---|---|
| `electricity` | 1.3 to 2.1 |
| `city`; `metro` | 2.3 to 2.5; 2.5 |
| `canada`, `london_logit`, `mtc_small`, `swissmetro` | 3.0 to 17, and nearly always above 4.8 |

**Fix.** The limit is 4 where a Hessian takes several queries. `metro` then converged in 35 steps. The limit was chosen from this table, with one seed for each row.
In three alternating runs, `city` then took 34.8, 33.0 and 48.8 s to fit, against 36.2, 44.3 and 40.6 s for `4f6402e`.

**What failed.** A limit of 4 for every model failed `test_fit_describes_the_diaries_after_a_late_import[3]`, with an error of 3.9 standard errors. A fifth of that test's diaries grow fivefold three steps
before the end. The likely cause is that the allowance for an outdated Hessian assumes that curvature was lost, not gained, and that the repeated Hessians had hidden this. Small models keep the limit of 2, since a
Hessian costs them one query. That does not remove the fault from fits that merge their rounds, which [a later change](late-changes.md) did. Every model now has the limit of 4.

**Test.** None yet: the number of steps of a 40-parameter fit is checked only by the benchmarks.
