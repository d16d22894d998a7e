# Why London's nest did not converge

## Problem

London's nested logit of 16 parameters, with 5,891 households at epsilon 1.5, converged in 6 of 58 fits, and one of those was 5.3 standard errors off.
The [earlier entry](undetermined-nests.md) blamed the Hessian's noise. That was a third of it.

## The limit

An independent NumPy likelihood gave each household's score and Hessian at the optimum, where the nest parameter is 0.57 ± 0.04. With half of the budget on the score,
clipped at a whitened norm of 24, its noise is 0.08 and the largest bias 0.4 sampling errors. So the scores suffice.

The Hessian is harder. These are the eigenvalues of its clipped mean, without any noise; unclipped, all are 1. With 30% of the budget, noise spreads them by 0.014 times the clip norm.

| Coordinates | Mean norm of a household's Hessian | Least and largest eigenvalue, clipped at 16 | At 32 |
|---|---|---|---|
| The reported parameters | 17.7 | **-0.06**; 1.21 | 0.37; 1.22 |
| Every coefficient over theta (tried before) | 29.2 | 0.50; 5.55 | 0.71; 6.98 |
| The coefficients of the nest's alternatives over theta | 29.5 | -1.44; 0.89 | -1.27; 1.10 |
| The same, but only the difference of its constants | 13.5 | 0.38; 1.27 | 0.72; 1.20 |
| The part that choices within the nest determine, over theta (chosen) | 11.3 | 0.63; 0.92 | 0.84; 0.99 |
| The same, with log(theta); with 1 / theta | 11.7; 13.2 | 0.54; 0.02 at least | |
| The best possible: each Hessian minus its regression on the score | 10.4 | 0.67; 0.94 | 0.86; 0.99 |
| Theta fixed | 9.0 | 0.66; 0.95 | 0.84; 0.99 |

So at any affordable clip norm, **clipping removed the curvature along the ridge**. A household's Hessian contains its score times the curvature of the map from b / theta to b.
That term has a mean of 0, but is skewed.

The share of the information that comes from within the nest has eigenvalues of 0 (four) and 0.82 to 1.01 (eleven). The zeros follow from the model file: they are the changes
that alter no difference within the nest. So the map needs only a projection along those, orthogonal in the measured Hessian, and one elasticity, which the measured ridge gives.

The fit keeps the reported parameters, with their bounds and diagnostics. A node subtracts the term from each Hessian, using 3 KB of the query for 40 parameters. Earlier rounds are carried
along the curved axes before they are pooled, since the Hessian in the reported parameters triples between a theta of 0.57 and 0.3.

## The other two causes

**The search never arrived**, even for the plain logit, which converged in 28 of 40 fits. It ended 0.6 whitened units (46 sampling errors) from the optimum with a third of the budget spent, so the
estimation measured its Hessians on the way. [A new search](newton-search.md) replaced it.

**Only 111 households drive despite the congestion charge.** Their coefficient failed two tests that were too strict. The separation test ran on it although it had drifted *toward* zero.
And its error given the others had to be under 0.6 units, a limit from before errors included the bias bound, which nearly doubles them here. Fits that failed only that
test covered as well as the others, so the limit is now 1.

## Each change

Cells are converged fits. Tuning used seeds 0 to 59; with 30 fits, a difference under 15 points is noise.

| Change | Nest | Plain logit |
|---|---|---|
| None | 3 of 20 | 15 of 20 |
| Curved axes | 15 of 40 | 28 of 40 |
| And the new search, and no separation test of a drift toward zero | 21 of 30 | 24 of 30 |
| And 1.5 times the measured elasticity (it was 0.5 to 0.75, against a true 0.95) | 21 of 30; unresolved Hessians fell from 6 to 1 | |
| And a limit of 1 unit | 53 of 60 | |
| All of these, but with the old search | 46 of 60 | |
| An oracle's start and basis after a quarter of the budget, with a limit of 0.6; without curved axes | 28 of 30; 16 of 30 | 28 of 30 |

Two sets of 100 fresh seeds then gave 86 and 85. With twice the measured elasticity instead of 1.5 times, the second set gave 91, and a third, fresh one **92**. In that one, intervals covered the pooled estimate in 99.3%
of cases, the largest error was 2.9 standard errors, and the median width 5.9 sampling errors. In about half of the other fits a coefficient's error given the others exceeded a unit, and in half the Hessian was unresolved.

## What failed

- A floor on the scores' scale along rare choices, or a ridge on their axes during the estimation: 13 to 18 of 30.
- Turning the nest parameter's first axis toward its expected ridge changed nothing.
- Shrinking the estimation's moves as much as the search's left the walking time's coefficient behind: it covered in 52% of the fits.
- Stopping early. It was not built: the fits that fail have the same diaries and budget as the others, and differ only in later noise.
