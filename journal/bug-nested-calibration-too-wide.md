# A nested logit's calibration had far too wide errors

**Found by** an independent model tester, as a regression of [the bound on the last step](bug-calibration-after-departure.md).

**How it showed.** At epsilon 0.5 and with no fault, the constant of a small mode outside the nest had a median standard error of 0.54, and a real error of 0.07.

**Cause.** The bound divided the whole step by the smallest scale of a nest.

**Fix.** Each difference of the step is divided by the scale of the nest that holds both modes, and each mode's substitutions take its own scale. Since shares add up to 1,
every share's relative error is also at least the mean of all. In 300 random noiseless steps with scales of 0.15 to 1, the worst error fell from 10.4 to 1.9 standard errors,
and the typical standard error halved at scales of 0.15 and 0.3.

**Tried.** Scaling only the substitutions within a nest left errors of 5 standard errors after a departure. Without the mean error, they reached 7.6 if the reference mode was nested.

**Cost.** Without nests, the bound grows by about 6%.

**Tests.** `test_nest_does_not_widen_the_constant_of_a_small_mode_outside_it`, and the others in `tests/tasks/test_calibration_departures.py`.
