# One method for nonlinear terms

## Problem

A private fit recognized some formulas and searched in a transform for each. Other terms got a measured ridge. That took 12 modules
of 2,300 lines and three stacked coordinate maps, and terms with two inner parameters often spent their budget for nothing.
`b * (time + k) ** p` on 10,000 diaries at epsilon 2 converged in 6 of 60 fits, and 54 gave no standard error. A test of that model
passed because it compared nothing. On one processor the same test ended 5.1 standard errors from the maximum; none of these 60 did.

## Decision

The planner evaluates the utilities on synthetic reference trips, and searches in the tangent plane of their contrasts
([the method](../docs/nonlinear-models.md)). Variable projection on those trips converts a point to the model's parameters. It looks at no
formula's shape, apart from the units of its arguments, and nodes release only log-likelihoods. The package has 18 modules of 2,900 lines,
so the code is no shorter than before.

Variable projection on the diaries themselves would need a private linear fit for every shape. Histograms of the attributes would give
better reference trips, but a fit may release only function values.

## Measurements

The first three rows have 4,000 diaries copied 5 times, at epsilon 1, 2 or 4. They use the seeds on which the method was tuned.

| Models | Before | After |
|---|---|---|
| Two inner parameters | 108 of 120 converged; width 1.35; 51 steps | 120 of 120; width 1.3; 26 to 31 steps |
| One inner parameter or a nest | 95 of 96; width 1.31; 30 steps | 95 of 96; width 1.26; 29 steps |
| A curve beside a line of the same attribute | 4 of 30 | 59 of 60; coverage 99%; largest error 2.4 |
| The shifted power above, fresh seeds | 6 of 60 | 59 of 60; largest error 2.0 |
| Planner's CPU time for a fit | 0.2 to 0.5 s | 1 to 5 s |

### London's survey

Each model changes a logit of 15 parameters. The dictionary gives each column's range.

| Change | Copies, epsilon | Before, of 10 | After, on fresh seeds |
|---|---|---|---|
| None | 1, 1.5 | 9 | 8 of 10 |
| Transit and drive in a nest | 1, 1.5 | 0 | [6 of 58](undetermined-nests.md) |
| The same nest | 3, 1.5 | 8 | 10 of 10 |
| `boxcox(time_walk, p)` | 3, 1 | 0 | 10 of 10 |
| One Box-Cox power for walking, cycling and driving | 4, 2 | 7 | 10 of 10 |
| `b_cost * cost ** p` | 5, 2 | 5 | 6 of 10 |
| `b_cost * cost * km ** p` | 5, 2 | 10 | 4 of 10 |
| Times in willingness-to-pay space | 5, 2 | 10 | 10 of 10 |
| `time_walk ** (p + q * female)` | 5, 2 | 0 | 10 of 10 |
| `b / (1 + exp(k * (time_walk - m)))`, whose maximum is at infinity | 5, 2 | 0 | 1 of 10 |
| All utilities times `1 - female + s * female` | 5, 2 | 10 | 10 of 10 |

The elasticity is a loss. Its maximum has p = -1.8, so trips of a few hundred metres determine it. The reference trips have no such
distances, and treat cost as independent of distance. The failed fits end near the maximum, but their Hessian is not resolved.
These variants kept the default shape after a scan, on 12 further seeds:

| Variant | Converged | Largest error |
|---|---|---|
| The earlier transform | 12 | 1.4 |
| Charts | 4 | 4.9 |
| The model's tangent at its maximum, as a linear model | 12 | 1.9 |
| One chart for the whole estimation | 5 | 2.2 |
| Half the turn in a move | 3 | 1.9 |
| 0 or 3 steps to weight the rows | 6, 9 | 2.4, 2.7 |
| No row with over 2 or 4 times the mean leverage | 4, 2 | 3.1, 1.9 |
| A limit of 1.5 times, with weights down to 1e-7 of the mean | 9 | 4.9 |

So the chart is at fault, not the estimation. Reference trips with correlated columns are the next thing to try.

## Options

| Option | Result | Kept |
|---|---|---|
| No limit on the turn of the tangent plane in one move | 116 of 120, with numerical errors | A limit of 0.9 radians |
| A query for each term's sign at the null model | Confounded by other attributes on London | No |
| Holding shapes only while the search is far away, or a cost for turning | Collinear decay: 10 to 12 of 15 | A separate linear search: 14 to 15 |
| Testing near rivals at the end of the search | 4 of 10 Weibull fits ended on the Fréchet branch, 55 errors away | The conventional signs, and a test after the estimation |
| No reference trips with a base of 0 | London's power of cost was 5.9 to 9.6 errors off | A measured fraction of zeros |
| The ladder's units for the estimation's moves | Collinear curves: largest error 11 | The radius of curvature: 2.3. Half of it converged in 44 of 48, against 46 |
| 40 steps to weight the rows | Largest error 4.0 | 12 steps: 2.9 |
| Keeping rows near a pole | A pole at 84 was estimated as 131 with an error of 2 | They are dropped |
| Centring every term on the linear ones | Heavy-tailed attributes: 2 of 4 | Only nearly collinear terms: 4 of 4 |
| Keeping a weak term's default shape after a scan | London's power of cost: 12 of 15; its elasticity: 7 of 15. But a converged synthetic fit was 119 errors off | The scan's best shape |
| A new linear search at the scan's best shape | Two converged fits were 13 and 28 errors off | No |
| Any move toward a domain's edge | A shifted power left real trips undefined, which spoiled the Hessian | A move makes at most 5% more rows singular |

Typical values were within a factor of e in 98% of 168 columns without a dictionary. With 11 groups of columns, one was 1,000 times
too small, and a converged scale parameter stayed at its start. Each query is now repeated for every 6 groups.

Without the range of its column, a pole just beyond the diaries once converged at 106 with an error of 4.6, for a true 84. The curvature
had fallen 40-fold along the estimation's path. Such a path now leaves its term undetermined.
