# Fits that spend their budget without an estimate

Earlier accuracy runs had recorded it, for rare modes and very short diaries. **It is still open.** These are the attempts to stop such a fit sooner.

**How often.** Most fits that do not converge either stop within a quarter of their budget or deliver some parameters. Of eight fits each at epsilon 1:

| Case | Converged | Some parameters | Stopped early | Nothing, for the whole budget |
|---|---|---|---|---|
| `mtc`, 20,000 residents; `canada_rich`, 6,000 | 0 | 0 | 8 | 0 |
| `mtc`, 60,000 | 5 | 2 | 0 | 1 |
| `optima`, 20,000 | 1 | 7 | 0 | 0 |
| `optima_rich`, 10,000 | 0 | 3 | 4 | 1 |
| `canada`, 6,000, with 22 bus riders | 0 | 8 | 0 | 0 |
| A binary logit with 50 users of one mode | 3 | 3 | 0 | 2 |
| Random mixed logits (60 fits) | 55 | 2 | 0 | 3 |

**Stopping on an unresolved Hessian fails.** With half of the budget spent, every parameter was undetermined in three of the mixed logits that later converged, and in three of the five that did not.
A nested logit on `mtc` had all 28 undetermined at 60%, and none at 88%.

**Stopping on a rare mode fails.** For 15 users and for 80, the errors and the drift look alike until the separation test. A count that tells 30 users from 80
at two standard deviations each needs a fifth of the budget, as that test does. Run first, it would save budget only where the rare mode's users determine every parameter, as in a binary logit.
With 30 users the noise in a slope is about as large as the slope, so no schedule gives a usable estimate.

**Short diaries.** The five mixed logits that failed had 1.3 to 3.5 trips a resident. In the three that were traced, the residents' Hessians were 30 to 50 times their mean, and the clipped mean had a negative eigenvalue.
The outer products are positive definite, but were not put in its place: the clipped scores led a standard deviation of about 0.4 to 0 in all three, so the fits would have converged to wrong values.

**Test.** `test_mode_with_30_users_is_estimated`, which is expected to fail.
