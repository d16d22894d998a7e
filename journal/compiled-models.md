# Machine code for each model, and interpolated pairs

## Problem

A family on the general evaluator was to take at most twice the mixed logit's time on a node. Its Hessians took 5 to 25 times as long, and its moves up to 8 times.
There were two causes: every one of a Hessian's 860 probes was evaluated, and the interpreter's gradients were slow. A gradient at 8 columns took 200 ns a trip, against 46 for a value,
because a narrow call gathers its features from eight trips.

Times are thread CPU milliseconds for 200 `metro` residents with 30,000 trips, on a machine whose load was 25 to 100 on 32 cores. The same code varied by a factor of 1.5, so fits alternated with the mixed logit's.

## The limit

A *pass* evaluates 8 float64 lanes on every trip. A nested logit's value has about 200 vector operations a trip, and its gradient 300. At two a cycle, that is 0.8 and 1.2 ms a pass.
Evaluating 860 probes takes 108 passes, so even perfect code needs 86 ms, against a target of about 35. So the pairs had to go, and the code had to be near its limit.

## Options

| Option | Outcome |
|---|---|
| Teach the tuned kernel each family: a Cholesky factor, a map of the coefficients, a nest's sums, a Box-Cox feature, a weight | Not built. It would share the mode search and the draws, but it is five changes to the kernel's motion and control variates, and cross-nested logits and other formulas would still need the general evaluator |
| A logit with one weight a resident on the tuned kernel | Not needed: the general evaluator now takes half of the mixed logit's time for any weights |
| A Hessian from differences of gradients | Rejected. It is no longer a difference of the candidates' values, and differs from that by half of the truncation error |
| **A cubic between the doubled axes** | Built, and [off by default](#why-the-interpolation-is-off). It reproduces the candidates' values to the fourth order, for any family |
| Interpolating the axes and their mirror images too | Rejected. It saves about a third of the compiled work, but no first difference would come from an evaluated value |
| **Machine code for each model** | **Kept.** I had expected compilation to cost a small node more than it saves. With text templates and no optimizer it takes 80 to 130 ms a model. With the pairs, it saves 0.8 s or more of a fit on 200 residents |

The mode search and the draws therefore still exist three times. `pooled`'s copy is also the reference for the tuned kernel.

## Pairs

a + b is the midpoint of 2a and 2b, which are candidates too. Hermite's cubic gives f(a + b) = (f(2a) + f(2b)) / 2 + (g(2a) - g(2b)) · (b - a) / 4, where g is the gradient. With random
coefficients, f is one moved draw's log-ratio plus its control variate, as a function of the probe's changes.

A fit's axes are curved in standard deviations and nonlinear terms, so a pair misses the midpoint by a remainder. The mean gradient corrects that to first order. The remainder is measured along the
axes, since a column's largest step would hide a stiff direction beside a ridge. Beyond 0.03 axes the pair is evaluated.

| Largest difference of a whitened mean Hessian from evaluated pairs, on a fit's own queries | Search | Estimation |
|---|---|---|
| `metro`: weights, nests, Box-Cox | 0.00001 | 0.00003 |
| `metro`, mixed: correlated, nests, willingness to pay, Box-Cox | 0.03 | 0.0009 |
| London, four models without random coefficients | 0.001 | 0.001 |
| London, three with them | 0.01 | 0.006 |

Forward differences themselves err by about 0.02. On London's short diaries the interpolation gained nothing, so models of up to 12 parameters now evaluate every pair.

## Code

| Variant, nested mixed logit | A value's pass | A gradient's pass | Compilation |
|---|---|---|---|
| The interpreter | 1.4 | 6 at 8 columns | |
| One loop over the trips | 2.1 | 3.4 | 76 |
| That, loading a feature at each use | 2.1 | 2.8 | 79 |
| That, with 16 or 32 lanes | 1.7; 1.7 | 3.0; 2.9 | 125; 224 |
| **Loops of about 24 instructions over 16 trips** | 1.2 | 1.9 | 109 |
| The same over 32 trips; with 40 instructions; with 64 | 1.4; 1.4; 1.7 | 2.1; 2.3; 2.6 | 115; 105; 100 |
| The kept one on a quieter core, with LLVM's level 0, **1** and 2 | 1.4; **0.8**; 1.3 | 3.5; **1.3**; 1.3 | 36; **78**; 91 |

My first guess was wrong: straight code in registers was slower than the interpreter. One trip is a chain of about 230 cycles, and the processor cannot overlap enough of them. Wider vectors hardly help,
probably because LLVM finishes one part's chain before it starts the next. Short loops do, and their code is no longer. The kept variant is at the limit on a quiet core.

Three formulas changed, and were not timed apart. A logsum of three or more has one logarithm, and its gradient no further exponential. Only terms that may be undefined guard their derivatives.
Box-Cox has one formula for values and gradients, which took its gradient's pass from about 3.5 to 1.7 ms, across runs.

LLVM may turn a selection into a branch if it knows that all lanes are equal, as for an alternative's availability. Such a condition first adds a vector of zeros from memory. A test searches the machine code
for any path from a vector to a flag, an integer or a call. On the values of `benchmarks.timing.evaluator`, times were 0.78 to 1.22 of the ordinary ones. A full node used at most 0.66 of its padding's budget for a nested fit.

## Each change's gain

| Change | Before | After |
|---|---|---|
| Machine code in one loop, and pairs: a nested Hessian; a correlated one | 118; 293 | 25; 49 |
| Pairs alone, on 60 residents with the design: a Hessian | 2 to 3 times | 1 |
| Pairs when the incumbent is itself a probe, which shifts the axes by one: a final Hessian | 446 | Not timed apart |
| That and the short loops: a correlated fit, over the mixed logit's | 3.3 | 2.0 |
| Control variates in factored form, and fewer copies | No gain beyond the noise | |
| Copies of a candidate share one anchor: a mixed model's test for separation | 1,393 | 187 |
| Candidates without a variance skip the integration beside an incumbent with one: a scan of shapes | 1,431 | 22 |
| A latent class fit resumes from its screening's basis | 25 queries | 23 |
| `pooled` on 100 residents, with Hessians from gradients: nested; Box-Cox | 0.96 s; 3.6 s | 0.5 s; 1.9 s |

| A whole fit over the mixed logit's: median and worst of three | Before | After | After, 30 residents |
|---|---|---|---|
| Trip weights | 1.7, 2.0 | 0.5, 0.5 | 0.4, 0.5 |
| Nests | 2.1, 2.4 | 0.8, 0.8 | 0.7, 0.8 |
| Box-Cox | 4.8, 4.8 | 0.9, 1.0 | 0.8, 0.9 |
| Two latent classes | 1.6, 1.6 | 1.7, 1.8 | 1.7, 1.8 |
| Mixed, correlated | 8.5, 9.4 | 2.2, 2.2 | 1.9, 1.9 |
| Mixed, nests | 7.1, 9.0 | 2.1, 2.2 | 2.1, 2.6 |
| Mixed, willingness to pay | 10.6, 14.3 | 2.4, 2.7 | 2.2, 2.3 |
| Mixed, Box-Cox | 27.9, 31.2 | 4.8, 5.0 | 3.1, 3.5 |

On 1,200 residents the mixed models without Box-Cox took 2.0 to 2.4 times. The two columns replay different recordings of the fits. In a run at a load of 73, the three middle mixed models took 2.6 to 2.9 times, and at worst 3.3.

The mixed logit itself then became a third faster, since its final Hessians take one draw and it finds more pairs. Against that, five runs gave medians of 0.7, 1.1, 1.4, 2.6, 2.8, 2.9, 2.9 and 4.5,
in the table's order. Their worst were 0.8, 1.4, 1.7, 3.0, 3.6, 3.8, 4.8 and 7.5.

## A long diary's Hessian

With 3,000 trips and a lognormal coefficient, a resident's whitened Hessian had a simulation error of 1.3, against 0.03 in the tuned kernel. It fell with the number of draws, but not with the subsample's size.
So it was the error of the mean over *all* draws, which the control variate had kept. A draw's gradient is about the root of the trips, and antithetic pairs cancel it only as far as their weights are equal.
Stein's identity gives that mean exactly if the posterior is normal.

| Error at 8 draws, normal; lognormal | Before | After | Tuned kernel |
|---|---|---|---|
| 4 trips | 1.39 | 1.35 | 0.66 |
| 20 trips | 0.44; 1.57 | 0.34; 1.54 | 0.11; 0.34 |
| 150 trips | 0.43; 0.59 | 0.09; 0.28 | 0.11; 0.13 |
| 3,000 trips | 0.69; 1.32 | 0.02; 0.04 | 0.01; 0.03 |

## Why the interpolation is off

The method is fixed: every candidate is scored from function values. An interpolated pair's value is accurate, but the second difference that a fit reads from it is
(g(2a) - g(2b)) · (b - a) / 4 and two diagonal terms, so the off-diagonal Hessian comes from analytic gradients. That is the option rejected above, under another name. The tuned kernel's pairs differ:
they multiply evaluated probabilities. So `INTERPOLATES_PAIRS` is false, and the tables above, which have it on, show what the requirement costs.

| A whole fit over the mixed logit's, median | Weights | Nests | Box-Cox | Correlated | Mixed, nests | Willingness to pay | Mixed, Box-Cox |
|---|---|---|---|---|---|---|---|
| Interpolated | 0.7 | 1.1 | 1.4 | 2.8 | 2.9 | 2.9 | 4.5 |
| **Evaluated** | 1.5 | 2.2 | 4.0 | 5.5 | 7.2 | 8.3 | 19.1 |

The second row is from a later search, with fewer Hessians.

## What is left

With the interpolation, mixed models miss the target by about 45%, and with Box-Cox by more, because that fit has twice the queries. Latent classes miss it by 30%: a query costs little more than the mixed logit's, but a fit has 25. Compiled code is 40% of a correlated fit, and near its limit. The rest is NumPy's
work on small arrays, spread over about 30 lines, of which the largest takes 5%. Only compiling that, or float32, could halve it. A lognormal coefficient's sigma also has three to four times the tuned
kernel's simulation error in its score, probably because the general evaluator lacks the control variates along a posterior's ridge.
