# The last answer over lossy links

## Problem

On community links, a query that waits for every live node took about 1.1 s, whether it had 30 words or 7,000
([slow-nodes.md](slow-nodes.md#time)). Its roofline is lower:

| Part | Search query, ms | Estimation query, ms |
|---|---|---|
| Round trip of the last node that it needs | 60 to 110 | 375, the expected maximum of 40 links |
| A 7.5 KB query at 2 Mbit/s | 30 | 30 |
| Each 1,000 words of the answer at 2 Mbit/s | 32 at 8 bytes a word | 32 |
| Leader to relay and back, twice with a cutoff | 30 | 15 |
| Three round trips between operators | 45 | 45 |
| In all, for 450 words and without the node's computation | 180 to 230 | 480 |

The first suspect was the wait for silent nodes. The arithmetic is against it: at one freeze a second and a timeout of
1.04 s, it adds about 0.07 s to the mean query once the rest takes 0.55 s. The cause was loss. Of 40 links that lose
1% of their packets, one loses some part of most queries, and TCP needs another 0.5 s to repair that.

## Options

A prototype of `benchmarks/cluster/slow_links.py` ran the kernel's TCP over the 200 slow links of 2,000 nodes. Mean seconds
until the last answer of 1 KB, with 0.1 s of computation and CUBIC; 40 queries, standard errors of 0.02 to 0.05.

| Option | MTU 1,500 | MTU 60,000 |
|---|---|---|
| None | 1.30 | 0.99 |
| BBR, which has no slow start after idle time | 1.14 | 0.95 |
| A minimum retransmission timeout of 20 ms, and linear timeouts | 1.10 | 0.94 |
| A small frame 5 ms after each message, to provoke a fast retransmission | 1.07 | 0.73 |
| Every message on two connections | 0.66 | 0.53 |

With 21 KB answers at MTU 1,500, neither the timeouts nor the trailing frame gained anything. No option that waits for
a retransmission can take less than two round trips. Erasure coding over UDP would need less bandwidth than a second
connection, but also a new transport and security layer, and was not built.

## Decisions

**Mirrors.** A link whose last 8 round trips all took 60 ms or more gets a second connection. The transport numbers the
frames and delivers each once, in order. Duplicating only queries and answers was rejected on paper: a query could
overtake the view that announces its job. Mirroring every link would double the relays' work to repair losses that the
slow links hide anyway.

**Packed words.** A node's noise has a scale of about 2^25, and no sum of `metro` exceeds 2^43, so only about 22 of a
word's 64 bits matter. The node rounds *after* masking, which is post-processing. Rounding before masking would make
the release depend on each node's own sum, which the privacy analysis does not cover. Dropping only bits that are
exactly redundant would leave 5 bytes. The ledger keeps 8 bytes a word.

`benchmarks/cluster/slow_links.py` with the product's links, 60 queries, at a load average of 67. Standard errors are at most 0.05 s.

| Words | Network | Neither | Packing alone | Mirrors alone | Both |
|---|---|---|---|---|---|
| 445 | MTU 1,500, CUBIC | 1.20 | 1.13 | 0.74 | 0.67 |
| 445 | MTU 60,000, BBR | 0.87 | 0.91 | 0.53 | 0.50 |
| 7,000 | MTU 1,500, CUBIC | 2.09 | 1.56 | 1.82 | 1.09 |
| 7,000 | MTU 60,000, BBR | 1.12 | 0.98 | 0.84 | 0.63 |

The link's part of the roofline, with the 0.1 s of computation, is 0.51 and 0.59 s. At MTU 1,500, a wide answer
still often loses a segment on both connections. Mirrors also slow the median slow node's wide answer there, from 0.49 to 0.54 s.

**Silence.** The timeout allows for one retransmission, from the link's round trips, instead of a second heartbeat
interval: about 0.75 s instead of 1 s on a short link. The gain is a calculated 0.05 s a query, and was not measured.
A ping before each query would gain less, because it misses nodes that freeze while they compute.

The first schedule pinged every 10 s, and only at heartbeats. In a rehearsal whose links were slowed after the start,
none of 9 slow nodes had a mirror after a minute. Pings now also follow answers, and come every second while a link seems to grow long.

## The first fit

The first fit after a start took 21 s instead of 14. With 9 of `metro`'s nodes on each 4-core virtual machine, the excess
lay in the first two steps: 2.3 and 1.2 s instead of 1.25 and 0.7 s. Each node took about 14,000 page faults in them,
against 1,900 later. A page that the virtual machine has never used costs 16 µs instead of 3.7, and the padding
multiplies whatever falls in its calibration. Nodes now run a small job at their start and keep their heap.

## The whole fit

`metro` at be02764 on 120 machines; [second-release-performance.md](second-release-performance.md#community-links) has the method and the
results. Times are from the ledger, over four fits.

| Step | Count | Opening to seal, ms | Seal to step, ms | Nodes late |
|---|---|---|---|---|
| The first, which builds the design arrays | 1 | 870 to 890; 1,130 in the first fit | 56 to 82 | 8 to 16 |
| Search, with matrices | 5 or 6 | 360 to 420; once 525 | 49 to 66 | 45 to 69 |
| Line search | 3 or 4 | 300 to 320 | 43 to 55 | 38 to 53 |
| Estimation, 7,005 words | 1 | 660 to 810 | 65 to 69 | 0 |
| Estimation, 440 or 34 words | 3 | 510 to 870; once 1,425 | 45 to 71 | 0 |

The roofline without computation is about 4.7 s for such a fit, against 7.5 to 8.5 s. The fastest narrow estimation
queries are at the roofline. The slower ones were not traced; a freeze or a loss on both connections would explain them.
Each search query exceeds it by about 0.2 s and the first by 0.7 s, about the nodes' padded computation. The fall from
13 to 16 s also includes a faster kernel and 13 or 14 steps instead of 17, and the parts were not timed apart on these machines.

In the 2,000-iteration fit, the largest node's host used 3.5 of its 8 cores. A query took about 2 s with 16 in flight.

After a leader's kill, the step took 2.2 to 3.0 s. A new leader waits until no node has arrived for 500 ms. That was
300 ms, which is less than the gap before the nodes on the longest links arrive; the change's effect was not measured.

The grace period after a search query's quorum, 30 ms, is unchanged: removing it would save at most 0.3 s a fit.
