# The rest of a node's work, once Hessians had pairs

## Problem

The largest node still set the slice's time, and four nodes on a core that of the standard setting. CPU milliseconds of a `metro` fit's 9 queries, with the default capacity:

| Residents | Real work | Budget | Sample and traces |
|---|---|---|---|
| 30 | 89 | 439 | 140 |
| 200 | 295 | 764 | 230 |
| 1,200 | 1,151 | 2,678 | 291 |
| 4,000 | 3,751 | 7,141 | 446 |

[Padding](padding-cost.md) multiplies every part alike, so only less real work helps. A sampling profile of 640 residents was flat: the probes' utilities and exponentials 19%, the pairs' products 10%,
the anchors' probabilities 7%, the scaling query 6%, the pairs' draws 6%, and NumPy and Python 33%. Under AVX2 the first loop runs at about 1.5 operations a cycle, so it can only gain from fewer operations.

## Each change's gain

The same code took 14 or 22 ms depending on the machine's other guests, so variants alternated in one process, and the figures are medians of their ratios.

| Change | Before | After | Of a fit |
|---|---|---|---|
| An estimation Hessian at one draw of a long diary instead of four, 600 residents | 173 ms | 97 | 9% at the slice's size; 5% at full size, where only shorter diaries gain |
| Pairs of axes that change only standard deviations: the first Hessian, 330 residents | 70 ms | 45 | 6% |
| A constrained column's labels decoded twice instead of four times: the design's budget, 1,385 residents | 708 to 761 ms | 477 to 562 | 6% |
| No modes for the scaling's 316 candidates, as a share of a profile | 3.6% | 1.7% | 2% |
| First differences from the 100 probes along the axes, not all 880, likewise | 1.8% | 1.1% | Under 1% |

The first Hessian's axes are the parameters themselves. Pairs were found by a key of their locations, which is 0 for all six standard deviations, so 210 of 820 pairs were matched
with the wrong axes, failed the check, and were evaluated alone. The results were right, so no test saw it.

The design had looked like 10% of a fit, because the benchmark's diaries are in memory and have no dictionary. From a real store with the dictionary's ranges it was 20%.

One draw leaves the mean Hessian unbiased, and raises one resident's simulation noise from 0.33 to 0.67 of the identity's norm on `metro`. A resident's whole Hessian has 2.35 times that norm, so the clip grows by about 3%.
The scores' simulation variance did not change in any case.

## Rejected

| Option | Why |
|---|---|
| Half of Newton's steps for a move, from the incumbent's mode | 2.5% to 3.7% of a fit, for a worse proposal after a long move |
| Exponentials only for the alternatives that a scaling candidate changes | Not built. About 4%, but a resident without the attribute would no longer have a gain of exactly 0 |
| A mirrored probe from the reciprocal of its axis's odds | Not built. About 7% by the counts, but random coefficients do not mirror, so it needs a remainder as pairs do |
| A smaller margin for the design's arrays | A full node's design takes 0.15 to 0.45 of its budget with 1,200 residents, but 0.2 to 0.8 with 4,000, and smaller caches move that boundary |
| The calibration interleaved with the slices, for a lower margin | Not built. A sample must fill the lanes, so each further one costs 6%, which is most of the gain |
| Using the padding's time for more calibration | A fuller node would have a noisier budget, and so show how full it is |

## Wrong guess

I took the first Hessian's extra time for the sampler's warm-up passes, which are 2 ms of it.
