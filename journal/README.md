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
| [hessian-pairs](hessian-pairs.md) | The sum of two steps multiplies their odds ratios, so a Hessian's pairs need no exponential. A fit's work on a node fell from 950 to 270 ms. |
| [compiled-models](compiled-models.md) | Machine code for each model replaced the interpreter. A cubic that interpolates a Hessian's pairs is up to 4 times faster, but off, since it uses gradients |
| [likelihood-method](likelihood-method.md) | Residents occupy SIMD lanes, with no branch on a diary value. The speed target was missed by a factor of 3.5 |
| [model-families](model-families.md) | One branch-free interpreter evaluates nested, nonlinear and correlated models. Searching in products took a bounded willingness to pay from no coverage to 94% |
| [latent-classes](latent-classes.md) | A family interface, and classes as an affine map to ordinary models. A class that the diaries lack converged in 8 of 8 fits until a test of the squared difference. `pooled` on the general evaluator was 5 times slower |
| [class-separation](class-separation.md) | A latent class fit stops within a tenth of its budget if merging its two nearest classes loses too little. The spectrum of the scores' excess variance gives a good start, but no usable test |
| [generic-evaluator](generic-evaluator.md) | Probes use a subsample of draws, with control variates: a nested mixed logit takes about 3 times the plain one, and a call is 40 times faster |
| [pooled-estimator](pooled-estimator.md) | The non-private reference uses float64 and analytic derivatives, independently of the kernel |
| [absence](absence.md) | Presence weights, calibrated to each query's absent nodes, cut the bias from selective absence from up to 15 standard errors to under 0.3. A prior for an outage's region cut the worst error among reliable nodes from 35 to 2.1 |
| [accuracy-after-the-fixes](accuracy-after-the-fixes.md) | On new seeds every coefficient covers. The correctness fixes cost a fifth in width, and no convergence |
| [specification-search](specification-search.md) | Variants are restrictions of one union model, and a batch releases only its differences from that fit's scores, mixed and without their null space: 99 variants of `metro` for a quarter of one score |
| [restricted-models](restricted-models.md) | Smaller models are derived from one fit at no charge, and marked inaccurate if rejected at p below 0.001 |
| [analysis-jobs](analysis-jobs.md) | One procedure for ratios of sums serves every table and forecast. Ranges from the dictionary took an extreme appraisal from no coverage to at least 90% |
| [client-commands](client-commands.md) | One fit and BIC choose among eight specifications, so a study fits in rho 0.157 instead of 2.01 |
| [capacity](capacity.md) | Where a fit's rho goes; why 300 fits from one allowance are out of reach, and what a separate bound for the variances gains |
| [precision-targets](precision-targets.md) | A fit raises a small budget as its releases show the need; what limits the fits from one allowance |
| [reuse](reuse.md) | An extension continues from a stored record of releases |
| [late-changes](late-changes.md) | A reserve pays for new measurements when residents leave or diaries change near a fit's end |
| [clipped-mean](clipped-mean.md) | One estimator of a clipped mean replaced the Kalman filter and five widening factors |
| [underfunded-fits](underfunded-fits.md) | When a fit stops early, one-sided intervals, and the range that `plan` forecasts |
| [joint-hessian-release](joint-hessian-release.md) | A move, its score and its whole Hessian are one query, whose candidates nodes derive |
| [newton-search](newton-search.md) | A Hessian with every move halves the rounds of a search, for a third of its budget |
| [nest-coordinates](nest-coordinates.md) | Clipping hid the curvature along a nest's ridge. With curved axes, London's nest converges in 92 of 100 fits |
| [null-variances](null-variances.md) | The tail of one small variance set the noise of the whole Hessian. Its axis now stays short |
| [fewer-queries](fewer-queries.md) | Far from the optimum, the deviations' cross terms made Newton's method creep. Without them, a search takes 4 rounds |
| [rare-choices](rare-choices.md) | Noise took a rare choice's coefficient to where clipping hid its residents. Moves now revert toward zero, and its axis stays short |
| [nonlinear-charts](nonlinear-charts.md) | Charts on synthetic reference trips replaced a transform for each formula. Terms with two inner parameters converge; a negative power of a distance lost |
| [equivalent-solutions](equivalent-solutions.md) | `fit` and `pooled` report the same one of a curve and its mirror image, found numerically and ordered by the model file alone |
| [quantiles](quantiles.md) | One estimator serves all stages of a quantile. An interval is interpolated only where no tie can hide, so it stays wider than its error |
| [given-models-and-evaluation](given-models-and-evaluation.md) | A new mode is a copy that reads private columns; a paired difference needs one more product for each cell; a quantile narrows its range in three stages |
| [weak-nonlinear-terms](weak-nonlinear-terms.md) | That power needed reference trips with tails, short axes and a finer search, not correlated columns. A term too weak to chart keeps one shape |
| [undetermined-nests](undetermined-nests.md) | An undetermined nest parameter gets its range, and the other intervals allow for it |
| [analysis-estimands](analysis-estimands.md) | Each table has one cap, chosen before its last query, and its intervals cover the winsorized values |
| [calibration-nearest-model](calibration-nearest-model.md) | A damped Newton step returns the nearest model and its gap, in place of proving that a target is reachable |
| [restricted-criteria](restricted-criteria.md) | A restricted model's AIC and BIC come from the fit's Hessian, with intervals. The Wald statistic had the wrong sign a quarter of the time |
| [two-intervals-in-an-outage](two-intervals-in-an-outage.md) | An interval is for the residents who answered, and a second one for everyone states its assumption |

## Privacy

