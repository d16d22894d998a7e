# `pooled --epsilon` ended in a traceback beside an undefined utility

Found by an independent model tester, with `b * (time + shift) ** power` on London.

**Cause.** The capped iteration took its Newton steps without checking that the utilities stayed defined, and a Hessian of NaN reached an eigendecomposition.

**Fix.** Such a step is halved until it is defined, and a result without convergence reports the last defined point.

**Test.** `tests/model/test_capping_domain.py`.
