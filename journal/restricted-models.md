# Restricted models from one fit

## Problem

A specification search fits many nested models. Each fit costs a budget, so eight of them at
epsilon 1 use all of an allowance of epsilon 3. A fit of the largest model already holds what is
needed to test and estimate the smaller ones: its estimate and covariance are released, and any
function of them is free. The questions were how to derive the estimates, and when to refuse them.

## Options

Each parameter of the twelve multinomial specifications on the five public surveys was dropped in
turn, which gives 124 restrictions. The error is the largest distance of a derived estimate from a
pooled refit of the restricted model, in the refit's standard errors. Cells show the median, the
maximum, and how many exceed 1 (`python -m benchmarks.accuracy.restricted_models`).

| t-ratio of the dropped term | Count | Keep the other estimates | Minimum distance, robust covariance | Minimum distance, inverse Hessian |
|---|---|---|---|---|
| Up to 1 | 13 | 0.22, 8.5, 3 | 0.04, 0.18, 0 | 0.00, 0.01, 0 |
| 1 to 1.96 | 14 | 0.96, 13, 6 | 0.19, 0.93, 0 | 0.03, 0.40, 0 |
| 1.96 to 2.58 | 10 | 2.5, 24, 10 | 0.58, 1.3, 1 | 0.12, 0.39, 0 |
| 2.58 to 3.29 | 7 | 2.0, 3.5, 6 | 0.28, 1.2, 1 | 0.07, 1.5, 1 |
| 3.29 to 5 | 22 | 2.6, 8.2, 21 | 0.89, 6.3, 9 | 0.29, 6.1, 3 |
| 5 to 10 | 36 | 3.1, 112, 32 | 0.99, 3.9, 18 | 0.45, 1.9, 3 |
| Over 10 | 22 | 17, 98, 22 | 3.5, 8.2, 22 | 2.0, 11, 17 |

- **Deleting a row and keeping the other estimates** fails even for an insignificant term, because
  collinear terms absorb it.
- **The inverse Hessian** follows a refit more closely, as it should: it is one Newton step. But a
  fit does not release its Hessian, it would not widen the accurate range much, and under a true
  restriction it is less efficient than the covariance, which also weighs the privacy noise.
- **The released covariance** was chosen.

## When the estimates are refused

The error grows with the square root of the Wald statistic. `is_accurate` is false if the joint test or any
single restriction has p below 0.05. The first threshold, 0.001, let [errors of 3 standard errors](bug-restricted-model-accuracy.md) pass.
Ratios and exports refuse such a model. The test itself needs no approximation, and a modeller has
little use for the estimates of a model that it rejects.

## Standard deviations

The likelihood is even in a standard deviation, so near 0 it is quadratic in the variance. A Wald
statistic on the standard deviation is four times that on the variance, and would reject a true
`sd = 0` in 16% of samples at the 5% level (the probability that a standard normal exceeds 0.98).
The test is therefore on the variance, with the chi-squared mixture for a boundary.
