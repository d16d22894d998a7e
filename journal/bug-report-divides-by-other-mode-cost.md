# A mode's time was divided by another mode's cost

Found by an independent model tester.

**How it showed.** With an interaction on the driving cost, the report gave 5.84 for a true 20.

**Cause.** A mode whose cost was not one linear term looked like a mode without a cost, and borrowed the others'.

**Fix.** Only a mode with no cost column borrows.

**Test.** `test_time_is_divided_only_by_a_cost_of_its_own_mode` in `tests/client/test_derived_values.py`.
