# The lowest permitted dependencies did not run

Found by an independent model tester.

**How it showed.** With Shapely 2.0.0, `synth` failed with an `ImportError`. pandas 2.2.0 cannot be installed beside
NumPy 2 at all.

**Cause.** Both were built for NumPy 1.

**Fix.** The minimums are Shapely 2.0.4 and pandas 2.2.2. On Python 3.11, `synth`, `local up`, a fit of `town`, a report
and an export ran from `pip install .` with every direct dependency at its minimum, and with the newest.

**Test.** `test_minimum_versions_support_numpy_2` guards the two bounds. The runs above are manual.

`tests/http` and `tests/cluster/test_request_guards.py` also passed with the minimums, aiohttp 3.11.0 among them.
