# A job with a cap reserves in instalments

A job reserved its whole budget from each resident. A fit that asks for a precision has only a cap, of which it spends a small part. With a cap of epsilon 1 and an allowance of 3,
only 7 such fits could run at once, and the last eighth of every allowance could never be spent (calculated from the conversion to rho).

| Option | Why not |
|---|---|
| Members must be able to pay the cap, but only a part is reserved | The population is simple, but that last eighth stays unusable |
| Reserve each query alone | Two jobs near the end of the allowances both start, and both stop half way |
| The planner asks for each instalment | A new entry and a new call for every planner, and a round of consensus before a query |
| A job waits for its next instalment | Two paid jobs can wait for each other |
| Refuse whoever cannot pay the next instalment | Allowances run out together, so that can be everyone, and the paid job fails |
| **Members pay the expected cost. The ledger doubles the reservation when needed, as far as 99% can pay, and otherwise lowers the budget** | Chosen |

The planner sees only a budget, which can drop, as it already could after a void query. The 1% are refused explicitly, and counted as departures. That is the share that the queue tolerates too.

My first rule asked for an instalment only when a query exceeded the reservation. A job could then use it up exactly, be denied the next, and have nothing left. A planner gives a result
only with a step, so everything paid would be lost. The next instalment is therefore due while a sixteenth is left.

The independent replay in `tests/history` found one more fault: a first instalment below the minimum charge passed the submission's check for residents who could not pay that minimum.

## Showing that two jobs had the same population

A digest of the members was the first idea. At 1,000 revocations an hour, two jobs would almost never match. A job instead names a base job, admits only its members, and continues its running
count of departures and changed diaries. Equal counts prove equality, because the population only shrinks. Unequal ones bound the difference, for which the intervals already have a rule.
