# `pooled` doubled the standard error of an exponent

An independent model tester found a Box-Cox exponent at ± 0.31 where its profile gives 0.16, whenever its coefficient had a t-ratio near 2.

**Cause.** The coefficient's profile moved the exponent far, at a large loss. That move was scaled back as if the likelihood were quadratic, and overrode the exponent's own profile.

**Fix.** A point beyond the interval counts for other parameters only if they have no profile of their own. **Cost.** None.

**Test.** `tests/model/test_pooled_profiles.py`.
