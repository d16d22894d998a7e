# What authenticates an export

## Problem

`audit verify` must fail on any changed byte and on a forgery, offline, and an export of a large
ledger must not disturb the operator that serves it.

## Options

| Option | Catches | Misses |
|---|---|---|
| Hash chain alone | Damage to an entry | Anyone can change an entry and hash again, or drop the last entries |
| Chain and a signed head | Those two | Another encoding of the same values, trailing bytes |
| Chain, signed head and file checksum (chosen) | Every single-byte change and truncation | A ledger of another consortium, hence the pinned genesis hash |
| A head signed by a majority | One dishonest operator | Not built: dishonest operators are outside the trust model, and replay already rejects an invalid entry that one of them signs |

The test changes each byte of a 4-query export, and truncates it at each byte.

## Two passes

A single pass learns that the chain misses the signed head only at the end, after it has fed forged
entries to the state machine, which assumes that entries were validated before they were appended.
The first pass therefore checks hashes and the signature alone.

## One state machine

Replay calls the operators' own state machine. A second implementation would catch bugs in the
first, but would have to follow every change bit for bit. Independence comes from the history
checker in the tests instead.

## Serving

The head is one linearizable read. Committed entries never change, so pages of at most 1 MiB or 512
entries can come from any operator, and a failover does not restart a download.

## Measurement

A synthetic ledger with 400,000 residents on 2,000 nodes and 2,000 steps of 64 candidates and 40
parameters, with about 470 residents changing presence per step: 47.9 MB, verified in 11.0 s (one
run, one core of a shared AMD EPYC machine, about 210 MiB). Under the profiler, sealing took 37% of
the time, opening queries 25% and enrolment 18%; hashing was not among the ten largest items.
`benchmarks/cluster/timed_fit.py` times export and verification after a fit on a running cluster.
