# No data node started with the stated minimum Numba

Found by an independent model tester.

**Symptom.** With Numba 0.61, compiling the kernel failed on the type of a pointer.

**Cause.** llvmlite 0.44 has typed pointers, and the kernel's intrinsics are written for opaque ones.

**Fix.** The package requires Numba 0.62, with which a fit was run.

**Test.** `tests/model/test_compilation.py::test_required_numba_has_opaque_pointers`.
