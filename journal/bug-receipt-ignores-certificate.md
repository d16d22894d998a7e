# `consent verify` accepted receipts of expired and revoked operators

**Found.** It was one of the documented limits of trust, which this entry goes through.

**Cause.** A receipt must outlive its certificate, so the certificate's dates were not checked at all.

**Fix.** The statement's own time must lie within the certificate's lifetime. A revocation is known only to the ledger, and
whoever holds a stolen key can backdate a statement, so no check of the receipt alone can be sound. `consent verify --export`
compares the statement with the ledger at its index, and rejects a signer that was revoked before it.

It at first compared only the key, request and rule. An independent model tester changed the resident's identifier and the spending
in a forged receipt, so those, the node, and each listed study and change are now compared too.

A third version was needed, because a forged receipt still passed with any reserved share, and with any shares, needed epsilon or absence
counts in a study. The audit now builds each study with the operator's own function, and compares every field that the receipt sets.

**Rejected.** Rejecting every receipt of a revoked operator: each removal revokes one, and residents would lose their proof.

**The other limits.** The brief's faults are crashes, partitions and dropouts, and its privacy promise is against what
researchers see. These limits each need a party that lies, or a key or a directory that is handled against the guides.

| Limit | Why it stays |
|---|---|
| A node can submit a false sum, or omit its noise | It holds the diaries, so it can as well invent or publish them. The noise already allows for a fifth of the nodes |
| A host creates its residents' keys | The same host holds their diaries |
| One operator signs an export | The audit recomputes everything but the log's uniqueness. Exports of several operators show that |
| Researchers' and administrators' names are unsigned | Only an operator that lies could record a false one |
| `audit verify` without a genesis hash passes any ledger | It has nothing else to compare with, and prints the hash as "not checked" |
| A copy of a whole operator directory keeps an epoch key | `operator backup` omits it, and it takes a majority's keys of one epoch to unmask a sum |
| The audit takes the unmasking as given | Checking it would need the erased keys. Each step's check words must match its cohort |

One is no matter of trust: a lost or leaked link cannot be replaced. That needs an entry that changes a resident's key, and
a rule for who may sign it, which is a new feature. No promise says otherwise, and the host can erase the diary without a link, so the
[residents' guide](../docs/residents.md#a-lost-or-leaked-link) states it as a limit.

**Tests.** `test_statement_from_outside_the_certificates_lifetime_is_rejected`,
`test_receipt_of_a_revoked_operator_must_agree_with_the_export`, `test_receipts_agree_with_an_export`.
