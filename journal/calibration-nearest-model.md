# `calibrate` returns the nearest model and its gap

**Problem.** Five known issues had one cause. The job tried to prove that a target is reachable for the uncapped weights, and gave no model otherwise. At epsilon 1 nothing can exclude
a dozen residents with the maximum weight. So it withheld reachable targets after spending the budget (2 of 60 ordinary ones under an unused maximum of 100), and still accepted some unreachable ones.
The proof took two modules and up to four more queries.

**Decision.** The targets apply to the [winsorized shares](analysis-estimands.md), whose cap the job chooses. The job always returns constants, and reports their shares minus the targets. That gap can be measured whether or not the target is reachable.

- Newton's step is in the logarithms of the shares. It is damped with the matrix `diag(s) - s s'` until its range is at most 2. At a fixed point, the set of modes that is out of reach has all
  of its trips, and the others divide the rest in proportion to their targets. Without noise, that split is exact to 0.002.
- The rounds end when a step no longer *moves* a share by more than its noise. The old test, of the gap, never ends for an unreachable target.
- Whether finite constants exist matters only for the adjustments' intervals. A set of modes is confirmed by the availability of one of its modes, or by its substitution with the other modes. Otherwise its
  adjustments get an interval that is open on one side, and a warning.

## What failed

| Attempt | Result |
|---|---|
| A cap on each diary's weight alone, with no other clipping | Not built. A long diary's choices minus its predictions are about a quarter of its weight, so by calculation the noise would be four times larger |
| Confirming a set by its substitution alone, without measuring availabilities | It warned in 4 to 6 of 10 jobs for a target of half the availability, and in 12 of 12 for ordinary targets of seven modes |
| Shrinking each substitution toward the product of the shares, with a prior error of that product | Two rare modes that are alone on their trips substitute eight times more. Steps overshot, and the gaps covered 77% to 81%, with errors up to 0.03. The prior error is now at least a quarter of the smaller share |
| A last step of at most 0.5 whenever it is damped | Noise damped 2 of 10 reachable targets, which then missed by 4 standard errors. The short step now applies only beside an unconfirmed set |

## What remains

The warning is conservative. It still appears in about a fifth to two fifths of the jobs with a target of 6%, an availability of 12% and very unequal diaries at epsilon 1, and in half of those on 6,000 residents with two modes of 2%. Their models and gaps are right.

With 30 trips at 200 times the others' weight, the capped and the plain adjustments differ by 0.37. The ordinary search for such a group finds 30 residents in about 60% of the jobs. A calibration's error enters every later
forecast, so a weighted one searches longer, for about 35% of its budget by calculation, in place of 21%. On a local cluster, 18 of 20 intervals then covered the plain adjustment, through the measured bound on that group. They are about 4 wide on each side, so
such a job says little, but it says why.
