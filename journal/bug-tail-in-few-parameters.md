# Intervals missed where a few parameters held the scores' tail

Earlier accuracy runs had recorded it: a coefficient of `city_logit` covered 80%, and one of `misreported_costs` 88%.

**Cause.** The tail's prior spreads over all parameters, so it shrinks a tail that lies along a few.

- Misreported costs make a tail along `b_cost` alone, while the histogram calls the whole tail light. Its bias was 1.3 sampling standard errors.
- Where a logit omits differences between residents, the long diaries' scores lie along the constants and the residents' own attributes. With distinct diaries,
  the earlier factors already covered (at worst 53 of 57). With six copies of 3,000 diaries the bias reached 1.65.

**Fix.** `widening.py` allows for both; the bias itself remains. A light tail adds the shrinkage of its third layer, and a heavy one more variance where the scores' variance exceeds the curvature.

**Measured.** A fit of `city_logit` takes 150 s, so the first two cases were simulated: the production planner with `--proposer newton`, on each resident's exact quadratic expansion.
The factors were evaluated afterwards on the recorded releases, and were chosen on the same fits.

| Case | Fits | Worst coverage before | After | Median and largest widening |
|---|---|---|---|---|
| `misreported_costs` | 200 | 85% | 95% | 5%, 24% |
| `city_logit`, distinct diaries | 57 | 93% | 100% | 18%, 41% |
| `city_logit`, three sets of copied diaries | 30 each | 77% | 93% | 19%, 42% |
| A binary logit with 0.4% of its costs multiplied by ten | 31 | 81% | 90% | 3%, 57% |
| The same with 0.8% | 56 | 89% | 98% | 4%, 50% |
| Clean binary logits, epsilon 1 to 4 | 48 | | | 2% to 17%, 18% |

On the final code and simulated fits with seeds from 70,000, the worst coefficient covered 191 of 200 for `misreported_costs` and 198 of 200 for `city_logit`. The largest errors were 3.3 and 2.2 standard errors.
Nine multinomial specifications of the real surveys, with 20,000 residents and seeds from 90,000, converged in 266 of 270 fits, and the worst coefficient covered the capped estimate in 29 of 30.

**Failed attempts.** Without the limit of the third layer's noise, the light factor doubled the errors of clean logits. Counting any excess of that layer over its noise widened one by 78% by chance.

**Tests.** `tests/estimation/test_hidden_tails.py`. `test_misspecified_logit_with_long_diaries_is_unbiased` shows the bias that remains.
