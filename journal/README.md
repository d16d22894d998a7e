# Journal

Each entry records a design decision, the options and their measurements. Figures are those of the commit at the time;
[docs/performance.md](../docs/performance.md) and [docs/estimation.md](../docs/estimation.md#accuracy) have the current ones.

## Estimation

| Entry | Decision and result |
|---|---|
| [derivative-free-search](derivative-free-search.md) | The default fit uses only log-likelihoods of 64 candidates and tests every move |
| [estimator](estimator.md) | Newton's method on each resident's whole Hessian replaced the first surrogate, which rarely converged on real surveys. Now `--proposer newton` |
| [search](search.md) | The first surrogate whitened by clipped outer products of scores. Superseded |
| [search-clipping](search-clipping.md) | A radial code corrects clipping bias; one clip bound left a rare mode 6.3 standard errors low |
| [shared-draws](shared-draws.md) | The 64 candidates share draws, with control variates: 22,600 multiply-adds a trip, which misses the target of 10,000 |
| [likelihood-method](likelihood-method.md) | Residents occupy SIMD lanes, with no branch on a diary value. The speed target was missed by a factor of 3.5 |
| [model-families](model-families.md) | One branch-free interpreter evaluates nested, nonlinear and correlated models. Searching in products took a bounded willingness to pay from no coverage to 94% |
| [generic-evaluator](generic-evaluator.md) | Probes use a subsample of draws, with control variates: a nested mixed logit takes about 3 times the plain one, and a call is 40 times faster |
| [pooled-estimator](pooled-estimator.md) | The non-private reference uses float64 and analytic derivatives, independently of the kernel |
| [absence](absence.md) | Presence weights, calibrated to each query's absent nodes, cut the bias from selective absence from up to 15 standard errors to under 0.3. A prior for an outage's region cut the worst error among reliable nodes from 35 to 2.1 |
| [restricted-models](restricted-models.md) | Smaller models are derived from one fit at no charge, and marked inaccurate if rejected at p below 0.001 |
| [analysis-jobs](analysis-jobs.md) | One procedure for ratios of sums serves every table and forecast. Ranges from the dictionary took an extreme appraisal from no coverage to at least 90% |
| [client-commands](client-commands.md) | One fit and BIC choose among eight specifications, so a study fits in rho 0.157 instead of 2.01 |

## Privacy

| Entry | Decision and result |
|---|---|
| [privacy-primitives](privacy-primitives.md) | The tight conversion from epsilon gives 1.34 times the rho at epsilon 1. The leak tests catch five planted faults |
| [noise-pool](noise-pool.md) | A vectorized exact sampler, at 1.3 µs a word instead of 11, replaced OpenDP's and the pool of noise drawn ahead |
| [answer-padding](answer-padding.md) | A node sleeps until a deadline that it calibrates on a synthetic sample |
| [design-arrays](design-arrays.md) | Design arrays take equal work for any diary values, at 7 ms a job instead of 3 |
| [timing-review](timing-review.md) | The timing defences are measured against a bar of 3 points of advantage over chance |

## Data nodes

| Entry | Decision and result |
|---|---|
| [diary-import](diary-import.md) | One store file and an external sort import 10 million trips in 32 s and 441 MiB |
| [data-dictionary](data-dictionary.md) | A shared dictionary refuses the units and codes that gave converged, wrong estimates |
| [node-cpu](node-cpu.md) | Noise, not the kernel, dominated a mean node's CPU time. The first round of changes cut the rest from 601 to 479 ms a fit |
| [node-memory](node-memory.md) | Loading kernels without the compiler, and SciPy lazily, cut a node from 265 to 130 MiB. The target for `metro` was missed |
| [node-shards](node-shards.md) | A large node uses processes, since threads overran the padding: 0.43 s a query instead of 1.13 |
| [node-disks](node-disks.md) | Erasure overwrites in place on a full disk. A backup reads one snapshot: 300 MiB in 3 s under writes |

## Queries and links

| Entry | Decision and result |
|---|---|
| [query-coordination](query-coordination.md) | The leader assigns each node to one relay and each mask key to one operator: 10 keystreams a node instead of 30 |
| [relays-or-direct](relays-or-direct.md) | Relays: 90 ms an iteration with 2,000 nodes, against 215 ms with direct connections |
| [queries-in-flight](queries-in-flight.md) | A job overlaps up to 16 queries, and only the oldest can be sealed |
| [query-size](query-size.md) | Relays encode candidates losslessly from earlier ones: 3.0 KB a query instead of 10.9 |
| [slow-nodes](slow-nodes.md) | Estimation queries wait for live nodes. Cutting them off saves 2 s, and moves an estimate by up to 20 standard errors |
| [slow-links](slow-links.md) | Slow links send each frame on two connections: 0.66 s to the last answer instead of 1.30 |
| [outages](outages.md) | A job pauses beyond its outage limit. Without that, a fit converged 34 standard errors off |
| [links](links.md) | Certificates are ECDSA P-256, and internal links check a role and a name instead of a host name |

## Operators and the ledger

| Entry | Decision and result |
|---|---|
| [consensus-recovery](consensus-recovery.md) | Every start is treated as a restored backup. Plain Raft lost an entry or forked in 59 of 400 seeds |
| [failover](failover.md) | A new leader resumes the open query. In simulation, a leader's death adds 260 ms to a job |
| [operator-processes](operator-processes.md) | Planners, masks and HTTP run in child processes, since sharing the consensus loop caused elections |
| [bounded-state](bounded-state.md) | Ended jobs move to SQLite: an operator takes 264 MiB instead of 1.8 GiB |
| [verified-caches](verified-caches.md) | Archive reads verify their keys, so a flipped bit gives the right answer or an error |
| [job-rules](job-rules.md) | Jobs are funded whole, queued and limited per researcher. One ledger entry switches the rules |
| [ledger-export](ledger-export.md) | A hash chain, a signed head and a file checksum detect every single-byte change and truncation |
| [health](health.md) | An operator is ready when a linearizable read succeeds on it |

## Clients and residents

| Entry | Decision and result |
|---|---|
| [http-api](http-api.md) | Requests are idempotent, and a client hedges to the next operator after 0.4 s |
| [resident-requests](resident-requests.md) | A revocation sends the same signed bytes to several operators, and commits in under 1 s with the leader paused |
| [resident-page](resident-page.md) | Choices from a form on the ledger replace free text, which saved `2,5` as an allowance of 25 |
| [input-variations](input-variations.md) | Files similar to those of the known wrong answers showed three more silent misreads |
| [guide-walkthroughs](guide-walkthroughs.md) | A model followed each role's guide from a fresh installation, and the entry lists what failed |

## Testing and benchmarks

| Entry | Decision and result |
|---|---|
| [deterministic-simulation](deterministic-simulation.md) | One thread drives all protocol cores from a seed, tuned against planted bugs. 400,000 runs passed |
| [promise-check](promise-check.md) | A second implementation of the rules checks histories recorded under faults; the latest, at 4b050b9, have no violation |
| [local_cluster](local_cluster.md) | Simulated nodes fork from one parent: 16.7 MiB of private memory each, against 120 MiB resident |
| [baseline](baseline.md) | Commit `2fffaf3`, the first to run the whole job from a fresh clone, is the reference for timings |
| [single-machine-performance](single-machine-performance.md) | On one machine, `city` went from about 19 s at the baseline to 7 s |
| [thousand-machines](thousand-machines.md) | The first estimator fitted `metro` in 7 s on 1,000 machines |
| [first-release-performance](first-release-performance.md) | The measurements of release 0.1.0, with its missed targets |
| [second-release-performance](second-release-performance.md) | The measurements of release 0.2.0, with its missed targets |
| [annealing-at-scale](annealing-at-scale.md) | On 12 node hosts, the default fit of `metro` takes 69 to 89 s, and `newton` 20 to 25 s |
| [standard-setting](standard-setting.md) | On 486 one-core hosts, the default fit of `metro` takes 23 to 27 s against a target of 15. Its dependent moves take half |
