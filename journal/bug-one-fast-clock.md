# One fast clock set the ledger's time

Found by independent model testers.

**Symptoms.** With one of three operators down and another's clock 30 days ahead, a job silently lost the residents whose rules expired
in 10 days, and residents could not read their records. A pause that was recorded under fast clocks did not expire.

**Cause.** Of two readings, the later was taken, however far apart they were.

**Fix.** If the two middle readings differ by over a minute, the last readings of the silent operators decide, advanced on the monotonic
clock. Without those there is no agreed time: no query opens and submissions are `refused`, while revocations continue. A pause whose
time lies in the future expires on the leader's monotonic clock.

**Again with five.** Another tester had two slow clocks of five while two other operators were down, and a job used expired consent.
The two middle readings of three are the same one, so they never differed. The leader now bounds the median of all the members'
clocks, by putting each missing reading first and then last, and those bounds must lie within a minute.

**Cost.** Jobs wait if an operator restarts while a second is down and a third clock is wrong, or, among five, while two are down and one is wrong.

Three readings of five with one outlier look the same as with two wrong clocks, so that wait cannot be avoided. The leader logs its cause, and `status` reports `clocks_disagree`.

**Certificates.** A third tester's client got `unauthenticated`, which is final, from an operator whose own clock had passed the client's expiry. That check
now uses the agreed time. A handshake still uses the local clock, but its failure sends the client to another operator.
A certificate can also expire between two copies of a write, so the client now reports `unconfirmed` if one of them is unanswered.

**A suspension.** The tester suspected that heartbeats from before a pause of all operators pass for fresh ones. In the simulation, a query then
had a time 30 days old. A leader now advances no job for a second after its own clock has jumped by over a minute.

**Tests.** `tests/deterministic/test_disagreement.py` and `test_certificate_expires_by_the_agreed_time`.
