# Accuracy after the correctness fixes

**Problem.** The fixes since 840798c changed the search and widened the intervals, and each was tuned on its own cases. The published tables
predated most of them. So the benchmarks ran again on seeds that were fixed beforehand, from 410000, and 840798c ran on the same seeds.

**Coverage**, at 91ed3a8. [The tables](../docs/estimation.md#accuracy) have every case. The surveys' 362 coefficients and values of time covered 99.6%,
and the synthetic populations' 178 covered 99.0%. Holm's test rejected none. At 751e7e5, 597 of these fits were repeated and gave the same estimates and errors.

| With the same seeds | 840798c | 91ed3a8 |
|---|---|---|
| Surveys at 20,000 residents: converged, of 680 | 575 | 572 |
| Their median error ratio | 2.8 | 2.8 |
| Their median width | 3.9 | 4.7 |
| `rare_attribute`: converged, of 40 | 37 | 37 |
| Random mixed logits: converged, of 120 | 113 | 113 |

So the fixes cost a fifth in width, and no convergence. The intervals are now conservative, most of all with 200,000 residents, where the median width is 3.5 and the error ratio 1.45.

**False alarms.** Three cells looked worse than before, and were repeated on seeds from 430000, at fb8b7c5.

| Case | First 40 seeds | Further seeds | 840798c on those |
|---|---|---|---|
| `canada`: converged | 36, against 39 | 284 of 300 | 285 |
| `optima` at 200,000: converged | 36, against a published 39 | 88 of 100 | 88 |
| `electricity` at 200,000: the worst coefficient covered | 34 | 284 of 300 | 283 |

At 20,000 residents, `optima` spends its whole budget and never converged, against twice at 840798c. In 39 of the 40 fits, some parameters have standard errors.

**Model families**, at fb8b7c5: `python -m benchmarks.accuracy.families --first-seed 410000`. There was no time for `nested_mixed` and
`lognormal_willingness_to_pay`; [model-families](model-families.md#private-fits) has their earlier figures.

| Case | Converged, of 40 | Mean coverage | Fits that cover the worst coefficient | Largest error, in standard errors |
|---|---|---|---|---|
| `box_cox` | 40 | 98% | 39 | 2.5 |
| `willingness_to_pay` | 40 | 99% | 39 | 2.1 |
| `nested` | 40 | 98% | 38 | 2.3 |
| `bounded_willingness_to_pay` | 40 | 96% | 37 | 2.8 |
| `correlated` | 40 | 98% | 38 | 2.4 |
| `london_box_cox` | 40 | 100% | 40 | 1.4 |
| `london_willingness_to_pay` | 40 | 100% | 40 | 1.5 |
| `london_nested` | 40 | 100% | 40 | 1.7 |
| `london_elasticity` | 40 | 100% | 40 | 1.5 |
| `london_nested_mixed` | 40 | 100% | 39 | 2.4 |
| `london_correlated` | 39 | 100% | 39 | 1.7 |

**A written-out lognormal coefficient** was listed as a known issue for its speed. `-exp(mu + sigma * z)` converged in all 9 fits in one process, with sigmas of 0.7 to 1.5
and 3 to 40 trips a resident, and `pooled` gave the estimates of `negative_lognormal` to three decimals. It took about 15 to 40 times the CPU time.
On a local cluster with 10,000 residents it took 54 s against 13 s, start included, and every resident took part. That is a cost, and no bug.
