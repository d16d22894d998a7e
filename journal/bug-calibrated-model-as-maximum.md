# A calibrated model was taken for a maximum

Found by an independent model tester. `screen` found an absent effect at p = 1e-59, and `compare`
gave p = 0.98 beside a difference of 7,364.

**Cause.** Both took calibrated constants and their covariance for a fit's.

**Fix.** `screen` tests terms against the fit that the calibration came from, since a refit would
replace the constants. A comparison records a calibrated model without a covariance, and then uses
Vuong's test.

**Cost.** None.

**Test.** `test_calibrated_model_is_not_taken_for_a_maximum`.
