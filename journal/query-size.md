# The size of a query

**Problem.** 64 candidates of 40 parameters make a query of 10.9 KB. By arithmetic, that is 22 MB an iteration for 2,000 nodes,
and 87 ms on a mirrored 2 Mbit/s link, more than the 60 ms that a mean host should need to score it.

Probes lie on a lattice, so most are `first + second - origin` of earlier candidates. A relay stores those three indices and the
difference of the bit patterns, which is exact for any candidates, and deflates the result. Sending a stencil's basis instead was
rejected on paper: the ledger records the candidates themselves, and relays would depend on the proposer.

Means over the first 17 queries of one default fit of `metro`'s model, on a shared machine:

| Encoding | Bytes | CPU time |
|---|---|---|
| As on the ledger | 10,854 | |
| Deflate alone | 6,653 | |
| **Prediction and deflate** | 2,958; at most 4,124 | 1.1 ms per relay, 0.6 ms per node |

The effect on an iteration's time over real links was not measured.

**Mirrored probes.** First differences later took 5,700 to 6,500 bytes, because `origin` could only be candidate 0 or 1, and a mirrored probe is
`centre + centre - probe`. With that option, and a Huffman code for each byte plane, they take 3,700 to 4,400, and the decoder is unchanged. Ladders grew from 650 to 850.
A new format with biased residuals in column order, but without mirrors, gave 4,500 to 5,600 and was dropped.
