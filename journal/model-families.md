# Model families

Nested logits, nonlinear utilities and correlated coefficients needed one evaluator that executes no model text,
compiles nothing inside a query and does equal work for any values.

## An interpreter

Each family's formula is written once, in Python. Predictions apply it to arrays. The evaluator applies it to symbolic
values, which gives a program without branches for one Numba interpreter on 64 float64 lanes. Generating code per model
would put a compiler inside a query. The price is speed: 64 candidates of London's model with two normal constants
(5,891 households, 128 draws) take about 2.8 s of CPU time on a loaded machine. It has not been profiled.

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
remaining error is the bias of a ratio. The tuned kernel removes it with a retained draw; this evaluator has none.

## Curved ridges in private fits

London, resampled to 50,000 households, at epsilon 2. The cost coefficient in willingness-to-pay space is -0.1165.

| Search | Its estimates | Reported errors |
|---|---|---|
| In the reported parameters, 4 seeds | 0.01 to -0.13 | 0.001 to 0.005 |
| The multiplier treated as a logarithmic coordinate | 0.08 to -0.12 | 0.001 to 0.007 |
| The multiplier held during a first search | -0.05 to -0.17 | 0.001 to 0.034 |
| **In b and b times w (`fit/products.py`), 8 seeds** | -0.085 to -0.127 | 0.012 to 0.020 |

Over 10 seeds, mean coverage rose from 50% to 98%. A bounded or lognormal w, and products of three coefficients, are
still searched in the reported parameters, and were not measured.

Treating a Box-Cox exponent as a logarithmic coordinate raised convergence from 1 of 4 to 4 of 4 seeds, with 8,000
synthetic residents at epsilon 4.

## Biogeme 3.2.14 on Swissmetro

| Model | `pooled` | Biogeme |
|---|---|---|
| Box-Cox time: log-likelihood; exponent | -5292.095; 0.5101 | -5292.096; 0.5109 |
| Willingness-to-pay space: log-likelihood; value of time | -5331.252; 1.1791 | -5331.252; 1.1789 |
| Correlated normal time and cost: log-likelihood at `pooled`'s estimate | -3916.77 | -3915.56, at 3,000 MLHS draws |

For the last row, the trapezoid rule on 121 x 121 points within 5 standard deviations gives -3917.83. Biogeme's own
estimation did not finish in 20 minutes, and its `NORMAL_HALTON2` and `NORMAL_HALTON3` draws had a correlation of 1.

## Private fits

50,000 residents at epsilon 2. `python -m benchmarks.accuracy.families` gives the synthetic rows.

| Case | Converged | Coverage |
|---|---|---|
| Synthetic, nested | 40 of 40 | 90% to 98% |
| Synthetic, willingness to pay | 40 of 40 | 88% to 100% |
| Synthetic, Box-Cox | 40 of 40 | **80% for the exponent and its coefficient**; 95% to 100% for the others |
| London, nested | 10 of 10 | 99% on average |
| London, willingness to pay | 10 of 10 | 98% on average |
| London, Box-Cox | **7 of 10** | 96% on average |

An exponent and its coefficient also lie on a curved ridge. Straightening it, as for products, has not been tried.
