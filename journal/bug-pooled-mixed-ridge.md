# `pooled` gave a mixed logit narrow errors on a flat ridge, or did not converge there

An independent model tester suspected it of a lognormal coefficient that is added to a constant.

**Symptom.** If the true effect is normal, mu can grow and sigma shrink without end. Such fits ended `converged`, one with mu at
2.44 ± 0.35. Eight wide coefficients on diaries of 3 trips ended without convergence or a reason.

**Cause.** With random coefficients, only the Hessian was examined, and beside a curved ridge it is too large. The second model has
a ridge too: five times all coefficients lose 2 in log-likelihood. Its test had wrongly expected convergence.

**Fix.** Once the estimate is stable, `pooled/mixed_profiles.py` profiles each mu, sigma, standard deviation, correlation, nest and
nonlinear parameter that is not known to 5%, and always the least precise one. It takes the draws that have proved enough, and scoring
steps. An error is widened to fit the profile. If that has not fallen by 2 at 6 standard errors, every parameter that has moved
by a standard error is `unidentified`, and the draws grow no further.

**Failed attempts.** With at most 1,024 draws, integration error made the ridge of eight coefficients fall. With fixed steps along the
profile, a search that began far from the ridge did not return to it, and passed for a decrease; such a step is now halved.

**Cost.** London's lognormal model takes 5 more passes at 256 draws and keeps its errors. Three correlated lognormal coefficients on
600 diaries take 72 more, about 30 s on one loaded core.

**Test.** `tests/model/test_pooled_mixed_profiles.py` and `tests/model/test_pooled_wide_coefficients.py`.

**Still open.** Five or more wide coefficients on diaries of 2 or 3 trips take a minute or more, since their profiles need 4,096 draws
(`tests/model/test_pooled_known_issues.py`).

That test allows 40 passes for five coefficients on 300 diaries of 2 trips. The fit takes 66, and 30 s of one core: 26 passes until the estimate is stable,
one for the profiles' centre, and 39 for the two sides of seven profiles. Even one pass a side would make 41, and all seven errors do need widening, so no profile can be dropped.
Two attempts at 91ed3a8 tried to shorten the wait without changing the check. Neither was kept.

| Attempt | Five coefficients, 2 trips | Eight coefficients, 3 trips |
|---|---|---|
| None | 44 passes of 4,096 draws, 30 s | 27 such passes, 58 s of CPU time |
| Start each point of a profile at its maximum with 256 draws | 31 passes, 24 s; errors up to 4% smaller | 109 passes, 138 s, and one more parameter unidentified |
| Split the 600 trips among 4 threads; a batch now has at least 2,000 | No gain was measurable on a loaded machine. Rounding changed the stage that ended the fit, and one error from 0.45 to 0.68, so the result depended on `--threads` | Not run |
