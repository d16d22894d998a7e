# A void query that leaves too little budget

A sealed query is charged even if a fault keeps it from being unmasked, because an abandoned log may have released it. An analysis spends
all that it has left on its last query, so a void there failed the job, and the whole budget bought nothing.

## Fits needed no change

I expected fits to fail too, when a void in a batch of planned queries left nothing for the last ones. So I built a wrapper that hid the void from the planner and
scaled every later query by one factor. Then I voided each query that costs over 1.5% of the budget, and the last, in turn: 21 cases in a
logit at epsilon 1 and a mixed logit at epsilon 4, one seed each.

| | Converged | Median standard error over that without a void, worst case |
|---|---|---|
| The planner alone | 21 of 21 | 1.12 |
| With the wrapper | 21 of 21 | 1.18 |

The wrapper was deleted. The largest void took 93% of what the fit had left, which is why a job absorbs up to 95%.

## Analyses

| Option | Why not |
|---|---|
| End with what is paid for | The earlier queries are a count and a search for caps. They hold no result |
| Keep a tenth for a repeat | Every job gets 5% more noise, for a repeat with 3.2 times the noise after a rare fault (calculated) |
| Refund the void | The sum may have been released |
| Repeat it beyond the budget, unasked | It spends residents' allowances beyond the researcher's stated limit |
| **Pause, state the new epsilon, and repeat it after `job continue`** | Chosen. A restored job waits for that command anyway |

The addition restores the budget that the planner knew, so no planner has a special case. It is limited to what the median member can pay: a job that
had used up every allowance would otherwise refuse everyone, and lose the rest that it still has. With nothing left and nothing to add, the job fails and says so.
