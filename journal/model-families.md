# Model families

Nested logits, nonlinear utilities and correlated coefficients needed one evaluator that executes no model text,
compiles nothing inside a query and does equal work for any values.

## An interpreter

Each family's formula is written once, in Python. Predictions apply it to arrays. The evaluator applies it to symbolic
values, which gives a program without branches for one Numba interpreter on 64 float64 lanes. Generating code per model
would put a compiler inside a query. [generic-evaluator](generic-evaluator.md) has its speed.

## Draws

Errors of one Newton step at London's optimum, in outer-product standard errors, over 2 to 4 randomizations:

| Model | Draws | Method | Error |
|---|---|---|---|
| `normal` | 128 | Each probe's draws follow its own mode and precision | 0.01 |
| `lognormal` | 128 | The same | 4 to 9; the Hessian is off a hundredfold |
| `lognormal` | 128 | The same, with 30 Newton steps instead of 10 | 2 to 4 |
| `lognormal` | 128 | Two modes, and an affine map from the secant curvature (not measured apart) | 1.4 to 2.3 |
| `lognormal` | 512 | The same | 0.1 to 0.3 |
| `lognormal` | 1,024, the default at this sigma | The same | 0.0 to 0.2 |

With sigma 2.5 a posterior is flat at its mode and falls steeply beside it, so the local curvature says little. The
remaining error is the bias of a ratio. These figures are from before the evaluator retained a lattice.

## Curved ridges in private fits

London, resampled to 50,000 households, at epsilon 2. The cost coefficient in willingness-to-pay space is -0.1165.

| Search | Its estimates | Reported errors |
|---|---|---|
| In the reported parameters, 4 seeds | 0.01 to -0.13 | 0.001 to 0.005 |
| The multiplier treated as a logarithmic coordinate | 0.08 to -0.12 | 0.001 to 0.007 |
| The multiplier held during a first search | -0.05 to -0.17 | 0.001 to 0.034 |
| **In b and b times w, 8 seeds** | -0.085 to -0.127 | 0.012 to 0.020 |

Over 10 seeds, mean coverage rose from 50% to 98%.

Treating a Box-Cox exponent as a logarithmic coordinate raised convergence from 1 of 4 to 4 of 4 seeds, with 8,000
synthetic residents at epsilon 4.

That left two wrong answers. A Box-Cox exponent and its coefficient covered 75% to 80%, and a willingness to pay with bounds, which
was still searched in the reported parameters, covered in **0 of 18** converged fits (mean z -12). Off a curved ridge, the
Hessian along the ridge contains the gradient across it times the ridge's curvature. At the search's noise that term exceeds
the true curvature, so the steps are too short and the intervals too narrow.

The trials below used seeds from 1000, with London's three main travel times under one exponent, in hours.

| Trial | Box-Cox converged; worst coverage | Willingness to pay converged |
|---|---|---|
| Before | 14 of 20; 12 of 14 | 20 of 20 |
| asinh(b / width) as the coordinate of every nonlinear coefficient | 11 of 12; 7 of 11 | 5 of 12 |
| The exponent started at 0.5 | 16 of 16; 69% | |
| Times divided by hand by 0.35, 0.3 and 0.2 | 16 of 16; 94% | |
| By their geometric means, 0.72, 0.23 and 0.19 | 16 of 16; 94% | |
| By 1.1, 0.45 and 0.3 | 16 of 16; 94% | |
| By 0.18, 0.15 and 0.1 | 15 of 16; 67% | |
| **`Reparameterization`, with typical values from ladders** | 16 of 16; 94% | 16 of 16 |

I had expected logarithmic coordinates to be the one general mechanism, since they straighten any product and fit into
`Coordinates`. But they bend the straight ridges between a coefficient and the constants, and they let a cost coefficient collapse
toward zero. The map that works is not separable, so it wraps the fit instead. It multiplies each coefficient by its cofactors,
and moves a Box-Cox term's level into the constants. The typical x is the ratio of the term's units at powers of 1 and -1,
which costs two more ladders, or 0.5% of the budget. The data dictionary was not used, since a job may have none.

A bound of zero survives the map. Other bounds do not form a box in products, so the search ignores them, and the fit starts again
in the reported form if an estimation query would cross one. That second fit has the old, curved ridge if the bound is close to
the estimate without holding it; its coverage there was not measured.

A typical x was not enough for `b_cost * cost * (60 * dur_walking) ** power` on London, whose power is -1.8. Short trips inform it,
so the ladders' log x of 4.15 was 1.1 too high. The power covered in 2 of 8 fits, with a standard error of 0.05 instead of about 0.2.
Now the search's last basis gives the ridge's remaining slope, and the map is bent by it without changing its tangent, so that
the fit need not start again. Then 14 of 16 converged and 13 of those covered.

