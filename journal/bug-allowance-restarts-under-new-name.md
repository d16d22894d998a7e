# Allowances restarted when a revoked node returned under a new name

Known from the operators' guide.

**Symptom.** The ledger ignored an enrolment with a key that it knew. A host whose credential was revoked therefore had to issue new
links, and its residents got new allowances and lost their revocations.

**Fix.** From format 4, enrolling a revoked node's resident with the same key and identifier moves the row to the new node. The leader
admits the move only when no open query may include the resident, because a seal looks up its residents' nodes. A snapshot records
the order of the moves, since the order of a roster defines the bits of a query.

**What remains.** A host that gives one person two keys still creates two allowances. The ledger has nothing that identifies a person,
and identifiers are local to a node, so no rule on the ledger can detect that.

**Tests.** `tests/ledger/test_moved_residents.py`.
