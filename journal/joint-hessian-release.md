# One query for a move, its score and its Hessian

## First attempt: no gain in accuracy

In the prototype (`benchmarks/huber_estimator`), one jointly clipped release of all of a Hessian's tiles cut the error from 2.58 to 2.32, and raised convergence from 91% to 96%.
So the product was expected to gain as much.

`--proposer newton` already releases the whole Hessian in one query, with one clip, and otherwise runs the same optimizer and inference. For a multinomial logit its derivatives equal the
finite differences, so it measures that gain without a change of the ledger.

    python -m benchmarks.accuracy.surveys --residents 20000 --seeds 30 --first-seed 300 --proposer newton SPECIFICATION...

| Specifications | Tiles: converged / error / width | One query |
|---|---|---|
| `swissmetro_rich`, `optima_rich`, `canada_rich`, `mtc_small`, `london_logit`; 20,000 residents | 146 of 150 / 2.83 / 4.11 | 148 of 150 / 3.07 / 4.08 |
| `mtc`, `london_logit`; 80,000 residents, 12 seeds | 21 of 24 / 2.76 / 2.83 | 19 of 24 / 2.89 / 3.29 |

There is no gain. The likely reason is that the product's tiles already avoid the prototype's loss. A tile's knots and cost are scaled to its part of the norm, so all tiles together have the noise of one release.
The axes are rotated at random, so each tile sees about the same part of a resident. And the radial code does not cut a resident off at a knot.

## Why it was built after all

[A trace](where-the-time-goes.md) showed that 17 tiles took 16 s for 0.4 s of real work: each was calibrated, padded and sealed. And the tiles had to wait for the move's result, because
candidate 0 of a query is the incumbent. So a measurement took two rounds, and the search avoided Hessians.

A query now has an `iteration_count`. Its iterations share the incumbent, the cohort, the seal and the clip, and each has 63 further candidates. They also share their probes along the axes, so 40 parameters take
14 iterations, not 1 + 17. The score comes from the same probes, with its second-order error removed. The random rotation, and the code that divided blocks among tiles and merged them, are gone.

| Who knows the 883 candidates | Bytes for 40 parameters | Decision |
|---|---|---|
| The ledger lists them all | 141,000, before packing | No: 0.6 s on a 2 Mbit/s link, and in every entry |
| The ledger lists the first iteration, and nodes add its steps | 10,240, as for any query | Chosen |
| Straight sums in the reported parameters, with every curved coordinate as a correction | The same | Only for nests. Near a standard deviation of 0, and in a chart, the correction is many times the Hessian, and so is its truncation error (on paper) |

A chart's probes are no sums, so their members' columns are listed in the statistic: 3.3 KB for each member of a model of 40 parameters.
