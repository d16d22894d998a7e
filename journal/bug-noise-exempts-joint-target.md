# Noise exempted an unreachable joint target from the test

Fixed, except under a high maximum weight if the other modes' targets add up to under 5%. **Found by** an independent model tester, in 1 of 12 weighted jobs.

**Cause.** A set of modes passed if the other modes' joint target was within four standard deviations of the noise of 0. That is meant for rare modes, but large weights
or a small budget raised it to 10%, or even 30%.

**Fix.** The exemption ends at 5%. In any job, a set of several availabilities that the first measurement does not confirm now takes [the direct test](bug-calibrate-withheld-reachable-target.md).
An exempt set takes one direct query, and fails if its slack is significantly negative. The direct test has room for 256 sets instead of 32, and a third query if several remain.
Its early stop allows for the number of sets: with 27, one estimate was often negative by chance.

The cells are the models in 24 jobs of 10,000 residents, at epsilon 1 unless stated.

| Residents of weight 50 with neither mode | Joint availability, target | Before | After |
|---|---|---|---|
| 40 | 67%, 70% | 3 | 0 |
| 15 | 90.2%, 93.2% | 11 | 0 |
| 15 | 90.2%, 90.7% | 12 | 1 |
| No weights, epsilon 0.5 | 92%, 94% | 17 | 0 |
| No weights | 95%, 98% | 5 | 0 |
| 10 | 95%, 97% | 20 | 19 |

**Cost.** The cells are the models for reachable targets at epsilon 1, and the median standard error of their adjustments. Weights are lognormal.

| Population | Maximum weight | Jobs | Before | After |
|---|---|---|---|---|
| Swissmetro, ModeCanada and MTC, 20,000 residents | none, 5 | 120 | 117; 0.02 to 0.45 | 119; 0.02 to 0.49 |
| MTC, 20,000 | 20 | 20 | 11; 2.6 | 9; 3.6 |
| MTC, 3,000 | none | 20 | 14; 0.95 | 10; 1.2 |
| MTC, 3,000 | 5 | 20 | 11; 2.7 | 0 |
| ModeCanada, 3,000 | 20 | 20 | 4; 6.1 | 0 |
| Seven modes with availabilities, 20,000 | none | 12 | 11; 0.05 | 12; 0.10 |
| The same, 6,000 | none | 12 | 4; 0.28 | 10; 0.38 |
| Four modes with availabilities, 6,000 | 5 | 12 | 4; 0.39 | 12; 0.57 |

**Why the last case stays.** Without its ten residents that target is reachable. The whole budget separates the two cohorts by two standard deviations, so refusing one
would refuse most weighted calibrations that have a rare mode.

**Why the lost models stay lost.** An independent model tester had no model for a reachable target on 1,964 London households. Its joint target of walk and drive was 85%,
for an availability of 86.7%. In 40 simulated jobs at epsilon 1 and 2, the old exemption gave 9 models, with median standard errors of 0.8 to 2.3, and now there is 1.
But it gave 11 for an unreachable 88%, and now none: it could not tell the two apart. At epsilon 8, the reachable target gets 11 models of 20 instead of 2.
The 11 weighted MTC models were within 1.4 standard errors, but those were 1.6 to 12, or a factor of over 20 in a mode's odds at the interval's ends.

**Tests.** `tests/tasks/test_joint_targets.py`, of which two cases are expected to fail.
