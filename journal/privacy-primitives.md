# Conversion, clipping and noise

Times are the best of five batches on one core of a shared AMD EPYC machine.

## Conversion from epsilon

A fit's noise variance is inversely proportional to its rho, so a loose conversion wastes allowance.

| Epsilon, at delta 1e-7 | Rho from rho + 2 sqrt(rho ln(1/delta)) | Rho from Canonne, Kamath and Steinke | Gain |
|---|---|---|---|
| 0.5 | 0.00382 | 0.00543 | 1.42 |
| 1 | 0.01505 | 0.02019 | 1.34 |
| 4 | 0.22145 | 0.26631 | 1.20 |

The tight bound is chosen. It needs the best Renyi order, but the bound's derivative gives rho in
closed form from the order, so both directions are one bisection: 53 us uncached, round trip
included. Writing it here keeps OpenDP out of the operators, and leaves OpenDP as an independent
oracle; the two agree within 1e-9.

The result depends on the C library's logarithm in its last bits. Decimal arithmetic would fix that,
at the price of about a hundred slow logarithms per conversion (not measured). Instead the ledger
records rho units, and an audit checks them with a tolerance of one part in 10^9.

## Clipping

Scaling by `clip_norm / norm` in floating point can leave a norm just above the bound, and the squares
of values near 1e200 overflow. Rows are first divided by their largest magnitude, clipped with a margin
of 2^-30, and truncated toward zero. Rounding to nearest would add sqrt(d)/2 to the bound. The bias of
truncation is below one unit in 2^24. 200 rows of 64 words take 49 us.

## Noise

| 66 words from OpenDP | Time |
|---|---|
| The previous scale, measurement cached | 1.31 ms |
| A new scale | 1.55 ms |
| A scale that is a power of two | 1.00 ms |

Rounding scales up to a power of two would save 0.5 ms and add up to twice the noise, so it is not
used. Importing four OpenDP modules and drawing once takes 0.12 s, and loads neither pandas nor SciPy.

## Do the leak tests detect anything?

The success rate of the differencing attack is a weak test: at epsilon 1 the best attack is right 52%
of the time and the bound is 73%, so a large loss of noise would pass. The test therefore also computes
rho from the measured variance. Faults planted in a copy of the source:

| Fault | Caught by |
|---|---|
| Sensitivity 1.9 Q instead of 2 Q | The in-process variance test and the differencing test |
| Colluding nodes' noise counted | Both variance tests |
| Each mask key given to one more operator | Both minority tests |
| One diary value in an import statement | The sentinel test |
| A text column's labels in a node's log | The sentinel test |

## The test of the minimum count

- A count passes if it exceeds 499.5 by sqrt(2 ln(1000 *m* / rho)) standard deviations of its noise
  (about 5 to 7). Rho is the counting query's charge (at most 1), and *m* bounds the tests in that
  query. By the discrete Gaussian's tail bound, a group below 500 passes with probability at most
  rho / 1000.
- Charges add up, so however a researcher divides an allowance into retries, the chance that any
  passes is at most the allowance's rho / 1000: 0.03% at epsilon 4.
- The test also runs if one column appears in the availability of all alternatives but one.
- It is made once, on the first cohort. Residents who later go offline or withdraw are not
  recounted. A stopped job does not report its count.
- A withheld share can be estimated, with noise, from the other shares of its segment. The noised
  sums behind counts, segment totals and overall shares are on the ledger, where operators and
  auditors see them.
