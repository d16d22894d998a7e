# Five stalls without a known cause

**Found** in earlier measurements, whose logs are gone. None recurred in these runs on a shared machine, so no cause is established.

| Stall | Run | Result |
|---|---|---|
| A failover of 3.45 s | `python -m tests.history run --fault kill_leader --rounds 40 --fault-seconds 2 --seed 57`, on 3 cores | 0.14 to 1.32 s, and no violation. The original had tunnels between machines |
| The first demo lost its majority, while its source was being edited | `demo`, seeds 1 to 3 on one core and 4 to 7 on three | All 7 finished, as did seeds 11 to 20 of a later version, in 44 to 162 s on two cores that tests also used. A child process now refuses changed source |
| A `metro` fit took over six minutes on a shared machine | `demo --preset city`, 250 nodes on 3 cores | It finished in 338 s, with 80 steps and one abandoned query. Six [later fits of `metro`](absence.md) on an otherwise idle machine all converged, in 48 to 67 s |
| An appraisal took 61 s instead of 35 s, at a load of 1,200 on 32 cores | The demo's fits | 94 to 118 s on one core against 17 s on three, for as many steps. A lack of cores costs more than its share |
| Scripted nodes left and rejoined | None | They compute on the loop that sends their heartbeats, which real nodes do not |

**Test.** None, since nothing reproduces a stall. None of the five lost data or gave a wrong answer, and they are no longer listed as known issues.
