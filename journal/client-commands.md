# A study within one allowance, and the time of its commands

## Problem

A study tried on the first release cost rho 2.01, and the residents' allowances end near 0.2. The
worked example had to describe, choose among eight specifications, validate and forecast for 0.157.

## Design

- **One fit of the largest model serves all eight specifications** (`restricted-models.md`). Eight
  fits at the same precision would cost rho 0.23 by themselves.
- **The choice is by BIC.** Two of the three restrictions are true. AIC rejects each with
  probability 0.16, so it would find the generating model in about 71% of studies, and BIC in over
  99%. These two figures are from the chi-squared distribution, not from runs.
- **The chosen model is fitted again**, because analyses take a fit on the ledger, not numbers from
  a client.

| Seeds | Generating specification | Tables covered | Forecasts covered | Final fit covered |
|---|---|---|---|---|
| 100 to 102, a trial | 3 of 3 | 93.6% | 100% | 100% |
| 1 to 20 | 20 of 20 | 95.0% | 96.1% | 98.3% |
| 21 to 40, after changes to the analyses' clip bounds and budgets | 20 of 20 | 95.4% | 94.1% | 98.8% |

The example's budgets and specifications were the same in all three. Its choice is an easy one: the
false restriction lay 27 standard errors from the fit in the first run. The fits' intervals are
conservative on this population, with a root mean square error of 0.82 standard errors.

## Command line against Python

`benchmarks/cluster/command_times.py` on `town` showed that a command takes 0.35 to 1.15 s longer than the
method of an open client, at a load average of 25 on 32 cores. The worst gap was that of
`job report`, where Matplotlib takes 0.6 s to import. Two changes to the garbage collector were timed
alternately, seven times each, at a load average of about 42. Cells give the median and range in
seconds.

| Change | `job report` | `job restrict` |
|---|---|---|
| None | 1.86 (1.52 to 2.34) | 0.73 (0.59 to 0.85) |
| A high collection threshold during imports | 1.82 (1.47 to 1.95) | 0.67 (0.54 to 0.85) |
| No collection at exit | 1.46 (1.24 to 2.08) | 0.60 (0.45 to 0.66) |
| Both | 1.72 (1.16 to 1.84) | 0.51 (0.45 to 0.80) |

Only skipping the collection at exit was kept, since the threshold's gain is within the noise. What
remains is mostly the import of httpx, cryptography, NumPy, SciPy and Matplotlib.

## Coverage of the worked study

On 20 fresh populations, each in its own cluster, the study chose the generating specification every
time (`python -m benchmarks.accuracy.phone_study --seeds 20 --first-seed 101`). That was measured with release
0.2.0, whose study had no calibration or appraisal and slightly different budgets:

| 95% intervals of | Count | Covered the true value |
|---|---|---|
| Tables | 940 | 94.0% |
| Forecasts | 560 | 94.3% |
| Observed minus predicted shares | 640 | 93.8% |
| Screened terms | 80 | 96.2% |
| Parameters derived by `job restrict` | 240 | 97.9% |
| Parameters of the final fit | 240 | 97.9% |

## `plan` with a filter

`plan` promised the precision of a survey of 38,471 people for a model whose filter kept 17,718. It reads no diary, and a
noised count would cost budget, so it cannot know the share. Residents without a usable trip add zeros to sums whose noise
does not depend on their number, so a filter acts as a smaller cohort.

| Option | Why not |
|---|---|
| Keep the number and add a warning | Scripts and readers would still take the wrong number |
| Count the residents | `plan` would no longer be free |
| **Chosen:** no single number, but the forecasts at 100%, 50% and 10%, or at `--usable-percent` | |

One check on `town` at epsilon 1: with `income > 0`, which kept about 9,300 of 18,993 residents, the forecast at 50% implied
standard errors 1.67 times those of the whole cohort. They were 1.8 to 2.2 times, and 2.9 and 3.2 for the two parameters
that the filter makes nearly collinear. The forecast is therefore called a best case. A filter that keeps some trips of
everyone loses information too, which no public count shows.
