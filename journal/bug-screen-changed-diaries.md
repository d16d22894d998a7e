# `screen` found false effects after the diaries had changed

Found while fixing [the same bug for a subset of the trips](bug-screen-subset-false-positive.md). After driving had gained 1
in utility since the fit, none of 12 intervals of an irrelevant term held the refit's value, and the worst was 9.8 standard errors off.

**Cause.** Only a term that omits trips measured the distance from the maximum.

**Fix.** Every term measures it, and takes Newton steps if it is large. Noise can hide a distance, which widens the interval,
so the last Hessian query gives that measurement a third of a larger share. A parameter whose bound excludes the maximum is
held there, as in a refit. All 84 jobs of seven such cases got a value, and the worst was 2.5 standard errors off.

**Failed attempts.** With the earlier budget, typical errors on three real surveys grew 1.3 to 3.2 times. With half of the last
query, they grew 1.2 to 1.3 times, but more after a step. In mixed logits, a step that was only shortened threw a standard
deviation or a nest's parameter to its bound, and 5 of 8 jobs gave no value, one of them at epsilon 300. Levenberg's damping gave a
value in all 20 jobs of five families, within 1.1 standard errors of the refit. Stepping in the unbounded parameters first was no better.

**Cost.** At epsilon 1, standard errors on those surveys are 1.15, 1.25 and 1.4 times as large, and 97% of the intervals cover.
After a step they are about twice as large. Large models at a small epsilon [lose more](bug-screen-wide-intervals.md).

**Tests.** `test_term_has_the_refit_coefficient_after_the_diaries_change` and
`test_screened_term_matches_the_refitted_model_after_the_diaries_change`.
