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

## Cancelled jobs, members and departures

A step's estimate now carries the record whenever a round is added, and the ledger keeps the latest one. Repeating it in every step would need no ledger rule, but a search's members take megabytes.
A search stores them only when its spending has grown by a fifth.

A record names the fit that made it, so a member or a variant holds its base's. That also fixed a wrong answer: after an eighth of the residents had left a search, its members were 18 standard errors from those who remained,
because their scores were the base's. The base is now continued from its record (0.6 and 0.7 errors on a cluster), or the intervals get an ordinary fit's allowance. Saying that a member describes its base's residents would have been free,
but the ledger's warning says the opposite of every job, and a suspended host's diaries must not stay in a result.

**Extending a member failed twice.** It continues the base, and measures the differences again.

| Version | Extensions that ended wider than the member | That missed their precision |
|---|---|---|
| The differences with a variant's usual budget | 4 of 10 | 7 of 12 |
| With 15% of the continued base, and up to three further rounds | 3 of 15, by 4% to 7% | 1 of 6 |

A larger release caps fewer residents and finds more of the differences' tail, and the member's own release is not pooled with it. So a member with intervals is refused. Storing its gradients would take another matrix for each member.

Two faults showed on the way. One false excess in a steering round stayed in a member's error whatever followed (39 times too wide in 1 of 40 variants); an earlier release now counts for less by its own tail.
And continuing the base *after* the differences, to reach a precision, cost 1.5 to 1.9 fits in 5 of 40.

## A variant that adds terms

At the base's estimate and new coefficients of 0, the base's scores are exactly the variant's. The variant measures the new units, then the Hessian's new rows, which give axes conjugate to the base's, and then the scores along those.
It is then a member of a base in the larger model. A whole Hessian would have needed no new query, but takes 17 iterations on `metro` where a row takes 2.

| Added term | Rho, over the base's |
|---|---|
| No effect: `town`'s logit, 9 parameters (median of 15) | 0.17 |
| No effect: 21 normal attributes | 0.3 |
| No effect: `metro`, a product of income and rain | 0.55 to 0.68 |
| A t-ratio of 20 or 65: `town`'s logit | 0.37, 0.19 |
| A t-ratio of about 20, among 7 parameters | 0.75 to 0.9 |
| `metro`'s rain on walking, before the limit on the t-ratio | 0.6 to 2.0, at a precision of 1.9 to 2.7 |

I expected a fortieth of a fit for one of 40 scores. But a fit's ball lets one coordinate grow to 15 standard deviations before it clips, and a release of that coordinate alone needs nearly the same bound to cap as few residents.
So the saving is large only for an attribute without a tail. The same holds for dropping one term, and is why a batch is so much cheaper for each member.

A strong term moves the optimum so far that its rounds cost more than a new fit. A first limit sent a t-ratio above 80 to an ordinary fit. On a cluster, terms with 15 to 25 then cost as much as a new fit, and 7 of 10 missed their precision, so the limit is now 12.
With six parameters, a weak term that failed its Hessian's test cost 1.8 fits, so a base now needs eight parameters for each added one.

An added term that could leave trips out is fitted anew, since the base's scores would then be of other trips. That excludes any logarithm. Counting the residents who lose a trip would lift it.
