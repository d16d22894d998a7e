# The minimum of 500 applies to a segment, and every job counts its usable residents

## Segments

**Problem.** A share was withheld unless 500 residents had that class. Five ordinary tables on London's 5,891 households withheld 47 of 57 results at the full charge. The
cycle share was withheld at epsilon 4, since 356 households cycle. The rule protected nobody: the share sums over its whole segment, and a withheld share followed from the others.

**Decision.** The count is per segment. A mean or a count by mode has the mode in its segment, so it still needs 500 users.

That alone would not have been enough. The old count gave each resident a word of 0 or 1 per cell and clipped the vector, so a household with four purposes counted half in each.

| Count, for London's five tables at epsilon 0.7 | Residents that a segment needs (calculated) |
|---|---|
| Words of 0 or 1, clipped at a norm near 1 | About 1,000 after clipping, so 1,800 of four purposes |
| The same at a norm near 2 | About 1,600 |
| **Words of -0.5 or 0.5, with equal noise in all tables (chosen up to 16 segments)** | About 930 |

A larger table keeps words of 0 or 1 in four layers, whose norm does not grow with the table. The count also runs twice: at 3% of the budget, and at 20% for only the segments that may still pass.
A job whose segments are all large thus pays 3% in place of 20%. The bound on false passes is proportional to the charge, so it holds for both counts together.

On a local cluster, 40 London jobs withheld none of the shares of segments with at least 1,500 households, and 99% of the intervals covered.

A rare class made one new failure possible. Its few users are the table's only large deviations, so a cap at the end of the ordinary tail would shrink their share to 0. The cap of a share or a count
therefore always holds one diary of mean size. A small segment also often had a denominator within four standard deviations of 0, and got no value in about one job of ten. A segment that has passed its count has a positive denominator, so it now always gets one.

## The dry run

Only the cap depends on the diaries. The forecast multiplies the noise of a released sum by a typical cap, and gives a range. The ratios were set on the six populations below, so these are not fresh results. Cells
are the median noise over the forecast, for three tables of two segments at epsilon 1, over 20 seeds.

| Population | Residents | Trips | Share | Mean |
|---|---|---|---|---|
| London | 1.3 | 0.7 | 1.8 | 0.9 |
| `town` | 0.8 | 1.0 | 0.9 | 0.2 |
| One trip each | 0.8 | 0.2 | 0.5 | 1.2 |
| Unequal diaries | 0.8 | 1.5 | 0.9 | 1.5 |
| Survey weights | 1.4 | 1.7 | 1.6 | 1.4 |
| A few extreme diaries | 0.8 | 1.5 | 0.9 | 0.6 |

In each cell, 85% to 100% of the jobs were within the forecast's range.

A private pilot would forecast better, but would not be free.

## Usable residents

**Problem.** The ledger cannot see empty diaries. A job that selects residents must clear 500 by five to seven standard deviations, and that margin would refuse a small cohort in which everyone travels. So
fits without a filter, and analyses of under about 1,400 residents, took no count at all.

**Decision.** They stop if the count is 3.5 standard deviations *below* 500, which stops 1 of 4,300 jobs with exactly 500. An analysis counts at 0.5% of its budget, and at 10% if that is in doubt.

| Option for fits | Why not |
|---|---|
| The same first query as an analysis | Every fit would gain a round, and every node a second evaluation of its trips |
| One more word, appended to the first query by a wrapper | It must rescale the moves and the blocks of a plan that it does not own |
| **The first query's existing count, and a second one only within 1.5 standard deviations of 500 (chosen)** | No change for an ordinary fit |

The second count was first a query of one candidate, which broke the promise of 64 in every iteration. It now repeats the first query with one ladder.
The count had included trips with only one available mode, so separate availability columns could still select a few residents. It now takes a resident whose null log-likelihood is negative, which needs a choice.
A term that concerns few residents takes no count either: no rule on formulas finds every such term, and the noise protects them.
