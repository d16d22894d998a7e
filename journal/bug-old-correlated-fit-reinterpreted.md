# The upgrade changed the ratios and exports of a finished fit

Found by an independent model tester, who was trying to break a fix.

**How it showed.** A mean ratio went from 1.247 to 1.622 for the same job.

**Cause.** [The fix for unlisted pairs](bug-correlation-depends-on-parameter-order.md) gave a recorded model a new
meaning, although its values were fitted under the old one.

**Fix.** For a job of format 3 or earlier, operators list the affected pairs with a fixed partial correlation of 0,
which is exactly the model that was fitted.

**Test.** `tests/model/test_recorded_correlations.py`, against the earlier factor for every order of five patterns.
