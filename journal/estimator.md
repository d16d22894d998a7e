# The estimator on whole Hessians

Its decoding of the scores and its widening factors were later replaced; see [clipped-mean.md](clipped-mean.md).
This replaces the surrogate of [search.md](search.md) and the tail prior of [search-clipping.md](search-clipping.md).
Error ratio, width and gross error are defined in `docs/estimation.md`, which has the final figures. Everything here
is on tuning seeds 0 to 64 at epsilon 1. With 16 to 20 seeds, a median error ratio is good to about 0.2, a coverage to
about 1.5 points, and a count of gross errors hardly at all.

## The problem

The surrogate whitened by clipped outer products of scores and probed 22 curvatures a query. With 20,000 residents it
converged in 0 of 32 `optima`, 2 of 32 `canada` and 0 of 32 `mtc` fits, and covered 62% on `swissmetro`. Its tail prior
had dozens of constants fitted to two surveys.

## The release

Code words of knots r and s have the inner product sqrt(r / s). The layers up to a knot then have 1.04 times the noise
of clipping there with doubling knots, and under 1.12 with quadrupling ones. The mass words of the earlier code were dropped.

## Decoding a score

Offline, on exact scores at the optimum, with a basis that sees all but 100 residents and 55% to 75% of the budget.
Cells are error ratio, coverage and the worst specification's coverage.

| Decoder | 20,000 | 200,000 | `town` error ratio |
|---|---|---|---|
| Clip at 2 times the root mean square norm | 3.83, 47%, 0% | 10.5, 20%, 0% | 1.26 |
| Clip at 8 | 2.72, 86%, 44% | 1.29, 78%, 18% | 3.12 |
| Clip at 16 | 3.96, 95%, 91% | 1.51, 95%, 92% | 6.25 |
| A hierarchical power-law envelope per axis | 2.41, 92%, 74% | 1.40, 97%, 95% | 1.89 |
| The same, with its exponent from a histogram of norms | 2.86, 90%, 54% | 1.58, 97%, 93% | 1.30 |
| The same, with only a heavy and a light class | 2.35, 87%, 61% | 1.50, 97%, 95% | 1.28 |
| A Kalman filter from layer to layer, two classes (chosen) | 2.26, 93%, 78% | 1.42, 98%, 97% | 1.30 |

The filter has no scale and no preferred axes. The histogram needs only 0.5% of the budget. Even this idealized
decoder barely reaches 2.3 and 1.5, so a whole fit, which must also find its basis, does not.

## What failed in whole fits

| Symptom | Mechanism | Change and its effect |
|---|---|---|
| `optima` ran to 10^7 standard errors; `canada_rich` never converged | One absolute error for the whole Hessian let the search end with an eigenvalue of 0.02, and noisy upper layers filled weak directions | Entry-wise Wiener gains and a relative error per direction: 6.2 to 10.2 of 13 specifications converged |
| Oscillation in `canada_rich`, error 5.5 | The scores detect a few dozen high-leverage residents whom the Hessian misses, so the Newton step is up to 9 times too long | Damp by the marginal layers' outer products, and report the damped point: 3.2 |
| Restarting the estimation in each new basis | It discards budget | Worse (3.04 to 3.30). Layers are transformed and pooled instead |
| Whitening by the scores' whole tail | It hides the tail's decay from the filter | Coverage 94% to 87%. Only layers far above their noise are used |
| Gross errors on `swissmetro_rich` and `swissmetro_piecewise` | The hidden tail's bias has one direction, and its variance was isotropic | A rank-one term: coverage 89.6% to 94.8%, gross errors 6 to 2 of 200 |
| `rare_attribute` converged in 4 of 12 | Whitening pushed the holders into undetected layers, so the axis grew every round | A cap on rare attributes' axes: 5 to 12 of 12. Without tests within the extreme directions, 7 where it was 11 |
| A standard deviation of `rare_mode` covered 25% | Its score has one long side | A floor on the scale of variance scores: 83% (with the tests above) |
| `no_path` converged 10^5 standard errors off | One code of 99,999 set the unit | The unit comes from one trip, and the trust region ignores residents who gain. 18 of 20 converge, and 2 say that they did not |
| The Hessian alternated between 0.66 and 1.5 at a huge epsilon | A spike was counted again in its layer's trace | Fixed |
| One fit in 400 had 27 times the usual standard errors | A far, empty layer passed its test by chance | The level falls fourfold with each empty layer before it |
| 71 steps at a huge epsilon | The clipped line search rejected every small step toward the unclipped optimum | Steps below the clipping bias are not tested |
| A zero standard deviation failed from 20,000 residents (found in review) | Derivatives are not measured at zero, so the last step never shrank | The step is tested only as far as a measurement can follow |

