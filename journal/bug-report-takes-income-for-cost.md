# A ratio to income was printed as a value of time

Found by an independent model tester.

**How it showed.** A column `hhinc` in dollars gave a second value of time, of 106,787.

**Cause.** Any column in a currency was a cost unless its name contained "income".

**Fix.** A cost belongs to a mode in the dictionary, or has a name such as fare or toll.

**Test.** `test_time_is_divided_only_by_a_cost_of_its_own_mode` in `tests/client/test_derived_values.py`.
