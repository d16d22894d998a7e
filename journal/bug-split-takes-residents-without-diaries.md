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

**Fix** (since replaced by [declared moves](declared-moves.md)). Each stored resident has one claim counter, which replaces the lists of omitted rows and of additions. A replacement resets all
claims, and an import claims whom its residents file lists, as of that import (4). Trips claim nobody (2, 3): without a residents file, the other half of a split
and residents with empty diaries are the same input, so taking them was a wrong answer and leaving them a leak. Now nobody moves until the host lists them.
A store that does not continue the revoked node's takes its residents only if it got the diary of at least one (1), which may have been erased since.
A residents file that lists many residents without their diaries stops the import, where only the host sees it.

A third tester found four more:

5. After an uneven split without a residents file, the saved residents listed both parts, and the smaller was under a third. The manifest now records whose trips a replacement
   discarded, and an import stops if it lists over ten and a twentieth of such residents.
6. Saved residents that preceded their diaries escaped the check. The manifest now keeps them as unchecked until an import brings a trip of one of them.
7. `--allow-empty-diaries` let an export without trips discard every diary. It now does so only if no listed resident has a stored trip.
8. Recruits whom a replacement had omitted stopped a later recovery, once they had trips. It now stores their trips, and counts them as not listed.

**Rejected.** Moving each resident only with a trip would publish whose diary is empty at every rename, and the guarantee covers any two
diaries. Asking for a list only if some diary is empty would publish that one is. Refusing every `--replace` without a residents file would stop ordinary corrections.

**Limits.** A file that lists both halves takes both while they are on one node, if the half without diaries has at most ten residents or a third of the file
(a twentieth, if the store had their trips). On an empty disk, a file without keys looks like a first import, and is not checked.
That is the same input as a node with so many empty diaries. Up to that limit, or in a plain import, a node that gets no trip at all of a revoked node's residents takes none
until the host passes `--allow-empty-diaries`, and the ledger shows that delay. Moving them at once would take the residents of a host who imports the diaries second, and refusing the import
would stop that host. Of 400 seeds of the model, one failed, because its host did not pass that option.

**Cost.** One to nine bytes of the manifest for each resident. After a `--replace` without a residents file, a rename needs one more command.
A recovery in which over a third of the diaries are empty needs an option, as does a `--replace` that lists residents and empties over ten and a twentieth of their diaries.

**Tests.** In `tests/node/test_moves.py`: `test_replacement_takes_no_resident_whom_it_omits`, those that call `start_split`, `test_move_does_not_show_whose_diary_is_empty`,
`test_residents_file_of_both_halves_is_refused_with_the_diaries_of_one`, and the splits of `test_queries_use_exactly_the_current_diaries`.
For 5 to 8: `test_residents_whose_trips_were_discarded_are_not_listed_unconfirmed` and the four after it. The next two show the limits, and are expected to fail.

[Declared moves](declared-moves.md) have since replaced the claims, and the tests of their thresholds.
