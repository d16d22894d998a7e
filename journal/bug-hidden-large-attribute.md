# A large attribute of a few residents spoiled every parameter

**Found by** an independent tester: a toll of 2 to 8 that 1% of 12,000 residents pay. At epsilon 1.5, 9 of 40 fits on a cluster spent their budget and gave no parameter an error.

**Cause.** The long ladders get 1% of the budget, so they find an attribute only if about 300 residents have it. A hidden one is taken for an indicator. The estimation's Hessians have
25 times that budget and detect about 70 residents. Between the two counts, the holders appear in a far layer of the Hessian, whose noise hides the curvature of all other parameters.
The previous release had the same fault (1 of 40 in one process, and 8 more with errors over ten times too wide).

**Fix.** The long ladders' query also releases one scalar: whether the resident has an attribute well above an indicator's size. A centred scalar has half the sensitivity of a histogram, and
one test needs 2.3 standard deviations where 19 bins need 3.7, so 2% of the budget counts a hundred holders. Only a significant count buys a second ladder, sized from that count, for up to a fifth of the budget.

With the unit known, a second fault showed: the toll's own interval missed by over 3 standard errors in 9 of 183 fits. The ridge that keeps a rare attribute's axis short assumed one trip a holder. With
5.6 trips their scores lay beyond the cap, while the Hessian still held them, so the steps and the noise's variance were too small. The ridge now grows with the diaries' length.

40 seeds, 12,000 residents, epsilon 1.5, in one process. Cells: fits without any error / fits in which the toll has one / 90th percentile of the cost coefficient's error, in thousandths (4 without privacy).

| Holders, size of the toll | Before | Count and second ladder | And the ridge | Toll over 3 errors off: without, with the ridge |
|---|---|---|---|---|
| 120, 5 | 0 / 7 / 11 | 0 / 30 / 8.0 | 0 / 21 / 8.3 | 2, 1 |
| 170, 5 | 4 / 15 / 57 | 0 / 38 / 8.6 | 0 / 38 / 6.5 | 0, 1 |
| 170, 3 | | 0 / 38 / 8.0 | 0 / 36 / 6.4 | 3, 1 |
| 170, 100 | | 0 / 37 / 6.2 | 0 / 37 / 7.0 | 3, 0 |
| 170, 1 | 0 / 40 / 7.3 | 0 / 39 / 7.9 | 0 / 39 / 6.2 | 1, 1 |

**What failed.** A first threshold, at a quarter of the bend, missed a toll of 3: 4 of 40 fits were still lost. A ridge 2.5 times higher had no miss, but doubled the toll's interval.

**Limit.** The 2% are divided among the groups of three hidden parameters, so the count is weaker in a model with many.

**Test.** `test_large_attribute_of_a_few_residents_leaves_the_other_parameters_precise`.
