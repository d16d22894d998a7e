# Vuong's test preferred the worse model

Found by an independent model tester. `vuong_z` was 13 where the true value was -4.2.

**Cause.** The test used the clipped difference. The evidence against the second model came from 61
residents beyond the clip bound.

**Fix.** The test uses the difference at the bound that holds any ordinary diary, with that bound's
noise. Adding the gap to the error instead was tried first, and counted its noise twice.

**Cost.** Power. With 20,000 residents of 8 trips at epsilon 2, the noise is about 100, so a
noiseless z of 18.8 became 7.7 in one job.

**Test.** `test_rare_choices_do_not_reverse_vuongs_test`.
