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

## Coefficients that did not cover

Three coefficients of that version missed: `b_wkempden_bike` of `mtc` with 200,000 residents (12 of 32), the standard deviation of `rare_mode`'s
constant (70% to 83%), and London's `b_cost.mu` (83% to 88%). Tuning used seeds 0 to 79, with 16 to 64 in a row below, so differences under 10 points
of coverage are noise. Each row adds to the kept ones above it.

**`mtc`.** Two mechanisms. Fourteen sampling errors above the optimum, a few residents of dense zones raise the whitened curvature to 38 or more. That
measurement was pooled as if it were near, and threw later steps 200 to 400 errors away. And three respondents (120 residents) hold 8 sampling errors
of the gradient in score layers 4 and 5, which an isotropic prior shrank to nothing although the Hessian showed their direction.

| Change | Error ratio / that coefficient's coverage | Kept |
|---|---|---|
| None | 3.5 / 65% | |
| Discount a measurement by its Hessian's measured disagreement | 3.4 / 55%; the excursions shrink | Yes |
| Tail innovations in proportion to the Hessian beyond its first layer (squared: 3.3 / 78%) | 2.9 / 84% | Yes |
| The local Hessian's weights follow the pool's, instead of counting a steep Hessian twice | 2.9 / 89% | Yes |
| A nonlinearity gauge from the far Hessian | 2.8 / 93%, and no gain beside the far term below | No |
| Shorten axes in full, lengthen them by half | 2.9 / 80% | No |
| Innovations in proportion to the previous layer's own components; a lower correlation | 3.1 / 65%; 2.9 / 73%, with 4 gross errors on `swissmetro_rich` | No |
| A more concentrated shape in farther layers | 2.7 / 83% | Yes |
| A far term, curvature over knot, times 0.5; times 1.5 | 2.8 / 81%; 2.4 / 91% | 1.5 |
| Half steps once noise explains them (only after a reversal: 2.5 / 86%) | 2.1 / 88%, 24 of 24 converge | Yes |

The far term first applied everywhere. Two seeded tests failed, and rightly: over 24 seeds it doubled a filtered logit's distance (0.58 to 1.12) and a
standard deviation's error. Scaling it by the decay lost `mtc` again (74%). It now applies to heavy tails and linear parameters only (0.59).
A larger cap would not have helped: capping 200 residents moves that coefficient by only 0.7 errors.

**`rare_mode`.** Without noise, the step from 0.83 toward the true 1.0 was 0.07 by the second layer and 0.27 by the fourth. The floor on a variance's
score scale was too low, and absent from the search, which fell to 0.15 and then crept back.

| Floor | Coverage of the worse of the constant's two parameters |
|---|---|
| 1.7, 2.5 or 3.4, from the first estimation round | 73% each: the bias shrinks, but three seeds of 15 stay trapped |
| 2.5 or 3.4, in the search too | 94% or more; 88% |

I first took 2.8. It widened a lognormal's `sigma` by 14% and failed a seeded test, against 8% at 2.5, so it is 2.5.

**London.** The search took `sigma` from 0.5 to its lower bound of 0.19 within two moves, left it there for a fifth of the budget, and the estimation
then crept up the ridge toward 2.5.

| Change | Coverage of `b_cost.mu` | `small` (1.2 before) |
|---|---|---|
| Whole steps along logarithmic coordinates; 1.5 times; 2 times | 86%; 81%; over 94%, but 18 of 21 converge | 1.20; 1.33; 1.50 |
| No fall of a variance before the basis is whitened; starting at 1.0; at 1.5 | 67%; 90%; over 95% | 1.33; 1.88; 3.05 |
| A start at one diary's own error (0.94); with that floor | 77%; 86% | 1.31; 1.38 |
| A start and floor from 2 / trips of that variance (0.62) | 71% | 1.25 |
| A start of 0.5 × 10 / trips, between 0.5 and 1.5, with the excess as the floor (kept) | 96% | Unaffected by construction |

