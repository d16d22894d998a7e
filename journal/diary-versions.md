# A job reads the stores of its first paid query

**Problem.** An import changed the diaries under running jobs. The ledger counted the node's residents as changed, and the fit [widened its intervals](bug-population-changes.md).
A weekly import by a fifth of the residents, two steps before the end, left a fit without an estimate. The import also discarded the job's arrays and sampler states on that node.
No release could be reused by a later job, because nothing said which diaries it described.

**Decision.** When a node reports an import that changes diaries, each running job records that node's previous import counter. The node has given that file a second name, a hard link,
before it first reported it, so the importer needs no knowledge of jobs and can run while the node is stopped. A query carries the log index at which its job fixed its version, and the node
maps that to a store. Without imports, a job's record is empty and the link takes no space.

A job's `diary_version` is the log index of the last import or move that changed a diary before that point. Imports that only add or erase residents keep it.

## Options

| Option | Why not |
|---|---|
| Keep the old diaries in memory | A restart loses them |
| The importer keeps the old file if a job is running | It cannot know: a job may start between the rename and the node's report, or while the node is stopped |
| Delay the report of an import until the jobs end | In a busy consortium no import would ever take effect |
| Fix the version at the submission | A job that queued or paused for a day would read old diaries, and lack those of residents who may still join it. Before the first charge nothing has been released |
| Record every node's counter in every job | 2,000 numbers for each job, nearly all equal to the current ones |
| Rewrite retained stores at an erasure | It needs free space and a second writer. The overwrite for full disks exists, and leaves only the diary's length until the job ends |
| A node that has lost the version stays out of the job | The job would wait for a file that cannot return. The node says so on the ledger, its residents count as changed, and the job has no version |

## What the simulation found

Its checker requires one version in all of a node's sealed answers to a job, and catches a node that always reads its newest store. It found two faults of the first design.

- **A twin answered from the previous store.** One process reported an import while another of the same name held the session, and a job that started then read the old diaries under the new version.
  An import that changes diaries now ends the node's session, for one more entry.
- **Two nodes had one import counter.** A job followed moved residents with their source's counter, the target found its own earlier store under that number, and the residents were silently offline.
  Counters are milliseconds, so the collision had seemed negligible. Only a rename inherits the version now, since its store descends from the source's.

A unit test also showed that a consortium whose imports had only ever added residents had version 0, which means "none".

## Late departures

An erasure or a revocation must apply to the next query, so it cannot be deferred. After a large one near the end, a fit used to keep its earlier measurements and widen them.
It now spends what is left on two rounds of scores, one to find the remaining residents' optimum and one to measure there, if that should halve a standard error. A fit without a departure is unchanged.

A tenth of 30,000 residents, one standard deviation from the others, left before one of the last steps (two parameters, 12 seeds). The table has the median and the largest factor by which a standard error grew.
Every fit converged, and ended within 1.8 standard errors of the remaining residents' optimum.

| Steps left | Epsilon 1, before | After | Epsilon 3, before | After |
|---|---|---|---|---|
| 1 | 20, 20 | 20, 20 | 20, 20 | 7.2, 20 |
| 2 | 20, 21 | 7.1, 20 | 22, 23 | 3.0, 7.3 |
| 3 | 7.5, 20 | 2.1, 7.1 | 8.2, 23 | 1.8, 7.9 |
| 4 | 7.2, 8.1 | 1.9, 2.3 | 8.4, 22 | 1.6, 2.9 |

The first rule compared only the noise of the new rounds with the widening, and changed little for 3 or 4 steps. There a precise round had already measured the remaining residents, and the width came from the long step after it, which even a noisy round at the optimum removes.

The last query leaves about a thousandth of the budget, so a departure that it is the first to show often keeps the wide interval. A reserve of 3% would give about 4 times the error there, but add 1.5% to the noise of every fit; it was not built. Nor does a fit with a fixed `--iterations` measure again.

**Tests.** `test_late_departure_is_followed_by_a_new_measurement`, `tests/node/test_versions.py`, `tests/ledger/test_declared_moves.py`, `tests/deterministic/version_checker.py`, and
`test_fit_reads_its_first_diaries_through_an_import_a_restart_and_an_erasure`, in which the import reverses a quarter of all choices.
