# Floods of handshakes made revocations fail

Found by the developers' [flood benchmark](http-api.md#revocations-under-floods).

**How it showed.** Under a flood from 4,000 addresses, 9 of 9 revocations failed.

**Cause.** Addresses took equal turns, so a new connection waited for one handshake of every flooding address.

**Fix.** The listener counts each address's unfinished handshakes of the last minute or two for each completed one, plus 1/256 of those of its /24 or /48. Every second
handshake goes to the waiting address with the lowest count; the others keep the round robin, so a busy address is not starved. The limits on
queued connections and unfinished handshakes evict the more active of a few candidates. Scanning all queues for each eviction was itself a load.

**Failed attempt.** Counting all connections alike. On shared cores, 4,000 addresses each connected only twice in ten seconds, less than the
resident had before, and 2 of 2 revocations failed. Completed handshakes now only break ties.

**Second failed attempt.** Counting a connection as unfinished from its arrival. A hundred residents who connected from one address in the same second then ranked behind
a thousand flooding addresses, and 24 to 47 succeeded (`combined_loads --shared`). Only started handshakes now count, and each completed one offsets 16: with a factor of 1,
a burst took one round trip for each doubling, and 9 of 100 failed in one of two runs. While only
addresses with mostly unfinished handshakes wait, a busy process also starts 3 in a loop iteration instead of up to 16, since every step of a revocation waits for one iteration.

**Result.** With the three operators and the flood on 4 cores, 0 of 29 revocations failed under 4,000 addresses; the slowest took 3.3 s.
Under 100 addresses it was 0 of 20.

**A busy shared address.** An independent model tester had 4,000 addresses complete one handshake in eight. An address with 1,500 earlier connections then ranked behind them all,
because its connections did more than break ties. At most 16 now count. On 5 cores, 7 of 240 revocations from it failed instead of 53, in one run each, and `combined_loads` passed with and without `--shared`.
In a model of the queue at 300 handshakes a second, its failures end after 20 s instead of never. If the flood completes every handshake, they never end. Its addresses then look like residents', and the shared
one like a heavier flood. A cap of 2 let about 40% through in that case, but would rank a resident's second connection with the flood.

**Credit for residents.** What a flood lacks is enrolled keys. Each key that signs a request now accounts for 16 connections of its address, once a minute and for one address. The divisor applies
before the cap, so a flood from inside a shared address still ranks it last, and one key lifts no flood above a new address. An address without recent residents gets its first turns from the round robin, or as a new address,
and each resident who gets through raises it. This is tested on the ranking, and was not timed under a real flood.

**What is impossible.** A flood from the resident's own address that opens connections faster than they are served. Before the handshake, an operator
knows only the address and the ClientHello, and a flood can copy a browser's. So every order of service gives the resident the flood's own
chance. Dropping repeated ClientHellos is avoided at no cost. The revocation fails with an error that is safe to retry, also from another network.
A flood from so many networks that none connects twice in a minute is the same case.

A secret in the ClientHello would break that symmetry, but a browser offers no place for one. A session ticket is given to the flood as well, and a first visit has none. A server name for each resident needs a
wildcard certificate and DNS at every operator, and shows who revokes to everybody on the path. A puzzle needs a page, and so a handshake first. So the promise is P3's: a refusal within 10 s.

**Tests.** `test_wait_of_a_new_address_does_not_grow_with_the_flooding_addresses` and the four after it;
`test_flood_that_fills_the_queue_refuses_its_own_address_and_admits_another` and the three after it.
