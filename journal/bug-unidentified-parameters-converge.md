# Perfect prediction and a duplicated column passed for converged

Earlier accuracy runs had recorded these, in 1 fit of 300 and 2 of 100.

**A duplicated column.** Axes end at 10,000 units, so the Hessian along the duplicate's axis stayed at its noise, and now and then passed for significant.
A parameter whose one-resident standard error exceeds that length is now undetermined. In the fits that were printed, it was 35,000 to 82,000 units.

**Perfect prediction.** The separation test had a level of 1.3%. It now has 0.1%, and a fourth query for p-values under 0.1 keeps most of its power.
No level can be 0: a private release from no opposing resident has the same range as one from 70.

**Failed attempt.** A stricter level only after a drift of over a unit. Rare modes drift as far, and `canada` converged in 9 of 12 fits.

**Cost.** In a marginal case, the fourth query takes half of what is left. On new seeds `canada` converged in 37 of 40 fits, `canada_rich` in 39 and `optima_rich` in 182 of 200, against 96%, 98% and 93% before.

**Tests.** `test_noise_along_the_longest_axis_does_not_identify_a_duplicated_column` and `test_noise_at_the_level_of_one_percent_does_not_hide_perfect_prediction`.