### Separation

Under perfect prediction, or a lognormal of the wrong sign, pooling slows the drift until it passes for convergence.

| Test | Separation named, of 20 | `canada` / `optima_rich` converged at 20,000 |
|---|---|---|
| Curvature fell by 4 since the first round | 3 of 3 | 75% / 35% |
| Curvature fell by e, and a conditional move of half a unit, since the second | 10 | 88% / 93% |
| Curvature fell by 2, the scores' variance is below it, and the interval is wide | 18 | 48% / 95% |
| Curvature fell by e, the scores' variance is below it, and a third of a unit moved since the second round | 20 | 68% / 90% |

`canada` has 74 bus riders in 20,000, at 3 to 4 times the noise, so it is nearly indistinguishable from a population with
none. That test had been tried on one separated model only. With less budget for the matrices, it let 5 to 11 of 24
fits pass on four such models with 6,000 residents. Separation means that no resident opposes the drift, so a query now counts those who do.

| Test | Separation missed | `canada` / `optima_rich` / `canada_rich` converged |
|---|---|---|
| The heuristic above | 29 of 96 | 78% / 91% / 91% |
| Curvature fell by 2, and the scores' layers show no opposing residents | 8 of 96 | 80% / 31% / 92% |
| One count, where the curvature fell | 3 of 96; with nobody choosing the base alternative, 21 of 48 | 85% / 96% / 89% |
| Three counts of growing cost; a joint step of one unit, whose small gains do not count | 1 of 96; 0 of 48 | 79% / 98% / 43% |
| The same with a joint step of whitened length 1 | Not run. A 0.4% mode was a false alarm | 97% / 98% / 94% |
| Both joint steps (chosen) | 1 of 160, in review | 39, 40 and 38 of 40 on fresh seeds |

`rare_attribute` then converged in only 15 of 20 fits: a step of one unit went far past zero, and nearly all holders lost by it. Steps now stop
at zero, and parameters within half a unit of it are not tested. On fresh seeds 19 of 20 converge, and 1 of 144 separated fits passes.

The convergence test thus has three conditions for a determined parameter where the design asked for one.

## Closing the gap to the idealized decoder

Ten multinomial specifications, 64 seeds. The figure is the geometric mean of the error ratio at 20,000 and 200,000 residents, good to
about 2%. It falls as the budget to the power 0.29, so a tenth off it takes 44% more budget for the scores.

| Change | Result |
|---|---|
| Before | 2.84, 1.59, with 60% of the budget on the estimation's scores |
| Twice the budget, for scale | 2.32, 1.32 |
| Matrices and scale queries get budget only while in doubt (kept) | 2.62, 1.48 |
| Whiten by the root of the Hessian (kept) | About 5% at 20,000, in a factorial design of 3,200 fits; 5 points more converge |
| The norms' histogram only until it is decisive (kept) | Within the noise; it saves 1% of the budget |
| A filter with a full covariance | 2.68, and coverage fell from 96% to 92% |
| Its innovations shaped by the outer products' tail, the Hessian's tail, or the scores' scales | 2.67 to 2.84 |
| Exact axes from an oracle | 2.45, against 2.62. So no better basis reaches the target of 2.3 |
| Matrices pooled in the mean basis; matrix weights for the rounds; overshooting the next point | No gain; none; 16% worse |
| Stretching the scores' scales, or whitening by more of their tail | No gain, although offline it gave 4% at 200,000 |
| Variance for a curvature that falls along the step (kept) | `optima_rich`'s distance coefficient had 5 gross errors in 64 fits, as pooling slowed its approach; then 0 in 96 |
| End the search by the step's whitened length, not in standard errors (kept) | `metro` saves a round. Without a tighter condition number, `optima_rich` went from 1.7 to 2.6 at 200,000 |

