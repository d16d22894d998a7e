# The derivative-free search

Release 0.2.0 was a Newton method on analytic derivatives. On London's lognormal model (25,000 residents, epsilon 2.5), its
`b_cost.mu` covered in 1 of 15 converged fits. Tuning used seeds 0 to 39, 20 to 40 a row, so a coverage below is good to about 10 points.
A scratch driver around the accuracy harness made all runs, with the sampling that the benchmarks now have.

| Change | Result |
|---|---|
| Tiles of second differences, ladders, tested moves, BFGS between Hessians | Error ratios 2.31 and 1.55, against 2.33 and 1.56 (values from a Taylor stand-in) |
| Coordinates that are straight in a standard deviation, alone | Not enough: `b_cost.mu` ended at -1.7 to -2.2, against -2.9 |
| Matrix weights and a local Hessian along parameters that moved | `b_cost.mu` covers 75% |
| Without the local Hessian | `canada`'s bus constant 70% to 31%; `optima_rich`'s distance 37% to 24% |
| No shrinkage of the Hessian toward its basis | Both cover. Applied to the search and the outer products too, `small` rose to 1.59, so only inference has it (1.24) |
| 8 estimation rounds, not 5 | Error ratio 2.72 to 2.61; that distance 37% to 52% |
| A fixed basis in the last 3 rounds | The separated-constants test passes for 44 of 48 seeds, against 37 |
| A heavy-tail prior in the search | `small` 1.59 against 1.29. Dropped |
| A floor on every score's scale | Width 3.77 to 4.70. Dropped |
| Less allowance for the hidden tail and for lost curvature | Width 3.33, but that distance covers 22%. Dropped |
| Ladders toward positive values | A time of 99,999 set the unit, so they go toward negative ones. They do not use the dictionary's ranges |
| Probes that cross a variance of zero | Eigenvalues from -9 to 28, so probes are shortened there |

**The cap.** Those coverages are of the estimate with 100 residents capped. That caps all 74 bus riders of `canada` and moves their constant from
-4.42 to -5.05, while a fit detects and follows them: it still covered only 74% (61% in the release). The count became 60 after seeing that,
and before the fresh seeds. Two conditions of the convergence test were added, and several constants changed, after seeded tests failed.

Cells are converged / error ratio or distance / width / coverage / worst coefficient. The two columns have different seeds.

| Case | 0.2.0 | Now |
|---|---|---|
| `canada:20000` | 38 of 40 / 1.8 / 2.7 / 100% / 97% | 71 of 100 / 1.9 / 3.0 / 99% / 99% |
| `canada_rich:20000` | 39 of 40 / 2.5 / 4.2 / 99% / 95% | 99 of 100 / 2.8 / 4.4 / 99% / 95% |
| `electricity:20000` | 40 of 40 / 1.1 / 1.3 / 97% / 95% | 100 of 100 / 1.2 / 1.3 / 97% / 95% |
| `london_logit:20000` | 40 of 40 / 2.0 / 3.5 / 99% / 95% | 100 of 100 / 2.0 / 3.4 / 100% / 99% |
| `london_logit:200000` | 40 of 40 / 1.2 / 1.8 / 99% / 95% | 40 of 40 / 1.4 / 1.8 / 98% / 93% |
| `london_lognormal:20000` | 14 of 20 / 3.1 / 4.2 / 94% / 21% | 24 of 40 / 3.8 / 5.1 / 98% / 88% |
| `london_lognormal:200000` | 6 of 20 / 1.8 / 2.1 / 96% / 67% | 30 of 30 / 1.4 / 2.4 / 100% / 97% |
| `london_lognormal:25000:2.5` | 15 of 20 / 2.2 / 2.1 / 91% / 7% | 40 of 40 / 1.5 / 2.3 / 99% / 88% |
| `london_normal:20000` | 19 of 20 / 2.7 / 3.9 / 99% / 95% | 20 of 30 / 3.3 / 5.0 / 100% / 95% |
| `london_normal:200000` | 20 of 20 / 1.4 / 2.0 / 98% / 85% | 30 of 30 / 1.4 / 2.0 / 99% / 93% |
| `mtc:20000` | 0 of 40 | 0 of 100 |
| `mtc_small:20000` | 40 of 40 / 2.4 / 3.5 / 98% / 93% | 98 of 100 / 2.6 / 3.8 / 99% / 96% |
| `optima:20000` | 1 of 40 / 2.6 / 4.8 / 100% / 100% | 0 of 100 |
| `optima_rich:20000` | 39 of 40 / 3.2 / 5.1 / 97% / 67% | 88 of 100 / 3.4 / 5.0 / 99% / 94% |
| `small` | 40 of 40 / 1.3 / 1.8 / 97% / 95% | 100 of 100 / 1.2 / 1.8 / 97% / 93% |
| `swissmetro:20000` | 40 of 40 / 2.7 / 2.9 / 99% / 95% | 100 of 100 / 2.5 / 2.9 / 98% / 95% |
| `swissmetro_lognormal:20000` | 20 of 20 / 3.3 / 3.6 / 98% / 90% | 100 of 100 / 2.9 / 3.7 / 99% / 95% |
| `swissmetro_normal:20000` | 20 of 20 / 2.3 / 3.9 / 100% / 100% | 100 of 100 / 2.4 / 4.0 / 100% / 99% |
| `swissmetro_piecewise:20000` | 40 of 40 / 3.3 / 4.5 / 100% / 100% | 100 of 100 / 3.5 / 4.0 / 98% / 94% |
| `swissmetro_quadratic:20000` | 40 of 40 / 2.4 / 3.8 / 100% / 100% | 100 of 100 / 2.4 / 3.8 / 100% / 100% |
| `swissmetro_rich:20000` | 40 of 40 / 3.0 / 3.6 / 99% / 93% | 100 of 100 / 2.8 / 3.8 / 100% / 99% |
| `swissmetro_uncentred:20000` | 40 of 40 / 2.3 / 3.3 / 100% / 97% | 100 of 100 / 2.5 / 3.2 / 100% / 99% |
| `town` | 20 of 20 / 0.8 / 1.4 / 97% / 85% | 30 of 30 / 0.9 / 1.5 / 96% / 90% |

Open: `canada` and `london_normal` (`b_charge`) converge less often with 20,000 residents. `small` and `town` are not back to 1.06 and 0.75.
Estimation Hessians wait for every node, and steering by outer products was not tried.
