# A fixed `sigma` misplaced a lognormal coefficient

An independent model tester fixed `sigma` at its true value. A third of the fits failed, some with the advice to reverse a correct sign.

**Cause.** With a nonzero variance, the integrated log-likelihood never straightens along the ladder of `mu`, so the histogram peaked at the far end.

**Fix.** A location whose standard deviation is fixed or bounded above zero counts only its first bend, corrected for the diary's length, as a standard deviation
does (`ladders.find_integrated_names`). That covers a normal mean too. **Cost.** None.

**Test.** `test_nonzero_sigma_does_not_misplace_the_start_of_mu`.
