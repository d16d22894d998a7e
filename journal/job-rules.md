# Funding, queueing and limiting jobs

**Problems.** A study took 77% of a resident's lifetime allowance for steps that only steer, and then refused the
resident. Sixteen paused jobs locked out every other researcher, and one that had spent nothing cut another's cohort
from 19,000 to 7,533. Timing a query and cancelling it cost nothing. The options below were compared on paper, except
where a test is named.

## Changing rules under a running consortium

A version field on each job would have let one upgraded operator append an entry that stops the others. Instead one
entry, `FormatUpgraded`, switches the rules, and the leader commits it when every member's heartbeat announces the
format. Active jobs fail there, because the new planner cannot continue their queries.

To check the old rules, 150 random histories (63,300 entries, 19,501 of them rejected) were replayed by release 9910925
and by this code. Every outcome, every resident's spending and every active job's state and refusals were equal after
each entry, and so were the final trajectories and the histories of the residents whose rules changed.

## Funding

A refusal is final for the job. Otherwise a refused resident would join once the remaining budget had shrunk below the
allowance, and be charged by a study that the page had shown as refused. Finality makes a wrong refusal costly, and
seed 532 of the deterministic simulation found one: a resident who missed a query kept its reservation until the job's
next query, and another job refused the resident in between. A seal now releases it.

## The minimum charge

- A minimum budget alone does nothing, since a job can be cancelled after one cheap query.
- Charging the difference when the job ends would charge residents who have revoked since.
- A prepayment per job undercharges a resident who misses the first query.

So the prepayment is per resident: the charge is the larger of the minimum and the cost of that resident's queries. A
job that spends more than the minimum costs what it did. Rho 5e-5 is a choice, not a derived bound: it lets an allowance
of epsilon 1 fund at most 403 jobs.

Unsealed queries stay free, because residents should not pay for an outage, and are rate limited instead. Neither rule
limits the number of cheap queries within one job. Against those, the defence is the padding of answer times.

## The queue

Queueing for any lost resident would run all jobs in turn, since some resident can always afford one job but not two.
A tolerance of 1% costs 0.5% in standard error. Queueing alone would also bring back the lock-out, behind one paused job
instead of sixteen. So a paused job that has spent nothing yields to a new one. Only a job that has never started
displaces others, or two paused jobs would displace each other for ever.

A later job may start before an earlier one that still lacks room. Strict order would put everyone behind one blocked
job; the price is that a large job can wait until it expires, uncharged.

Four researchers at their quota held all 16 slots, and a fifth researcher's tabulation waited 105 s behind their 48 older
queued fits. Giving the next free slot to the researcher with the fewest jobs would still make it wait for one fit to
end. Preempting a fit would not free its reservations, and more slots would raise each node's worst-case memory. So
format 3 keeps 4 of the 16 slots for researchers who have none, and also takes researchers in turn. These options were
compared on paper. In `benchmarks/cluster/queued_jobs.py` (`town`, on 4 shared cores) the tabulation then started after 0.12, 0.05
and 0.04 s. It finished after 5.5, 3.4 and 3.8 s, because it shares the cores with 13 fits. A job whose residents'
allowances are reserved by running jobs still waits for those.

Expiry first used the ledger's time, which takes the later of two middle clocks. In the simulation, a clock that jumped
by days expired a job that had just paused. Expiry loses what a job has spent, so it now takes the earlier reading, and
the leader must also have seen the pause for 10 minutes on its monotonic clock.

## The rules as built

Charges are integers, in units of 1e-10 of zCDP. When it starts, and again at each query, a job reserves its
remaining budget from every consenting resident who can fund it. A reservation takes only allowance that is
neither spent nor reserved, so concurrent jobs cannot overspend and a later job cannot starve an earlier one.

| Rule | Effect |
|---|---|
| A resident's first charge needs the whole remaining budget | Anyone else is refused before a query includes them, at no charge. The refusal records what the job needed |
| Later charges need only the cost of the query and of the job's open ones | A resident who lowers the allowance is refused at the query that would exceed it |
| An open query keeps its reservation after a revocation or refusal | Another job cannot spend it after a new grant |
| A refusal is final for that job | A refused resident is not charged for the job's cheap last queries |
| A job has a minimum charge, by default rho 5e-5 (epsilon 0.043) | A smaller budget is rejected. A resident's first seal costs at least this, and the surplus pays for that resident's next queries |
| 500 residents must be able to fund the job | Otherwise the submission is rejected |

A job may ask only the `estimation` or the `holdout` sample. Resident *i* is held out if bit *i* of a SHAKE-256
stream, seeded by the genesis entry's nonce, is 1. The halves never change, and each pays only for its own jobs.

A query that ends without a seal, abandoned or cancelled, is free although a researcher can time it. Each
researcher therefore has a token bucket of 20 such queries, refilled by one every 30 s and by one at each seal. While it is empty, a job
opens a query only if its previous one was sealed. Any other query takes its token when it opens, and its seal
returns that too. Queries that end in one entry share a token.

Format 2 took the token at a query's end, as of its opening time. That had two faults. Several jobs could open on the last token,
and the bucket's cap forgave the excess. And a query cancelled after another job had emptied the bucket moved the refill time back,
which returned tokens. Only the first showed in the simulation; the second was found by reading, and confirmed by a test.

A submitted job starts at once, unless its researcher has [4 started jobs](../docs/operators.md#limit-and-cancel-jobs),
no slot is free, or other jobs' reservations would cost it more than 1% of its residents. It then queues:
it reserves nothing, and reads as `paused` with a reason that starts with `queued:`. Whenever a job ends or pauses,
each queued job that has room starts. A job submitted with `--no-queue` does not wait for
reservations, and refuses the residents that they hold.

The consortium has 16 slots. Once 12 are taken, only a researcher who has no started job gets another, so a backlog of
other researchers' jobs does not delay a newcomer. A free slot goes to the researcher with the fewest started jobs, and
among equals to the oldest job.

A paused job that has spent nothing returns to the queue if that makes room for a new job. One that has spent keeps
its reservations until it resumes, is cancelled or expires. The leader fails a job that has been paused or queued for
24 hours by a majority's clocks, but not before it has led for 10 minutes of that pause.
