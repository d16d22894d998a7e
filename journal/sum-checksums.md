# Checksums from the clipped vectors to the committed step

## Problem

A masked vector ended with two check words, its resident count and a checksum of its cohort. They showed that the right masks had been removed, but
covered no other word. One flipped top bit of a packed word, at a node or a relay, gave a share of 0.134 ± 0.007 for 0.273, marked as converged, and
the audit passed. Fits converged over 5 standard errors off. A mask makes every word look random, so nobody could notice.

Two requirements pull apart. Only the unmasked sum can show that everything was right. But unmasking needs the seal, and the seal spends the budget.

## Options

These were reasoned through, and only the last was built.

| Option | Against it |
|---|---|
| One masked checksum, verified after unmasking | Every fault voids a paid query, and names nobody among 2,000 nodes |
| A CRC on each message | TLS does that already. It leaves out the additions, and the memory between messages |
| A linear checksum modulo the packed word's size | Any two flipped top bits cancel, which is what a stuck line produces half of the time |
| A checksum modulo a prime | Words add modulo a power of two, so every addition needs its carries |
| Everything twice | Twice the CPU time, and a deterministic fault agrees with itself |
| [Proofs of the norm bound](norm-proofs.md) | 3 to 5 times the bytes |
| Two linear checksums modulo 2^64, one public and one masked | Chosen |

## Design

**One function.** The checksum is the sum of word i times an odd 20-bit weight, modulo 2^64, plus a constant for each resident.

- An odd weight is invertible, so any change of one word shows, even at bit 63.
- Packed words count at their true position, below bit 48 or so, which leaves 16 bits or more above their top bit. Two top bits then do not cancel. A test tries every pair.
- With 20-bit weights, a clipped vector's checksum is exact in float64 in any order of addition, so it is one BLAS call, and no value can raise a false alarm.
- The weights are cubes of the odd numbers. Linear ones would be distinct too, but the errors +1, -1, -1, +1 in consecutive words would always cancel.
- The residents' term makes the check affine. Without it, a vector of zeros, a doubled sum and a lost slice all pass.

**No step recomputes a checksum from its output,** since a flip just before would be covered for good. Each row's checksum is taken before the row is added. Noise and masks
bring their own. Rounding and the dropping of high bits are computed a second time, apart from the packing, and their checksums are added or subtracted. So one comparison on the
packed bytes covers the node's whole path. A test flips a bit of every local array before every line of the masking.

**The outer checksum** is public, and covers the masked words. The node, its relay, the leader and the state machine verify it before any charge. The cohort's checksum
is now public too, with one of the sessions, so a flipped bit in a list of residents or nodes no longer charges the wrong people and voids the query.

**The inner checksum** is masked, and covers the noised sums after rounding, which the node can compute because it knows its rounding errors. It finds a wrong share of the mask.
The leader then has every holder reopen its keys and recompute, and tries the most common shares, and the shares without each operator's. A 64-bit check makes any
choice that passes right, so three operators suffice although each key has only two holders and no majority.

**Keystreams** are decrypted again under a second key schedule. Encrypting twice would agree with itself after a flipped key bit, or on a broken AES unit. Such a node would void every query, unnamed.

**Each row's norm** is checked along with its checksum. A flipped exponent bit just before would otherwise multiply a word by 65,536. Now any earlier fault has at most one resident's influence.

**A corrupt seal or step is rejected, not invalid.** An invalid entry fails its job, and every later audit, although it changed nothing.

## Privacy

- The outer checksum is a function of the masked words, which relays see anyway. The cohort and the sessions are on the ledger.
- The inner checksum has its own mask word. Unmasked, it is a function of the released sums and the cohort's size, unless a sum overflows its format, with a probability below 1e-50 for any diaries.
- A node that fails its own check has sent nothing under that mask, so it may compute a new answer with new noise. Once it has sent one, it only repeats those bytes, or declines.
- The row checks run inside the padded work, without a branch on any value, and only change the checksum. The comparison comes after the padding.
- The noise bound of 12 standard deviations fails with a probability below 1e-31 for each value, whatever the diaries.

## Cost

Medians in microseconds, for a node of 200 residents, over three alternating runs on a busy AMD EPYC machine:

| Words | Clip and sum | Noise | Mask, pack and check | A relay's check |
|---|---|---|---|---|
| 212 | 119–154 → 121–187 | 268–283 → 182–336 | 15–23 → 67–134 | 3–4 |
| 2,080 | 568–601 → 890–1,279 | 1,015–1,143 → 883–1,172 | 70–74 → 157–294 | 7–9 |

