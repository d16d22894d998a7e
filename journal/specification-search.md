# Fitting many specifications from one base

## The problem

A study needs dozens of specifications, and each fit paid again for what the last one had measured. Epsilon 4 bought one fit of London's logit on its 5,891 households.
Deriving restricted models from one fit's covariance ([restricted-models](restricted-models.md)) is free, but is wrong exactly where a search needs it: when the dropped term matters.
Even with the exact Hessian, the worst coefficient of a linear prediction was 0.8 sampling standard errors off in the median variant, and 5.3 in the worst. On `metro` the whole step is tens of standard errors off.

## The design

Models that differ only in linear terms are restrictions of one *union* model. One ordinary fit of the union is the *base*. A member's mean score is the base's plus the mean of a per-resident difference, and only that is released.
[docs/search.md](../docs/search.md) describes the method, and has the current figures.

| Considered | Decision |
|---|---|
| A likelihood of its own for each member, with any base as a control variate | No. Nodes would hold 200 designs, and an added term has no control, so each would cost its part of a whole score in every member |
| A union model, with members as linear subspaces | Yes. One design serves all, and one linear map covers dropped, merged, rescaled and transformed terms |
| Finding that map on synthetic trips | No. A condition that no synthetic trip meets would silently make two terms equal. The map comes from monomials, which is exact. Synthetic trips can only refuse a merge |
| Random coefficients and nests as restrictions (a deviation of 0, a nest of 1) | No. The quadratic model does not reach them, and a plain member would run on the slower evaluator. Each structure has its own base |
| Cached per-resident scores at a few control points | No. The joint release below has the same gain without state on the nodes |
| A second estimator for the base | No. The search drives `FitPlanner` unchanged, and reads its last inference |

## What a release of differences costs

A NumPy experiment with exact scores: London's logit with 23 terms, of which each variant omits ten optional ones with probability 0.3. Cells are the cost of all variants' scores at the noise of one release of the base's score, in units of that release, with each clip bound at the 99th percentile.
In the second catalog the optional terms include the congestion charge, the licence and the cars, with t-ratios of 11 to 28.

| Release | 32 variants | 64 | Stronger terms: 32 | 64 |
|---|---|---|---|---|
| Each variant's own score | about 32 | about 64 | about 32 | about 64 |
| Each difference separately | 0.27 | 0.60 | 1.51 | 3.04 |
| All differences under one clip | 0.22 | 0.48 | 1.25 | 2.46 |
| The same, mixed by G^(-1/4) for the Gram matrix G of the offsets | 0.098 | 0.13 | 0.35 | 0.49 |
| And without each resident's multiple of the predicted change | 0.083 | 0.11 | 0.30 | 0.44 |
| The best mixing, from the differences' true Gram matrix | 0.072 | 0.091 | 0.25 | 0.32 |

I expected those numbers to carry over to `metro`. They did not: the first run's noise was 7 times its target, and the members that fell back to fits of their own took 700 queries. With 150 trips a resident, dropping four terms changes the curvature of each long diary in its own way, which one multiple per resident does not remove.
A member needs only the part of its row that lies in its own subspace. So nodes now subtract the *whole* null space, choosing the representative with the least mixed norm. Cells are the mean and the 99.5th percentile of the squared clip norm, times the noise factor, per axis. The base's score has a mean of 1 on `metro`.

| `metro`, 2,000 diaries | 25 variants | 50 | 99 |
|---|---|---|---|
| No mixing, one multiple removed | 1.78; 26 | 3.97; 61 | |
| Mixed, with 3% of each norm taken as nonlinear | 0.54; 6.6 | 0.72; 8.6 | |
| The same with 0.3% | 0.48; 5.7 | 0.58; 6.8 | |
| No mixing, null space removed | 0.53; 5.3 | 1.20; 12.6 | 2.30; 27 |
| Mixed with 0.3%, null space removed | 0.20; 1.8 | 0.24; 2.3 | 0.27; 2.5 |

On London the null space gains a factor of 1.45. The cost is nearly flat in the batch's size, so batches are as large as a query's timeout safely allows.

## Standard errors

The worst ratio of a member's standard error to its exact one, as a logarithm, in the median and the worst variant of the stronger catalog:

| What the member measures | Median | Worst |
|---|---|---|
| Nothing | 0.044 | 0.17 |
| The scores' variance along each parameter's ridge | 0.054 | 0.29 |
| That and the curvature | 0.009 | 0.025 |

