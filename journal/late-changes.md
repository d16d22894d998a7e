# A reserve pays for new measurements after a late change

**Problem.** A fit describes the population of its last step, but had spent its budget by then. A tenth of the residents leaving before that step widened the intervals twentyfold, and a regional coefficient's a hundredfold.
Rounds from before and after a change were also pooled under an allowance that assumed a loss of curvature. Diaries that grew fivefold gained it, the step overshot, and the fit ended 4 standard errors off.
That had been hidden by making small models measure their Hessian in nearly every round.

## Options

| Option | Result |
|---|---|
| Report the population of the last measurement | Free and precise, but the result would describe residents whom the job no longer lists. Not built |
| Put more of the budget into the last query | Its scores would need another move, which is then the last query. Not built |
| Pool all rounds, with a larger allowance | Valid, but the old rounds keep some weight, and that weight times the allowance is what made the intervals wide |
| **Keep a reserve, and start the estimation again** | Chosen |

**The reserve** is what raises the mean variance by 4%, and at most a quarter of the budget. So it is large exactly where noise matters little. A fit whose Hessian is still 20% uncertain keeps none. If nothing changes it is not spent, and stays with the residents.

**A change that may alter a tenth of a parameter's curvature** discards the earlier measurements, if the rest of the budget can measure a Hessian to 20%. Up to five new rounds follow. That replaced two separate rules, one that
dropped old Hessians and one that scheduled a new one. Otherwise the rounds are pooled as before, and the allowance now counts up to the whole extrapolation as an error, in either direction.

**A parameter that the new rounds cannot determine** keeps its earlier estimate and widened interval. Without this, 10 of 25 fits lost the coefficient of a district in which 150 residents remained.

## Measurements

`python -m benchmarks.accuracy.late_changes`. Cells: fits converged / largest error from the final population's pooled fit, in reported standard errors / median of the widest interval over that without a change.
Before is on 5 seeds, with the limit of 4 on a heavy tail's cap for every model. After is on 10 other seeds.

| Case | Steps left | Before | After |
|---|---|---|---|
| `tenth` | 1 | 5 of 5 / 0.8 / 20.3 | 10 of 10 / 1.3 / 1.6 |
| `tenth` | 2 | 5 of 5 / 1.1 / 2.5 | 10 of 10 / 0.9 / 1.4 |
| `tenth` | 3 | 5 of 5 / 1.1 / 1.5 | 10 of 10 / 1.0 / 1.2 |
| `tenth_noisy` | 1 | 5 of 5 / 0.6 / 20.5 | 10 of 10 / 1.2 / 4.7 |
| `tenth_noisy` | 2 | 5 of 5 / 0.8 / 2.8 | 10 of 10 / 1.4 / 2.7 |
| `tenth_noisy` | 3 | 5 of 5 / 1.0 / 2.8 | 10 of 10 / 1.6 / 2.3 |
| `half_of_district` | 1 | 5 of 5 / 0.8 / 19.2 | 10 of 10 / 1.4 / 3.7 |
| `half_of_district` | 2 | 5 of 5 / 0.7 / 53.5 | 10 of 10 / 3.7 / 2.0 |
| `half_of_district` | 3 | 5 of 5 / 0.7 / 43.9 | 10 of 10 / 1.4 / 2.9 |
| `large_district` | 1 | 5 of 5 / 1.0 / 99.9 | 10 of 10 / 2.7 / 4.6 |
| `large_district` | 2 | 5 of 5 / 0.6 / 85.7 | 10 of 10 / 1.6 / 4.5 |
| `large_district` | 3 | 5 of 5 / 0.5 / 85.5 | 10 of 10 / 0.9 / 4.3 |
| `small_district` | 1 | 5 of 5 / 0.6 / 106.7 | 10 of 10 / 2.7 / 34.4 |
| `small_district` | 2 | 5 of 5 / 0.7 / 48.4 | 10 of 10 / 2.1 / 16.7 |
| `small_district` | 3 | 3 of 5 / 0.4 / 82.6 | 10 of 10 / 2.8 / 39.5 |
| `import` | 1 | 5 of 5 / 1.2 / 94.0 | 10 of 10 / 1.0 / 1.8 |
| `import` | 2 | 3 of 5 / 0.3 / 364.8 | 10 of 10 / 1.1 / 2.2 |
| `import` | 3 | 5 of 5 / 4.1 / 8.4 | 10 of 10 / 1.4 / 1.8 |

Part of each ratio is inherent: 600 residents remain of the large district, and 150 of the small one. The largest error of the 300 fits after the change was 3.7, and the widest interval, of a small district that kept its earlier one, grew 570 times.

## Three restored tests

- **Late nodes.** A Hessian reused from the search lacks the slowest tenth. For a parameter that they do not inform it is a ninth too large, and the interval was 0.97 of the non-private one. Everyone's scores then vary
  less than that Hessian implies, and the interval now widens by that ratio: 0.99 to 1.03 on five seeds. The other intervals grow by 0.3%.
- **110 outliers among 6,000 residents.** 7 of 12 fits had no error for their coefficient, because a cap at their norm leaves only noise. Two more detected them, set the cap below them all the same, and missed by 5 and 12 errors.
  Such a group is now left out of the mean, and counts as a bias of every parameter: 23 of 24 fits cover with finite intervals, and one has none.
- **Replicates.** The floor of 2 on the widening holds again without a change.
