# Beside a rare class, the common class's interval missed

Found by an independent model tester. With 100 owners among 20,000 residents, 19 of 24 counts of the
others missed.

**Cause.** The rare class's residuals lay above the detected layers, and unweighted shares had no
allowance for that.

**Fix.** An unweighted share or count is clipped at its largest possible residual. The outliers'
word was tried first: its margins made calibrations' standard errors 1.8 times their actual errors.

**Cost.** A share's median interval is 1.3 times wider at 2,100 residents and 1.5 times at 20,000.
That of a count of all residents grew from 125 to 183, and from 22 to 132. Predicted shares have the
same bound, and their cost was not measured.

**Test.** `test_common_class_beside_a_rare_one_is_covered`.
