# The family interface, cross-nested logits and latent classes

## Problem

No type said what a model family is. Code tested `nests`, `random_coefficients` and `is_standard` instead, so a model with neither
was taken for a plain logit wherever nobody had thought of it. Modellers asked for two families that would have fallen through those tests.

## The interface

A family has two independent parts: how utilities become probabilities, and how coefficients vary between residents. `ModelFamily`
holds the first and any classes, and `Model.mixing` names the second. The cross-nested logit then took one module of 120 lines and one line in the
parser. Its allocations have the kind of a nest's parameter, so the search holds them at first, as it must: they have no effect at equal utilities.

| Option for classes | Outcome |
|---|---|
| One coefficient for each class, all in the utilities | Not built. Every reader of a utility would silently add the classes up |
| A loop over classes in the interpreter | Not built. Its results must be linear in sums over trips, and it is slower than the tuned kernel |
| An affine map to one ordinary model for each class, mixed outside the evaluator | **Kept.** It is 45 lines on a node, and serves nests too. The same map gives the relabelings, by least squares |

Classes with continuous distributions are refused: the retained draw removes the bias of one integral's score, not that of a ratio of two.

## The private search

At the null model all classes are equal. A membership's coefficient then has no effect, and a class's own has half of its usual one. So
the scaling runs on the class model, with each coefficient tied across the classes. A membership's ladder also gives one class a coefficient of
-1,000,000, which leaves the probability of the others as the diary's likelihood. After a search with equal classes, one query scores 31
random splits, and the ordinary search climbs from the best few.

The mean share of a class depends on residents' attributes, so it needs a release. The estimation spends what is left of the budget, so
the shares and their derivatives are measured before it, and corrected linearly.

## A wrong answer that the first version gave

Three classes, fitted to 20,000 diaries from two, converged in 8 of 8 private fits. Two of the classes were nearly equal, and their
membership constants had standard errors of 0.04 to 0.13, although any division of that class has the same likelihood. Noise in the Hessian
had hidden the ridge. Wald's statistic for the difference of the two classes was 3, 12, 15 and 31 on 3 degrees of freedom in four of those fits, against about 2,000
or more for real pairs. So the usual test would have passed some. The likelihood follows the square of the difference, and testing that square quarters the
statistic. Both estimators now withhold those intervals at the 0.1% level. `pooled` had given a class of 0.3% an interval on diaries without classes.

## A second wrong answer: stops on the ridge

With 2 trips a resident, 39 converged fits covered 89.7%, and one was 6.0 standard errors off. An independent test found one of 10.8 at epsilon 0.8.
The search had ended about 100 log-likelihood units below the maximum, which is near by its own tolerance. The estimation then pooled those distant
measurements as if the likelihood were quadratic, because it took the classes' coefficients for linear ones, whose changes other parameters cancel.

| Change, on seeds from 820,000 | Converged | Coverage of the classes' parameters | Worst |
|---|---|---|---|
| None | 19 of 20 | 82% | 6.0 |
| The information test includes them | No different | | 6.0 |
| Their own change discounts a measurement, as for a lognormal's mu | 40 of 40 | 90% | 5.6 |
| That, with a quarter of their units | 20 of 20 | 95% | 4.4 |
| An eighth | 19 of 20, but 4 of 20 against 17 in a well-separated case | 95% | 4.4 |
| **A third, and one more search with those units** | 39 of 40 | 95% | 3.1 |

On 60 fresh seeds the kept version converged in 58 and covered 96%, the worst at 4.0. The well-separated case at epsilon 0.8 converged in 57, the worst at 2.7.

Partly converged fits had also kept an interval for one class's coefficient, up to 9.9 standard errors off, while a share was undetermined.
Now one undetermined parameter of a class or a membership withholds them all.

## Checks

On Swissmetro, `pooled` gives Biogeme's published log-likelihoods, -5214.049 and -5208.498, and every estimate to its printed digits.
Biogeme's panel examples mix classes with normal coefficients, so a panel is checked only against the independent likelihood.

Six synthetic models had 30 private fits each, on fresh seeds from 810,000, with 20,000 residents of 8 trips at epsilon 2. All 150 fits with classes converged, with
the labels in order; their 47 coefficients covered 96.4%, the worst 27 of 30, and the largest error was 3.7 standard errors. The cross-nested logit converged in 29 of 30,
and covered 94.0%, the worst 26 of 29. The other fit reported every parameter as unidentified.

That run preceded the second fix above, and the search that measures a Hessian at every move. Repeated after both, on seeds from 850,000, 179 of 180 fits converged. The five cases
with 30 covered 95.8%, and the largest error was 3.6. The worst coefficient was the allocation of cross-nested classes, at 24 of 30, which the test with Holm's correction does not reject.
In both runs the modes' constants were high by 0.1 to 0.6 standard errors on average. That was the seeds' sampling error: see below.

At epsilon 2 with 20,000 residents, four private fits of each hard case were compared with `pooled` on the same diaries:

| Case | Converged | Largest difference, in private standard errors |
|---|---|---|
| Two classes fitted to three, which has several maxima | 4 | 1.3 |
| Weights that follow the membership's attribute | 4 | 1.7 |
| 100 trips a resident (10,000 residents) | 4 | 1.0 |
| 2 trips a resident | 4 | 2.6 |
| A class of 5% | 1 | 1.0; the others report it as unidentified |
| Classes, or cross-nests, that the diaries lack | 0 and 0 | Reported as unidentified |

## The constants are not biased

The six cases of a run shared their seeds, and with them their attributes and the variates of their choices. So a run was one sample of 30, whose mean has a standard
error of 0.18, and the three constants are correlated as well. The independent likelihood's own maximum shows the same excess on those diaries: 0.22, 0.22 and 0.49
standard errors for `two_classes` from seed 810,000, and 0.39, 0.42 and 0.54 from 850,000.

On fresh seeds, different for each case, with 20,000 residents at epsilon 2, the table has mean differences in reported standard errors. The oracle caps as many residents as the fit reports.

| Case, fits | Constants minus the generating values (± 0.15) | Minus the capped oracle (± 0.08) | The same without noise, 4 fits |
|---|---|---|---|
| `cross_nested`, 53 | -0.03, -0.10, -0.39 | -0.04, 0.00, -0.17 | 0.00, 0.00, 0.01 |
| `two_classes`, 52 | -0.19, -0.23, -0.18 | -0.10, -0.03, 0.04 | 0.06, 0.02, 0.07 |
| `classes_by_age`, 52 | 0.16, 0.05, -0.06 | 0.02, 0.04, 0.03 | |

The cap itself moves a constant by at most 0.06. Running the planner without noise was the sharper check: four fits resolve 0.02.
It did show a small bias elsewhere. Classes' coefficients lie 0.16 to 0.22 standard errors further apart than the capped oracle's, probably because the clipped mean
trades some bias for less noise. Their intervals covered 94% in these runs. With noise, one nest parameter was 0.27 ± 0.09 above the oracle's, and 0.08 without.

## `pooled` keeps its own integration

Mode finding and importance sampling exist in the tuned kernel, the general evaluator and `pooled`. The last could use the general evaluator, as it
does for nests. That took 3.6 s against 2.7 s of CPU time for 1,000 `town` residents, but **51 s against 9.5 s** for 300 of `metro`'s, because its Hessian
takes a candidate for each pair of parameters. The tuned kernel's analytic Hessian is fast enough, but float32 cannot support
the rank tests at 1e-12 that find unidentified parameters. So the copy stays.
