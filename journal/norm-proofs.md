# Why nodes do not prove their norm bound

## Problem

A node can send any vector. [Checksums](sum-checksums.md) find accidents, but a dishonest node computes valid ones. Prio3 answers that with a proof that the vector's norm is within a bound.

## What was built

[`benchmarks/verified_sums`](../benchmarks/verified_sums/README.md) has a working prototype without networking, with its protocol, tests and all figures. Each node proves its L2 bound with a fully linear proof, at no
extra round trip to the nodes and no extra privacy cost. Its measurements predate the checksums and the present estimator:

| For 2,000 nodes | 212 words | 2,081 words |
|---|---|---|
| An answer, KB | 3.4 instead of 0.6 | 23 instead of 6.2 |
| Each operator's CPU time, ms | 16 instead of 5 | 117 instead of 26 |
| Verifier shares to the leader, MB | 2.4 | 6.0 |

## Why it was not chosen

1. **The bound is worth little.** A node must be allowed the clip norm for each of its residents, while honest sums are near its square root. Within that bound, one node of 200 residents moved a
   `metro` parameter by 1.4 to 22 standard errors, and one of 4,000 by 26. A tighter bound held the small node below 1, but not the large one, and would bias unusual neighbourhoods by an unmeasured amount.
2. **It misses the accidents.** A flipped bit that stays within the bound before the proof is made passes, and so does a wrong build. A corrupt share of a mask is not covered either.
3. **It costs 3 to 5 times the bytes and the operators' CPU time,** against a limit of 3%. Answers on slow links set a fit's time.
4. **It weakens other promises.** Masks would hide statistically, which uses up delta. A new leader would have to abandon every open query. The composition is unreviewed.

The machines of volunteers fail by accident far more surely than their owners attack. Proofs become worth their cost if anyone may join as a node, and then only with the tight bound and a cap on a node's size.
