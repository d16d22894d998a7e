# A binary model skipped the count of 500

Found by an independent model tester. A model whose availability left 100 residents a choice was
fitted.

**Cause.** The rule for availabilities exempted binary models.

**Fix.** It no longer does.

**Cost.** Such a job spends at least 0.5% of its budget on the count, and needs about 600 residents
with a choice at epsilon 1.

**Test.** `test_weights_and_availabilities_that_act_as_filters_are_counted`.
