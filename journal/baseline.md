# The baseline commit

`baseline` is `2fffaf3ce6e0e01478cfa70f63cf7aa77c5cf1af`, the first commit that was checked, from a
fresh clone, to run the whole job. Compare a later version with it by alternating runs of:

    choiceledger demo --preset city --json

All runs below are on one 32-core AMD EPYC virtual machine with 125 GiB, under Python 3.11.7. Other work
kept about 20 cores busy throughout, so the times are upper bounds, and a comparison must time the
baseline again.

| Run | Steps | synth, s | up, s | fit, s | audit, s | down, s | RMS of error / s.e. |
|---|---|---|---|---|---|---|---|
| `make demo` (`town`), 2 cores by `taskset`, cold kernel cache | 20 | 1.8 | 21.3 | 20.7 | 0.2 | 1.0 | 1.02 |
| `town`, installed from the wheel, cold | 17 | 1.8 | 15.8 | 8.4 | 0.2 | 0.6 | 1.00 |
| `town`, installed from a local git URL under Python 3.13, cold | 19 | 1.6 | 13.5 | 9.2 | 0.2 | 0.7 | 1.08 |
| `city` | 30 | 3.4 | 8.7 | 24.1 | 0.5 | 1.7 | 0.94 |
| `city` | 21 | 3.1 | 8.5 | 14.9 | 0.4 | 1.5 | 0.85 |
| `city` | 26 | 2.9 | 7.4 | 18.5 | 0.5 | 1.6 | 1.06 |
| `metro`, 2,000 node processes | 25 | 8.5 | 56.5 | 169.1 | 3.3 | 14.5 | 1.01 |

`make demo` took 46 s in all after an install of 50 s. `make test` passed its 692 tests in 116 s on 8
workers; they include Swissmetro S1 and S2 through 8 nodes at epsilon 1e7, within 0.25 standard errors.

The step count varies between runs of one population, because privacy noise is not seeded. Compare
seconds per step as well as the total.

## Weaknesses of this commit

- In `metro` the first two steps took 48 s, against about 5 s for each later one, and 2 of 27 queries
  were abandoned. Memory use peaked about 45 GB above idle.
- `python -m benchmarks.accuracy.survey_fits`, run on the working tree minutes before this commit, met the
  tolerances of S2, E1 and E2 at epsilon 1e7. It missed S1's (0.020 Hessian standard errors against
  0.01) and S3's (1.56 against 1). At epsilon 1e4, S1 was off by 0.25 and S2 by 0.74.
- `mypy` reports one error, in `search/surrogate_search.py`.
