# A yearly increase of an allowance

An allowance is for life, so a panel ends when it is spent, unless every resident returns to raise it.

| Option | Why not |
|---|---|
| Reset the spending every year | The page would state a guarantee for one year, and hide the total |
| Add epsilon | The state machine has no floating point. Each increase would also be worth more rho than the last |
| Compute the allowance from each query's time, as for an expiry | A revocation must freeze what has accrued, and it carries no trusted time. It would also add a pass over all residents to every query |
| Apply increases when a job is submitted | The page and `plan` would be outdated until then |
| **The leader commits an entry when increases are due** | Chosen. At most one a day, or one for each 4,096 residents |

The conversion to rho is in that entry. It was first a new field of the signed request, which the previous release could not have decoded during an upgrade.

The resident signs both the amount and the next date. So a grant needs no clock, and one that a node returns after a restore gives the same schedule. An increase that is applied between the page's read and its save is
undone by that save and applied again, because the saved date is then past. So an increase need not advance the rule's version, which would have failed the save.

An entry adds at most one increase for a resident, and moves the next date past its own time. If a majority of the clocks is five years ahead, residents get one increase early and the next ones late.
