# An interruption or an erasure left residents without trips behind in a move

**Found** in a review of [the rule for splits](bug-split-takes-residents-without-diaries.md), and by the seeded model of moves.

**How it showed.** A rebuilt node that was killed between two pages of a move never took the rest if none of them had a trip, so the ledger showed
that their diaries were empty. A rebuilt node that erased its only diary with trips took nobody. It was then no successor, and another node used that diary again.

**Cause.** A move needs one diary of the revoked node's residents. The node looked for it among the trips of those who had yet to move.

**Fix.** The manifest remembers the rows whose diaries the store got and has since lost, and the node saves the residents of a move before it sends the first page.

**Rejected.** Counting residents who have moved already would let a recovered node take the other half of its split. Putting a resident with trips
on the last page would show that the page has one.

**Cost.** The store keeps one bit of an erased diary: that it had a trip.

**Tests.** In `tests/node/test_moves.py`: `test_interrupted_move_continues_with_the_residents_without_trips` and
`test_erasure_of_the_only_diary_with_trips_does_not_stop_a_move`.

[Declared moves](declared-moves.md) have since replaced the claims, and the tests of their thresholds.