| Entry | Decision and result |
|---|---|
| [privacy-primitives](privacy-primitives.md) | The tight conversion from epsilon gives 1.34 times the rho at epsilon 1. The leak tests catch five planted faults |
| [noise-pool](noise-pool.md) | A vectorized exact sampler, at 1.3 µs a word instead of 11, replaced OpenDP's and the pool of noise drawn ahead |
| [answer-padding](answer-padding.md) | A node sleeps until a deadline that it calibrates on a synthetic sample |
| [design-arrays](design-arrays.md) | Design arrays take equal work for any diary values, at 7 ms a job instead of 3 |
| [timing-review](timing-review.md) | The timing defences are measured against a bar of 3 points of advantage over chance |
| [minimum-count-by-segment](minimum-count-by-segment.md) | The minimum of 500 applies to segments, and every job counts its usable residents |

## Data nodes

| Entry | Decision and result |
|---|---|
| [diary-import](diary-import.md) | One store file and an external sort import 10 million trips in 32 s and 441 MiB |
| [data-dictionary](data-dictionary.md) | A shared dictionary refuses the units and codes that gave converged, wrong estimates |
| [node-cpu](node-cpu.md) | Noise, not the kernel, dominated a mean node's CPU time. The first round of changes cut the rest from 601 to 479 ms a fit |
| [node-memory](node-memory.md) | Loading kernels without the compiler, and SciPy lazily, cut a node from 265 to 130 MiB. The target for `metro` was missed |
| [padding-cost](padding-cost.md) | A sample and a capacity that follow the node cut a small node's CPU time to a third. Dummy diaries cost less, but leak |
| [node-work](node-work.md) | Five smaller cuts in a node's work for a fit, and six that were not worth it |
| [node-shards](node-shards.md) | A large node uses processes, since threads overran the padding: 0.43 s a query instead of 1.13 |
| [node-disks](node-disks.md) | Erasure overwrites in place on a full disk. A backup reads one snapshot: 300 MiB in 3 s under writes |
| [import-batches](import-batches.md) | The host names a batch; without a name, only identifiers and calendar days decide |
| [declared-moves](declared-moves.md) | An administrator declares a move, and the saved trip counts prove it. A revoked node's residents are an outage until they are retired |
| [diary-versions](diary-versions.md) | A job reads the stores of its first paid query, which nodes keep by a hard link |
| [limits-of-a-draft](limits-of-a-draft.md) | Why a drafted dictionary cannot notice a shared unit or hide an extreme value |
| [name-keys](name-keys.md) | Columns, modes and labels are compared through one key, and expressions are equal in any spelling |

## Queries and links

| Entry | Decision and result |
|---|---|
| [query-coordination](query-coordination.md) | The leader assigns each node to one relay and each mask key to one operator: 10 keystreams a node instead of 30 |
| [relays-or-direct](relays-or-direct.md) | Relays: 90 ms an iteration with 2,000 nodes, against 215 ms with direct connections |
| [queries-in-flight](queries-in-flight.md) | A job overlaps up to 16 queries, and only the oldest can be sealed |
| [query-size](query-size.md) | Relays encode candidates losslessly from earlier ones: 3.0 KB a query instead of 10.9 |
| [slow-nodes](slow-nodes.md) | Estimation queries wait for live nodes. Cutting them off saves 2 s, and moves an estimate by up to 20 standard errors |
| [gray-failures](gray-failures.md) | A relay derives a node's deadline from its peers, and an impaired leader hands over. A hung node costs about 10 s once instead of 300 s a job. Founding needs no vouch |
| [wrong-hosts](wrong-hosts.md) | A fit's replicates and each node's own sum of scores show a host with an inverted column, at no cost in a large consortium |
| [round-latency](round-latency.md) | Without a grace period, the servers add five round trips to a search round: 75 ms instead of 179. A repeated query reuses the nodes' sums |
| [long-queries](long-queries.md) | A node that pauses returns to its query, and long frames are neither repeated nor taken for silence. Without that, a search of 200 variants stalled under churn |
| [shared-consortium](shared-consortium.md) | The largest node, and not the number of machines, sets the time of the full-size run. Its rehearsals found a budget loss and a stall |
| [slow-links](slow-links.md) | Slow links send each frame on two connections: 0.66 s to the last answer instead of 1.30 |
| [outages](outages.md) | A job pauses beyond its outage limit. Without that, a fit converged 34 standard errors off |
| [links](links.md) | Certificates are ECDSA P-256, and internal links check a role and a name instead of a host name |
| [sum-checksums](sum-checksums.md) | Two linear checksums follow every sum. Of 1,000 flipped bits, none gave a wrong result or cost budget |
| [quarantine](quarantine.md) | Who is blamed for a corrupt sum, when a machine is left out, and how it returns |
| [known-answer-diary](known-answer-diary.md) | Fixed models with exact values catch a wrong build or processor |
| [norm-proofs](norm-proofs.md) | Why nodes do not prove their norm bound |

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
| [forced-recovery](forced-recovery.md) | Nodes return revocations, erasures and charges after a vouch, and no query is released for a second cohort |
| [void-queries](void-queries.md) | A job whose budget went to a void query pauses, and measures again once its researcher agrees. Fits needed no change |
| [instalments](instalments.md) | A job with a cap reserves its expected cost and doubles that when needed. A base job fixes a later job's population |
| [link-replacement](link-replacement.md) | A new link changes only the signing key, and the old link, the record and the audit all show it |
| [yearly-increase](yearly-increase.md) | An entry of the leader adds a signed amount on a signed date, so a revocation needs no clock |
| [institution-quotas](institution-quotas.md) | A quota counts the sum of an institution's jobs, so no move or revocation affects it |
| [legacy-formats](legacy-formats.md) | One module for each earlier format overrides the next one's rules, in place of 27 flags. The state is identical after 64,560 recorded entries |
| [ledger-scale](ledger-scale.md) | At 4 million residents, a step takes 25 ms instead of 81, and the state 1 GiB instead of 3 |

