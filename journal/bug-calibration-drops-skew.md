# A calibration dropped the widening of skewed parameters

**Found by** an independent model tester: calibration left a nonlinear cost coefficient unchanged, and its standard error fell from 0.56 to 0.40.

**Cause.** A calibration read only the fit's covariance, which does not hold that widening.

**Fix.** A submission records the fit's `skew_factors`, and the calibrated model applies them to every parameter but its constants. The fit's warning about a skewed interval is not repeated.

**Test.** `test_calibration_keeps_the_widened_error_of_a_skewed_parameter`.
