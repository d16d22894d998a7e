# A weight above the dictionary's maximum became 0

Found by an independent model tester.

**Symptom.** After the maximum was lowered, a weighted count gave 1.80 million residents for 2.82 million.

**Cause.** Nodes applied the column's range first, which made the weight missing before it could be capped.

**Fix.** A job records no upper limit among its weight column's constraints; its task holds the cap. An earlier fit's
cap is lowered to today's maximum. A column that [the job also reads](bug-weight-column-loses-maximum.md) keeps its range.

**Test.** `tests/dictionary/test_value_semantics.py::test_weight_above_the_maximum_is_capped`.
