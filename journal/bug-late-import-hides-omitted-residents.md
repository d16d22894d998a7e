# A late import hid that a third of the residents were left out

Found by an independent model tester, who was trying to break a fix.

**How it showed.** A node imported a missing column during a fit. The result kept its 6,000 residents, but no longer
reported the other 3,000.

**Cause.** [Fixing the population](bug-population-changes.md) kept them out, while the count of those without the
column followed the present nodes.

**Fix.** Once the population is fixed, that count and the count of those on unexpected nodes do not fall.

**Test.** `test_residents_whose_node_imports_a_column_late_are_still_reported_as_left_out`.
