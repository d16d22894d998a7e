# The derivative-free fit on 2,000 nodes

**Problem.** The default fit had been rewritten to use log-likelihood values alone, and had never run on 2,000 nodes.
Its time and its accuracy there were unknown.

## The runs

`metro` at `9b49525` on 20 machines; twelve eight-core hosts had fibre or cable links, with an MTU of 60,000. The six fits
ran in this order, on one population and one ledger. The first began about 40 s after the last node host had started.
Each was timed by `benchmarks.cluster.timed_fit.time_fit`; the accepted moves and the largest z come from the job and steps that
it returns. A z is an estimate's error against the generating value, over its standard error.

| Proposer | Wall time, s | Iterations | Accepted | First step, s | Median; longest later step, s | RMS of z | Largest absolute z | Cohorts |
|---|---|---|---|---|---|---|---|---|
| Default | 89.44 | 127 | 17 | 3.78 | 0.62; 2.36 | 1.000 | 2.81, `b_wait.mean` | 329,020 to 363,039 |
| `newton` | 24.53 | 33 | 19 | 1.86 | 0.67; 1.04 | 0.982 | 2.23, `b_transfers` | 338,445 to 361,875 |
| Default | 68.76 | 108 | 17 | 1.64 | 0.63; 2.40 | 1.109 | 2.50, `b_night_walk` | 322,300 to 360,378 |
| `newton` | 20.14 | 28 | 17 | 1.54 | 0.67; 1.08 | 1.145 | 2.75, `b_transfers` | 329,587 to 358,725 |
| Default | 70.53 | 110 | 18 | 1.52 | 0.58; 2.26 | 1.035 | 2.60, `b_transfers` | 327,224 to 362,294 |
| `newton` | 21.12 | 28 | 17 | 1.57 | 0.69; 1.30 | 0.983 | 2.40, `b_wait.mean` | 330,627 to 362,830 |

Every fit converged, gave no warning and spent an epsilon of 0.999. The fits share their sampling error, so they are not
six independent tests of coverage. They were not compared with `pooled`.

One audit followed the last fit: 9,463 entries, 434 steps and 33 MB, exported in 2.7 s and verified in 9.6 s. No query was
abandoned, and no log held a traceback. After the second fit, 1,939 of the 2,000 nodes were online.

## Where the time goes

An iteration takes about as long under either proposer. The default is 3.3 to 3.6 times slower because it takes 3.8 to 3.9
times as many. Its accepted moves come in groups, with 17 to 19 iterations between them: in the first fit, at iterations 6,
24 to 28, 46, 47, 49, 50, 68, 69, 87, 106 and 125 to 127.

During 20 s of the second default fit, the node hosts' cores were 66% to 89% busy, the leader's 18% and the followers' 3%
to 7%. That suggests that the nodes' CPU time bounds these fits, but no profile was taken. The relay hosts' own work took
about 22%. One of them also lost 43% of its time to its hypervisor, against at most 3% elsewhere.

Only 25, 23 and 24 iterations of the default fits had no late resident. The median iteration had 10,000 to 15,000, and the
worst 35,000.

## Not run

The target of 15 s is for 486 one-core hosts, which were not run. By arithmetic they would miss it too: 110 iterations in
15 s leave 0.14 s for each, and the largest node needs 0.56 to 0.84 s on one core,
so 24 iterations that include it take 13 to 20 s by themselves.

DSL and cellular links, an MTU of 1,500, busy hosts, operator and relay faults and a fit of 2,000 iterations were not run
either. [Release 0.2.0's 8 s](second-release-performance.md#community-links) had 880 node cores against 96 here, and the two
versions were not timed on the same machines.
