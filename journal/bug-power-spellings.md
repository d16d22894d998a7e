# Powers that the fit did not recognize

An independent model tester found that private fits of `b * cost ** p / income ** p` never converged, although those of 840798c did. Nor did a written-out
Box-Cox term, `b * (time ** p - 1) / p`, which 840798c reported as converged up to 7 standard errors off. Both spent their budget without an answer.

**Cause.** `match_transform` required each parameter to occur once, beside one attribute, with no offset. Any other term got no reference, so the search stayed on
its curved ridge, and the information test withheld the result. 840798c had matched the dividend's power by itself.

**Fix.** Before matching, powers with a shared parameter merge into one, `(x ** p - 1) / p` becomes `boxcox(x, p)`, `(x ** p) ** 2` becomes `x ** (2 * p)`,
and a function of coefficients that every utility contains is dropped. An exponent may be shifted, as in `1 - p`, and a factor may depend on the exponent alone.
This changes only the search's parameters and starts. The nodes evaluate the model as written, and the convergence tests are the same.

**Failed attempt.** `time ** p * distance ** (1 - p)` converged in 2 of 4 fits while the merge left an arbitrary base outside the power. It now leaves the one that the utilities share.

**Result.** With 12,000 residents at epsilon 4, each of 17 cases converged in 10 of 10 fits, at most 1.0 standard error from an independent maximum.
`cost ** p / income ** (1 - p)` converged in 18 of 20, against 16 of 20 at 840798c. Both of the tester's scripts pass, with 5 of 5 fits.

**Fixed later.** `time ** (p + q * (age > 50))`, `(time + v * cost) ** p` and `cost / (v * income ** p)` converged in none of 4 fits each, and said so.
840798c reported 9 of those 12 fits as converged, 3 to 45 standard errors off. See [measured ridges](bug-unmatched-terms-never-converge.md).

**Cost.** The newly matched terms take two more ladder queries, as other powers do.

**Test.** `tests/estimation/test_power_spellings.py`; 11 of its 12 cases fail without the fix.