Two savings went too far. Merging rounds whenever the tail looked light failed a rare mode, whose bulk is narrow; they now merge only
if noise will matter little. And one cheap measurement of the outer products made standard errors 0.89 times the non-private ones on
diaries of uneven length, so that a 5% Wald test rejected 11%. Measuring them while the tail is heavy gave 1.15 and 4.4%.

A fit stops early at half the usual deficit if its search has not whitened the Hessian. A quarter stopped 2 of 64 `small` fits that
would have converged.

## Out of sample

A review by a model that had not written the estimator tried 11 new specifications on the same surveys, and two on synthetic household diaries, with 6,000 and
20,000 residents at epsilon 1 and 2. At 4f0280e, 1,189 of 1,400 fits converged, with 98% coverage and one gross error. The review found:

- Three faults of the separation test with `--iterations` or bounds, since fixed.
- With 6,000 households and 15 parameters at epsilon 1, 11 of 30 fits converged. Doubling the budget of an unresolved Hessian, and averaging
  the norm that decides an early stop, made that 21. With 19 parameters none of 30 converged before that change.
- A cost coefficient that covered 12 of 30, because undetected layers did not decay. On the corpus, 1.5 times the hidden tail raises the worst
  parameter's coverage from 38% to 67% and the width by 11%; twice gives 77% and 28%. Less isotropic variance then costs coverage elsewhere.
  Widths are already at their limit, so the manual states this instead.

## Function values

Centred first differences of log-probabilities equal directional derivatives, because utilities are linear. A plain
difference with a second-order correction was estimated to be 2% off for a resident whose utilities move by 1, which an outlier's do.

## Ablations

    python -m benchmarks.accuracy.surveys --residents 20000 --seeds 16 --ablate NAME=VALUE SPECIFICATION...

Twelve specifications (not `mtc` or `swissmetro_lognormal`), 192 fits, at f3c5501. No script fitted the constants.

| Setting | Converged | Error ratio | Width | Coverage | Gross | Effect elsewhere |
|---|---|---|---|---|---|---|
| Defaults | 168 | 2.87 | 3.89 | 95.8% | 1 |  |
| `significance_level=0.01` | 154 | 2.74 | 4.02 | 96.8% | 0 |  |
| `score_knot=0.4` | 169 | 2.77 | 3.57 | 96.4% | 3 | 47 warnings against 5. On `small`, 0.8 gave a distance of 1.22 and 1.0 gave 1.35 |
| `hessian_knot=0.4` | 163 | 2.70 | 3.85 | 95.8% | 0 | On `small`, 1.1, 1.5 and 2.6 gave 1.63, 1.34 and 1.67 |
| `scalar_share=0.005` | 167 | 2.96 | 3.94 | 95.8% | 0 |  |
| `scale_share=0.002` | 172 | 2.41 | 3.83 | 96.6% | 1 |  |
| `start_utility=0.1` | 168 | 2.87 | 3.89 | 95.9% | 1 |  |
| `min_round_share=0.001` | 167 | 2.68 | 3.68 | 95.7% | 0 |  |
| `max_round_share=0.1` | 170 | 3.05 | 3.86 | 95.9% | 1 |  |
| `round_share_growth=2` | 166 | 3.01 | 3.92 | 95.2% | 0 |  |
| `search_hessian_error=0.07` | 163 | 2.67 | 3.76 | 95.9% | 0 |  |
| `trust_radius=1` | 167 | 2.88 | 3.91 | 96.0% | 1 |  |
| `min_holder_ratio=0` | 168 | 2.87 | 3.89 | 95.8% | 1 | `rare_attribute`: 5, 11 and 12 of 12 converge at 0, 6 and 15 |
| `max_condition_number=1e9` | 167 | 2.85 | 3.88 | 95.8% | 1 |  |
| `search_tolerance=1e9` | 161 | 2.66 | 3.81 | 96.7% | 1 |  |
| `estimation_round_count=2` | 154 | 3.04 | 4.12 | 94.5% | 3 |  |
| `min_hessian_share=0.3` | 171 | 2.79 | 3.91 | 95.8% | 1 |  |
| `heavy_tail_hessian_share=0` | 171 | 2.58 | 3.69 | 96.5% | 0 | Three hard cases: 107 of 120 converge at 0.15, and 112 at 0.25 |
| `max_hessian_share=0.1` | 170 | 2.71 | 3.80 | 95.7% | 2 | On `small`, 0.2 gave 1.43 and 93.4% against 1.34 and 96.5% |
| `outer_product_share=0.03` | 167 | 2.70 | 3.66 | 95.3% | 0 |  |
| `third_derivative=0` | 168 | 2.78 | 3.93 | 96.3% | 1 | On `small`, 0.3 gave 1.52 (worst 6.1) against 1.34 (2.7) |
| `extreme_variance_score=0` | 168 | 2.87 | 3.89 | 95.8% | 1 | See `rare_mode` above |
| `heavy_tail_decay=0.3` | 168 | 3.09 | 2.70 | 88.1% | 6 |  |
| `light_tail_decay=0.06` | 170 | 2.64 | 3.73 | 95.3% | 1 | On `small`, 0.12 covered 91.4% and 0.16 covered 96.1% |
| `decay_log_stddev=0.15` | 172 | 2.77 | 3.54 | 95.8% | 0 |  |
| `layer_correlation=0` | 171 | 3.04 | 3.34 | 90.1% | 2 |  |
| `tail_end_norm=1e9` | 171 | 2.65 | 5.36 | 98.8% | 0 |  |
| `marginal_signal_ratio=0.001` | 168 | 2.84 | 3.57 | 94.2% | 2 |  |
| `max_hessian_error=0.99` | 170 | 2.64 | 3.49 | 95.9% | 1 | It names duplicated columns (`tests/fit`) |
| `max_conditional_error=1e9` | 168 | 2.87 | 3.89 | 95.8% | 1 |  |
| `trust_radius=1e9` | 168 | 2.87 | 3.89 | 95.8% | 1 |  |

