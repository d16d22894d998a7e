# After a split, one node took the other's residents without their diaries

Found by an independent model tester.

**How it showed.** One of two new nodes continued in the revoked node's directory, and imported its own half with `--replace`. It took all 1,200
residents, and a mean was 10 for 55.

**Cause.** `--replace` discards trips but keeps every stored resident, and it counted as current for all of them.

**First fix.** The manifest listed the residents whom a replacement had omitted. A second tester found four gaps:

1. `node residents` prints omitted residents too, so a recovery listed them again, and the node later took them without diaries.
2. A replacement before the revocation omitted nobody, even with a residents file.
3. A replacement without a residents file did not omit residents who had no trips before.
4. A plain import of the omitted half counted as outdated, since its rows were old.

**Fix.** Each stored resident has one claim counter (`node/claims.py`), which replaces the lists of omitted rows and of additions. A replacement resets all
claims, and an import claims whom it lists or gives a trip (3), as of that import (4). If the old node ran with a replacement, that restores claims only if it
had no residents file for its diaries (2). A store that does not continue the revoked node's takes its residents only if it has a trip of at least one (1).

**Rejected.** Moving each resident only with a trip fixes the first three, but every rename would publish whose diary is empty, and the guarantee covers any two
diaries. Leaving omitted residents out of `node residents` could lose the only copy of a key, and would not repair files that are already saved.

**Limits.** Without a residents file, the other half of a split cannot be told from residents with empty diaries. If the old node ran with that
replacement they move, and otherwise they stay; the first can be a wrong answer and the second a leak. Each has a test that is expected to fail. A residents file that
lists both halves takes both while they are on one node. If a move from a rebuilt store is interrupted and no remaining resident has a trip, those wait for one.
Residents whom a recovery has listed without diaries need `--replace` for a later takeover. A rebuilt store that erases the only diary with trips before
the move takes nobody, so it is no successor, and that erasure binds only itself, as for a node of one resident. Seed 13 of the model shows this. Counting
an erasure as a trip would let one erased copy reopen the first gap. Of seeds 12 to 47, only 25 fails too: it splits off a half without trips, and `--replace` refuses that.

**Cost.** One to nine bytes of the manifest for each resident.

**Tests.** In `tests/node/test_moves.py`: `test_replacement_takes_no_resident_whom_it_omits`, those that call `start_split`, and the splits of `test_queries_use_exactly_the_current_diaries`.
