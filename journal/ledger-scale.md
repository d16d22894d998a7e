# The ledger at 4 million residents

**Question.** What must the state machine do per resident in a step, at 4 million residents on 20,000 nodes?

**Method.** `benchmarks/cluster/ledger_scale.py` writes an export with the enrolment, one fit, and 16 concurrent fits of
36 steps, and replays it in one process. Times are CPU time, on a shared machine with a load average of 35 to 60.
The decision digest is the same before and after. No operator with real relays and nodes was run at this size.

| | Before | After, the worse of two runs | Target |
|---|---|---|---|
| Longest entry, with 16 jobs | 681 ms | **137 ms** (the 16 submissions average 87 to 101 ms); a job's last step 110 ms (one run) | 100 ms |
| A step, alone and with 16 jobs | 88, 81 ms | 24.8, **25.2 ms** (the later run: 21.7, 24.4) | 25 ms |
| Enrolment | 126 s | 19.7 s | 30 s |
| One copy of the state, with 16 jobs | 3,141 MiB | 1,001 MiB | |
| An operator, computed as 2 or 3 copies | 6.1 or 9.2 GiB | 2.0 or 2.9 GiB, and **0.5 more** during a snapshot, without the workers | 3 GiB |
| An audit of 2,000 fits, extrapolated from 17 | 87 minutes | **26 minutes** (one run) | 20 minutes |
| p99 of 20,000 revocations at 1,000 a second | 412 ms | 592 ms, beside a test run; all committed | 1 s |

The last row is `revocation_burst.py`: five operators on two cores, with only the revoking residents enrolled and no job. Its CPU
time did not change (2.0 ms a revocation, over all operators). Applying a revocation at 4 million residents takes 0.1 ms.

## Roofline

At 4 million rows, a pass over booleans takes 0.2 to 0.3 ms, and an addition to an `int64` column 1.2 ms. A masked addition takes
4.2 ms, a gather by node 4.3 ms (0.15 by repeating runs), and `bincount` 19 ms (1.3 by `reduceat`). A step needs about
25 boolean passes and one update of `spent`: 8 to 10 ms. It takes 22 to 25.

## Each change's gain

| Change | Measure | Before | After |
|---|---|---|---|
| A code for each resident into a table of histories, in place of six columns a job | Memory per job | 134 MiB | 24 MiB |
| The same, with statuses expanded from runs of nodes | A seal | 45 ms | 14 ms |
| Reservations as a flag for each resident and a list of exceptions | An opening | 19 ms | 11.9 ms |
| A full reservation is checked again only if it grows, or an allowance drops | An opening | 11.9 ms | 4.5 ms |
| Packed identifiers, and keys indexed by hash and merged 2,048 at a time | Enrolment | 126 s | 30 s |
| Merging 32,768 at a time | Enrolment | 30 s | 16 s |
| The archive stores two bits for a resident with the common outcome | A job's last step | 681 ms | 163 ms |
| Run-length compression, and a lookup table in place of `unique` | A job's last step | 163 ms | 110 ms |
| Snapshots are encoded into their final buffer | Encoding | 1,151 to 1,377 ms | 885 ms |
| Masks are encrypted into one buffer | 40,000 keystreams of 2,083 words | 127 to 135 ms | 100 to 105 ms |

The mask worker now runs at 6.5 GB/s, where AES alone reaches 8.2. At 58 words it gains nothing: the calls take 11 ms.

A flush stops applying entries, and the leader stops proposing them, once they cover 3 million rows. So 16 jobs' entries no longer
add up to one stall. A test checks that limit; its effect on a running operator was not timed.

## What remained after the first pass

- A submission gathers every running job's reservations four times. It is slower when over an eighth of the residents are near
  their allowance, which was not measured. One entry can also start several queued jobs.
- A full garbage collection takes 100 ms, and decoding a snapshot 2.8 s (2.2 before).
- The leader also validates each seal before it proposes it, and passes over all residents to collect a query's sums. Neither is
  in these figures.
- A quarter of a step is the update of `spent`. Deferring it to the job's end would bring the audit near its target, but every
  reader of a balance would have to add the running jobs' charges.

## Reverted: a running total of the spending

A seal's digest had used a running total in place of the sum of the column `spent`. The digests were equal, but an operator with a damaged row no longer differed from its peers, which
`test_operator_that_derives_another_state_stops` found. The sum is back. It takes 1 ms at 4 million residents, which the figures above do not include.

## A second pass, and real processes

CPU times of the same export, on a busy machine. The decision digest is unchanged.

| Change | Measure | Before | After |
|---|---|---|---|
| Residents are counted by node from packed bits. `reduceat` had cast the whole column | A submission | 26 ms | About 1 ms |
| Permissions are gathered in blocks. `take` had made a temporary of 32 MB | A submission | 23 ms | About 9 ms |
| Both, with smaller changes | The mean and longest submission | 92, 122 ms | 60, 88 ms |
| An audit stores no blocks of ended jobs, since its report never reads them | An audit, for each fit | 80 ms | 0 |
| The leader lists recent rule changes, instead of scanning a column after every revocation | Its profile at 30 revocations a second | 12% | Not profiled again |
| Waiting jobs share one interval between decisions of admission | Its profile with 16 paused jobs | 30% | Not profiled again |
| A snapshot is written from views of the large arrays | The leader's peak memory, with its children | 3,778 and 3,910 MiB | 3,084 MiB |

The last three came from the first run of real operators at this size, with 200 nodes of 20,000 residents. Neither of the two costs in the leader's profile is in a replay.

**What gave nothing.** The update of `spent` takes 4.5 ms, where a plain addition takes 1. A table by packed byte, a mask with AND, and 32-bit products all took 4.2 to 4.8 ms. Raising malloc's thresholds
saved about 6% of a step, within the noise. Deferring that update would save a third of an audit, but the audit would no longer run the operators' own accounting.
