# What padding costs, and what was cut

## Problem

Padding was five sixths of the nodes' CPU time in the [standard setting](where-the-time-goes.md). The CPU seconds of a `metro` fit's 36 queries, on one node:

| Residents | Real work | Sample and traces | Budget | Elapsed budget |
|---|---|---|---|---|
| 30 | 0.18 | 0.20 | 2.8 | 3.5 |
| 200 | 0.47 | 0.20 | 2.8 | 3.5 |
| 1,200 | 2.4 | 0.41 | 5.6 | 7.0 |
| 4,000 | 6.8 | 0.70 | 13.3 | 16.6 |

A small node paid for 65,536 trips, for 512 residents (a sample of 32, times 16), and for 16 times each call's Python. A large node pays the margin of 1.5
on its capacity, which is a third above its trips. That factor of 2 is the floor of this design.

## Options

`benchmarks.timing.headroom` fills the default capacity in four expensive ways, for six jobs and three node sizes, and reports the real work over its budget.
A ratio above 1 would show in an answer's time. All runs were on a loaded machine, so the maxima include its noise.

| Option | Effect | Worst full node: median; maximum | Verdict |
|---|---|---|---|
| Before | | 0.65; 1.01 | |
| No minimum capacity, and a sample of the capacity over the square root of a 2,500th of it | 30 residents: 3.2 to 0.94 s. 200: 3.2 to 1.6 s. 1,200: none. The real work was the same in both runs. The two were not measured apart | 0.68; 0.82, and one query of 1.34 | **Chosen** |
| An elapsed margin of 1.02 for queries, instead of 1.25 | A fifth less time on a free core, by construction. Only the design reads the disk, and keeps 1.25 | No change | **Chosen** |
| No elapsed margin at all | | | Failed a test: the last filler's overshoot then follows the real work's end, by up to 20 µs |
| A margin of 1.3 on CPU time | 13% less for every node | 0.80; over 1 in 6 of 72 cases, up to 1.17 | Rejected: it weakens the defence of a full node |
| The next slice pays for an overrun | Nothing: the largest ratios were in the last slices | | Removed |
| Subtracting the time of a call on one resident | About 8% at 200 residents, by calculation | | Not built. A difference of noisy times can be too small |

The divisor minimizes the sample's work plus the multiplied overhead. Memory is still traced on about a sixteenth of the capacity, since a trace is slow and need not be tight.
Simulated nodes keep the divisor of 16, because they spend CPU time only on the sample.

A node that ran under an earlier release keeps the minimum. Lowering it only where the diaries fit would have shown whether they do.

## The other design: constant work

`benchmarks.timing.constant_work` pads the data instead of the time, and needs no sample and no margin. CPU seconds of a `metro` fit with the later kernel and search:

| Residents | Calibrated budget | Dummy diaries up to the capacity | Their shift when a diary of 150 trips has 10; 2,000; 8,192 | A public length for each rank |
|---|---|---|---|---|
| 30 | 0.71 | 0.20 | +8%; +5%; -4% | 0.38 |
| 200 | 1.06 | 0.50 | +1%; -1%; -3% | 1.37 |

Dummies cost half as much, but a trip's cost depends on its diary's length: short diaries get more draws, and each length class fills its own vector lanes. So one diary moves the time by
several percent, which a researcher can average. The shifts are medians of 40 runs, and noisy. Hiding them needs a deadline again.

A public length for each rank is constant for long diaries, but the diary of rank k may have the capacity over k trips, so the cost grows with the logarithm of the residents. It
would also need the kernel to give a short diary its own draws in a long slot. It wins only on the smallest nodes, which do not set a fit's time.

## The defence afterwards

Three consortia of one node each ran `benchmarks.timing.leak` on a busy machine. [docs/privacy.md](../docs/privacy.md#timing) has the table. That node declares 65,536 trips, so the run
tests the new sample and elapsed margin, and not a capacity below the former minimum.

## Wrong guesses

- I expected a lower margin to be free once the sample was larger. The median ratio was safe, but single queries vary by 40% on a loaded machine.
- The first constant-work runs showed shifts of -7% to -15% for every diary. The baseline had always run right after the largest case, so the order now rotates.

## What remains

The largest node of the slice still spends twice its real work. A host can lower that only with a tighter `--trip-capacity`.
