# Idle nodes declined ordinary analyses for lack of memory

Found by an independent model tester, as a regression of [the memory check](bug-decline-reveals-diary-length.md).

**How it showed.** Nodes with the documented 384 MiB declined an appraisal of three scenarios for ever, although it used 28 MiB. A `screen` of four terms was
declined after five paid steps. With 256 MiB more, a node started a second process and then declined a fit.

**Causes.**

- The node multiplied its sample's whole peak by 16, also the temporary arrays of a chunk of trips, whose size is bounded.
- A chunk's size ignored the scenarios, so that 16 of them against 40 parameters really took 351 MiB.
- A query's need was that of all residents at once, and was first checked when the query arrived.
- The number of processes ignored that shards have 1.5 times a declared capacity in all, and allowed only for a fit.

**Fix.** Predictions mark their chunk loop, whose allocations are multiplied only up to a full chunk, and a chunk has at most 2^20 values. Admission keeps 80 MiB for
queries. A query that would need more is computed in batches, within the same padding, down to 8,192 trips each. So only a query of over 10 KiB for each trip can be declined after
the first. The largest ordinary one measured, in a screen of 20 terms against 40 parameters, takes 9.7. Each stage of an analysis has its own trace, since two with
similar word counts took 1.6 and 39 MiB. The number of processes allows for that screen at the shards' total capacity. The log names the declined job.

**Rejected.** Extrapolating from two samples: a phase of fixed size hides one that grows, so the estimate is no bound. Tracing at the full capacity: it took 26 s for an appraisal.

**Cost.** A node with little memory starts fewer processes, and admits up to 80 MiB less of design arrays. A job that is heavier than that screen can still fit one process and not several.

**Large capacities.** At 2 million trips in one process, a cohort of 20,000 and 40 parameters, the budget of a build is 4 s for a fit, 22 s for a validation and 120 s for an appraisal of
three scenarios. A node that exceeds the query timeout continues its build: with a timeout of 2 s, a prediction paused at no charge and then finished.

**Tests.** `tests/node/test_memory_needs.py`.
