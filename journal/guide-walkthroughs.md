# Following the guides as a new user

A model that wrote none of the product installed a wheel of the committed tree in a fresh environment
and followed the README and each role's guide from outside the checkout, on loopback. It also ran every
command with ordinary mistakes, and `local up` on 19 edited variants of a population directory.

| Role | Done |
|---|---|
| Researcher | The commands, both examples, the report in Chromium; 1 to 3 nodes with diaries, 1 to 5 operators, epsilon from 0.0003 to 1e300, from 1 iteration |
| Node host | Import, links, `node run`, appending, export, erasure, and restoring after a lost disk |
| Resident | The page in Chromium at phone width, with the node down and the link's operator paused; receipts; the commands and the Python client |
| Operator | Founding, public certificates from a test authority, renewal, replacement, backup, restoring and vouching, revoking, status and metrics |
| Auditor | Export, verification, a truncated export, and `included` for a revoked and an erased resident |

Not run: the systemd units (`systemd-analyze verify` only) and Prometheus itself (its routes were read with `curl`).

## What got in the way

| Problem | Fix |
|---|---|
| After the public certificate step, Chromium refused every link: links named the operator's consortium address, which gets the consortium's certificate | The credentials carry the public addresses, and links and `operator run` default to them. Documenting `--link-address` came first, but left the default wrong for every real deployment |
| A local cluster had no way to get a resident's link, so its page could not be tried | `local link` |
| `job wait --json` printed nothing for a cancelled or failed job | It prints the last status, then fails |
| `node import` into a researcher's directory wrote links that would never be enrolled, and a mistyped directory was left behind | A first import without `--link-address` checks for a node's credentials |
| Errors of `local up` advised a mapping file, which it could not take | It reads `mapping.toml` in the population |
| A resident listed under the wrong node was reported as having no row | The message says that none assigns them to this node |
| A node without one of the model's columns made the refusal say that too few residents consent to the purpose | It names the institution and columns as well |
| A link given in place of `RESIDENT_ID` was taken for an identifier | It is used as a link |
| Usage errors took four lines, and file errors showed an errno | One line each |
| The systemd steps installed a wheel that no step built; `vouch --yes` and the saturation of huge budgets were undocumented | Documented |

No command printed a traceback.

## Input variants

The model file was rewritten in 29 ways and a diary in 64, and each was fitted with `pooled`. Of the
model files 15 gave the same fit and 14 an error that names the cause. Of the diaries 33 gave the same
fit and 19 an error. The other 12 changed a mode's label, which `pooled` treats as an unknown choice: it
drops those trips and prints their number. A private fit drops them without a count, so a host should
list the modes in a mapping file, which makes them an import error.

## Small cohorts

The test population had 1,500 residents with 11 trips each, and the model 6 parameters.

- At epsilon 0.001, an early planner reported `converged` at its starting values, with standard errors
  below 1e-4. Its successor failed in 2 of 9 fits on a singular matrix. At commit 42270ef all 8 fits
  ended as not converged.
- At epsilon 1 and that commit, 17 of 60 fits converged. In those, 8% of the estimates were more than 1.96
  standard errors from the pooled fit, and the median standard errors were 2.2 to 2.9 times the pooled
  ones. `plan` had forecast 1.75 times, at an earlier commit, and gave no warning.

## Left as it is

`job wait` on a stopped cluster waits for ever, after one line that says so. The client cannot tell that
from a partition, through which it must wait.
