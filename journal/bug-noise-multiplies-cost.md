# Noise made some fits to a precision several times dearer

**Symptom.** A binary logit of 6,000 residents, at precision 1.5. Of 300 fits of the same diaries, 10 cost over twice the median, and the worst 5.1 times.

**Wrong guess.** The suspect was a false `excess` in a far layer, which had once made a large fit's intervals 7 times too wide. A trace of the ten dearest fits showed none. It showed three other causes:

- **A marginal layer that is real.** About 35 residents lie in the third layer, whose noise is 16. When noise lifts it over the threshold, the bias bound doubles for one round. The fit then tripled its budget on that one reading, and spent it in a single round.
- **Noise in two Hessians passed for a loss of curvature.** The first round's Hessian had a relative error of 0.26. Its ratio to the last one, e^0.5, put half of every later extrapolation into the error, at any budget.
- **A false far layer**, in 1 of 300 fits at precision 2.5.

**Fix.**

| Change, 300 seeds | Over twice the median | Worst | Mean rho |
|---|---|---|---|
| None | 10 | 5.1 | 0.0155 |
| The level of the excess halves with each layer | 10 | 5.1 | 0.0155 |
| Only a loss of curvature beyond 1.96 standard deviations counts as an error | 7 | 3.4 | 0.0146 |
| A further round goes halfway to the new need, on a log scale | 3 | 3.3 | 0.0145 |
| All three | 1 | 2.0 | 0.0139 |

Going a third of the way gave the same cost, in more rounds.

**The opposite fault.** With less overshoot, a search's test then missed its precision. Noise in the outer products can only raise the sampling variance, and the fit took a higher sampling error for a better precision:
one fit reported 1.16 with intervals 2.5 times the non-private ones. A larger share for the outer products did not help.

| Change | Width at precision 1.5: 99th percentile, worst | Worst median width of 15 searches |
|---|---|---|
| The three above | 2.19, 2.51 | 1.94 |
| A marginal layer of the outer products is shrunk, so that the estimate is continuous at the test's threshold | 1.69, 2.01 | 1.70 |
| The precision's denominator omits an excess over the Hessian's variance that noise explains | 1.65, 1.88 | 1.63 |

The last row costs 3.5% more rho, and about a fifth more in that search of 3,000 residents. No fit of the 300 then cost twice the median. With the first four changes, 34 coefficients of five surveys covered 97.3% (20,000 residents, 30 seeds from 100).

**What remains.** Any test has false detections, and only more budget refutes one. At precision 2.5, where a fit barely detects its second layer, 15 of 300 fits cost twice the median (20 before), and the one with a false far layer 5.6 times (7.8).
That is still about the cost of a default fit.

**Tests.** `test_noise_does_not_multiply_the_cost` and `test_excess_in_a_far_layer_needs_stronger_evidence`.