That adds about 0.1 and 0.7 ms to a query, and the [known answers](known-answer-diary.md) 2.2 ms to a job. If a third of its 69 queries are wide, a `city` fit gains about 20 ms on each node's 3.2 s, or 0.6%.
By the same calculation, a `metro` fit of 36 queries on the fastest machine measured, at 0.65 s a node, gains 1.9%. Summing rows with a matrix product instead of `sum(axis=0)` took 3 to 6 µs instead of 5 to 14 for
32,768 words, which pays for a part.

On an idle 32-core machine, four alternating runs of seven `city` fits each, just before and after the change:

| | CPU seconds a step | MB a step on the loopback interface |
|---|---|---|
| Without | 12.42, 11.54, 11.13, 11.57 | 2.066, 2.054, 2.025, 2.010 |
| With | 11.39, 12.09, 11.50, 11.69 | 2.038, 2.043, 2.011, 2.060 |

The totals differ by under 0.1%, but the standard error of the CPU figure is 2.7%. An answer has 16 more bytes. The later check of queries adds 5 bytes to each, and was not in these runs.

**Not built: drawing the noise twice** from one key, which would cover the sampler's inside. Noise is about 3% of a simulated node's CPU time, so that alone would use up the limit of 3%.

## Flipped bits

`python -m tests.deterministic.flip_benchmark`, 40 flips at each site:

| Site | Named | Sender named | No fault recorded | Query repeated | Budget lost |
|---|---|---|---|---|---|
| Node: running sum | 22 | 0 | 18 | 0 | 0 |
| Node: clipped sum | 40 | 0 | 0 | 0 | 0 |
| Node: noise | 40 | 0 | 0 | 0 | 0 |
| Node: keystream | 40 | 0 | 0 | 0 | 0 |
| Node: mask | 40 | 0 | 0 | 0 | 0 |
| Node: masked words | 19 | 0 | 21 | 0 | 0 |
| Node: packed words | 40 | 0 | 0 | 0 | 0 |
| Relay: received answer | 0 | 40 | 0 | 0 | 0 |
| Relay: received residents | 38 | 0 | 2 | 40 | 0 |
| Relay: stored answer | 40 | 0 | 0 | 40 | 0 |
| Relay: sum | 34 | 0 | 6 | 0 | 0 |
| Relay: packed sum | 40 | 0 | 0 | 0 | 0 |
| Relay: list of nodes | 40 | 0 | 0 | 0 | 0 |
| Relay: list of residents | 40 | 0 | 0 | 40 | 0 |
| Mask worker: sum | 16 | 0 | 24 | 0 | 0 |
| Mask worker: cached sum | 17 | 0 | 23 | 0 | 0 |
| Mask worker: sent share | 9 | 16 | 15 | 0 | 0 |
| Leader: sum | 40 | 0 | 0 | 40 | 0 |
| Leader: cohort | 40 | 0 | 0 | 40 | 0 |
| Leader: proposed seal | 40 | 0 | 0 | 40 | 0 |
| Leader: stored seal | 40 | 0 | 0 | 0 | 0 |
| Leader: stored share | 25 | 0 | 15 | 0 | 0 |
| Leader: unmasked sum | 40 | 0 | 0 | 0 | 0 |
| Leader: planner's input | 7 | 0 | 33 | 0 | 0 |
| Leader: proposed step | 40 | 0 | 0 | 0 | 0 |
| All | 787 | 56 | 157 | 240 | 0 |

No result was wrong. The unrecorded flips are in bits that packing drops, or in a float's bits below one unit, except for two that marked an ineligible resident. A relay takes that for stale consent, and leaves the node out. A flip in a relay's stored answer leaves that node out, which among six
nodes repeats the query. The sites are this project's choice, and a simulation has no flips in Python's own objects.

The random simulation mixes flips with crashes, partitions and lost disks. In 210 new seeds with 1,570 flips, no sum was wrong and no query was void for its checksum. In one seed, a leader with a
flip in its comparison of two equal shares blamed their sender. Equal bytes now end the comparison first.

## Wrong guesses

- **That a first version which lost no budget to 1,000 single flips was finished.** A leader that fails every time was not covered. Wrong subtractions looked like a wrong sealed sum,
  and voided a good one. A corrupt step was proposed again without end, and counted as one fault, because it was one query. The leader now checks its subtraction, and each failed attempt counts.
- **That the path starts at the clipped vector.** A flipped bit in a relay's copy of the candidates gives wrong vectors with valid checksums on 128 nodes. Queries now carry a CRC.
- **That any two flips are found.** The simulation flipped bit 63 of a node's sum and bit 63 of its mask's checksum, and they cancelled, as any two at bit 63 do. Packing drops that bit of a
  sum, so the result stays right. In the inner checksum, it would void the query.
- **That the dropped high bits could be computed from the rounded words.** A flip high in a rounding error would then cancel in the outer checksum, and fail only after the seal.
