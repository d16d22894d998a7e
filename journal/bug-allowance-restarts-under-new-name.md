# Allowances restarted when a revoked node returned under a new name

Known from the operators' guide.

**Symptom.** The ledger ignored an enrolment with a key that it knew. A host whose credential was revoked therefore had to issue new
links, and its residents got new allowances and lost their revocations.

**Fix.** From format 4, enrolling a revoked node's resident with the same key and identifier moves the row to the new node. The leader
admits the move only when no open query may include the resident, because a seal looks up its residents' nodes. A snapshot records
the order of the moves, since the order of a roster defines the bits of a query.

**A second way.** An independent model tester recovered a store with the original residents file, discarded the new links as the guide
says, and later gave the node a new name. All 700 residents were enrolled again under keys that nobody held, 5 revocations included.
A node now saves the keys of its roster in its directory. Enrolments, imports and `node residents` prefer those to the store's, so
such a recovery issues no links either. An import counts the keys that it replaces.

**A third way.** A saved residents file or a backup lacks the residents who joined later, so they got new keys under the new name.
A node now enrols no identifier that is on one of its sources, or on a node with which its store shares a resident. It leaves
those residents out and says so. Adopting the old key instead could put another person's diary under that key's consent.

**What remains.** A host that has lost its whole directory and its saved residents, and starts under a new name, still creates
second allowances, as do two hosts of one person. No rule can prevent that. Identifiers are local to a node, and keys are random. A new host
that numbers its residents from 1 therefore sends exactly the statements of a returning host with new keys. Linking them would put the
new host's residents under other people's consent, and refusing them would stop every such host. A fix needs a new input, such as an administrator's
declaration that one name continues another.

Replacing a lost or leaked link needs one too. A leaked key signs as well as its owner, and a lost one signs nothing, so only a third party could
authorize a new key. An import's keys cannot serve, since a recovery with the original residents file would then replace every link.

**Tests.** `test_allowance_and_revocation_belong_to_a_key_and_not_to_a_person` states the limit. `tests/ledger/test_moved_residents.py`, `test_resident_whom_the_saved_keys_lack_gets_no_second_record`, `test_store_with_new_keys_enrols_nobody_twice` and
`test_recovery_keeps_the_keys_that_the_node_has_seen_on_the_ledger`.
