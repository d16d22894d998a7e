# How many fits one allowance pays for

**Problem.** An allowance of epsilon 3 paid for about 100 accepted fits of `metro`. The target is 300. [precision-targets](precision-targets.md) has the earlier study.

A whole fit takes 15 CPU minutes, so the figures here are from a model of it that takes 4 seconds. It runs the production planner. The search and the matrices use 3,000 copied diaries, and the estimation's scores
are the exact, linearized ones of 380,000 distinct residents. [docs/budget.md](../docs/budget.md#what-fits-cost) has the real fits.

## Where the rho goes

| Part | Share of a real fit at precision 1.5 |
|---|---|
| Scores | 81.8% |
| Their norms | 9.5% |
| The search: scores, Hessians | 2.8%, 0.4% |
| The estimation's Hessians, outer products | 2.3%, 1.2% |
| Scales | 0.7% |
| Log-likelihood, unusable trips | 0.5%, 0.3% |
| Tests of moves and the other scalars | 0.5% |
| Reserve | None: a fit to a precision draws on its cap |
| Overshoot | None in that fit (width 1.53); 0% to 25% in the model |
| Replicates, in a consortium of 40 nodes or more | A further 5% for each last round |

So I had guessed wrong in looking for overheads. Without any of them the count would rise by a tenth.

## The limit is about 250

An oracle that clips at the best bound, knows its bias, and pays for nothing else reaches an error of 1.35 standard errors 297 times. But the root mean square over 40 parameters varies by 11%, so only 85% of those fits are accepted: 254.
A lower error is accepted more often and costs more, and gives the same count.

| Oracle | Fits with an error of 1.35 |
|---|---|
| A ball in the whitened scores | 297 |
| An ellipsoid, by the fourth root of the parameters' correlations | 313 |
| The variances' scores shortened by 0.8; by 0.6 | 317; 308 |

The production estimator needs a rho of 0.0007 for an error of 1.3, with its norms, where the oracle needs 0.00057. With the overheads and the rejected fits, that is about 165 at best.

## What each change gains

Clipping biases only the six variances: by 0.9 to 2.0 standard errors at a bound of 1.7, against a median of 0.1 for the other parameters. Yet the bias bound spread it over all 40, and the precision is their median.

| Change, 20 seeds | Accepted fits at precision 1.5 | At 1.85 |
|---|---|---|
| One bound for all parameters | 81 | 101 |
| **A bound for the variances' subspace, and one for the rest, from the same release** | 100 | 137 |

- **Half of the norms' share if the tail is light**, in both rows: 4% to 8% less reported noise on the exact scores, with the same error.
- **Replicates once.** Every further round paid 5% of the whole budget for new replicates, and the inference then read the *first* ones, in a basis that may have rotated since. They are now carried to the last basis, and measured again only once the budget has doubled.
- **The budget may fall** below the first one. At precision 2.5, 2 of 100 small fits then cost twice their median, where 15 of 300 had.

## What failed

| Tried | Result |
|---|---|
| Two releases with their own clips, for the variances and for the rest | At best an error of 1.43 where one release has 1.30 |
| A first knot of 0.75 or 0.95 | Within 4% |
| The separate bounds for any mixed logit | With four parameters, a standard deviation's interval grew beyond a test's limit of 0.6. They now need 16 other parameters |
| A layer that only the norms detect is at most as coherent as the one before predicts | 114 for 104 fits on 10 seeds, and the dearest fit fell by 30%. Not kept, because it was not tried on the surveys |

## Later changes took that gain back

After the wider bounds for heavy tails and the shorter search, 20 other seeds gave 74 fits at precision 1.5 and 75 at 1.85, where only 8 were accepted. The median rho at 1.5 rose from 0.0014 to 0.0016, and the dearest fit from 0.0025 to 0.0050.
The main round's noise is less isotropic (1.27 for 1.10), which points to the basis that the shorter search leaves. The two changes were not measured separately. One real fit cost 0.0058 before the shorter search, and its cause was not traced.

## What remains

The bias bound's variance for the median parameter is either about 0.05 or 0.4 to 0.9, beside a noise of 1. It jumps when the norms detect the third layer, whose length in 34 dimensions is then all noise. A fit that asks for a high precision number
therefore ends at a random true error, and a fifth to a third are not accepted. The last row above is the likely fix. Beyond 165, a fit must stop paying for the ball around a score that uses only its direction.

## Absent residents

Beside one absent node of 12, a fit spent its whole cap, ten times its usual cost. Its precision included the allowance for the outage, which no budget lowers, and the variance from offline residents counted as noise. Both are now left out.
A search's members had the outage's share of their differences in their own standard errors, and a node in an outage still counted as a chance absence. With an eighth absent, a fit now costs under 2.5 times the usual (`tests/search/test_population_changes.py`).
