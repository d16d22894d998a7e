# A column that was also the weight lost its maximum

Found by an independent model tester, who was trying to break a fix.

**How it showed.** A utility read 150 from a column whose maximum was 30, and the fit converged at -0.002 for 0.1. The
previous release was right.

**Cause.** [The fix for large weights](bug-lowered-weight-maximum-drops-residents.md) removed the maximum for every
reader of the column.

**Fix.** It is removed only if nothing else in the job reads the column. Otherwise the value is out of range, and its
trip is left out.

**Test.** `test_weight_that_is_also_an_attribute_keeps_its_range` in `tests/dictionary/test_value_semantics.py`.
