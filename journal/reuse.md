# An extension continues from a stored record

**Problem.** Nothing was reused. A fit that was a little too noisy had to be paid for again in full.

| Option | For | Against |
|---|---|---|
| Replay the earlier job's planner over its steps | No new format, and nonlinear fits work too | The replay diverges after any release that plans differently, and a chain of extensions replays all its ancestors |
| Combine the two jobs' estimates by their covariances | Trivial | The second job pays for a search and a Hessian, neither detects the tail with the whole budget, and an unconverged fit is worth nothing |
| **Store the scales and the rounds' releases in the result** | Later rounds pool with them exactly as within one fit | A stored format. A nonlinear fit's charts are not stored |

The record has a version, and one of another version is only a start. It goes into the result and into the next job's task, and keeps the latest rounds that fit into 4 MiB. Nodes receive a task once.

An extension is the same code as a fit that raises its budget, or that [measures again after a change](late-changes.md): the session starts with the earlier cost as spent, and with the ledger's count of the residents who have left since.
It repeats the separation and information tests, so even an extension that needs nothing costs something. That was at first 6% of its base, so the reuse of a fit of epsilon 10 cost more than a new default fit. It is now at most about a quarter of a new fit.

**Departures.** An exact match of the populations would forbid nearly every reuse, at 1,000 revocations an hour. Ignoring them would describe residents who have left. So the old sums get the allowance of any earlier round: those who left may differ by two standard
deviations between residents. That is cautious. If they were a random sample, a share d would move the estimate by √d standard errors, not by d √n. With 400,000 residents, 700 departures halve the old sums' worth. A measured allowance would need a release about residents who have revoked, which is not possible.

**A fit without a record** was at first extended by a warm start. A tester found that this paid in full without a word, and returned wider intervals than its base. It is now refused.

**Changed diaries** refuse an extension, although the same allowance could cover them, because a result should name one version of the diaries.

**Not built: a cheap variant that adds a term.** At the base's estimate and a new coefficient of 0, the base's scores are exactly the variant's, so only the new axis, the Hessian's new rows and one [difference of scores](specification-search.md) would have to be paid for.
Such a variant now costs a whole fit.