**Convergence.** `canada_rich`'s `b_ivt_air` flipped by 25 errors in every round, because clipping halves its Hessian. Half steps took six cases from 91% to 98%
converged. `canada`'s 74 bus riders failed the separation test for lack of budget, so the test runs one round earlier: 81% to 92% converge, and the
error ratio rises from 1.78 to 1.95. A Hessian that follows a long move is now measured at the last accepted point, after two `mtc` searches of 32 went on from
rejected moves. Skipping the Hessian after a rejection instead wasted whole rounds on `metro`.

These changed nothing beyond noise on 11 specifications (error ratio 2.34; `small` 1.18): rising round budgets (2.53; 1.26), a Hessian share of 0.2 (2.45; 1.27), six rounds
(2.41; 1.24), a first knot of 0.7 (2.46), a layer correlation of 0.8 (2.38), half the third derivative (2.35) and a curvature slope of 1.3 (2.36).
`small` is not back to 1.06: the search and the matrices leave the scores about half of its budget.

## Fewer iterations

Counts are for 5,000 of `metro`'s diaries, resampled to 368,000 residents, with 1 to 4 seeds.

| Change | Iterations | That wait for every node |
|---|---|---|
| None | 107 to 139 | 21 to 22 |
| Steer by outer products, straight into the estimation, with 0, 1 or 2 moves between them | 105, 74, 59 | 95, 57, 39 |
| Steer until a move is short, then one Hessian round or more | 57 to 80 | 21 |
| The search's last Hessian serves the estimation | 57 to 80 | 4 |
| Steer until a precise matrix of products is whitened | 42 to 62 | 4 to 5 |

Products made `mtc` worse (3.25 against 2.43), as the design expects of rare choices, so they steer only where residents have more trips than the model has parameters.
The design has the estimation check every diagonal entry of a quorum's Hessian with second differences. The scores' outer products, which the first estimation query
releases anyway, do that for no further query: their diagonal was 0.92 to 1.06 times the Hessian's. A misspecified model fails the check, which costs only time.
The check is one-sided, so an interval can be up to a tenth too narrow if the late nodes know nothing of its parameter.

## Rare choices and short diaries

On seeds 50,000 to 50,099, the version above covered everywhere but in `rare_mode`: `asc_bike.mean` covered in 81 of 100, which the test rejects.
I had blamed scores in hidden layers. Releases without noise showed otherwise: the search cannot see the gradient along that ridge, and ended at a
standard deviation of 0.2 to 0.4. The estimation's coordinate was then the logarithm of the variance, in which a rare choice's ridge (mean = c - s² / 2) is
strongly curved. Pooled Hessians were up to twice too large along it, so steps and standard errors were too small.

The offset v had assumed equal shares. It now comes from the search's information on the coordinate. `rare_mode` has seeds 20 to 67, which include
the worst known ones. The last column is for the 136 of 300 [random models](../benchmarks/cases/random_models.py) with under 4.5 trips a resident.

| Offset over one diary's measured variance | `asc_bike.mean` covers; largest z-score | Short diaries converged |
|---|---|---|
| 0 | 81%; 6.7 | 115 |
| 0.15 | 90%; 3.7 | 116 |
| 0.3 | 94%; 4.4 | 115 |
| 0.5 (kept) | 94% or more; 2.5 | 114 |
| 1, on other subsets | 90% or more; 3.6, with half again the width | 62 of 80, against 69 at 0 |

Cases that nothing had been tuned to found three more faults.