The variance alone is worse than nothing, because the two changes partly cancel. A whole Hessian for each member would take 17 iterations on `metro`, and the target allows about 4 in all.

- **The union's ridges are not enough.** I first probed along them, so that the base's curvature was an exact control. In a nested logit whose nest parameter was informed mostly by the dropped term, its standard error came out at 0.60 of the exact one. Along the member's own ridges that became 1.05, and London's worst went from 1.08 to 1.02.
- **A steering round must not supply them.** Its noise left errors of 23% in a search without noise.
- **A mixed logit rarely needs the curvature.** Its second differences took 3.2 times as long as a score. On `metro`, variances rose by up to 42% while no curvature moved by over 8%. So it is measured only after a clearer sign. With a threshold of 10%, three quarters of the members measured it, and now a tenth do.

## Extreme residents

A tester's model had a squared, lognormal distance. In the member without the time, a dozen residents decided its coefficient: the capped optimum was -0.21, -0.83 and -1.63 (thousandths) with 0, 14 and 56 residents capped. The search said that it capped 13, and reported -1.6 ± 0.13.
The differences were so cheap that their release had 0.3% of the budget, and so detected only groups of hundreds. Three changes, in the order tried:

| Change | Fits at epsilon 8 and 2 within 1.96 errors of the capped estimate |
|---|---|
| None | 4 of 6 |
| A batch's last round costs at least 15% of its base, and the tail's error keeps its direction | 9 of 13 |
| A parameter that few residents determine is widened by up to half of its change from the base | 13 of 13 |

Making such a member *distant* as well failed: London's congestion charge has the same signs without the fault, so every member without the cars was widened and warned.

## Distant members

At first every distant member got a fit of its own from what was left. Under a fixed epsilon that was a few percent of the budget. Those fits were poor, used up the ranking's budget, and left the differences of a whole group 15% to 47% short. Now a member gets its own fit only if that fit would be about as precise as its base.

Untried: fitting the base with half of its budget, and deciding from the predicted distances whether to continue it or to start a second base.

## The ranking

The direct release resolves a large difference, but its noise is set by the batch: about 25 on London for a term that is worth 1. The base's Hessian predicts a small difference almost exactly, and a large one 25% short. A Kalman update combines the two, with a relative error of 50% for the prediction.

- With a polynomial kernel for that error, which has a low rank, the intervals of pairs covered 75%. A kernel in the angle between two offsets has full rank.
- Thirty members average out the noise, but not the cap, which shortens every difference by about a tenth. Without an allowance for it, coverage was 55% in some searches. With it, it is 98%.
- An uncapped difference cannot be covered: in the model above, 14 residents hold 7% of it.

## Coverage

My first benchmark compared each member with the optimum capped as for the whole job's epsilon. A member states its base's cap, which is higher when several bases share the budget, and seven coefficients of a mixed catalog were wrongly rejected.
With each member's own cap those pass, and three others fail. For Swissmetro's time, an ordinary fit of the same model on the same seeds is as biased: a mean of -1.36 standard errors, against -1.40. For London's cost, an ordinary fit is 1.6 sampling standard errors low,
and a member 2.4, at a width of 2.2. I did not find where the difference comes from.

## Time

Once an ordinary `metro` fit took a third of its earlier time, 200 variants took 61 fits. A profile showed 20,000 kernel calls of 19 diaries each. A wide query is computed in small batches of rows, and each call prepared its candidates again,
because a batch's 70 sets evicted one another from a cache of four. That work was also marked as a fixed cost for the padding, although its count grew with the rows. A query now owns its cache. With that, fewer draws for the last moves and the ranking,
and a benchmark whose calls have a node's number of rows for fits too, it is 22 to 25 fits. I did not measure the three separately. By the kernel's own timings, the draws save about a fifth.

A member takes two iterations, one of which only corrects its start. Untried: predicting that correction for later batches from the first one's, which would save up to a quarter.

## One variant

`--start-from` has no batch to share a release with. With 10% added to the base's variance, a variant that drops one significant term of `metro` cost 0.08 to 0.44 of a fit. One term's differences have a heavy tail, so their cap is about 7 times their mean norm, where a batch's is 4.

## What it does not do

- A variant that *adds* a term to an earlier job's model [saves less](reuse.md#a-variant-that-adds-terms).
- A base in an atlas has no Hessian in the reported parameters, so models with nonlinear terms are fitted one by one.
