# `job report --ratio` used the second fit

Found by an independent model tester.

**How it showed.** With a partly converged first fit, the row showed the second fit's 1.479 for 0.150.

**Cause.** The ratios went to the first job that had fully converged.

**Fix.** They belong to the first fit. A partly converged fit gets its determined ratios, and an unusable first fit is
an error.

**Test.** `test_ratios_are_those_of_the_first_fit_even_if_it_is_partly_converged` in
`tests/client/test_derived_values.py`.