## Clients and residents

| Entry | Decision and result |
|---|---|
| [http-api](http-api.md) | Requests are idempotent, and a client hedges to the next operator after 0.4 s |
| [resident-requests](resident-requests.md) | A revocation sends the same signed bytes to several operators, and commits in under 1 s with the leader paused |
| [resident-page](resident-page.md) | Choices from a form on the ledger replace free text, which saved `2,5` as an allowance of 25 |
| [input-variations](input-variations.md) | Files similar to those of the known wrong answers showed three more silent misreads |
| [guide-walkthroughs](guide-walkthroughs.md) | A model followed each role's guide from a fresh installation, and the entry lists what failed |
| [resident-page-reads](resident-page-reads.md) | The resident's page states a consent only from a current read |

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
| [nodes-per-process](nodes-per-process.md) | Simulated nodes that share a process need a seventh of the memory |
| [package-layout](package-layout.md) | The layout of the source, and a task stored as kind, version and bytes |
| [source-size](source-size.md) | The source has almost no dead or repeated code, so it misses its aim of 72,554 lines. What the excess buys |
| [where-the-time-goes](where-the-time-goes.md) | With 2,000 production nodes the main job takes 47 to 50 s, 8 times its limit, mostly for padding |
| [standard-setting-comparison](standard-setting-comparison.md) | On the same 500 machines, the main job fell from 44 to 18 s. The slowest tenth of the nodes now takes half of that |

## Bugs

Each entry says who found the bug, how it showed, its cause, its fix and its test. The manual lists those that are [still open](../docs/known-issues.md).

### `model/` and `likelihood/`

