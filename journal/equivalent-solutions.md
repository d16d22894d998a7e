# One of several equivalent solutions

**Problem.** `b / (1 + exp(k * (x - m)))` is unchanged if b and k change sign and the constants rise by b. One of 40 London fits converged on that
mirror image, 21.5 standard errors from `pooled`. Both answers were maxima, but a reader who compares them sees a wrong one.

Each command had its own tie-break. `pooled` kept the first start that reached a log-likelihood. `fit` chose a branch once, after its search, among the shapes that
had room for probes. London's maximum is at infinity (m falls and b grows), so the rule did not act there: started at the mirror image, 8 of 8 fits stayed on it.

| Option | Verdict |
|---|---|
| A rule for logistic curves | No. Hill curves, a bell curve's width and two terms of one form have the same problem |
| Only warn | The two commands would still differ, and a start would not decide which one a fit reports |
| Convert the result afterwards | The reported estimate would no longer be the committed incumbent, and profile intervals do not convert by a Jacobian |
| **Move the chart's anchor before the last move** | A chart depends only on the contrasts, so the measurements keep their coordinates. The last Metropolis test checks the new values on the diaries |

**Method.** Starts negate, exchange or redraw one term's inner members, or exchange two terms. Only those with a lower sort key are refined, by least squares on the
reference trips. One is equivalent if its residual is below 1e-7 of the nonlinear variation, and stays so when each random coefficient leaves its location: a random b in
one utility has no mirror image, because the constant would have to be random too. `pooled` calls the same function between its two Newton runs.

**Result.** Started at the mirror image, all 8 London fits (seeds 100 to 107) reported k between 1.10 and 1.26, and `pooled` has 1.11. The selection takes 0.04 to 0.15 s of the planner's
CPU for that model, and no query. The tests have nine formulas whose equivalents were derived by hand.

**Wrong guess.** `b * (age - m1) * (age - m2)` seemed to be missed. Beside a constant it is a ridge, not a pair of solutions. On a ridge only signs are compared, or the selection would slide along it.
