# An operator's state after years of jobs

**Problem.** With 400,000 residents and 450 jobs, an operator and the audit each took 1.8 GiB, because every job kept
9 bytes per resident. The cache was a 1.6 GB pickle, valid for one release. The targets at 2,000 jobs were under
0.1 MiB a job, a restart in 5 s, and a wiped operator in service within 2 minutes.

## Ended jobs

They move to SQLite, and a summary stays in memory for lists. The hard read is a resident's history, which needs one
value from every job. Sizes for one fit of 30 queries with 3% of residents offline, at zlib level 1:

| Layout | Residents per block | KiB a job | Write, ms | Read, µs a job |
|---|---|---|---|---|
| Three int64 columns | 128 | 626 | 49 | 7 |
| Three int64 columns | 512 | 503 | 30 | 22 |
| Three int64 columns | 400,000 | 423 | 44 | 18,564 |
| Charge, and the refusal as one byte | 512 | 332 | 25 | 12 |
| Charge, and the refusal as one byte | 2,048 | 298 | 17 | 45 |
| **Distinct outcomes, and a code per resident** | 2,048 | 145 | 44 | 21, with the SQL query |

The second row was built first, on the guess that columns of few distinct values compress to nothing. At 2,000 jobs
its file was 1,324 MiB beside a log of 2,131 MiB; the last row gives 388 MiB. The write runs on the consensus loop, once
per job. The benchmark's queries all cost the same; unequal costs give more distinct charges and larger blocks.

Rows carry the hash of the entry that ended the job. The archive may therefore be ahead of the snapshot, and the two
files need no common transaction.

## The snapshot

It is the state's dataclass fields as MessagePack, by name, under a version number: 38 MiB. A stored copy in
`tests/ledger/` fails if a change makes it unreadable. It is due every 200 entries instead of 3,000, since a query
replays in about 5 ms and 3,000 entries alone would take the whole 5 s. The pickle of 0.1.0 is not converted, as that
would need the old classes, and archiving its 2,000 jobs alone would take far over 5 s. `operator prepare`
replays the log while the earlier release still serves, which took 526 s at a load average of 70 to 140. The start after it took 4.1 s.

## A wiped operator

Replay takes 324 s, so the target needed either a faster state machine or a transfer. Making each query cost only its
changed residents was estimated on paper at about 190 s for 2,000 fits, because starting and archiving a job still touch
everyone, and it would have made the accounting lazy and harder to check. Operators are trusted to follow the protocol,
so a wiped one now copies a peer's snapshot and archive after the log, and adopts them if its own log holds the
snapshot's last entry. The price is that a peer's wrong state would spread. An audit still replays, but does not compare
its result with an operator's state.

An operator that is replaying could win an election and then refuse revocations for minutes. It now campaigns 2.4 s
after the others.

## Measurements

`python -m benchmarks.cluster.old_consortium --operators 2 --jobs N`: 400,000 residents, half of the jobs fits of 30 queries of
1,000 to 6,000 words. One run each, over loopback with a warm page cache, on a shared 32-core AMD EPYC machine. Its
load average was 20 to 43 for 2,000 jobs and 78 to 153 for 200. Two operators were used to save disk space.

| | 200 jobs | 2,000 jobs |
|---|---|---|
| Log; archive, MiB | 233; 29 | 2,131; 388 |
| Restart after SIGKILL, replaying four jobs, s | 2.9, 2.1, 2.2 | 1.9, 1.9, 2.3 |
| Wiped operator's first linearizable read, s | 9.1 | 32.7 |
| Start when no operator has a cache, s | 32 | 324 |
| An operator's memory after that replay, MiB | 262 | 264 |
| Audit: seconds; peak MiB | 26; 210 | 305; 219 |
| Median read of an ended job; the job list; a resident's record, ms | 4; 7; 17 | 4; 15; 79 |

A wiped operator copies 2.5 GiB, so between sites 2 minutes needs about 180 Mbit/s.

## The rules as built

When a job ends, its steps, estimate, charges, refusals and absence counts move to SQLite tables in `jobs.cache`, and a summary of
about 1.3 KB stays in memory. Charges are stored in compressed blocks of 8,192 residents (2,048 when this was measured), so a resident's history reads
one block per job. Memory also grows by the identifier of each resident's request, which makes a repeat harmless.

After 200 entries, and at most every 30 s, a forked child writes the state to `snapshot.cache`. A starting operator
uses it if its log holds the snapshot's last entry and `jobs.cache` holds the snapshot's jobs. An operator that is
3,000 entries behind a peer's snapshot copies the log as usual, and then copies that snapshot and the jobs that it
lacks instead of replaying. If that fails, it replays. An [audit](../docs/auditors.md) always replays.

Both files are verified whenever they are read. A damaged snapshot is ignored. If `jobs.cache` is damaged or missing, the
operator deletes it and restarts itself, while clients use the other operators.
