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

**Departures** cannot be deferred in this way: an erasure or a revocation must apply to the next query. They remain in the job's count of changes.

**Tests.** `tests/node/test_versions.py`, `tests/ledger/test_declared_moves.py`, `tests/deterministic/version_checker.py`, and
`test_fit_reads_its_first_diaries_through_an_import_a_restart_and_an_erasure`, in which the import reverses a quarter of all choices.