- [Unlisted pairs of coefficients were correlated, depending on their order](bug-correlation-depends-on-parameter-order.md)
- [A fixed threshold made an identified model look unidentified](bug-fixed-parameter-falsely-unidentified.md)
- [A portable kernel cache gave wrong likelihoods on another processor](bug-generic-cache-lane-mismatch.md)
- [No data node started with the stated minimum Numba](bug-minimum-numba-cannot-compile.md)
- [The upgrade changed the ratios and exports of a finished fit](bug-old-correlated-fit-reinterpreted.md)
- [Error components with one standard deviation were refused as unidentified](bug-shared-error-component-refused.md)
- [A column read as 0 where an unrelated alternative was unavailable](bug-shared-feature-zeroed.md)
- [A fit converged where most residents' utilities were undefined](bug-undefined-utility-drops-residents.md)

### `dictionary/`

- [An earlier fit was applied to a column in another unit](bug-changed-unit.md)
- [A comparison with another mode's no-service code dropped the trip](bug-code-comparison-drops-trips.md)
- [A date in a filter silently matched no trip](bug-date-literal-matches-nothing.md)
- [A drafted dictionary missed a file in miles](bug-draft-misses-miles.md)
- [A local cluster's draft publishes labels and ranges of its diaries (partly open)](bug-draft-publishes-diary-values.md)
- [Dates from 1966 to 1973 were refused](bug-early-date-refused.md)
- [A weight above the dictionary's maximum became 0](bug-lowered-weight-maximum-drops-residents.md)
- [Analyses of an earlier fit dropped the trips with a newly declared code](bug-new-unavailable-code-drops-trips.md)
- [A no-service code made a small cohort's fit take the count of 500](bug-no-service-code-fails-small-cohort.md)
- [`cars != 0` dropped every trip whose label was `3+`](bug-numeric-label-drops-trips.md)
- [A fare scenario created transit service](bug-scenario-creates-service.md)
- [A weight above the maximum was 0 if the job also read its column](bug-second-table-uncaps-weight.md)
- [A misspelt label gave a wrong surplus](bug-surplus-unknown-label.md)
- [A no-service code passed `time_transit > 60`](bug-unavailable-code-compares-as-infinity.md)
- [An optional column with a no-service code removed trips from models that did not read it](bug-unread-optional-column-drops-trips.md)
- [A column that was also the weight lost its maximum](bug-weight-column-loses-maximum.md)

### `estimation/`

- [Bounds that spoiled a fit](bug-bounds-in-fits.md)
- [The information test rejects true maxima of Box-Cox terms](bug-box-cox-maximum-rejected.md)
- [Fits that spend their budget without an estimate](bug-budget-spent-on-marginal-fits.md)
- [The clipped mean's cap made large fits repeat their Hessians](bug-cap-repeats-hessians.md)
- [`pooled --epsilon` ended in a traceback beside an undefined utility](bug-capped-fit-crosses-domain.md)
- [A missing region far from everyone else biased a result](bug-distant-region.md)
- [Constants without an optimum cost the other estimates](bug-diverging-constants-cost-estimates.md)
- [`b * p * cost ** p` did not converge](bug-exponent-as-factor-never-converges.md)
- [A finished fit whose result no command could read](bug-finished-fit-unreadable.md)
- [A private fit gave a standard error to a nest parameter that no data identify](bug-fit-unidentified-nest-has-error.md)
- [Intervals that missed because a fit stopped short](bug-fits-stop-short.md)
- [A fixed `sigma` misplaced a lognormal coefficient](bug-fixed-sigma-start.md)
- [A generous `max_weight` shrank the log-likelihood](bug-generous-max-weight.md)
- [A scale for one group spent the budget without an estimate](bug-group-scale-fails.md)
- [An interaction near zero made a power fail](bug-interaction-of-a-power-fails.md)
- [A late departure missed a regional coefficient](bug-late-departure-regional-coefficient.md)
- [A bound against the true sign gave a local maximum](bug-local-maximum-at-bound.md)
- [Linear mixed logits took no information test](bug-mixed-logit-information-test.md)
- [Noise made some fits to a precision several times dearer](bug-noise-multiplies-cost.md)
- [Noise let wrong fits pass the information test](bug-noise-passes-information-test.md)
- [An outage was measured against all residents](bug-outage-of-concentrated-information.md)
- [A large attribute of a few residents spoiled every parameter](bug-hidden-large-attribute.md)
- [A fit kept a Hessian from before a departure](bug-outdated-hessian.md)
- [`plan` overstated the steps of a large fit](bug-plan-overstates-steps.md)
- [`pooled` took a dip for a bell curve](bug-pooled-bell-curve-local-maximum.md)
- [`pooled` doubled the standard error of an exponent](bug-pooled-exponent-error.md)
- [`pooled` gave a mixed logit narrow errors on a flat ridge, or did not converge there](bug-pooled-mixed-ridge.md)
- [`pooled` crashed or stayed at its start on valid nonlinear models](bug-pooled-nonlinear-crash.md)
- [`pooled` failed on a normal coefficient of an attribute of 99,999](bug-pooled-normal-coefficient-on-code.md)
- [`pooled` reported an unidentified nest parameter as converged at 1](bug-pooled-unidentified-nest-converges.md)
- [A small power of a cost that is often 0 failed in half of its fits](bug-power-of-cost-often-fails.md)
- [Powers that the fit did not recognize](bug-power-spellings.md)
- [The allowance for an absent node depended on how dummies were coded](bug-reference-group.md)
- [Rho-squared was many times its noise too high](bug-rho-squared-biased.md)
- [`exp(mu) * (V)` and `(V) / scale` spent their budget](bug-scale-factor-never-converges.md)
- [Intervals missed where a few parameters held the scores' tail](bug-tail-in-few-parameters.md)
- [Perfect prediction and a duplicated column passed for converged](bug-unidentified-parameters-converge.md)
- [Nonlinear terms without a transform spent their budget](bug-unmatched-terms-never-converge.md)
- [A start that was ten times too large gave a wrong, converged logit](bug-warm-start-saturates.md)
- [A weak nest or nonlinear term cost every other estimate](bug-weak-term-costs-other-estimates.md)
- [A weighted fit's log-likelihood had the wrong scale](bug-weighted-likelihood-scale.md)
- [A weighted nested logit was refuted as a ridge](bug-weighted-nest-refuted.md)
- [Nonlinear fits that converged on the wrong branch](bug-wrong-branch.md)

### `tasks/`

- [Analyses of a fit with an optional column skipped the count of 500](bug-analyses-skip-minimum-count.md)
- [An appraisal's interval missed if a column had no range](bug-appraisal-without-range.md)
- [A binary model skipped the count of 500](bug-binary-model-minimum-count.md)
- [A weighted `calibrate` accepted a target that a few large weights make unreachable](bug-calibrate-weighted-reachability.md)
- [A weighted `calibrate` withheld reachable targets after the charge](bug-calibrate-withheld-reachable-target.md)
- [A calibrated model was taken for a maximum](bug-calibrated-model-as-maximum.md)
- [A calibration missed its targets after a late departure](bug-calibration-after-departure.md)
- [A calibration dropped the widening of skewed parameters](bug-calibration-drops-skew.md)
- [A calibration returned a model for targets that two modes could not reach together](bug-calibration-joint-targets.md)
- [A calibration passed unreachable joint targets, and withheld reachable ones](bug-calibration-overlapping-availabilities.md)
- [`compare` counted long diaries twice](bug-compare-counts-long-diaries-twice.md)
- [`compare` tested the wrong restriction for a dummy of a no-service code](bug-compare-ignores-service-code.md)
- [`compare` missed a restriction on a multiplier, and trusted a Wald test at a bound](bug-compare-multipliers-and-bounds.md)
- [`compare` gave no Wald test for a second multiplier](bug-compare-second-multiplier.md)
- [`compare` lost its Wald test to a bound of an untested parameter](bug-compare-untested-bound.md)
- [A comparison tested the wrong restriction, or missed the right one](bug-compare-wrong-restriction.md)
- [A large `tabulate` job missed after a departure](bug-departure-between-table-groups.md)
- [Beside a rare class, the common class's interval missed](bug-dominant-class-interval.md)
- [A mean missed extreme values in long diaries](bug-extreme-values-in-long-diaries.md)
- [Noise gave a false warning about long diaries](bug-false-long-diary-warning.md)
- [One valid forecast made the ledger fail its audit for ever](bug-forecast-breaks-audit.md)
- [A group of outliers moved the optimum without a warning](bug-group-of-outliers-undetected.md)
- [Calibration, screening and comparison ignored a few huge weights](bug-huge-weights-in-model-analyses.md)
- [Missing or undefined values selected a few residents without the count of 500](bug-invalid-values-select-residents.md)
- [A large `tabulate` job missed after an import](bug-large-table-misses-after-import.md)
- [A surplus over a wide lognormal cost coefficient was half its value, with too narrow an interval](bug-lognormal-surplus.md)
- [Two means of one column were refused as given twice](bug-means-over-two-ranges.md)
- [A nested logit's calibration had far too wide errors](bug-nested-calibration-too-wide.md)
- [Noise exempted an unreachable joint target from the test](bug-noise-exempts-joint-target.md)
- [A forecast left out a fifth of the trips with no warning](bug-omitted-trips-without-warning.md)
- [Forecasts omitted the error of sampling long diaries](bug-sampled-long-diaries.md)
- [`screen` treated a parameter at its bound as free](bug-screen-active-bound.md)
- [`screen` found false effects after the diaries had changed](bug-screen-changed-diaries.md)
- [Screening reported coefficients many times too large](bug-screen-clip-bounds.md)
- [One screened term's missing values changed the other terms](bug-screen-shared-trips.md)
- [`screen` found false effects for a small, unusual subgroup at a small epsilon](bug-screen-small-subgroup-false-positive.md)
- [`screen` found significant effects for an irrelevant term that only some trips have](bug-screen-subset-false-positive.md)
- [`screen`'s intervals were three times too wide for a large model at a small epsilon](bug-screen-wide-intervals.md)
- [A small cohort's count of trips was far too low, with a narrow interval](bug-small-cohort-trip-total.md)
- [`--start-from` a failed calibration crashed the handler](bug-start-from-failed-calibration.md)
- [A tiny range looked like an outage, and 150 labels were refused](bug-table-limits.md)
- [A segment's count of trips could be 5 standard errors too low](bug-total-of-uncertain-factors.md)
- [A calibration returned a model for an unreachable target](bug-unreachable-calibration-target.md)
- [A high weight cap made values noisy although no weight was near it](bug-unused-weight-cap.md)
- [A validation's p-value contradicted its interval](bug-validation-p-value-contradicts-interval.md)
- [Vuong's test preferred the worse model](bug-vuong-sign-reversed.md)

### `consensus/`

- [One absent operator blocks recovery after a majority was down](bug-absent-operator-blocks-recovery.md)
- [A returning operator overwrote its last committed entry](bug-fork-error-misses-last-commit.md)
- [A refused vouch took effect later](bug-refused-vouch-takes-effect.md)
- [Operators that were all restored recovered without a vouch](bug-restore-without-vouch.md)
- [A restored minority formed a second ledger](bug-restored-minority-forks.md)
- [A returning operator put the vouched survivors back into recovery](bug-returning-operator-undoes-vouch.md)
- [A second vouch for an older backup did not outrank the first](bug-second-vouch-not-counted.md)

### `transport/`

- [A burst on a busy machine had its connections closed](bug-burst-closes-connections.md)
- [On Python 3.11.2, a client gave up after a dropped handshake](bug-dropped-handshake-on-early-python.md)
- [Floods of handshakes made revocations fail](bug-handshake-floods.md)
- [A cancelled dial ended a starting operator](bug-retired-address-crashes-operator.md)

### `ledger/`

- [A twin answers from a version that the ledger has given up](bug-twin-answers-from-lost-version.md)
- [Allowances restarted when a revoked node returned under a new name](bug-allowance-restarts-under-new-name.md)
- [The audit accepted an export with added fields](bug-audit-accepts-added-fields.md)
- [`audit queries --node` omitted a moved resident's earlier queries](bug-audit-hides-moved-resident.md)
- [The audit's list of queries understated a job's cost](bug-audit-omits-minimum-charge.md)
- [One of two simultaneous submissions of a job ID was refused](bug-concurrent-job-identifier-rejected.md)
- [A restored job failed ten minutes after `job continue`](bug-continued-job-expires.md)
- [A displaced job that was submitted not to queue failed](bug-displaced-job-fails.md)
- [A late import hid that a third of the residents were left out](bug-late-import-hides-omitted-residents.md)
- [A late node held jobs again, and voided a query that it could not have seen](bug-late-node-repeats-hold.md)
- [A move hid changed diaries from a paused fit](bug-move-hides-changed-diaries.md)
- [The earlier release adopted new caches, and then restarted](bug-old-operator-adopts-new-caches.md)
- [A waiting job did not notice expiries or enrolments](bug-paused-job-stale-counts.md)
- [A repeated submission was refused after the dictionary changed](bug-repeated-submission-refused.md)
- [Replay had not been compared across processor architectures](bug-replay-across-architectures.md)
- [Erased residents, and those of an empty node, stayed eligible](bug-residents-without-diaries.md)
- [Revoking a researcher started queued jobs at an earlier time](bug-revocation-uses-stale-time.md)
- [Operators on different Python versions derived different consent](bug-unicode-version-forks-state.md)

### `operator/` and `relay/`

- [A job that failed lost the step that it had just paid for](bug-charge-without-step.md)
- [`job continue` straight after `job limits` excluded no node](bug-continue-after-limits.md)
- [A damaged backup was restored and called verified](bug-damaged-backup-restored.md)
- [A damaged epoch key voided charged queries](bug-damaged-epoch-key-voids-queries.md)
- [Operators whose states diverged did not notice](bug-divergence-unnoticed.md)
- [One flipped bit gave an operator an earlier membership](bug-flipped-bit-shrinks-quorum.md)
- [Half of an even number of operators could remove a mask](bug-half-of-the-operators-unmask.md)
- [A killed backup or restore left a hidden copy of the ledger](bug-killed-backup-leaves-copy.md)
- [Stopping or removing the leader was allowed while its followers were disconnected](bug-leader-removal-stops-ledger.md)
- [An old job claimed that its intervals were widened](bug-old-job-outage-warning.md)
- [One fast clock set the ledger's time](bug-one-fast-clock.md)
- [One node with an old disk let a query be released for a second cohort](bug-one-old-node-releases-second-cohort.md)
- [A change of operators, or a vouch, discarded a sealed query](bug-operator-change-fails-job.md)
- [A regional outage hid in ordinary churn](bug-outage-amid-churn.md)
- [One accepted table stopped the ledger](bug-oversized-step.md)
- [A frozen leader voided its sealed query](bug-paused-leader-voids-query.md)
- [A relay that was cut off with a minority paused jobs](bug-relay-with-minority.md)
- [An operator that was down at its removal kept its epoch key](bug-removed-operator-keeps-epoch-key.md)
- [Operators that were restored at other addresses never reached one another](bug-restore-at-new-addresses.md)
- [A second restore keeps the abandoned history's epoch keys](bug-restore-reuses-epoch-key.md)
- [Restored jobs resumed by themselves](bug-restored-jobs-resume.md)
- [A command run as root locked the service out](bug-root-command-locks-out-service.md)
- [After a vouch, a removal timed out with a false cause](bug-sealed-query-blocks-operator-removal.md)
- [Five stalls without a known cause](bug-undiagnosed-stalls.md)
- [During an upgrade, `job continue` needs an old operator](bug-upgrade-blocks-job-continue.md)
- [An upgrade wasted jobs](bug-upgrade-wastes-jobs.md)
- [A worker's timeout only ever doubled](bug-worker-timeout-never-recovers.md)

### `operator/http/`

- [Cancellations still used residents' limit on grants](bug-cancellations-share-grant-limit.md)
- [Submitting and cancelling jobs grew the log without bound](bug-cancelled-jobs-fill-log.md)
- [An erased resident's page said that studies may count them](bug-erased-resident-shown-as-active.md)
- [The error that stopped a server was not a log record](bug-fatal-error-not-json.md)
- [Job identifiers revealed other researchers' jobs, and could not start with an underscore](bug-job-identifiers.md)
- [A large cookie blocked the resident's page and was logged](bug-large-cookie-logs-address.md)
- [A step's late count shows which nodes were slow](bug-late-count-shows-slow-nodes.md)
- [Made-up keys ended revocations before enrolment](bug-made-up-keys-block-revocations.md)
- [One malformed request ended an HTTP process](bug-malformed-target-kills-http-process.md)
- [An open page never read the record again after the device's clock was corrected](bug-page-keeps-stale-clock-offset.md)
- [A 4 KB model took 1.8 GB to check](bug-plan-exhausts-operator.md)
- [The public host name accepted TLS 1.2](bug-public-name-accepts-tls12.md)
- [`consent verify` accepted receipts of expired and revoked operators](bug-receipt-ignores-certificate.md)
- [The check for redundant parameters held every operator for minutes](bug-redundancy-check-blocks-jobs.md)
- [Rejected submissions filled the log](bug-rejected-jobs-fill-log.md)
- [A replayed request blocked its signer's revocation](bug-replay-blocks-revocation.md)
- [One resident's link could fill every operator's disk](bug-resident-grants-fill-log.md)
- [Three ordinary actions failed on the resident's page](bug-resident-page-small-failures.md)
- [The resident's page showed an old consent as current](bug-resident-page-stale-consent.md)
- [The resident's page omitted studies, and gave costs in epsilon](bug-resident-page-studies.md)
- [The resident's page denied or hid an unconfirmed change](bug-resident-page-unconfirmed-change.md)
- [A revocation got a receipt from a ledger that was rolled back](bug-revoke-accepts-rolled-back-ledger.md)
- [One caller used up the rate limits of the others](bug-revoked-credential-blocks-others.md)
- [A revoked name was served until its revocation was applied again](bug-revoked-name-served-before-replay.md)
- [The status took a lost leader for lost relays](bug-status-without-leader.md)
- [Long table descriptions made revocations fail](bug-table-parsing-blocks-revocations.md)
- [An unconfirmed fit was said to be safe to repeat](bug-unconfirmed-fit-unsafe-to-repeat.md)
- [Requests that no rate limit covered made revocations fail](bug-unlimited-errors-block-revocations.md)
- [Unread responses and unfinished headers took memory without a bound](bug-unread-responses-exhaust-memory.md)
- [Withdrawals of made-up requests grew the log by 7 GB a day](bug-withdrawals-fill-log.md)

### `node/`

- [One accepted fit held every node, also after its cancellation](bug-cancelled-fit-blocks-nodes.md)
- [A crowded core showed a node's number of trips](bug-crowded-core-shows-trip-total.md)
- [A damaged store did not stop its node](bug-damaged-store-keeps-running.md)
- [Whether a node declines a job depended on one diary](bug-decline-reveals-diary-length.md)
- [One diary could change a node's capacity](bug-diary-changes-capacity.md)
- [Any rewrite returned an outdated store to queries](bug-erase-readmits-outdated-store.md)
- [Erased diaries returned after a lost disk](bug-erased-diary-returns.md)
- [On a full copy-on-write disk, queries kept using a diary that could not be erased](bug-full-copy-on-write-disk.md)
- [An erasure on a full disk left the diary's texts](bug-full-disk-erasure-keeps-text.md)
- [A node's work on diaries shared its process with its links](bug-heartbeats-show-real-work.md)
- [Idle nodes declined ordinary analyses for lack of memory](bug-idle-node-declines-analyses.md)
- [A node that stopped during its start could not be restarted at once](bug-killed-shard-holds-lock.md)
- [A large node never returned after a restart](bug-large-node-cannot-restart.md)
- [Queries dropped the trips before a diary's last 8,192](bug-long-diaries-truncated.md)
- [An interruption or an erasure left residents without trips behind in a move](bug-move-depends-on-remaining-trips.md)
- [A stream of new jobs starved another researcher's fit](bug-new-jobs-starve-running-job.md)
- [Nodes' memory grew over back-to-back fits (bounded)](bug-node-memory-grows.md)
- [An earlier release's record of the trip capacity stopped imports](bug-old-capacity-file-blocks-import.md)
- [Queries used a diary after its erasure was confirmed](bug-queries-include-erased-diary.md)
- [A recovered node took both parts of a later split](bug-recovered-node-takes-second-split.md)
- [A node with a fixed capacity could not start on a full disk](bug-restart-on-full-disk-fails.md)
- [Offline residents without a history biased a result](bug-short-presence-history.md)
- [After a split, one node took the other's residents without their diaries](bug-split-takes-residents-without-diaries.md)
- [A takeover put diaries under the consent of other people with the same identifiers](bug-takeover-mixes-namesakes.md)
- [An interrupted erasure could make the store unreadable](bug-torn-label-in-erasure.md)

### `importer/`

- [Stray quotation marks in adjacent rows lost a trip](bug-adjacent-quotes-in-padded-row-lose-trip.md)
- [The advised `--append` stored earlier weeks twice](bug-advised-append-doubles-stored-weeks.md)
- [Rounded times since 1970 were imported silently](bug-rounded-epoch-times.md)
- [New attributes did not reach stored trips](bug-attribute-update-not-applied.md)
- [Trips without coordinates escaped the limit on incomplete trips](bug-blank-coordinates-have-no-limit.md)
- [One blank departure changed other residents' periods](bug-blank-departure-changes-other-trips.md)
- [TRUE and 1 did not match the label yes](bug-boolean-spellings-miss-category.md)
- [Composite identifiers collided on a hyphen](bug-composite-ids-collide.md)
- [A file of corrected rows without identifiers added them as new trips](bug-corrected-rows-added-as-trips.md)
- [A week that equalled another was taken for a repeat](bug-equal-week-taken-for-repeat.md)
- [An expiry under another name was ignored](bug-expiry-column-ignored.md)
- [Files were applied in another order than the given one](bug-explicit-file-order-reversed.md)
- [A fast clock blocked a later recovery](bug-fast-clock-blocks-recovery.md)
- [A few renumbered trips without dates overwrote others](bug-few-renumbered-trips-overwrite.md)
- [A phone file's stored departures were invisible, and broke other imports](bug-hidden-departure-column.md)
- [Weekly files with household numbers in their identifiers overwrote each other](bug-household-trip-ids-overwrite.md)
- [A longer export needed 3.6 times the store's size](bug-import-needs-more-space.md)
- [Imports guessed whether a row without an identifier was a stored trip](bug-imports-guess-trip-identity.md)
- [A return trip on the day of the last export stopped an import](bug-incremental-export-refused.md)
- [Skims, outliers and OpenPATH: what remained of the reported limits](bug-input-limits-reviewed.md)
- [keep did not apply to the residents' attributes](bug-keep-ignores-resident-attributes.md)
- [A killed import left a hidden copy of private links](bug-killed-import-leaves-private-keys.md)
- [A label in another letter case stored a trip twice](bug-label-case-duplicates-trips.md)
- [A date that was written as midnight with an offset passed for a departure time](bug-local-midnight-taken-for-departure.md)
- [A long file's trip column was lost unless the chosen row held it](bug-long-trip-column-lost.md)
- [A long trip in two files lost a mode or vanished](bug-long-trip-split-across-files.md)
- [The lowest permitted dependencies did not run](bug-minimum-shapely-cannot-import.md)
- [A missing-value code skipped the trip of that number](bug-missing-code-skips-trip-number.md)
- [A mapping's missing-value codes blanked stored values](bug-missing-codes-blank-stored-values.md)
- [Numeric missing-value codes were stored as labels](bug-missing-codes-ignored-in-text.md)
- [The dictionary's label n/a was read as missing](bug-missing-text-label-unreachable.md)
- [Missing-value codes were stored as identifiers](bug-missing-values-skip-identifiers.md)
- [Moves between nodes lost diaries, used backups, enrolled erased residents and stopped running nodes](bug-moves-lack-lineage.md)
- [Two spellings of a negative offset stored a trip twice](bug-negative-offset-duplicates-trips.md)
- [A node under a new name answered from an outdated store, or without its residents](bug-new-name-accepts-outdated-store.md)
- [New skims or a new mapping stored trips without identifiers twice](bug-new-skims-duplicate-trips.md)
- [A note with line breaks and commas was refused](bug-note-with-commas-refused.md)
- [A longer export of a one-day survey was refused](bug-one-day-diaries-refused.md)
- [One cell decided how a column was stored for everyone](bug-one-value-decides-column-kind.md)
- [A flipped Parquet bit was read as a value, and four kinds of survey file were refused](bug-ordinary-survey-files.md)
- [Some ordinary files were refused](bug-ordinary-files-refused.md)
- [A padded cell hid a stray quotation mark](bug-padded-cell-hides-stray-quote.md)
- [Weekly files numbered 001 or T1 overwrote each other](bug-padded-trip-numbers-overwrite.md)
- [A Parquet timestamp beyond 9999 gave a traceback](bug-parquet-far-timestamp-crashes.md)
- [One long Parquet label exhausted the memory](bug-parquet-label-exhausts-memory.md)
- [Both advised commands were wrong for overlapping phone exports](bug-phone-departures-date-no-trips.md)
- [A fit pooled rounds over different populations](bug-population-changes.md)
- [A real value was stored as the dictionary's code](bug-real-values-read-as-codes.md)
- [A recovery undid corrections and removals](bug-recovery-keeps-stale-trips.md)
- [The saved keys were refused after a weekly import on an empty disk](bug-recovery-refused-after-weekly-import.md)
- [A recovery in alphabetical order returned removed trips](bug-recovery-returns-removed-trips.md)
- [A recovery trusted the modification times of copies](bug-recovery-trusts-copy-times.md)
- [A corrected mode without an identifier was stored as a second trip](bug-relabelled-trips-without-identifiers.md)
- [A later not_a_trip row had no effect within one file](bug-relabelling-in-one-file-ignored.md)
- [A renumbered week of mostly equal trips was taken for a longer export](bug-renumbered-week-taken-for-export.md)
- [One far expiry made node residents crash](bug-residents-export-crashes.md)
- [A return trip by another mode replaced the outbound trip](bug-return-trip-replaces-outbound.md)
- [Files that numbered their trips anew overwrote each other](bug-reused-trip-ids-overwrite.md)
- [Rounded identifiers merged residents](bug-scientific-ids-merge-residents.md)
- [Two stored columns with one source kept only the last](bug-shared-source-column-dropped.md)
- [One cell of a skipped row kept other residents' removed trips](bug-skipped-row-keeps-other-trips.md)
- [A skipped row removed the trip of another day that had its number](bug-skipped-row-removes-other-days-trip.md)
- [A skipped row was stored if its resident had no other trip](bug-skipped-row-stored.md)
- [An import could skip most of one mode's trips](bug-skipped-trips-of-one-mode.md)
- [A file of five corrections was refused](bug-small-corrections-refused.md)
- [A stray quotation mark dropped the following rows](bug-stray-quote-drops-rows.md)
- [The limit on texts counted the store](bug-text-limit-counts-store.md)
- [Texts that spell one number merged two trips](bug-text-zones-merge-trips.md)
- [08.45 was read as a fraction of a second](bug-time-of-day-misread.md)
- [Identifiers that differ in letter case overwrote each other](bug-trip-id-case-overwrites.md)
- [A respelled identifier stored a trip twice](bug-trip-id-spelling-duplicates-trips.md)
- [An identifier's suffix was read as a UTC offset](bug-trip-id-suffix-read-as-offset.md)
- [Two growing exports without identifiers were refused one at a time](bug-two-growing-exports-refused.md)
- [A cell that was read differently stored its trip twice](bug-upgrade-duplicates-recoded-trips.md)
- [A valid note of two lines stopped an import](bug-valid-multiline-note-refused.md)
- [A weekly import returned a node with a lost disk to queries](bug-weekly-import-readmits-lost-store.md)
- [A missing path in a later matrix of a sum was read as a time](bug-zero-in-later-skim.md)
- [Trips got another zone's skim values](bug-zones-misidentified.md)

### `client/` and `cli/`

- [Exported random coefficients were correlated in ActivitySim](bug-activitysim-draws-correlated.md)
- [Clients and `status` each ignored one source of addresses](bug-client-addresses.md)
- [The Python client's standard errors omitted the widening for skew](bug-client-errors-omit-skew.md)
- [Three credential commands misled their user](bug-credential-commands.md)
- [ActivitySim rejected a nest with the name of a mode](bug-export-duplicate-nest-name.md)
- [A refused export had already replaced the coefficient file](bug-failed-export-replaces-main-file.md)
- [`tabulate count` warned that no dictionary applies](bug-false-no-dictionary-warning.md)
- [A forked child's client could deadlock](bug-forked-child-deadlocks.md)
- [Late copies of a write took effect](bug-late-copies-of-writes.md)
- [A revocation by link gave up after one dropped handshake](bug-link-client-does-not-reconnect.md)
- [The new client could not change limits on old operators](bug-new-client-rejected-by-old-operators.md)
- [A ratio's simulation error was three times its interval's half-width](bug-ratio-simulation-error.md)
- [`--receipt` and `audit export` replaced any file](bug-receipt-replaces-any-file.md)
- [A mode's time was divided by another mode's cost](bug-report-divides-by-other-mode-cost.md)
- [Notes and labels of reports and job lists were false](bug-report-notes.md)
- [`job report --ratio` used the second fit](bug-report-ratio-uses-other-fit.md)
- [A ratio to income was printed as a value of time](bug-report-takes-income-for-cost.md)
- [A report converted a value of time with a later dictionary's units](bug-report-uses-later-units.md)
- [A parameter at a bound made harmless restrictions inaccurate](bug-restrict-blocked-by-bound.md)
- [`job restrict --output` failed for correlated coefficients](bug-restrict-output-fails-if-correlated.md)
- [`theta = 1` became 1.0000000000000002](bug-restrict-rounds-past-bound.md)
- [`sd = 0.001` had four times the statistic of `sd = 0`](bug-restrict-sd-near-zero.md)
- [An accurate restricted model could lie over a standard error from a refit](bug-restricted-model-accuracy.md)
- [A restricted nonlinear model was marked accurate far from a refit](bug-restriction-leaves-curved-ridge.md)
- [A write could be reported as forbidden although it had taken effect](bug-revoked-credential-hides-write.md)
- [`status` took one operator's report for another's](bug-status-trusts-reused-address.md)
- [`job table --output` replaced a researcher's own file](bug-table-replaces-foreign-files.md)
- [An unconfirmed removal left the operator's credential valid](bug-unconfirmed-removal-keeps-credential.md)
- [A revocation can be unconfirmed](bug-unconfirmed-revocations.md)
- [`job wait` never ended on a stopped cluster](bug-wait-never-ends.md)

### `simulation/` and the tests

- [The history checker took a brief change of relays for a violation](bug-checker-misses-brief-relay-change.md)
- [One damaged file stopped all of a simulated host's nodes](bug-presence-file-stops-all-nodes.md)
- [The history test timed out on overloaded cores](bug-recorder-backlog.md)
- [The test of a shared allowance had lost its lower bound](bug-shared-allowance-test-lost-its-bound.md)
- [The simulation vouched for any expired lease](bug-simulation-vouched-without-cause.md)
- [An expected error in a worker hung `multiprocessing.Pool`](bug-worker-error-hangs-pool.md)
