# A private fit gave a standard error to a nest parameter that no data identify

Found by an independent model tester.

**Symptom.** With a nest over constants and at most one dummy, 10 of 40 fits reported an arbitrary `theta` as usable.

**Cause.** The structural check skipped nest parameters, and knew nothing of labels. Noise moves the centre off the
curved ridge, where the Hessian is regular.

**Fix.** At submission, `model/checks/redundancy.py` differentiates the choice probabilities on every combination of the
dictionary's labels, with all other attributes independent, and refuses a model whose Jacobian is singular. That also
covers a dummy for every label and redundant nonlinear parameters. It is not part of parsing, so earlier jobs remain
readable. It skips a model whose trips would exceed 10 million elements, or whose magnitudes could hide an effect in
rounding; there only the fit's own tests apply.

**Test.** `tests/model/test_redundancy.py`.
