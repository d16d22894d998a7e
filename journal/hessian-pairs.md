# A Hessian's pairs, from the probabilities under its axes

## Problem

Once the search measured a Hessian at every move, Hessians were 94% of a node's work: 890 of 950 ms for a fit on 200 `metro` residents. Each has 882
probes, and a probe costs about 125 vector operations a trip and draw. That loop took about 75 cycles, so it was near the limit of two operations a
cycle. Only fewer operations could help.

Times are thread CPU time on one core of an AMD EPYC whose other cores were busy, at a limit of about 85 billion multiply-adds a second. The same
run took up to 1.4 times as long when the core's sibling was busy, so versions alternated.

## The identity

820 of the probes are the sum of two axes' steps. With linear utilities, a step multiplies each alternative's odds by a factor. If u and v are the
relative changes of a trip's probabilities p under two axes, the sum's likelihood ratio is the product of theirs over 1 + Σ p u v. Since Σ p u = 0, that
sum is an inner product with one term for each rival. A pair then takes 3 multiply-adds, and 2 operations to enter a running product. These are still function
values, so the method is unchanged.

Random coefficients spoil the additivity: a pair's moved draw is not quite the sum of its axes' moves, because a lognormal coefficient is curved and a fit
steps in a function of each standard deviation.

| Option for that remainder | Outcome |
|---|---|
| Choose the draws' motion so that coefficients add exactly | Not built. The move in z is then divided by the standard deviation, so its noise is unbounded near 0 |
| The anchor's gradient times the remainder | Not built. Near a variance of 0 the remainder is a tenth of the step, and the neglected cross term would be 20% of the entry |
| One tiny probe of each random coefficient, paired with every axis | **Kept.** It costs 6 more axes, uses only values, and errs by the remainder's square. A pair whose remainder is over a tenth is evaluated alone |

The kernel finds pairs in the candidates, which are public, so no caller changed. Against single probes at the same draws, in the 16 hard cases, no entry of a
whitened mean Hessian differed by over 0.0009, and the residents' relative error was at most 0.001 (London).

The product over trips is kept as its excess over 1, for precision. It cannot fall below 2⁻²⁴, which limits a pair's interaction to 16.6 in a lane. Steps of 0.3 in
utility reached that, with errors of up to 8%. A fit's steps give interactions of about 0.00003.

## Each change's gain

Milliseconds for 200 residents, from `python -m benchmarks.compute.family_queries` or a replay of a fit's queries.

| Change | Before | After |
|---|---|---|
| Pairs: the mixed logit's Hessian; the plain logit's; two classes | 111; 39; 123 | 27; 8; 26 |
| One draw for a search query's probes on a long diary (300 residents) | 41 | 28 |
| The same in the general evaluator: nested mixed, three runs | 398, 471, 517 | 304, 371, 385 |
| Distant candidates in one pass over each block: a fit's scaling | 27 | 18 |
| One logarithm for a probe's volume, and one reordering of the results: a fit's Hessians | 219, 223, 229 | 207, 219, 254 |
| `expm1` for Box-Cox terms: a Hessian, three runs | 307, 339, 345 | 208, 216, 248 |
| 32 lanes in the interpreter with AVX2: a nested Hessian | 253 | 197; with 16 lanes, 247 |
| **A whole fit, three alternating runs** | **942, 952, 962** | **254, 268, 317** |

The single draw raised the residents' Hessian norms on `metro` from 14.8 to 15.2. Over 300 calls the mean Hessian was off by 2.4% against 2.2%, which is the forward
differences' truncation. Short diaries keep two draws: on the electricity survey one draw raised the norm by 14%. The table of simulation errors changed by at most 0.1 points.

Tried and dropped:

| Option | Result |
|---|---|
| Newton's steps in the general evaluator without derivatives by the parameters | 55 and 57 ms a move, against 54 and 58. I had expected a third less |
| 256 or 64 trips in a lane, instead of 128 | 256 gains 6% on 1,500 residents and loses 3% on 30; 64 loses 30% on 1,200 |
| 4 draws for a search query | No faster than 8, and the mean Hessian was 26% off |

## Against the limit

A fit of 7 search Hessians, a final one, 2 moves and the scaling has about 178,000 multiply-adds a trip, by the counts of `benchmarks/compute/kernel.py`. It had 372,000.

| Residents | Limit, ms | Unpadded work, ms | Ratio |
|---|---|---|---|
| 30 | 11 | 93 | 8 |
| 200 | 66 | 249; with AVX2, 422 | 3.8 |
| 1,200 | 387 | 1,240 | 3.2 |

The target of 3 is missed. Compiled code is 70% of the time with 200 residents. The count leaves out additions, comparisons, the extra draws of short diaries, and lanes
that are empty because a pack's diaries differ in length. 30 residents fill about six packs, each of which costs as much as a full one.

A plain logit's move takes 4 to 6 ms, against a limit of 1.7: its 62 probes need their exponentials.

## What is left

The general evaluator has no pairs, so its families fell further behind. Their Hessians take 5 times the mixed logit's with nests or trip weights, 10 times with a Box-Cox
term, and 15 to 25 times with random coefficients too. The target was 2. In order of promise:

1. Correlated and willingness-to-pay models are logits whose utilities are linear in some coefficients. The pair kernel could take each resident's changes of those from the general evaluator.
2. A nest's sum of exponentials factors like the logit's, but a change of its parameter does not. That parameter could be a reserved probe, as a random coefficient is.
3. The interpreter spends 6 ns on an operation that would take 1.5 in registers. Compiling each model would cost a small node more than it saves.

[compiled-models.md](compiled-models.md) took up these three.
