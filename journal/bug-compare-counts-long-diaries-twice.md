# `compare` counted long diaries twice

**Found by** an independent model tester.

**How it showed.** Of 30,000 residents with 4 trips, 150 had 400. A log-likelihood difference of 740 was reported as 1,027 to 1,677 in 7 of 10 jobs, up to 6.7 times its noise too high.

**Cause.** The difference was scaled up by the share of the trips above the sizes' clip bound. It has its own, higher bound, which may already include those diaries.

**Fix.** The truth lies between no correction and the full one. The value is now halfway, and its noise reaches both ends. The likelihood ratio and the criteria follow it.

**Cost.** If long diaries are detected, the noise grows by up to a quarter of the full correction.

**Test.** `test_comparison_covers_long_diaries_whether_or_not_their_differences_are_clipped`.
