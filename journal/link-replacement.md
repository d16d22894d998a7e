# Replacing a private link

A link was the resident's only credential. A lost one left the consent unchangeable, and a leaked one let a stranger renew it.

## What changes

| Option | Why not |
|---|---|
| Enrol the resident again | A second allowance, and the revocation is lost |
| Replace the resident's key everywhere | Stores, saved residents files, moves, erasures and nodes' histories all name a resident by it. Every old copy would be a namesake |
| **Keep the enrolled key as the name, and record which key may sign** | Chosen. No file of a node changes, and the command works while the node is down |

The statement carries the host's time, which must advance. Otherwise a delayed copy of an unconfirmed attempt could end the link of the repeat.

## A host that renews a withdrawn consent

| Option | Why not |
|---|---|
| A link that was issued after a revocation cannot renew it | A resident who has lost the link could never return |
| An administrator approves each such renewal | The administrator cannot check the resident either, and would ask the host |
| The old link can still revoke | Whoever has a leaked one could keep the resident out for ever |
| **Allow it, and show it to the old link, the record and the audit** | Chosen |

The victim of a dishonest host has only the old link, so that must be where they find out. It tells the holder of a leaked link the date, and whether consent was renewed.

## After a restore

A lost replacement would revive the leaked link, and the node's returned revocation would have an unknown signer. So a history carries its links. A revocation with the new link that arrives before the node is back
leaves a tombstone, which the returned link then applies.

Until the node is back, the restored ledger accepts the leaked link. An independent model tester showed that its grant then outranked the resident's own, being later. Such a grant now ends in a revocation once the
replacement is known. Restoring the earlier rule was rejected: the resident may have used the old link to narrow it, and a revocation is safe in both cases. The same tester found that a returned grant counted as a renewal
because of its new log index; positions decide that now.

The links in a history are not signed by the node that issued them, because a restored ledger may not know that node. So a node that deviates from the protocol could, after a vouch, claim a link for any resident,
and sign a rule with it. The same three views would show that replacement.
