# A calibration returned a model for an unreachable target

Found by an independent model tester. A target of 14% for a mode that is available on 12% of the
trips gave a model in 9 of 10 jobs.

**Cause.** A gap below the noise ended the iteration, and any last step of up to 2 was accepted.

**Fix.** The main query also measures each mode's availability, which a target must be below by 1.96
standard deviations of the noise. The derivatives give a lower bound on how far a share can move,
which rejects a clearly larger gap and adds up to two rounds near a limit. That bound alone was
tried first, and let 2 of 24 unreachable targets through. Targets that only several modes together
cannot reach, by less than the noise, can still pass.

**Cost.** With 20,000 unequal diaries and 12% availability, a target of 6% got a model in 12 of 12
jobs at epsilon 1 and 9 of 12 at 0.5, and one of 9% in 5 of 12 at epsilon 1. None of 24 got one for
14%.

**Test.** `test_calibration_gives_a_model_only_for_a_reachable_target`.
