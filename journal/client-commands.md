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

The commands for appraisal were timed later. Cells are median seconds, on the command line and in Python. `town` had five repeats at
a load of 22. `city` stood in for `metro`, with three repeats on 10 cores at a load of 99.

| Command | `town` | `city` |
|---|---|---|
| `plan` | 0.66, 0.01 | 0.57, 0.02 |
| `predict` with three scenarios | 2.65, 2.18 | 6.30, 6.29 |
| The same with an appraisal by segment | 6.90, 6.09 | 19.35, 16.65 |
| `calibrate` | 1.47, 1.11 | 5.29, 6.01 |
| `job ratio` | 0.75, 0.07 | 1.77, 0.27 |
| `job export` | 0.73, 0.01 | 0.54, 0.01 |
| `job report` | 2.44, 1.05 | 3.87, 1.67 |

The worst gap on `town` was still that of `job report`. On `city`, the appraisal's ranges overlap (16.4 to 21.6 and 16.4 to 17.6).

The report now writes its three kinds of plot as SVG elements, in about 45 more lines than it needed with Matplotlib. For a fit of 16
parameters, five alternating runs at a load of 32 took 0.65 to 0.88 s, against 1.91 to 2.09 s. Seven packages left the installation.

After that, `metro` ran on one shared machine at a load of about 1,200 on 32 cores. Cells give both repeats, in seconds.

| Command | Command line | Python |
|---|---|---|
| `plan` | 0.57, 0.65 | 0.03, 0.08 |
| `predict` with three scenarios | 8.7, 10.8 | 8.6, 9.2 |
| The same with an appraisal by segment | 35, 61 | 33, 38 |
| `calibrate` | 10.3, 11.4 | 9.8, 10.5 |
| `job ratio` | 1.19, 1.48 | 0.11, 1.45 |
| `job export` | 0.46, 0.50 | 0.01, 0.02 |
| `job report` | 1.59, 1.69 | 0.13, 0.23 |

The run of 61 s was not diagnosed; both interfaces submit the same job. An appraisal by segment evaluates every trip, where a plain forecast
samples 16 a resident. Both interfaces now write a report faster than they did on `city`, but a gap of 1.5 s remains here, and was not profiled.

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

With a nest, calibration and an appraisal, at the same rho of 0.1568, seeds 1 to 20 chose the generating specification every time,
in 67 to 171 s each on a loaded machine. An earlier single run had covered 9 of 12 parameters. That looks like chance: these final fits
covered 11 to 13 of 13.

| 95% intervals of | Count | Covered the true value | Worst of 20 |
|---|---|---|---|
| Tables | 940 | 95.0% | 16 |
| Forecasts and appraisal | 1,180 | 97.6% | 17 |
| Observed minus predicted shares | 640 | 93.0% | 15 |
| Screened terms | 80 | 90.0% | 16 |
| Parameters derived by `job restrict` | 260 | 96.5% | |
| Parameters of the final fit | 260 | 95.8% | 16, the nest parameter, with a mean error of -0.6 standard errors |
| Calibrated parameters | 260 | 96.5% | 16, the same |

The nest parameter's 16 of 20 did not recur. The study's two fits ran in one process at 047829d, on seeds 2001 to 2100, fixed beforehand.
All converged. The nest parameter covered its generating value in 95 general and 98 final fits, with mean errors of -0.08 and -0.03 standard
errors, and every parameter of the final fit covered in at least 95. These runs leave out the import of phone files and the presence weights.

## A second study on London

With 40,000 resampled households on a local cluster, nested, Box-Cox, willingness-to-pay and correlated fits converged, and their
calibrations, forecasts and exports ran. The study, and a reading of the report's code, led to these changes:

- A revenue was reported as -0.055. Recorded amounts that cannot be negative are now at least 0, and only a mode whose price changes has a surcharge.
- `--target 'Drive = ...'` was refused, although mode names ignore letter case elsewhere.
- The report silently had no values of time, because a drafted dictionary has no units. It now says so. With units, it would still have
  missed walking, sums of columns and willingness-to-pay space.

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

## Fewer draws in forecasts

On `town` with 2,000 residents and two cores, the worst gaps were the analyses of a fit, which spent their time in simulation.
The draws exceeded what any result's noise can show, so they were cut to a quarter.

| Change | Effect | Cost |
|---|---|---|
| Draws for the cohort, 2^18 to 2^16, and trips for the gradients, 2^17 to 2^15 | One scenario, in one process: 2.98 to 0.97 s | Simulation error of a share: 4.7e-5 to 6.8e-5, and 1.6e-4 to 3.3e-4 with one trip a resident. Relative error of a standard error: 0.6% to 0.8%, and 1.1% to 1.7% |
| `predict --on` evaluates a table as one diary, with 2^20 draws in all | In Python: 5.9 to 1.0 s | |
| A quantile's sums read each trip once | 600,000 trips: 0.85 to 0.5 s a query | |
| The command line does not import `httpx._main` | 77 ms of each command | |

Smaller chunks gave no gain. Nor did a sparse product or one `bincount` a row in `add_values` (1.35 and 1.10 ms, against 1.07).

Cells are median seconds on the command line, from `benchmarks.cluster.command_times`, at load averages of 34 before and 42 after.

| Command | Before | After |
|---|---|---|
| `validate` | 4.41 | 2.04 |
| `calibrate` | 3.53 | 1.91 |
| `elasticities` | 9.76 | 3.34 |
| `predict` | 6.86 | 2.65 |
| `predict` with an appraisal | 11.31 | 4.91 |
| `predict --on` | 8.77 | 2.01 |
| `predict --on --output` | 8.69 | 4.96 |
| `pooled`, unchanged | 5.77 | 6.23 |

On `city` with 6,000 residents, the worst gap was then `predict --on --output`: 52 s, against 37 s in Python, which writes no file. PyArrow now writes the CSV:
4 million values take 0.5 to 0.7 s instead of 4.4 to 5.9 s. The rest is the 256 draws of each trip, which set the accuracy of its probabilities.
