# Stopping a fit whose latent classes cannot be separated

## Problem

A model with a class that the diaries lack, or with two close classes, spent its whole budget and then gave no class an interval: 24 of 24 fits with time coefficients
of -0.10 and -0.06 on 8,000 residents at epsilon 1. A trace showed why nothing could stop it in time. At a tenth of the budget the search had only fitted equal classes and made one move. It
reached the classes' maximum at a third.

## The statistic

In whitened units, classes are a mixture of normal distributions whose means have some variance λ. The likelihood's gain over equal classes grows as λ², and the information on the shares, which
is the first to fail, as λ³. So a fit needs a gain above a multiple of V^(2/3), where V is the variance of a mean score. The gain is cheap to measure, although the shares are not.

The *class gain* is what the model loses if its two nearest classes are merged. Unlike λ, it also counts a membership's attributes and the skewness of a small class, and it serves any number of classes.
Where a fixed value or a bound prevents a merge, the smaller class is removed.

The screening plans with 30% of the budget, so that a round of the ordinary search costs under 1%, and about eight fit into a tenth.

## Options

The cases are those of `benchmarks/accuracy/class_separation.py`. The tuning used 236 of them, from seed 1,000, of which 78 converged before this change. A false stop is of one of those. Every row stops if the gain plus its noise is below 4 V^(2/3).

| Option | False stops | Failing fits that pass the screening |
|---|---|---|
| One search from the best of 31 random splits | 6 | 35 of 158 |
| One search from the eigenvectors of the scores' outer product minus the Hessian | 7 | 40 of 158 |
| That, repeated until the gain suffices or the tenth is spent | 5 | 39 of 160 |
| The eigenvalue λ as a second reason to go on | 5 | 40 of 160 |
| Without it, but a large negative gain goes on | 3 | 49 of 160 |
| **That, with the noise's variance counted 6 times in V** | 5 | 28 of 160 |
| The same, 12 times | 5 | 19 of 160, but it is at the edge: a factor of 5 or 6 soon adds false stops |
| **And the test again after the whole search, at about 40% of the budget** | 6 | 15 of 160 |

- Random splits are no worse in the totals. But with five discrete coefficients they stopped three fits that converge, and the eigenvectors none of those. Near equal classes a search is only a slow power iteration.
- I expected λ to be the test itself. It is precise only where the search is too. With the smallest budgets it was 0.5 to 1.6 for classes that no fit separated, and it is 0 for a third class on the line through two others.
- The noise counts more than the sampling error, because the Hessian along the ridge must be resolved from a fifth of the budget. Half of the fits converge at about 5 V^(2/3) without noise, and at 15 with as much noise as sampling error.
- Clipping the gain at a fixed bound would make its noise steady, but a small class's gain is all in its tail. That was not built.
- The screening did not change how many fits converge: 76 against 78. Its end replaces one of the random starts.

## On fresh seeds

| 200 cases from seed 4,600,000; 200 from 4,700,000, after later changes of the search | Would fail | Would converge |
|---|---|---|
| Stopped within a tenth of the budget | 111; 116 | 5; 3 |
| Stopped after the search | 13; 9 | 1; 0 |
| Not stopped | 11; 15 | 59; 57 |

With eight other seeds for the noise, the second run's three false stops were stopped 4, 1 and 3 times, and would have converged 3, 7 and 5 times.

## What no test can do

The cases' distances are continuous, so some lie where a fit converges by chance. A class of 5% among 20,000 residents at epsilon 2 converged in 7 of 12 fits. The outcome depends on noise that
has not been drawn when the test runs, so every test either stops fits that would converge there, or passes some that fail. Those keep the intervals of the shared parameters where they can, and say that the classes are undetermined.
No bounded interval would be honest for them: a class whose share may be 0 can have any coefficients.

That range could be narrower. Such fits drift along a curved ridge throughout their estimation, which coordinates of the classes' mean and variance would straighten.
