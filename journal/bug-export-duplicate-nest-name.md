# ActivitySim rejected a nest with the name of a mode

Found by an independent model tester.

**How it showed.** `validate_nest_spec: duplicate nest key`.

**Cause.** Names were copied unchecked.

**Fix.** Such a nest, also `root`, gets the suffix `_nest`.

**Test.** `test_exported_nests_and_modes_have_distinct_names` in `tests/client/test_exports.py`.
