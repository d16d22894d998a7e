# A scale for one group spent the budget without an estimate

Independent model testers found this for `(V) / (1 + s * z)`, `(V) * (1 - z + z * exp(s))` and `((g != 3) + s * (g == 3)) * (V)`. Trying other spellings found more, and a `FloatingPointError`.

| Spelling | Cause | Fix |
|---|---|---|
| `(V) / (1 + s * z)` | A scaled constant counted as a term that vanishes at s = 0, so s started far above 0, in a logarithmic coordinate | s starts at 0 if any of its terms has an attribute |
| The same | The information test covered every coefficient, and took a rare attribute's clipped scores for a ridge. One undetermined coefficient withheld all | Both apply only to the parameters that make the utilities nonlinear |
| `(V) / (1 + s * age)` | One round's step, or a noisy typical age, came near the pole | Steps of at most 0.6 units, and a third of each correction |
| `(V) / (1 - z + s * z)`, `(V) * (1 - z + z / s)` | The ladders began at the pole, s = 0, and gave units of 1e-8 | A parameter whose ladder bends at its first length is a ratio, and starts at 1 |
| The same | An axis was then so short that a difference along it rounded to 0, which raised the error | The difference step is relative to the parameters |
| `((g != 3) + s * (g == 3)) * (V)` | The product of two sums was one opaque term, without starts | The sum with fewer coefficients is a factor |
| Any that no transform matches | Measuring the ridge gave each of a dozen coefficients a noisy slope and curvature. 3 of 9 synthetic fits converged | A scale of whole utilities takes the ordinary search: 9 of 9 |

On London at epsilon 2, ten spellings now converged in 6 of 6 fits each, or 8 of 8. On Swissmetro, where the scale is 4.2, the tester's did in 6 of 6.

**Still open.** On 34 copies of Swissmetro at epsilon 2, the car's constant covered the optimum, -0.015, in 38 of 64 fits, and was up to 3.7 standard errors off. Capping the one most extreme respondent moves it to 0.007, the fits' mean.
That respondent's 34 copies just exceed the 31 capped residents, so this is the [known fault of a few extreme residents](bug-group-of-outliers-undetected.md). At epsilon 4 and 8, all 24 fits covered.

**Cost.** A pole takes two more queries of up to 1%.

**Tests.** `tests/estimation/test_group_scales.py`.
