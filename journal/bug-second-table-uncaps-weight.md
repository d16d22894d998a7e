# A weight above the maximum was 0 if the job also read its column

An independent model tester found it. After the maximum of `expansion` was lowered, adding the table `mean expansion`
changed a weighted transit share from 0.407 to 0.224.

**Cause.** A job had one reading of each column. The weight needs it without the maximum, so that it can be capped, and
everything else needs it with the maximum. Two earlier fixes each chose one reading for the whole job.

**Fix.** A job records the whole range, and a node's constrained view adds a copy of each weight column without the
maximum. Only `compute_trip_weights` reads the copy.

**Cost.** A weighted job reads one more column.

**Test.** `test_weight_that_is_also_an_attribute_is_capped_only_as_a_weight` in `tests/dictionary/test_value_semantics.py`.