## Biogeme 3.2.14 on Swissmetro

| Model | `pooled` | Biogeme |
|---|---|---|
| Box-Cox time: log-likelihood; exponent | -5292.095; 0.5101 | -5292.096; 0.5109 |
| Willingness-to-pay space: log-likelihood; value of time | -5331.252; 1.1791 | -5331.252; 1.1789 |
| Correlated normal time and cost: log-likelihood at `pooled`'s estimate | -3916.769 | -3916.93 and -3916.78, at 4,096 wide draws |

The last row first differed by 1.2, which was Biogeme's simulation error. With 3,000 MLHS draws, seven seeds gave -3915.56 to -3919.75.
The wide draws are scrambled Sobol points with twice the standard deviation, weighted inside Biogeme's formula. My first check
was wrong too: one respondent's posterior is narrower than a grid of 0.083, on which the trapezoid rule gave -3917.83. At spacings
of 0.056 and 0.025 it gives -3916.80 and -3916.771. Biogeme's own estimation did not finish in 20 minutes, so the estimates were not
compared. Its `NORMAL_HALTON2` and `NORMAL_HALTON3` draws had a correlation of 1.

## Private fits

`python -m benchmarks.accuracy.families` fits 50,000 residents at epsilon 2, on seeds 0 to 39. The design used seeds from 1000. Before it,
London's Box-Cox model converged in 7 of 10 fits. Rows marked * ran before the last changes to the search, which concern variances.

| Case | Converged | Mean coverage | Fits that cover the worst coefficient | Largest error, in standard errors |
|---|---|---|---|---|
| `box_cox` | 40 | 94.6% | 37 | 2.7 |
| `london_box_cox` | 40 | 99.2% | 39 | 2.3 |
| `willingness_to_pay` | 40 | 96.5% | 37 | 2.5 |
| `london_willingness_to_pay` | 40 | 98.0% | 38 | 2.9 |
| `nested` | 40 | 94.6% | 37 | 2.7 |
| `london_nested` | 40 | 99.2% | 38 | 2.1 |
| `bounded_willingness_to_pay` | 40 | 94.5% | 36 | 2.9 |
| `london_elasticity` | 37 | 99.2% | 36 | 5.1 |
| `london_nested_mixed` | 40 | 98.1% | 37 | 3.4 |
| `london_correlated` * | 40 | 99.6% | 39 | 2.2 |
| `correlated` * | 40 | 94.4% | 36 | 3.3 |
| `nested_mixed` * | 40 | 94.6% | 36 | 2.7 |
| `lognormal_willingness_to_pay` * | 40 | 94.6% | 36 | 2.8 |

No coefficient's coverage is rejected. The one error of 5.1 is in the case whose typical value had to be corrected. London with a
lognormal willingness to pay ran on 4 seeds only, of which all converged and covered. In one of them the cost coefficient changed sign
during the search, which flips the effect of time, and sigma rose to 3.6 before both came back. `mixed_willingness_to_pay` also ran on 4 seeds only: all
converged, and 27 of 28 intervals covered.

## The exponent on 200 seeds

I first took that error of 5.1 for an error of 2.3 in the exponent, magnified in a coefficient that is exponential in it. On 200 seeds,
`london_elasticity` showed real faults:

- While its coefficient was 0, only noise moved the exponent. In 1% of the fits it passed 1, where the term vanishes, and the fit converged there.
- The typical x was corrected once, from a noisy Hessian far from the optimum, and sometimes in the wrong direction. The estimation then
  moved too slowly along a curved ridge, with standard errors of a third of the usual.

| Change, each on top of the last | First seed | Converged, of 200 | The exponent covers | Its coefficient covers | Largest error of the exponent |
|---|---|---|---|---|---|
| None | 3000 | 194 | 180 | 175 | 8.8 |
| None | 4000 | 194 | 167 | 166 | 34 |
| Correct the typical x after every round | 3000 | 196 | 186 | 182 | 4.4 |
| The same | 4000 | 196 | 179 | 175 | 18 |
| Hold the exponent while its coefficient is 0 | 6000 | 200 | 186 | 179 | 14 |
| Take the ridge from the scores' covariance | 6000 | 200 | 186 | 181 | 4.9 |
| **The same, on fresh seeds** | 7000 | 199 | 187 | 183 | 3.9 |

The tail is still too heavy: in the last row six fits stop 2.8 to 3.9 standard errors short, most with half the usual standard error, and the
coefficient's largest error is 5.7. Its interval is symmetric although its distribution is not. With the exponent held, `london_box_cox`
covered 99.1% on seeds 0 to 39, and `box_cox` 90.8%. With all three changes, `box_cox` covered 96.0% on 70 fresh seeds. All of those fits converged.
