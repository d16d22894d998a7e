# Checking the promises from outside

The simulation and the audit share code with the product, so a wrong rule would be wrong in both. The
history checker was written by a model that wrote none of the product. It read the source for formats
and for rules that the documents leave open (the step rule's hash, the cohort checksum, reservations),
so it is a second implementation, not a clean-room one.

## What is promised

| Promise | Source | History check |
|---|---|---|
| A step that was reported is never lost | P1 | `P1.lost` |
| No fork, under any partition; one leader per term | P1, consensus.md | `P1.fork`, `P1.two_leaders`, the hash chain |
| Steps continue while a minority, a relay or a tenth of the nodes is down | P1, architecture.md | `progress.fault` |
| Jobs resume unaided, and no fault fails one | architecture.md | `progress.stalled`, `progress.job_failed` |
| An operator on an old or empty disk catches up before it answers | consensus.md | `P5.stale`, `P1.lost`, `progress.export` |
| A node behind its import counter stays out of queries | architecture.md | `progress.fault` |
| The sums are over the recorded cohort | P2 | `P2.cohort`, `P2.absent_node` |
| Replay gives the exact trajectory | P2 | `P2.decision`, `P2.trajectory`, `P2.replay` |
| A revocation is answered within 10 s | P3 | `P3.deadline` |
| A confirmed request is at its index, once; `refused` is never appended | residents.md | `P3.lost`, `P3.order`, `P3.refused` |
| No later query includes the resident | P3 | `P3.included` |
| Purpose, institution, columns and expiry are honoured | residents.md | `P3.no_consent` |
| Only the resident changes a rule; a delayed grant cannot undo a revocation | residents.md | `P3.signature`, `P3.record` |
| At least 500 residents, the participation floor, enough nodes | P4, privacy.md | `P4.small_cohort`, `P4.few_nodes` |
| No overspending, also with concurrent jobs and lowered allowances | privacy.md | `P4.allowance`, `P4.ineligible`, `P4.budget`, `P4.conversion` |
| Exactly the cohort is charged, once; a new grant resets nothing | privacy.md | `P4.charge`, `P4.job_account` |
| Refusals are visible; nobody is dropped silently | P4 | `P4.refusal`, `P4.job_account`, `P4.dropped` |
| Reads return the latest committed step | P5 | `P5.stale`, `P5.value` |
| A repeated submission starts one job | http-api.md | `P5.value` |
| The next step commits within 3 s of killing the leader | Target | Measured, not asserted |

Promised, but not visible in these histories, and left to other tests: that no diary value leaves a
node, the size of the noise, that masks are never reused and no minority unmasks (leak tests and
simulation); receipts' signatures (`tests/residents/`); full and corrupt disks, floods, changes of
operators, vouching and revoked credentials (`tests/cluster/`); lost unsynced writes and clock jumps
(simulation). SIGKILL does not drop the page cache, so a local run cannot show a missing `fsync`.

A second model that wrote none of the product then went through the README and the six guides. The
resulting list is in [tests/README.md](../tests/README.md#safety-statements-in-the-guides), and a test
requires each test that it names to exist. Nine statements had no test: a node's lack of a port, the
locations of the authority's and the residents' private keys, `audit verify` with another consortium's
configuration, erasure on a running node (with a revocation while the node is down), a revoked name's later
certificate, restoring a backup, a grant for another ledger, and the client's error when every operator is
silent. All nine passed when first written, so they found no defect.

## Design

- **Linearizability.** A general search over orders is exponential, and is unnecessary here: the ledger
  orders the writes, so each answer maps to ranges of log indices and one greedy pass decides. Status
  polls raise the lower bound too, which catches a stale read that no other read exposes.
- **The client sends no checkpoint and hides no attempt.** The product's client would turn a rollback
  into an error. Half of the revocations use a new request identifier per attempt, because with a
  shared one a `refused` attempt may legitimately be on the ledger through another operator.
- **Partitions.** Network namespaces need privileges that CI may lack. Proxies on the published peer
  addresses need none, and find the dialling process from its socket's inode. They hold data and deliver
  it late, which is the hard case for `refused`. They do not separate nodes from relays, or clients from
  operators, and their kernel still acknowledges, so TCP timeouts are not exercised.

## Does the checker fire?

`test_checker.py` has a falsification for every code. In addition, four of the simulation's planted
bugs were patched into real operators through `sitecustomize`, once each, on the `small` preset:

| Bug | Fault | Among the violations |
|---|---|---|
| Read without a quorum | Isolated and paused leaders | `P5.stale`, 79 times |
| Vote without recovery | `restore_old_operator` | `P1.lost` 10 times, `P3.lost`, and an operator exited |
| Include a revoked resident | Any | `P3.included`, 796 times |
| Charge twice after a failover | 5 leader kills | `P4.charge`, 531 times |

## Failures

The first `city` run (commit fe63387) broke no safety check, and failed in two ways.

1. **A restarted node exited** with "another process is already running". The launcher took a killed
   process for stopped once its main thread was a zombie, while other threads still held the directory
   lock. A reproduction found the lock held in 21 of 30 kills, and in none after `get_state` began to
   count threads.
2. **373 `P3.deadline` violations, with first answers after up to 20 s.** The fault was the recorder's.
   Its 0.4 s timers fired after 2 to 4 s, and even connections to dead operators took up to 3.9 s to
   fail. One event loop carried all requests, each stalled read opened another TLS connection, and the
   process shared its scheduling group with other work. Residents now have their own process and
   session, and the recorder reports its own lag. The load, limits and seed stayed the same; the slowest
   revocation then took 3.4 s, with at most 0.66 s of lag. The machine was also less busy (median step
   2.2 s against 4.5 s), so the two runs do not isolate the change.

An earlier trial had reached only 169 reads a second, because the loop started one read per iteration.

## Results

The current figures are in [the summary](#summary-of-the-histories-up-to-74249d2). The first passing
`city` run was at commit abfdd7b (130 steps, 60,236 reads, 4,883 revocations, the slowest 3.4 s). Its export gave the same trajectory and the same `audit verify` report with NumPy's
AVX2 and AVX-512 paths disabled.

The 3 s target was missed on `city` with 6 cores: 4.2 s in the full run, 6.7 s in the first run, and 3 of
8 kills in the dedicated one. With 25 ms steps the same measurement gives 1.0 s, so the rest is the
repeated query. Meeting the target with slow steps would need a new leader to collect the answers to its
predecessor's open query. That was built later ([failover.md](failover.md)).

The short form in CI (9 faults, `small`) took 99 s on 2 cores.

## Separate machines

A `city` history was recorded on 119 machines at commit 2150e5a. Times are seconds into the fault plan.

| Time | Fault |
|---|---|
| 8, 24, 40 | SIGKILL of the leader |
| 56 to 64 | SIGSTOP of the leader |
| 72 to 84, 92 to 104 | Partitions into a majority and a minority |
| 112 to 126, 138 to 148 | A three-way and a one-way partition |
| 158 to 162 | Power loss of one operator |
| 174, restarts from 179 | Power loss of all operators |
| 198 | One operator wiped |
| 214 to 224 | Power loss of a relay |
| 230 to 244 | A tenth of the node machines cut off |
| 255, restarts from 262 | Power loss of all operators, relays and nodes |

The check failed with three codes. The run was not repeated to make it pass.

**`progress.stalled`: a real defect, in the launcher.** It had restored the wiped operator's credentials
without `fsync`, so the last power loss destroyed them and the operator could not start. No local run could
show this. The last read succeeded at 255.0; afterwards the other four reported `recovering`, waiting for
operator-2, and refused requests, as documented for a majority that was down at once. The operator was
repaired by hand about 20 minutes later, the interrupted job then finished, and the ledger was exported by
hand. Commit b14ae61 has the fix, which the second history below confirms.

**`P2.replay`, 5 times: the same outage.** The recorder asks for step lists only at the end. All 31 requests
failed (25 refused, 6 not sent), so each job's list was empty. No list differed from the replay; none was compared.

**`P3.deadline`, once, 13.6 s: an error of the checker.** The attempts of that revocation were:

| Start | End | Operator | Outcome |
|---|---|---|---|
| 173.75 | 187.31 | 1 | No answer: it lost power, and the recorder's 13 s timeout ended the attempt |
| 174.14 to 174.64 | 174.57 to 175.15 | 0, 4, 3, 2 | Not sent: they had lost power too |
| 187.31 | 187.37 | 3 | Confirmed |

The last row is not a retry. It is the duplicate that the recorder sends after a tenth of all revocations,
to check that a request takes effect once. The checker took its answer for the first one, and so charged the
recorder's own timeout to the product, while it accepted 209 revocations that met the same outages and got no
answered duplicate. The product's client would have reported `unconfirmed` after 7 s (the page after 9 s).

Commit 0437ff1 judges the first pass over the operators alone, and still holds each duplicate to its own
10 s. No limit, rate or seed changed. It is stricter in one case: a prompt duplicate used to hide a pass that
running operators had left unanswered. Two falsifications and this case are in `test_checker.py`. My first
version still let the duplicate's operator count as one that could have answered the pass; the new test
and the history both failed on it. The slowest answered revocation of the history now took 4.5 s. The slowest answered
attempt took 7.4 s, at the paused leader.

The histories never exercise the product's client, on which P3 rests when no operator answers. A new test
pauses every operator and requires its error within 10 s.

**Replay on another machine.** Only operator-0's export was copied back, with 9,725 entries and 575 steps.
The `trajectory_sha256` computed remotely (b0330e7d) covers the longest export, with 586 steps, so the two
**cannot be compared**. What could be compared was equal:

| Comparison | Result |
|---|---|
| The checker's replay against the parameters from `audit queries`, as float32 | The same SHA-256, 565bea89 |
| Both, and the whole output of `audit verify`, with `NPY_DISABLE_CPU_FEATURES="X86_V3 X86_V4 AVX512_ICL AVX512_SPR"` | Identical |
| The local replay against what the remote operators answered | Equal in all 43,646 reads of a step, which cover 536 distinct steps |

The fork check over all five exports ran only remotely, and passed. The replay here used later code than
the cluster's, but the processor may be of the same model, so this is not a test across architectures.

That history had 44,244 answered reads and 6,230 revocations, and the next step came 1.0 to 1.6 s after a leader's kill or pause.

**A second history** (`town`, 12 machines, 42 s, commit b14ae61, 6,866 answered reads, 621 revocations) repeated only the wipe and the power loss of
everything. It had no violation, under the old checker there and the corrected one here. All five exports were
copied back, so the hashes are comparable: the remote checker, the local checker and `audit queries` all give
d339c6c4 for its 186 steps, the last two also with vector instructions disabled.

## Second readings of changed tests

- **84878ce** (the simulation waits for earlier jobs before it submits its last) keeps every requirement and
  the timeout's value. The earlier jobs and the last one now have a timeout each, where they shared one.
- **3aa874d** (the curvature test) keeps its tolerance of 0.04, but refines the oracle and raises the draws from
  512 to 2,048. It is as strict: the former kernel fails the new test, and the new kernel passes at 512 draws too.
  The former oracle's error does not shrink with more draws, so it was the oracle's. Worst error over all regimes:

| Kernel | Oracle | 512 draws | 2,048 draws |
|---|---|---|---|
| Former | Former | 0.039 | 0.066 (0.043 in twelve dimensions) |
| Former | Refined | 0.035 | 0.066 (0.038) |
| New | Former | 0.047 | 0.059 |
| New | Refined | 0.034 | 0.024 (0.017) |

- **2155bf7** (the simulation waits for every unrevoked node) implies the former condition under the same timeout, because at
  most one node can be revoked.
- **ddc3273** (each commit is checked in its flush) is stricter in its quorum, its timing and its rule for later leaders. It was
  [too strict in one case](deterministic-simulation.md#two-decisions-in-one-flush).

## The repeat after the last fixes

`python -m tests.history run DIRECTORY --preset city` ran once, from a `git archive` of commit bc4570f, on
10 cores, with the default seed and all 16 faults. **It had no violation.**

| Measure | Result |
|---|---|
| Recording | 302 s, 7 fits, 229 steps (median 1.05 s), 9 terms, 5 equal exports of 10,342 entries |
| Reads answered | 51,168 |
| Revocations answered | 4,251: median 0.38 s, slowest 3.4 s. Another 6 met `kill_all_operators` |
| Residents refused, summed over jobs | 4,624 |
| Next step after the leader was killed, isolated, paused | 2.0, 1.9, 2.1 s (once each) |
| The recorder's worst lag | 0.43 s |

## After the second recovery round

The same `city` check, with all 16 faults, ran once more at 68c08c4, the last change to the source. The checker
was unchanged, but the author of that change started the run. No violation: 494 steps of 0.44 s, 47,046 answered
reads, 3,927 answered revocations (slowest 3.4 s) and 45 sent while no operator ran. The next step came 1.4 s after
the leader was killed, isolated or paused.

## Resumed queries and the new search

A model that wrote none of the earlier code reviewed the changes since, and repeated the checks. The review found
[two faults](failover.md#two-faults-of-resumption). The list of promises above needed no new check: a second seal or a wrong
cohort would show as `P4.charge` or `P2.cohort`.

**19 machines, commit 7f85768: failed.** This 306 s `city` history was meant as a rehearsal, with the faults of the first 240 s below, one
partition and two power losses. It had 14 `P3.deadline` violations: attempts at one responsive operator took 10.0 to 11.3 s. Other operators
answered those revocations (slowest 5.8 s), and no other check failed. The cause was the
[handshake queue](links.md#a-busy-operators-handshake-queue), fixed in 0d9fc7a. The sequence had arisen by chance, so it was added to
the next history. No limit, rate or machine size of the operators changed.

**109 machines, commit 78b0ce5: no violation**, in one run. Operators had 2 cores each. Times are seconds into the fault plan.

| Time | Fault | Longest time without a new step |
|---|---|---|
| 7 to 77 | Six leader kills | Under 1.5 s |
| 88 to 145 | Two nodes return on old disks; the one behind its import counter stays out until it is repaired | |
| 92, 112 | The leader is paused for 12 s | 0.9 s after the pause |
| 132, 150 | Two followers are killed, then paused | Under 1.5 s |
| 164, 177 | A relay is killed; another is paused | Under 1.5 s; 4.7 s |
| 194 | The leader and a relay are killed together | Under 1.5 s |
| 210 | The leader is killed; 1.5 s later so is its successor, which returns on an old copy while the first is down | Under 1.5 s |
| 236 | The leader is killed and wiped | Under 1.5 s |
| 250 to 272 | A follower is killed, restarted and paused at once | |
| 286, 305, 324 | Majority and minority; in the second, the minority keeps a relay | Under 1.5 s; 12.8 s; 1.8 s |
| 343 to 357 | Three-way partition | 14.8 s |
| 367, 384 | One-way partitions | |
| 402 to 431 | Two operators are cut off; the other three are killed, and one returns on an old copy 17 s before the rest | 27.8 s |
| 454 to 468 | A tenth of the nodes is cut off | 3.1 s |
| 476, 493 | Power loss of one operator, and of a relay | Under 1.5 s |
| 510, restarts from 514 | Power loss of all operators | 12.5 s |
| 538 | A follower is wiped | Under 1.5 s |
| 564, restarts from 569 | Power loss of every process | 16.5 s |

Five more gaps, of 2.7 to 5.7 s, were the recorder's: a fit had ended, and it sent the next submission to a paused or isolated
operator. While the restored operator and the two that lacked the last commits were the only ones running, all 2,122 reads and
revocations that reached them were refused.

The 12.8 s are a weakness. The job paused because the relay on the minority's side kept 160 of the 250 nodes, and nodes
leave a relay without a leader only after 20 s. The promises allow that, and it is not fixed.

The leader was killed 10 times while a majority remained, and paused twice; 13 sealed queries had been opened in an earlier term. Two queries were
abandoned because the leader had restarted since they opened. The remote checker, the local checker and the product's state machine all give the
trajectory hash 6257be8d, the last two also with `NPY_DISABLE_CPU_FEATURES="X86_V3 X86_V4 AVX512_ICL AVX512_SPR"`. The output of
`audit verify` is identical in all three settings. Both machines have the same processor model.

**One machine.** Three runs, each from a `git archive`, once each, had no violation:

| Run | Commit | Cores | Steps (median) | Successful reads | Revocations (slowest) | Next step after the leader is lost |
|---|---|---|---|---|---|---|
| `city`, 8 leader kills | 78b0ce5 | 6 | 48 (2.1 s) | 19,660 | 1,535 (1.6 s) | 0.7 to 2.1 s |
| `small`, 3 operators, all 16 faults | 78b0ce5 | 6 | 4,600 (0.04 s) | 24,167 | 1,150 (3.4 s) | Killed 0.1 s, paused 0.9 s, isolated 1.1 s |
| `city`, all 16 faults, after the search's last fixes | 6435b61 | 32 | 497 (0.39 s) | 44,872 | 3,785 (3.4 s) | Killed 0.3 s, paused 1.1 s, isolated 1.0 s |

After the last changes to the search, the one-machine `city` history with all 16 faults was repeated once at 24baa25: no
violation in 552 steps, 44,200 reads and 3,762 answered revocations (slowest 3.3 s). The next step came 0.31 s after the leader's kill.

## Figures of 0.1.0 on one machine

The runs used a shared AMD EPYC virtual machine: 32 cores for the first row below and 6
for the others, recorder included. None had a violation. Step times are medians over the whole run,
faults included.

| `python -m tests.history run DIRECTORY` with | Steps | Successful reads | Revocations | Slowest revocation |
|---|---|---|---|---|
| `--preset city` (5 operators, all 16 faults), at commit 24baa25 | 552 | 44,200 | 3,762 | 3.3 s |
| `--operators 3 --seed 1 --fault-seconds 6` (`small`: 1,000 residents, all 16 faults), at commit 78b0ce5 | 4,600 | 24,167 | 1,150 | 3.4 s |

Another 16 and 6 revocations were sent while every operator was dead, and failed to connect.

After the leader is killed, its links close and a follower campaigns at once. After a pause, partition or
power loss it waits for the election timeout, about 0.7 s. The nodes keep computing meanwhile, and the new
leader resumes the open query. The target of 3 s for the next step therefore holds while a step takes less
than about 2.5 s and the query's nodes stay connected.

| `--fault kill_leader --seed 2` with | Step time | From the kill until a client reads the next step |
|---|---|---|
| `--preset city --rounds 8 --fault-seconds 4`, at commit 78b0ce5 | 2.1 s | 0.7 to 2.1 s in 8 kills |

## Figures of 0.1.0 on separate machines

A 609 s `city` history was recorded on 109 AMD EPYC virtual machines at commit 78b0ce5: 5 operators, 3 relays and 100
machines for the 250 nodes, with 2 cores each, and the recorder. **It has no violation.** The machines' traffic goes through
tunnels that use their cores, and their speeds vary.

| Faults | |
|---|---|
| Kills and pauses | The leader, two followers, a relay, the leader with a relay |
| Partitions | Majority and minority, three-way, one-way, a tenth of the nodes |
| Disks | An operator on an old copy while one other is down, and while all other holders of the last commits are down; wiped operators; two nodes on old copies |
| Power loss, which drops unsynced writes and closes no connection | One operator, a relay, all operators, every process |

| Measure | Result |
|---|---|
| Work | 87 fits, 2,265 steps (median 0.20 s), 20 terms, 98,545 successful reads |
| Revocations | 8,377 answered: median 0.30 s, slowest 3.5 s. Another 162 were sent while no operator was running |
| From a leader's kill until a client reads the next step | 0.24 to 0.52 s in 9 kills; 0.97 s when a relay was killed too |
| The same after a leader's pause | 0.92 s, twice |
| The same after a power loss of all operators; of every process | 12.5 s; 16.5 s, of which 4 s and 5 s passed before the restart |
| A partition that leaves most nodes' relay with the minority | The job paused for the partition's 12 s. Nodes leave such a relay after 20 s |
| Replay on another machine of the same processor model | The checker and the product give the same 2,265 steps bit for bit, with and without AVX2 and AVX-512 |

A 56 s `metro` history on 1,000 machines (b65c31b) had a leader kill and power
losses of a relay and of all operators. It has no violation in 8,852 answered reads, 824 revocations (88 of them
during the outage, unanswered; slowest answer 2.6 s) and the replay of all 2,489 steps on that ledger. The next step
was read 2.9 s after the leader was killed.

## Job rules, quorum seals and child processes

A model that wrote none of the changes since 0.1.0 listed their promises and repeated the checks.

| Promise | History check |
|---|---|
| Whole-job funding; a refusal is free and final; the minimum charge | `P4.ineligible`, `P4.refusal`, `P4.charge` |
| A filter must clear 500 | `P4.minimum_count`, for a filter that keeps nobody. A history cannot show a group's true size |
| Each hold-out half pays only for its own jobs | `P3.no_consent`, `P4.dropped`, `P4.charge` |
| The quota and the queue | `P4.job_account`, `P5.value`: the replay ignores a queued job's query |
| Only search queries omit late nodes, and their residents pay nothing | `P2.quorum`, `P4.late_charge`, `P2.replay` |
| Reads of the dictionary are linearizable, and a change leaves cohorts alone | `P5.dictionary`, `P5.stale`, `P4.dropped` |
| `/readyz` implies that every earlier commit is applied | `P5.stale` |
| An operator restored from a backup, or from a peer's snapshot, answers correctly | Every check, after `restore_backup` and `wipe_operator` |
| Workers and HTTP processes are replaced; a read replica never answers alone | `progress.fault` and `P5.stale`, under `kill_children`, `pause_workers`, `pause_consensus_process` |

Left to other tests: expiry, the administrator's cancellation and limits, `--no-queue`, the dictionary's checks of
values, timing, and restoring a majority from backups. `pause_leader` and `pause_followers` now stop the operator's
children too. Otherwise its HTTP processes would refuse the requests that those faults are meant to queue.

### Faults used up the rate limit

A `small` history at e5a1343 passed, but `restore_old_node` took 64 s. Fourteen earlier faults had emptied the
researcher's bucket of 20 unsealed queries, so each killed node then stalled both jobs for 30 s. That history had 26
abandoned queries and 3,159 sealed ones. The checker missed it because it waits longer than that for a step.

Each seal now returns one token, and `progress.rate_limited` reports such a pause. The price is that a sealed query
buys up to two unsealed ones, where it bought one. A larger bucket would only postpone the stall. Exempting some causes
of abandonment was rejected, because a short timeout and a lost node both end as too few answers.

### Second readings

| Change | As strict as in 0.1.0? |
|---|---|
| The history replay's funding, queue and rate limit | Yes. No check was removed, and each rule matches architecture.md. It did not model samples or late nodes; now it does |
| The refusal test in `tests/cluster/test_jobs.py` | Stricter for the new rule, but a refusal during a job had lost its cluster test. One was added |
| `test_released_noise_covers_the_charge` | The assertions and the floor of 3,000 words are the same. The diaries add under 1% to the variance. Its tolerance follows the number of words, and the job now has 300 steps instead of 800 |
| `test_sentinels_stay_on_their_node` | No: any error from `/v1/status/nodes` passed, also at every operator. It now needs one 200, and otherwise 503. Supplying a dictionary is legitimate, because a drafted one publishes labels by design |
| `test_unusable_trips_are_neutral_and_counted_by_cause` | Stricter on the arrays, but it had dropped the evaluator's counts, which feed a fit's warning. Restored |
| The simulation's checkers | Stricter: they add wrongful and undone refusals, residents' histories and reused noise. They accept `expired` jobs, but check that none expires early. Seeds with contention cancel the jobs that need 97% participation before the progress check; 0.1.0 had no such jobs |
| `test_reported_noise_covers_the_error_with_uneven_diaries` | **No, and not restored.** The limit of 5% on every run's noise was loosened after it failed, and the product still exceeds it |

The last test's 100 seeds, relative to the true value:

| Statistic | Version | Median noise | Largest noise | Runs over 5% | RMS error | Mean error over noise |
|---|---|---|---|---|---|---|
| Share | 0.1.0 | 2.2% | 2.7% | 0 | 2.2% | 0.27 |
| Share | e5a1343 | 1.5% | 5.9% | 1 | 1.9% | -0.02 |
| Change | 0.1.0 | 3.2% | 4.95% | 0 | 3.6% | -0.50 |
| Change | e5a1343 | 2.9% | 10.9% | 23 | 4.6% | -0.01 |

The adaptive bound removed the bias and made the worst runs noisier ([analysis-jobs.md](analysis-jobs.md#choosing-the-bound)).

### Runs

Apart from the test suite's, these are all histories after that fix; none was repeated. The `city` figures are
[below](#figures).

| History | Commit | Result |
|---|---|---|
| `town`, the four new faults | Before 9f9e986 | 53 `P5.value` reports, an error of the extended checker: it expected parameters in a tabulation's status, which http-api.md says are empty. Corrected, it finds no violation in that history |
| `small`, 5 operators, all 20 faults | Before 9f9e986 | No violation, and no rate limit despite 34 abandoned queries. Two operators copied a snapshot |
| `city`, one machine, all 20 faults | 9f9e986 | No violation. 18 empty filters stopped after their counts |
| `city`, 20 machines, 347 s | 9f9e986 | No violation. 228 steps omitted late nodes, 17 jobs queued at the quota, and 18 empty filters stopped |
| The same ledger, 102 s more, after the last fixes to the planner and the snapshot transfer | d4da9be | No violation. The wiped leader copied a snapshot in 0.6 s |
| `small`, 3 operators, `--seed 1`, all 20 faults | d4da9be | No violation. A snapshot was copied twice |

`audit verify` accepted the ledger after both histories on separate machines. In the first, the gaps without a new step were
15.2 s (a 14 s three-way partition), 13.9 and 20.3 s (power losses), 5.7 s (all children killed), and 3.2 and 3.4 s (the start and end
of a partition with a relay). Two more, of 6.7 and 4.0 s, began 6 to 7 s after a leader's kill, although steps had
resumed within 0.5 s. The ledger shows that no job was running in either: a fit had just finished, and the recorder sent
the next submission to the restarted operator, which held it for 5.6 and 3.0 s while it started and recovered. Unlike the
product's client, the recorder does not try a second operator meanwhile.

The falsification `include_revoked_resident` once produced no violation, and its history was not kept. It altered the
last seal, which the replay ignores if it follows the job's cancellation. It now alters the last committed step's seal.

### Figures

No history had a violation. Each row is one run on AMD EPYC virtual machines. The single machine was
shared, with a load of 20 to 70 on 32 cores. The 20 machines were 5 operators and 3 relays with 2 cores
each, 11 hosts of the 250 nodes with 8 cores each, and the recorder. Their traffic passes through tunnels
that use their cores, and their speeds vary.

| `city` history | Commit | Duration | Steps | Successful reads | Answered revocations | Slowest revocation |
|---|---|---|---|---|---|---|
| One machine, all 20 faults: `run DIRECTORY --preset city` | 9f9e986 | 376 s | 426 | 65,078 | 5,250 | 3.8 s |
| 20 machines, `record --tabulations`: kills, a pause, a wipe, five partitions, and five power losses, one of them of every process | 9f9e986 | 347 s | 656 | 58,437 | 4,626 | 3.5 s |
| The same ledger: a kill, a wipe, a three-way partition, a power loss of all operators | d4da9be | 102 s | 192 | 15,676 | 1,379 | 3.7 s |

Another 55, 264 and 79 revocations were sent while no operator was serving, and got no answer. A power loss
drops unsynced writes and closes no connection.

| On 20 machines, after | A client reads the next step after |
|---|---|
| The leader is killed | 0.3 to 1.1 s in 6 kills |
| The leader is paused | 1.2 s |
| Every worker and HTTP process is killed | 5.7 s |
| All operators lose power, and restart 5 s later | 13.6 and 13.9 s |
| Every process loses power, and restarts 8 s later | 20.3 s |

## Queries in flight, pages and mirrors

A model that wrote none of the product listed what the documents have promised since 95e9912, and repeated the check.

| Promise | History check |
|---|---|
| Each query in flight has the eligibility of its own opening index | `P3.included`, `P3.no_consent`, `P4.ineligible` |
| Their steps commit in order; at most 16 are open; those behind an abandoned one are free | `P2.replay`, `P5.value`, `P4.charge`, `P4.job_account`: the replay ignores any other entry |
| Open queries count toward an allowance, and keep their reservations | `P4.allowance`, `P4.refusal` |
| A page covers exactly its jobs, and its other fields are complete | `P5.page` (new), and every check of a whole record |
| `late_query_count` is the number of queries that did not wait for the resident's node | `P4.late_count` (new) |
| Cached reads are linearizable | `P5.stale`, `P5.value`, and `P5.study` (new) for a job's state in a record |
| An operator answers correctly from prepared caches | Every check, after `restart_prepared_operator` (new) |
| Mirrors and packed answers change no sum | `P2.cohort`, for the check words only. The fits' distances from the generating values are indirect evidence for the other words |

Left to other tests: the packing's range and rounding error, the limit of 32 later queries over all jobs, `--queries-in-flight`,
`reserved_fraction`, the rate limits of records, and `operator prepare` across releases. The recorder now also reads two
records a second in pages, and `city` fits take 100 iterations, so that most of their queries overlap.

### Second readings

| Change | As strict as before? |
|---|---|
| b2a9dd8, the replay of overlapping queries | Yes. Each rule matches architecture.md. An overlapping query's candidate 0 is compared when the step before it commits |
| 1764060, `P4.rate_limit` | Stricter |
| 022fe8c, the recorder's own overload | **Not in its load.** Deadlines and rates are the same, but the researcher opens at most 100 connections to an operator, and unlimited ones had exposed the [handshake queue](links.md#a-busy-operators-handshake-queue). The limit now applies only to a local cluster, where the recorder competes for the cores |

### The runs at 521024b and 42933ee

**Neither had a violation.** Each is one 395 s `city` history on 20 fresh machines, with the same workload and fault plan.
The second was made because 42933ee, the last change to the source, corrected `estimation/search/separation.py` after the first.
Its figures are in [the summary](#summary-of-the-histories-up-to-74249d2).

Of the 11 node hosts, two had round trips of 80 ms plus up to 40 ms and 0.5% loss, and one 150 ms plus up to 250 ms and 1%.
Before and after the faults, those hosts had two connections to the relays for each of their 69 nodes, and the others one.
Allowances were 1.2 times the preset's. Times are seconds into the fault plan. The last two columns give the
longest time without a new step, if that was over 2 s.

| Time | Fault | 521024b | 42933ee |
|---|---|---|---|
| 22, 40, 314 | The leader is killed | | |
| 56 to 68 | The leader is paused, with its children | | |
| 71 to 81 | A distant host's nodes are paused | 3.1 s | |
| 85, 112 | A relay is killed; so are a host's nodes | | |
| 97 to 103 | `operator prepare` on the leader, which is then killed and starts on those caches | | 2.0 s |
| 121 | Two nodes return on disks from 86 s before | | |
| 130 to 142 | The leader is in a minority | 2.0 s | 2.4 s |
| 148 to 160 | Two operators and a relay are cut off, in the second run with the leader | 3.0 s | |
| 166 to 178 | Three-way partition | 12.3 s | 12.8 s |
| 184 to 192 | One-way partition, in the first run of the leader | 2.3 s | |
| 198 to 206 | The leader and a follower are cut off | 2.7 s | 2.9 s |
| 204 to 218 | The other three are killed; one returns on a disk from 170 s before, 13 s ahead of the rest | 19.1 s | 17.7 s |
| 234 to 244 | A distant host is cut off from the relays | 2.2 s | 2.7 s |
| 249 | The leader is killed and wiped | | |
| 264 to 272 | The leader's consensus process is paused | 2.1 s | 4.5 s |
| 276 | Every worker and HTTP process is killed | 2.4 s | 2.4 s |
| 288 | Power loss of the leader | 2.5 s | |
| 298 | Power loss of a relay | | |
| 330, restarts at 335 | Power loss of all operators | 9.8 s | 9.9 s |
| 358, restarts at 367 | Power loss of every process | 19.0 s | 18.9 s |

The 4.5 s began after steps had resumed: a fit ended, and the recorder sent the next submission to the paused operator, which
refused it after 3.2 s.

| What the history exercised | 521024b | 42933ee |
|---|---|---|
| Entries in each of five equal exports | 16,596 | 15,941 |
| Opened queries; those that overlapped an earlier one; steps | 1,659; 1,124; 1,620 | 1,771; 1,233; 1,709 |
| Steps whose query had opened in an earlier term; the most after one election | 53; 11 | 65; 16 |
| Answered revocations; the slowest | 5,301; 4.0 s | 5,250; 3.5 s |
| Confirmed revocation requests that committed while a job had several queries open | 2,787 | 2,498 |
| Steps that omitted late nodes; records with a late count | 135; 2,159 | 136; 2,585 |
| Pages of records | 9,635 | 9,836 |
| Refusals, summed over jobs; empty filters that stopped after their counts | 26,919; 20 | 24,823; 19 |
| Answers to reads and revocations while only the old disk and the two outdated operators ran, all `refused` | 1,520 | 1,407 |
| Fits, all converged | 14 | 15 |
| Their distance from the generating values, in standard errors (root mean square, one population) | 0.75 to 1.05 | 0.68 to 1.07 |
| The recorder's worst lag | 0.67 s | 0.25 s |

In both runs the operator on the old disk and the wiped one copied a snapshot, `audit verify` accepted the ledger, and no log
has a traceback.

The next step came 1.1 to 1.5 s after each of the 10 kills of a leader, against 0.3 to 1.1 s in the round before. Status polls showed
the new leader within 0.3 s, so the election is not the cause. The earlier runs had no long links and no overlapping queries; their
shares in the difference were not measured.

## The derivative-free search and a regional outage

A model that wrote none of the product recorded one 85 s `town` history on 19 machines at commit 74249d2, with
`record --epsilon 1 --iterations 200 --tabulations` and an unchanged checker. **It had no violation.** There was no other run.
The machines were 5 operators and 3 relays with 2 cores each, and 10 node hosts and the recorder with 4. No delay or loss
was added; traffic passed through tunnels whose speeds vary. The recorder used one address and no connection limit.
Allowances were 8 times the preset's, and half of the variance of `asc_transit` lay between nodes (`neighbourhood_share=0.5`).

| Seconds | Fault |
|---|---|
| 10 to 14 | The leader is killed and restarted |
| 20 | Power loss of one operator |
| 27 to 32, 34 to 39 | A two-way and a one-way partition of two operators |
| 41 | An operator returns on its disk from second 21 |
| 46 to 62 | Two hosts are cut off. They hold 24% of the residents, on nodes whose mean constant is 0.9 standard deviations high |
| 53 | An operator returns on an empty disk |
| 68, restarts at 70 | Power loss of all operators |

| Measure | Result |
|---|---|
| Ledger | 5 exports of 3,612 entries, 6 terms, 352 steps, at most 9 queries in flight |
| Steps whose query had opened in an earlier term | 13 |
| Steps with moves; those that rejected all | 49; 4 |
| Successful reads of jobs; of records | 15,164; 3,198 |
| Answered revocations | 1,228: median 0.31 s, slowest 1.3 s. Another 14 met no serving operator |
| Next step after each change of term | 3.45, 1.23, 1.13, 0.18 and, after the power loss of all, 5.72 s |

The first of those times followed the leader's kill and **misses the 3 s target**. Its cause was not investigated.

**The estimate.** One fit finished and reported `converged`; the recorder cancelled the second at its end. A script outside the
checker compared it with the pooled maximum likelihood fit of the residents eligible for its last query. The tolerance, fixed before
the result was known, was 4 reported standard errors for every parameter. The 12 differences were -2.95, -1.22, -1.94, 0.23,
-0.66, -0.68, -0.85, -0.62, -0.10, 0.43, 0.46 and -0.47. That passes, but the first, `asc_transit.mean`, which the outage would lower, lies outside its 95% interval. The recorder raises
a fit's outage limits to 30%, so 66 of the 200 steps ran with unreachable nodes. One fit cannot tell bias from noise.

Not covered: `city`, slow links, power loss of relays and nodes, many rejected moves, and a fit under the default outage limits.

## Summary of the histories up to 74249d2

The latest history, 85 s of `town` on 19 machines at commit 74249d2, **has no violation** in 352 steps, 15,164 reads of jobs
and 1,228 answered revocations (slowest 1.3 s). Its faults were a leader's kill, two-way and one-way partitions, old and
empty disks, power losses and a regional outage. The next step came 3.45 s after the kill, which misses the 3 s target.
The longer history below predates the derivative-free search and the outage limits.

One 395 s `city` history was recorded at commit 42933ee, with `record --iterations 100 --tabulations`.
**It has no violation.** Its faults were kills, pauses, six partitions, old and wiped disks, a restart on
prepared caches, and four power losses, which drop unsynced writes and close no connection.
[journal/promise-check.md](promise-check.md) has their schedule, and the earlier histories.

The 20 AMD EPYC virtual machines were 5 operators and 3 relays with 2 cores each, 11 hosts of the 250 nodes
with 8 cores each, and the recorder. Three hosts were 80 to 400 ms from the relays, with up to 1% loss.
Traffic passed through tunnels that use the machines' cores, and their speeds vary.

| Measure | Result |
|---|---|
| Steps | 1,709 in 15 fits and 76 tabulations, with up to 16 queries in flight |
| Successful reads of jobs; of residents' records | 64,929; 20,728 |
| Answered revocations | 5,250: median 0.30 s, slowest 3.5 s |
| Revocations without an answer, sent while no operator was serving | 332 |

| After | A client reads the next step after |
|---|---|
| The leader is killed | 1.3 to 1.4 s in 5 kills |
| The leader is paused, is cut off or loses power | 0.9 to 2.6 s in 6 faults |
| Every worker and HTTP process is killed | 2.3 s |
| All operators lose power, and restart 5 s later | 9.5 s |
| Every process loses power, and restarts 9 s later | 18.8 s |

A new leader resumes the open queries, so the target of 3 s after its predecessor's loss holds while a step
takes less than about 2.5 s and their nodes stay connected. Nodes leave a relay that has no leader
only after 20 s, so a partition that leaves most nodes' relay with the minority pauses jobs for that long.

## Checking the estimates

A model that wrote none of the product extended the checker to what the documents have promised since release 0.2.0.

| Promise | Check | Planted violation that it reports |
|---|---|---|
| A converged fit describes all eligible residents | `P2.estimate`, `P2.intervals` | An estimate 4.1 standard errors off; 5 of 10 intervals that miss; the real outage below |
| Above 5% of unreachable residents, a job first waits two minutes, also across a failover | `P2.outage_wait` | A seal without a tenth of the nodes and without a pause |
| Such a result carries a warning | `P4.outage_warning` | The same seal |
| The reported coverage is the steps' average, weighted by budget | `P4.coverage` | A share that is 0.0001 off |
| No running node is left out without a late mark | `P4.ready_node` | A seal without one node while every poll shows all as ready |
| Every iteration scores 64 candidates | `P2.candidates` | A plan with 63 |
| The Metropolis test decides each move, and the step list reports it | `P2.decision`, `P2.replay` | An accepted loss of 100 temperatures; a rejected move that the rule accepts; an inverted flag |

**The criterion** was committed before the first history below. The reference is the uncapped `pooled` fit of the residents
who were eligible for at least half of the fit's budget, present or not. A z-score is the difference over the reported standard error.
None may exceed 4. For no parameter may a binomial test reject 95% coverage, at 0.1% with Bonferroni's correction.
`pooled` is product code, but it shares neither the search, the nodes nor the handling of absence.

Not checked: the stricter wait of a small consortium, `job continue`, nodes absent for a week, and the values of analyses.

### Runs on one machine

The machine was shared, with a load of 50 to 200 on 32 cores. Unless stated, these ran on c26afe9 or its reorganized successors.

| History | Result |
|---|---|
| `small`, 4 faults, 41 s | **One `P4.ready_node` report, an error of the new check.** A node really was frozen. A search query was sealed without it 0.5 s later, but status polls showed it as ready for another 2.3 s, and the check allowed 2 s. It now allows 5 s: the links' silence timeout of 3 s, and the former margin |
| `town`, 331 s: a kill, a pause, an old and an empty disk, outages of a third, 3.5% and 6.8% | No violation in 1,080 steps. The 3 converged fits had a largest z-score of 1.3 |
| `town`, a planted fault: a third of the residents frozen throughout, and outage limits of 45% | Reported, as intended. `asc_transit.mean` was 19 to 24 standard errors low in all 4 fits, and its standard deviation 8 to 10 |
| `small`, 2 faults | No violation |
| `town` on 80 nodes at fb44c5d, after the rehearsal below, with the faults of the 331 s run | No violation in 1,218 steps, 805 of them with late nodes. The 4 converged fits had a largest z-score of 2.1 |

### Second readings

| Change since 564bd18 | As strict? |
|---|---|
| `test_node_slower_than_the_timeout_*`, `test_missing_node_shows_in_plan_*` and `test_released_noise_covers_the_charge` pass outage limits of 30% to 40% | Yes. Their faults, timeouts and assertions are the same. The old product had no limit, so the option keeps the old requirement that steps commit without those nodes. `test_outages.py` covers the defaults |
| The recorder's fits have limits of 30% | Yes for progress, for the same reason, but no fit with the default limits was ever recorded. `record` now keeps the defaults, and only `run` raises them |
| The recorder has no connection limit or second address | Stricter |
| `test_numerical_error_is_logged_and_reported` | **No.** It corrupted every step with a move and accepted a stop at any later step. It again corrupts one step, now the first or the last, and requires the stop at that step. Of a fit's 23 steps, 17 stop it at once and 6 at the next step, which ends their batch |
| `test_noise.py` lost its assertion that values come from random positions of a batch | Yes for what remains. The shuffle went with the sequential sampler. Values of a batch are exchangeable, and the tests of a fresh batch of 128 and of exact probabilities remain or are new |

The fault tests that changed between c26afe9 and 15daaa1 were read too. `test_outages.py`, `test_stragglers.py` and the test of a wrong clock
only gained assertions or cases, and the cluster tests changed only in names and messages. Two tests of presence history lost their assertions on
replicates together with that mechanism. `test_node_weights.py` replaces them with the exact variance, which is as strict.

### The rehearsal on separate machines

Commit 036d6e3 ran on 10 machines, with 40,000 residents of `town`'s model on 80 nodes, and the fault plan below.

**The first history failed with `progress.stalled` and `P2.replay` (5 times), through an error of the harness.** It had copied an
operator's old disk back without `fsync`, so the power loss of all operators 90 s later truncated its credentials. The other four
then waited for it, as documented, and the last 300 s had no leader. The step lists of five jobs were requested in that time, so they were
empty. The operator was wiped by hand, all five exports were then equal, and `audit verify` accepted them. `hosts.py` now syncs the copy.
After a partition of a third of the nodes, the first step came 4.4 s after the heal, against a target of 3 s.
The first 265 s had 1,134 steps and 10 rejected moves. Steps took 0.35 s, and only one fit finished, so the final run has smaller nodes.

**A second history on that ledger had 126 `P4.ready_node` reports, an error of the new check.** Three nodes were frozen throughout its
60 s, and the check took the largest count of ready nodes for all of them. It now counts the ledger's nodes. That history had outage limits of 10%, so
that it did not wait, while first 3.8% and then 6.7% of the residents were frozen. Its two converged fits had `asc_transit.mean` 1.6 and 1.5 standard
errors low, and a largest z-score of 1.8.

**The deterministic simulation found a fault of the product**, in 1 of 4,500 seeds with 3 operators (112158), and none in 4,500 with 5.
The ledger's clock was 854 s ahead when one query was abandoned. After the clock's correction, the researcher stayed rate limited for
five minutes, because the state machine discarded a refill time only if it lay over 20 minutes ahead. 600 seeds of each kind passed at c26afe9, and 900 at e8f659e.

### The final check at 15daaa1

**It failed: one converged fit was 4.5 standard errors from the pooled fit, and one simulation seed broke an invariant.** The source
was frozen, so neither is fixed, and no run was repeated.

The consortium had 5 operators with 4 cores each, 2 relays, and 3 hosts with 8 cores each for 80 nodes: 10 virtual machines with the recorder.
Their traffic passed through tunnels, and their speeds vary. The population was 20,000 residents of `town`'s model (`hosts.py create --seed 2`).
Three tenths of the variance of `asc_transit` lay between nodes, and residents with a high constant were offline more often.
All jobs had the default outage limits. The recorder used one address and no connection limit:

    record --seconds 570 --iterations 1000 --iterations 400 --iterations 120 --tabulations --burst-size 100 --read-burst-size 500

| Seconds | Fault | Time without a step, if over 2 s |
|---|---|---|
| 20, 33, 47, 287, 362 | The leader is killed, twice together with its successor | |
| 60 to 70 | The leader's consensus process is paused | |
| 73 to 81, 87 to 95 | Two-way partitions of two operators, the second with a relay and its nodes | 9.0 s in the second |
| 101 to 135 | Three one-way partitions | |
| 141 to 148 | A three-way partition | 7.9 s |
| 154 | Power loss of one operator | |
| 167 to 187 | Two operators are cut off and the others killed. One returns on its disk from second 10, ahead of the rest | 15.1 s |
| 200 | An operator returns on an empty disk | |
| 212 to 237 | The third of the residents with the highest constants is cut off, and the leader is killed meanwhile | 26.5 s, until 1.7 s after the heal |
| 250 | Power loss of a relay | |
| 262, restarts at 266 | Power loss of all operators | 7.2 s |
| 302, restarts at 308 | Power loss of all operators and nodes | 13.6 s |
| 337 to 563 | Reliable nodes of that region are frozen, with 3.8% of the residents | |
| 387 to 563 | They become 6.9%, and the leader and its successor are killed during the wait | 123.7 s, and 35.2 s for the jobs that started later |

| Measure | Result |
|---|---|
| Ledger | 5 equal exports of 42,530 entries, which `audit verify` accepts; 18 terms |
| Steps | 2,842, with up to 14 queries in flight. 129 had opened in an earlier term, and 2,066 had late nodes |
| Steps with moves; those that rejected all | 368; 28 |
| Successful reads of jobs; of records | 138,910; 47,072 |
| Answered revocations | 13,384: median 0.63 s, slowest 4.5 s. Another 402 met no serving operator. The recorder lagged by up to 2.2 s |
| Next step after a leader's kill; after its pause | 0.22 to 0.53 s in 7 kills outside outages; 1.3 s. The earlier 3.45 s did not recur |

**`P2.estimate`: a fault of the product.** All nine finished fits said `converged`. The other parameters' z-scores were at most 2.2.

| Iterations | Unreachable in the last steps | Standard error of `asc_transit.mean` | Its z-score |
|---|---|---|---|
| 120 (four fits), 400 | 0 | 0.014 to 0.015 | -0.1 to -1.5 |
| 120; 400 | 3.8% | 0.015; 0.019 | -2.0; -1.8 |
| 1,000 | 6.9% | 0.018 | -2.4 |
| 120 | 6.9% | 0.014 | **-4.5** |

The last fit waited two minutes, went on, and carried the outage warning, all as documented. But its standard error is that of a fit without an
outage, so the replicates added nothing. They are probably too noisy at this size and epsilon to detect the variance between nodes; that was not tested.
Going on after the wait is thus still a way to a wrong answer that says `converged`.

**`P4.allowance`, twice: an error of the checker.** A resident raised the allowance 200-fold while queries of a fit were open, and a tabulation
then spent part of the increase. The checker compared the total with the allowance at those queries' opening. The allowance in force was never exceeded.
An open query's limit now follows a raise, but never a reduction, and `P4.ineligible` still judges its funding as of its opening.
The same history, checked again, has only the `P2.estimate` violation.

**A second history on that ledger had no further violation.** It lasted 230 s, with one fit at a time (`--iterations 1500 --burst-size 30`) and 14 kills of
a leader. It had 1,780 steps, of which 22 rejected their moves and 47 had opened in an earlier term; 41,388 reads of jobs; and 2,331 answered revocations, the slowest
in 3.3 s. The fit that finished converged, with a largest z-score of 1.4. The next step came 0.19 to 0.56 s after a kill, except for a gap of 10.1 s
when three successive leaders were killed within a second, which left no majority until their restart.

**The deterministic simulation** ran seeds 200,000 to 219,999 on ten other machines, at about 1.8 and 1.2 s of a core each with 5 and 3 operators.
All 20,000 passed with 3 operators, and 19,999 with 5. The rehearsal's fault was fixed by then.
Seed 212317 fails with `a researcher had too many free queries`: 25 unpaid queries within 11 s, where the checker allows the burst of 20 and
one overshoot by the quota of 4 jobs. It fails under the former refill rule too. Several jobs can open a query on the same last token, and the bucket's
cap forgives the excess, so each token that a seal returns can probably buy several. No sum is released by such a query, but its duration shows.
A query now [takes its token when it opens](job-rules.md), and the seed passes with the checker unchanged.

Not covered on separate machines: a model of 40 parameters, over 40,000 residents, slow links, clock errors, old disks of nodes, and changes of operators.

## The repeat after the fixes of outages and the rate limit

A model that wrote neither fix repeated the whole check. **It failed at f1a92d4, and had no violation at 4b050b9**, which fixes that failure.
The same model wrote that last fix. No limit, workload or seed changed between the two runs.

The checker gained `P2.imbalance`: outside the search, a seal must record an imbalance of at least half the norm of its absent nodes'
shares. `P2.estimate` judges the wider intervals themselves. The fault plan gained a frozen relay and a relay host that is cut off.
The other new statements concern imports, analyses and killed shards, which these histories do not exercise.

### Second readings

| Change since 106d2d1 | As strict? |
|---|---|
| `test_node_weights.py` tests `measure_imbalance` instead of the replicates' factors | **No.** Its nodes all had one size, where the former test had the exact variance for unequal ones. That case is back, and passes |
| `test_noise_alone_adds_little_variance_between_nodes` replaces a test that noise alone rarely adds any | **Not against wide intervals**, deliberately: the former significance test caused the narrow ones. A new test requires that noise hides no variance |
| `test_concurrent_jobs_share_an_allowance_without_overspending` no longer requires half of the allowance to be spent | Yes against starvation: the resident must be in every complete query of the first job, including the last. The limit of 1 has less power if fits spend little, but the third job's refusal and the exact charges are still required |
| `test_shards.py` expects the exact sum after a lost shard, instead of an error | Yes. A loss between slices must still give no sum |
| The history checker takes a token when a query opens | Yes, it admits fewer queries. The simulation's independent bound is unchanged |
| `test_released_consortium.py` expects no reservation | Yes. The upgrade fails the job that held it, and the test now covers two releases |
| `test_families.py` tests each copy's first differences | Stricter |

### The runs

A 70 s rehearsal on one machine at 86984a6, with a kill, a pause, a frozen relay and the 3.8% outage, had no violation in 278 steps and five fits.

The other histories used 11 virtual machines: 5 operators with 4 cores each, 2 relays with 2, and 3 node hosts and the recorder with 8.
Their traffic passed through tunnels, and their speeds vary. The population, the `record` command and the faults' times were those of 15daaa1.

**f1a92d4 failed with `progress.stalled`, through a fault of the local cluster's launcher.** After the power loss at second 302, no node started again.
The import had written each simulated node's offline probabilities and import counter without `fsync`, so the files were empty, and
the launcher exited with `EOFError`. Only simulated nodes have these files. Both are now written durably, and a test requires it. The history had no other
violation in 1,702 steps, 166,684 reads of jobs and 16,196 answered revocations. Its four converged fits had a largest z-score of 1.3.

**4b050b9** also has e705c36's changes to the planner. Four histories ran on one new ledger, and each ended with five equal exports that `audit verify` accepts.

| History | Seconds | Steps | Steps that rejected all moves | Reads of jobs | Answered revocations; the slowest | Converged fits; largest z-score |
|---|---|---|---|---|---|---|
| The full fault plan | 571 | 2,698 | 27 | 133,824 | 13,430; 4.6 s | 8; 1.4 |
| Fits of 1,500 iterations, 23 kills of a leader | 230 | 1,951 | 20 | 40,402 | 2,331; 3.1 s | 1; 1.0 |
| Default fits, tabulations, bursts of 500 reads, 12 kills, the 3.8% outage | 120 | 488 | 17 | 27,258 | 1,232; 3.3 s | 8; 1.3 |
| Fits of 120 iterations, submitted during the 6.9% outage | 163 | 279 | 6 | 32,569 | 1,642; 0.3 s | 2; 0.9 |

The last was added because no fit of the first had spent all its budget during that outage, as the fit that failed at 15daaa1 had.
Its two fits ended within 4 s of the nodes' return. All 19 finished fits said `converged`. The ledger had 57 terms, up to 14 queries in flight, and
250 steps that had opened in an earlier term. In the first history, another 356 revocations met no serving operator. The recorder lagged by up to 3.7 s.

| Unreachable, weighted by budget | Fits | Standard error of `asc_transit.mean` | Its z-score |
|---|---|---|---|
| Up to 1.3% | 11 | 0.014 to 0.019 | -1.2 to 0.9 |
| 3.6% to 3.9% | 4 | 0.037 to 0.043 | -1.3 to -0.6 |
| 4.1% and 5.7%, ending in the larger outage | 2 | 0.056; 0.087 | -0.8; -0.7 |
| 6.9% | 2 | 0.057; 0.072 | -0.9; -0.8 |

| Fault | Time until the next step |
|---|---|
| The leader is killed, and a majority remains | 0.13 to 1.01 s |
| The leader is paused | 1.2 s |
| Three successive leaders are killed within 2 s, and are started again after 3 s | 6.0 to 9.9 s |
| A relay is frozen; its host is cut off | 3.2 s; 4.5 s. Both **miss the target of 2 s** |
| Partitions of 7 to 8 s that leave a relay with the minority, or no majority | 7.8 to 9.2 s |
| An operator returns on an old disk, 12 s before the other holders of the commits | 16.0 s |
| A third of the residents is cut off for 25 s | 26.0 s |
| Power loss of all operators for 4 s; of every process for 6 s | 7.4 s; 9.1 s |
| The 6.9% outage | 124.4 s, and 26.4 s for the jobs that started later |

**The deterministic simulation** passed seeds 200,000 to 219,999 with 3 and with 5 operators, at both commits. That includes seed 212317.

Still not covered on separate machines: a model of 40 parameters, which e705c36's changes concern, over 40,000 residents, slow links, clock errors,
old disks of nodes, and changes of operators. Outages among nodes that are often absent anyway were not recorded either; `docs/absence.md` states that limit.