| Case | Mechanism | Change and its effect |
|---|---|---|
| A binary logit with a constant of -5.5 ± 1.8: 3 of 72 fits converged 6 standard errors off | A move's variance was clipped to its floor, but the other parameters went to where they belong at a variance of zero | The move is solved again with that bound. The largest error is 2.4, and seed 17 says that it did not converge. Also shrinking an uncertain fall gained nothing |
| 40 of 300 random models did not converge, 38 of them with short diaries | The higher start and its floor, tuned on London, held normal coefficients at up to 50 times their standard deviation. The basis never whitened there, so the floor never lifted | They apply to lognormal coefficients only, and the floor lifts when the search is at rest. Together with the next row, 22 fail instead of 38. Without any higher start, London's `b_cost.mu` covers 12 of 16 |
| The same | The lowest measurable standard deviation lay above the true one | The estimation halves it. Alone it made intervals 7% narrower, with the same convergence |

**A fit that creeps.** `b_dist` of `optima_rich` covers about 90% with 20,000 residents (247 fits), because its likelihood flattens over 14 standard errors. None of these was kept.

| Option | That coverage | Cost |
|---|---|---|
| Whole steps along drifting parameters; 1.25 times; 1.5 times | 91%; 94%; 98% | At 1.25, a separated model was misnamed in 2 of 6 seeded tests |
| 1.5 times, in the first four rounds only; within 1.5 units only | 95%; 95% | That model is misnamed in 8 of 30 fits at epsilon 5; once it passed for converged |
| The fall in curvature from the least of the last three Hessians | 91% | Wider intervals elsewhere |

**Width, and `small`.** Intervals at 20,000 residents have a median width of 3.90, against 3.48 in 0.2.0. `small` and `town` have distances of 1.23 and 0.83, against 1.06 and 0.75
in 0.1.0. Replaying `small` with exact scores gave 0.56, and with exact Hessians 1.20, so its error is the scores' noise. They get 60% of its budget.
Further attempts had 48 to 60 seeds of `small` and 12 surveys. The last three replayed the surveys' recorded measurements.

| Option | Error | Width | Worst coverage |
|---|---|---|---|
| None | | | 94% |
| Half the budget for the search's scores | -3% | -2% | 89%, and 81% on other seeds |
| That, and less for a known Hessian | -2% | 0% | 81% |
| The search ends at a fifth of the budget, with cheaper moves | +1% | 0% | 94% |
| More correlated and concentrated layers | -2% | +1% | 88% |
| Heavy tails end at half the norm | 0% | -12% | `swissmetro` falls by 8 points, and the plain optimum covers 93.5% |
| Half the variance of the hidden tail | 0% | -8% | Up to 3 points lower |
| A heavy tail's decay of 0.6 | 0% | -7% | Up to 4 points lower |

Every narrower interval cost coverage of the worst coefficients, which matters more, so none was kept.

## Fewer dependent moves

Steps by outer products were three to four times too short. Diaries differ in length, so the scores' covariance keeps a part of the mean's square, exactly along
the path. The trust region was not the limit: six times its radius changed nothing. Counts are for 4,000 diaries resampled to the size of `metro`, with 3 to 9 seeds.
A *wait* is a query whose result the next one needs.

| Change | Iterations, mean and most | Waits |
|---|---|---|
| None | 43; 44 | 23 |
| Four times the budget for the products | 40; 41 | 20 |
| Products with every move | 76; 76 | 24 |
| And BFGS along the last move | 58; 78 | 22 |
| Along the last two to four, with a stricter end (three kept) | 38; 41 | 17.5 |
| Two rounds of estimation, and no short move after the Hessian | 38; 55 | 16.4 |
| Two layers of products, and a Hessian that allows for their noise in its basis | 36; 38 | 16.2 |

A slower fall of the variances made no difference. `city` was too poor for products at their former precision. With twice their error it takes 65 iterations instead of 150, at
the same distance of 0.5. A misspecified model's products are not its Hessian, and `city_logit` takes 162.

A review by a model that had not written this found two faults after the accuracy runs. Only the budget limited the rounds of products, which at a very large epsilon is no limit.
And the large first round kept a well-funded fit from leaving budget unspent. Both now have tests.