The tail's prior, the number of estimation rounds and the significance level matter. Most of the others are within
sampling error over a wide range, so the corpus does not defend their values; it shows only that they are not delicate.
In particular `trust_radius`, `max_condition_number` and `max_conditional_error` changed nothing here, and remain as guards.

At 4f0280e each constant was moved far enough to remove its mechanism. These are 400 fits of the ten multinomial specifications other than `mtc` and
`electricity`, with 20,000 residents. The error ratio is a geometric mean. `optima` is expected to converge only partly, so over 360 is no gain.

| Setting | Converged | Error ratio | Width | Coverage | Worst specification | Gross |
|---|---|---|---|---|---|---|
| Defaults | 357 | 2.54 | 3.71 | 97.2% | 93% | 0 |
| `significance_level=.02` | 347 | 2.85 | 4.32 | 96.7% | 91% | 1 |
| `score_knot=.2` | 362 | 2.74 | 2.99 | 88.9% | 54% | 12 |
| `hessian_knot=.15` | 357 | 2.63 | 3.90 | 96.0% | 87% | 1 |
| `scalar_share=.001` | 352 | 2.65 | 3.96 | 95.4% | 86% | 3 |
| `scale_share=.0005` | 383 | 2.58 | 3.76 | 96.3% | 86% | 1 |
| `start_utility=.02` | 357 | 2.54 | 3.71 | 97.2% | 93% | 0 |
| `min_round_share=.0002` | 359 | 2.72 | 3.56 | 95.9% | 91% | 5 |
| `max_round_share=.005` | 358 | 2.57 | 3.78 | 96.1% | 86% | 1 |
| `round_share_growth=3` | 359 | 2.62 | 3.91 | 95.5% | 82% | 0 |
| `search_hessian_error=.6` | 355 | 2.60 | 3.76 | 97.0% | 92% | 0 |
| `trust_radius=.3` | 362 | 2.67 | 3.76 | 94.7% | 84% | 20 |
| `min_holder_ratio=0` | 356 | 2.63 | 3.63 | 97.2% | 93% | 0 |
| `max_condition_number=1e9` | 357 | 2.57 | 3.74 | 97.2% | 93% | 0 |
| `search_tolerance=1e9` | 351 | 2.64 | 3.64 | 95.4% | 89% | 3 |
| `estimation_round_count=2` | 317 | 3.04 | 4.19 | 94.5% | 72% | 15 |
| `min_hessian_share=.5` | 357 | 2.95 | 4.20 | 96.3% | 89% | 1 |
| `max_hessian_share=.06` | 321 | 2.59 | 3.74 | 94.2% | 80% | 5 |
| `outer_product_share=.003` | 360 | 2.56 | 3.72 | 95.4% | 86% | 0 |
| `whitening_power=1` | 352 | 2.63 | 3.70 | 95.8% | 88% | 3 |
| `whitening_power=0` | 351 | 2.58 | 3.72 | 95.0% | 84% | 7 |
| `third_derivative=0` | 356 | 2.60 | 3.67 | 96.3% | 88% | 2 |
| `heavy_tail_decay=.3` | 358 | 2.80 | 2.67 | 87.7% | 52% | 12 |
| `light_tail_decay=.72` | 354 | 3.01 | 6.12 | 99.3% | 97% | 1 |
| `decay_log_stddev=2` | 356 | 2.56 | 3.75 | 97.0% | 92% | 2 |
| `layer_correlation=0` | 356 | 2.85 | 3.15 | 91.4% | 78% | 11 |
| `tail_end_norm=1e9` | 355 | 2.81 | 6.68 | 99.8% | 98% | 0 |
| `marginal_signal_ratio=.001` | 352 | 2.76 | 3.39 | 93.9% | 81% | 1 |
| `max_hessian_error=.99` | 357 | 2.60 | 3.70 | 96.0% | 90% | 6 |
| `max_conditional_error=1e9` | 357 | 2.54 | 3.71 | 97.2% | 93% | 0 |
| `max_drift=1e9` | 367 | 2.52 | 3.81 | 96.8% | 93% | 0 |
| `trust_radius=1e9` | 357 | 2.54 | 3.71 | 97.2% | 93% | 0 |

