# A standard deviation of zero spoiled the whole Hessian

## Problem

A mixed logit of 8 parameters, with two random coefficients of which one does not vary, was fitted to 8,000 residents of about 6 trips at epsilon 1. Of 48 fits, 20 spent the budget and left several parameters without an interval.

The guess was the rule that a failed parameter takes the intervals of correlated ones. But the whole Hessian was unresolved. Along a small variance, a resident's Hessian is a fourth moment of the attribute, and times and costs have long tails.
On a whitened axis that one entry dominated the residents' norms. So the first knot was 17 to 56 instead of about 7, and every entry had that much more noise.

## Decision

The axis of a small variance is whitened as if its curvature were at least 0.4, nearly that of a long diary. Its own entry and the knots shrink together, so it loses nothing. Cells are the converged fits of a null normal and of a null lognormal coefficient.

| Floor | Converged, of 24 each |
|---|---|
| None | 16; 12 |
| 0.1 | 15; 16 |
| 0.4, for every variance | 23; 24 |
| The same, but without shortening the search's steps (of 32) | 32; 29 |
| 0.4, for a small variance under much noise, and not for diaries of one trip (chosen; of 48 fresh seeds) | 48; 48 |

A floor for every variance widened a very wide lognormal's error from under 0.16 to 0.17, and that of a fit with one trip a resident by a few percent, which explains the limits.

On the fresh seeds the intervals covered the generating values in 98% of cases, and the largest error was 2.5 standard errors. Standard errors fell by about a third, and the search from 8.5 rounds to 4.

## What remains

At epsilon 0.8, with longer tails, 5 of 16 lognormal fits still lose intervals, against 7 before. A lognormal's sigma starts high on short diaries, so the knots may be set before the floor applies; that was not isolated.
