# What counts toward an institution's quota

One lab could spend everyone's allowances in one job.

| Option | Why not |
|---|---|
| A share of each resident's allowance for each institution | A column of 8 bytes for each resident and institution, 384 MB at 4 million and 12. Each job would refuse other residents, and nodes would have to return every column after a restore |
| The mean charge over the residents | A revocation or an enrolment would change what was spent, and a job on a few residents would be nearly free |
| **The sum of the jobs' charges** | Chosen. It bounds the cost to any one resident, and depends on no resident's record |

So a move, an erasure and a revocation need no rule. The price is that two jobs on disjoint samples count twice.

A started job holds its reservation against the quota, exactly as against an allowance, so concurrent jobs cannot exceed it. A lowered quota does not stop a started job, because that would lose what it has paid for.

A vouch for intact disks loses nothing. A restore loses jobs, and nodes return only each resident's total. Charging that total to every institution would punish those that ran nothing, so the manual leaves it to the administrator.

## Shared jobs

A recipient names a shared job by its chosen identifier, which is unique only for one researcher. Exposing the ledger's qualified identifier would show that another researcher has the same one, and every client
document would need both. Instead the ledger rejects a second shared job of one identifier for one institution, so that an identifier never has two meanings among them.
