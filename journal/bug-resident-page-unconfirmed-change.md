# The resident's page denied or hid an unconfirmed change

Found by an independent model tester.

**How it showed.** Without a majority it said "Your earlier choices still stand", although such withdrawals later took
effect. Pressing Back during a save hid its failure.

**Cause.** The text assumed that an unconfirmed request has no effect, and the failure was written into a view that Back
had hidden.

**Fix.** The texts say that the change may take effect, and the overview keeps a notice until the record settles it.
Back stays on the sending view for the at most 10 s of a request.

**Test.** `test_overview_says_that_a_withdrawal_may_take_effect` and
`test_back_during_a_save_does_not_hide_its_failure`.