`start_utility` and `extreme_variance_score` act only on mixed logits. Removing `trust_radius`, `max_condition_number` or `max_conditional_error`
still changes nothing at this size.

## Runs on fresh seeds

The corpus ran on five sets of 40 seeds, each once, because the code changed between them. The separation test changed
before each of the last two. Cells are converged of 560, error ratio, coverage and gross errors.

| Seeds, commit | 6,000 | 20,000 | 200,000 |
|---|---|---|---|
| 7000, eb1ac04 | 311, 3.81, 94.8%, 0 | 460, 2.86, 95.6%, 2 | 555, 1.70, 98.7%, 0 |
| 8000, 640b37e | 318, 3.72, 93.3%, 1 | 457, 2.82, 95.9%, 2 | 555, 1.66, 98.8%, 2 |
| 9000, fa9b104 | 314, 3.97, 93.1%, 0 | 458, 2.74, 96.2%, 1 | 556, 1.71, 99.1%, 0 |
| 10000, fad0731 | 294, 3.53, 94.8%, 3 | 480, 2.57, 96.3%, 0 | 558, 1.54, 98.3%, 0 |
| 11000, 42933ee (in the manual) | 300, 3.72, 93.1%, 0 | 480, 2.66, 95.9%, 0 | 558, 1.48, 98.7%, 1 |

In the first, only 11 of 40 hopeless `mtc` fits stopped early, because the Hessians' norm is underestimated in a poor basis.
The manual's figures for clusters, a huge epsilon, `city`, `city_logit` and `wide` are from fad0731, and the other synthetic ones from 42933ee. At 23db3d7, 16 of 16
warm starts of `swissmetro_rich` with two new terms converged (largest z 3.2). With 2% of `town` always walking, `asc_walk` was
0.2 to 2.0 reported standard errors below the pooled estimate in 8 fits, none with a warning.

## Open

- The error ratio misses 2.3 with 20,000 residents. With 200,000 residents the intervals are wider than the errors need: the prior
  allows for a tail beyond the survey's most extreme respondent.
- `small` is 20% to 26% farther from the pooled estimate than with the surrogate. Hessians take budget, and the first
  estimation round is often 10 standard errors away and counts for little.
- A review at 1cdab06 found 87% to 91% coverage for an attribute with 90 to 240 holders. The allowance for hidden outer
  products was widened afterwards, and the same 450 fits now cover 93% to 95%.
- A binary logit with one trip each and a wide random coefficient fails in about one fit in five. Its residents' Hessians
  are indefinite and far larger than their mean. The test uses three modes, where 20 of 20 converge.
- Two tests changed with the estimator: six iterations can now converge, so the test of too few uses four; and the
  generous budget that must stay half unspent is epsilon 50, since 78% of epsilon 30 is now useful.
- I first recomputed the reference for `swissmetro_lognormal` on a grid of 101 points. That understated one standard error
  by a third, and made the fit look 50% too wide at a huge epsilon.
