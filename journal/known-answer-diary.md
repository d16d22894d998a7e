# Known-answer diaries

## Problem

A miscompiled kernel, a broken library or a faulty vector unit gives wrong likelihoods with valid [checksums](sum-checksums.md). Such a node is wrong in every query, by up to the clip norm for each resident.

## Options

| Option | Against it |
|---|---|
| The leader evaluates the job's own model on a public diary, and nodes compare | No tolerance holds for every model. Thresholds, histograms and second differences amplify a processor's rounding without bound, so a researcher could get honest nodes quarantined. Operators would also need the kernels |
| Nodes compare that result with one another | The same tolerance, and a majority may have the same broken build |
| Stored outputs of each task's whole pipeline | They record what the code did, not what is right, and every change of a statistic makes all nodes refuse all jobs until they are regenerated |
| Fixed models, with values from their formulas | Chosen. It does not cover each task's statistics, or the derivatives of `--proposer newton` |

## Design

There are four diaries with 24 trips, and four models: for the tuned and the general evaluator, each with and without random coefficients. The general ones have a nest, a Box-Cox term and a correlation.
A job selects those that use the same code as its own models. The node scores a base point, a move and a short probe, since probes take another path through the kernels. An analysis also predicts
probabilities, and a table evaluates an expression. The results go through the real clipping. The expected values come from NumPy formulas and Gauss-Hermite quadrature, which share no code with the evaluators.

The check runs in the process that scores, before it reads a diary, and again whenever the job's arrays are rebuilt.

## Tolerance

The largest error of any sum over 200 seeds of the draws, and the time of a fit's check, from three runs on a busy machine:

| Model | Likelihoods | Predictions | Tolerance | ms |
|---|---|---|---|---|
| Multinomial | 3e-5 | 7e-6 | 0.001 | 1.1–1.4 |
| Mixed | 0.013 | 0.0003 | 0.05 | 1.5–2.4 |
| Nested, nonlinear | 9e-6 | 7e-6 | 0.001 | 0.9–1.4 |
| Nested, nonlinear, correlated mixed | 0.008 | 0.0004 | 0.05 | 3.9–6.4 |

The seed is fixed, but another processor's rounding could flip a sampler's choice, so the tolerance has to hold for any draws. It is 12 standard deviations of the worst sum. The first try had
a tolerance of 0.01 and standard deviations of 1/16, which honest draws exceeded, at 0.022. Halving the deviations and the move halved that error, but not the log-likelihood's own. Tests reject gains that are 2% off.

The tests also passed with kernels compiled for a generic x86-64 processor, NumPy's AVX code disabled and OpenBLAS's Nehalem kernels. They have not run on an Intel or ARM processor.
