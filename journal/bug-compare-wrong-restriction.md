# A comparison tested the wrong restriction, or missed the right one

Found by an independent model tester. A model that was better by 300 to 700 got p = 0.4 to 1. A
linear term was not found within its Box-Cox form, nor one coefficient within one for each label of
a category.

**Cause.** The synthetic trips lay near the formulas' literals, so they missed signs and thresholds
such as 1000 * 50, and ignored the dictionary.

**Fix.** `synthetic_trips.py` finds each threshold by bisection, and draws both signs and a wide
range of magnitudes within the dictionary's ranges and labels, which the task now records.
`exponent_nesting.py` tries fixed exponents, and rejects one that the restricted model leaves
unidentified. `(income / 40000) ** power` is 0 at an income of 0, so it nests a constant only if the
dictionary excludes 0. Otherwise it gets Vuong's test.

**Cost.** Two optional fields of the comparison task.

**Test.** `tests/tasks/test_comparison_nesting.py`.
