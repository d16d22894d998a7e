# `screen`'s intervals were three times too wide for a large model at a small epsilon

An independent model tester found this regression of [the fix for changed diaries](bug-screen-changed-diaries.md). With 11
parameters, 23,564 residents and epsilon 0.7, a term's standard error grew from 0.13 to 0.36 on unchanged diaries.

**Cause.** The allowance for a hidden distance was the noise's whole squared length, which grows with the parameter count.

**Fix.** It is now the measured score's estimate of the squared distance, plus one standard deviation of that estimate's noise.

**Cost.** On that survey, the median standard error of 20 jobs fell from 0.46 to 0.24, and the largest stayed 0.62. Their actual
error was 0.19. So it is still 1.8 times that before the first fix, and 2.1 times in six jobs on a cluster: a job cannot know that the diaries are unchanged. After a
change that is too small to detect, the median is up to 2.1 times as large as with the fixed allowance. Of 236 intervals, for
changes of 0 to 0.6 in one utility, 233 covered the refit.

**Test.** `test_allowance_for_a_hidden_distance_follows_the_measured_score`.
