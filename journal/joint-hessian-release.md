# A Hessian's tiles stay separate queries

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

One query would save ledger entries: 17 per Hessian with 40 parameters. But those queries are already in flight together, and one of 1,088 candidates would take 17 times as long, so revocations, stragglers
and a failover would each cost more. It also needs a new ledger rule and another packing of the candidates. It was not built, and its wall time was not measured.
Build it if a trace of a large fit shows that commits, and not the nodes, set the time of a Hessian.
