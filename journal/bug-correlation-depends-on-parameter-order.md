# Unlisted pairs of coefficients were correlated, depending on their order

Found by an independent model tester.

**Symptom.** Two coefficients that each listed a correlation with an earlier third were forced to the product of those
correlations. A fit converged 24 and 31 standard errors from the generating values. With the third listed last it was right.

**Cause.** An unlisted pair had a zero in the Cholesky factor, which is independence given the earlier coefficients only.

**Fix.** Each coefficient's row is built in the orthogonal complement of the earlier coefficients that it does not list. That
gives exact zeros for any pattern, cycles included, and any parameters in (-1, 1) still give a valid matrix. Models that were
right keep their parameters and their arithmetic. In the others a listed pair's parameter becomes a `partial_correlation`.

**Not chosen.** Reordering the coefficients fails for a chain or a cycle of four. Ordinary correlations as parameters need a
constraint of positive definiteness, which bounds cannot state.

**Test.** `tests/model/test_model_meaning.py::test_unlisted_pairs_are_independent_in_every_order`.
