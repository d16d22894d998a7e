# An administrator declares each move, and the target accepts it only with every diary

**Problem.** A node took over a revoked node's residents whenever its residents file listed them. An empty diary and a missing file look the same, so the
import guessed: it refused if over ten and a third of the listed residents had no trips, or a twentieth if it had discarded them. Two independent tests broke that.

- A second residents file without any diary moved 500 residents, whose real host could then not take them. The check counted each file alone.
- A node that had once run `--replace` without a residents file took nobody after a rename. A revoked node's residents were in no count, so a mean was 3.37 ± 0.02 for 4.14, at "100% coverage".

Two known issues had the same cause: wrongly listed residents below the thresholds moved without their diaries, and a node with only empty diaries moved later, which the ledger showed.

**Decision.** Each party states what only it knows.

| Fact | Stated by | Where |
|---|---|---|
| Who goes where | The administrator | `MoveDeclared` |
| How many trips each diary has | The source | `saved_trips` in the saved residents, which never reaches the ledger |
| The store has them all, and is no older than the source's last import | The target | One `MoveAccepted` for the whole move |
| Nobody will bring these residents back | The administrator | `ResidentsRetired`. Until then they are eligible and unreachable, so the outage rules apply unchanged |

A move is all or nothing, so the ledger sees the same statements for any set of empty diaries. Losing a diary now takes a wrong declaration and also a wrong confirmation or an outdated saved file.

## Options

| Option | Why not |
|---|---|
| A commitment to each diary on the ledger, which the target opens | A short diary can be guessed from a digest unless it is salted, and the salt is lost with the disk, which is when moves happen. A re-export with another week or column would never match. Nodes are trusted for their sums anyway: the fault to catch is a mistake |
| Move the residents who have trips, and the others later | The ledger would show whose diary is empty |
| A flag for "had trips" in place of the count | It accepts one week's file for a year's diaries. The count also catches that (`test_move_waits_for_every_week_of_the_diaries`) |
| A declaration for a plain rename too | The store's lineage contains the source's last import counter, which is exact, so a declaration would add a step and no information |
| A revoked node becomes "not expected" after a week, like an absent one | An absent node may return by itself. A revoked one cannot, and only a person knows whether its residents will |
| Moves from a node in service | A roster defines the bits of open queries, and only grows. Revoke first |
| Treat nodes that were revoked before the upgrade as outages | Every job would pause after the upgrade. Their residents are retired, and so appear in the coverage |

## Measurements

One node's takeover by a new node, without sockets, in CPU time over three alternating runs:

| Residents | Design | Entries | Bytes | Total | Longest entry |
|---|---|---|---|---|---|
| 500 | Claims | 4 | 17,750 | 0.02 to 0.03 s | 3 to 5 ms |
| 500 | Declared | 5 | 805 | 0.02 s | 1 ms |
| 60,000 | Claims | 63 | 2,048,070 | 3.3 to 3.5 s | 12 to 14 ms |
| 60,000 | Declared | 5 | 813 | 1.9 to 2.4 s | 124 to 155 ms |

Writing the consent column once for the whole move, instead of for each row, took that longest entry to 33 to 57 ms. One atomic entry also made the file of started moves unnecessary.

## Wrong guesses

- The first version held a move back whenever the store had any resident of a node that had erased one of the move's copies. After a split, the other half's empty diaries then blocked it for ever: 2 of 13 model seeds.
  Only a node whose trips the store has, or whose move to it is declared, can become a predecessor.
- It also kept no record of empty diaries that a split had left behind, so a node that later took them back called its store outdated: 2 of 120 new seeds. A listing now begins such a diary anew.
- A recovered node first stayed out of queries only if a diary was missing altogether, so that a correction after the last save would not stop it. An independent model tester recovered in two batches, and a mean
  between them was 0.201 ± 0.002 for 0.45. Any diary that is shorter than saved now keeps the node out, and a correction costs one confirmation.
- A resident whom the host erased just before a rename stayed on the revoked node as an outage, since the erasure might have removed only a copy. Every job then waited two minutes for one person.
  They now count as erased, but a move that lists them still takes them elsewhere: a final erasure would let one wrong declaration end half a node's participation for good.
- The new headings of the coverage first kept the largest count that two older ones had reached. Residents who were removed from a job and then retired counted twice, 33% for 20%. Each resident is now classified anew at every query.
- Before, a move waited until no open query included its residents. They are now eligible throughout, so it could wait for ever. It ends those queries instead, which is free.

## Limits

- Saved residents from an earlier release have no counts. A listed resident without trips then needs `--allow-empty-diaries`, as does one in the original residents file after the store alone is lost.
- A move that waits for that confirmation shows that some diary was shorter than saved, but not whose.
- Trips that were added after the last save are not checked.

**Tests.** `tests/node/test_moves.py` with its seeded model, `tests/ledger/test_declared_moves.py`, `tests/deterministic/test_renamed_node.py` and `tests/cluster/test_moves.py`.
`tests/ledger/test_moved_residents.py` keeps the replay of format 4.
