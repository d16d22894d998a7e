# A portable kernel cache gave wrong likelihoods on another processor

Found by an independent model tester.

**Symptom.** With `NUMBA_CPU_NAME=generic`, a node that moved from AVX-512 to AVX2 with its cache answered every query
wrongly.

**Cause.** That setting makes Numba's feature list an empty string. The lane count then came from the host, but the
cache's key did not.

**Fix.** The lane count follows exactly the features in the key. Two related faults are fixed too. The cache's digest
now covers `kernel/simd.py` and the other files that compiled code of several directories shares. And Python, not the
compiled kernel, sets the flush-to-zero mode, so that an exception restores it.

**Test.** `tests/model/test_compilation.py`, and `test_float_mode_is_restored_if_the_kernel_raises` in
`tests/model/test_constant_work.py`.
