# Residents' requests: failover, errors, limits and receipts

## Problem

A revocation must be answered within 10 s, and its error must be true: `refused` promises that it
never takes effect. The caller is anonymous at the TLS level, is often a phone, and may have picked
an operator that is paused. Only the first section below has measurements; the other choices were
made by argument and are pinned by tests in `tests/residents/`.

## Failover

An operator may take 8 s to answer, and a paused one never does, so trying operators in turn cannot
meet the deadline. The same signed bytes therefore go to the next operator after 0.4 s (0.7 s in the
browser, whose network is slower), and the ledger applies a request identifier once.

Wall time of `choiceledger consent revoke`, including about 0.5 s of start-up, with 5 operators on
loopback, three runs each. Each fault starts just before the first run.

| Fault | Answer | Seconds |
|---|---|---|
| Leader paused | committed | 0.83, 0.54, 0.59 |
| 3 followers paused | `refused` | 5.25, 5.22, 5.23 |
| All 5 paused | `refused` | 5.18, 5.16, 5.17 |
| 3 killed | `refused` | 4.02, 4.10, 4.03 |

A paused operator's kernel accepts the TCP connection, which suggested that every attempt on it must
count as `unconfirmed`. It does not: the TLS handshake never completes, so the request is never
written, and `refused` is true. On a connection that was already open the request is delivered, and
the answer is `unconfirmed` after 7 s. `fetch` does not expose this difference, so the page calls
every network failure `unconfirmed`.

## Rate limits

A revocation of an unknown key must be stored, because the enrolment may still be on its way. Keys
cost nothing to make, so with one limit for all revocations a stranger could use up the rate of real
ones and grow the log at 2,000 entries a second.

| Option | Verdict |
|---|---|
| Limit by client address | Rejected: phones share addresses, and operators should not track them |
| Reject a key beyond its own rate | Rejected: a resident's own client bug could then block a revocation that matters |
| Classify before admission, and move unknown or too frequent keys to a small separate class | Chosen |

The signature is verified before the key's rate is charged; otherwise anyone who knows a public key
could demote its owner. The price is a second verification when the entry is submitted. A flood of
TLS handshakes still shares the event loop with revocations; nothing here limits that.

## Receipts

Every result is a receipt, so there is one response format and no separate route whose answer could
differ from what the resident saw. The statement is embedded as a string, which needs no canonical
JSON and survives reformatting by the browser. A receipt that carried the consortium's certificate
could be verified with no other file, but so could a forged one; the verifier supplies it instead.

## Clocks

A read request carries a time, so that a copy of it expires. A phone's clock may be wrong by more
than the 5-minute window, so the page embeds the ledger's time and signs with the offset. Revocations
carry no time: no clock error should be able to block one.

## Many residents behind one address

Handshakes are queued by source address, so a revocation from behind a busy NAT waits with its
neighbours' reads. After 1.5 s the operator closed the connection, and the client tried each operator
only once. With enough cores, 200 connections drain in time and nothing failed; the fault appears when
the operators are short of CPU.

`taskset -c 20,21 python -m tests.residents.shared_address_load` keeps 200 or 600 reads in flight to
each of 3 operators, each on a new connection, while 16 threads revoke. The variants alternated, three
10 s runs each, on a 32-core machine with a load of 15 to 43. Cells are failed revocations.

| Variant | 200, any operator | 200, one operator | 600, any | 600, one | Median at 200, slowest thread | Slowest |
|---|---|---|---|---|---|---|
| Before | 0 of 430 | 16 of 352 | 4 of 643 | 144 of 1,153 | 1.2 to 1.6 s | 2.5 s |
| Queue for 3 s | 0 of 243 | 0 of 224 | 0 of 259 | 17 of 192 | 2.3 to 2.6 s | 3.3 s |
| **The client connects again** | 0 of 422 | 0 of 361 | 0 of 680 | 0 of 450 | 1.2 to 1.6 s | 3.2 s |
| Both | 0 of 237 | 0 of 247 | 0 of 203 | 0 of 175 | 1.8 to 2.8 s | 6.1 s |

The longer queue looked like the root-cause fix, but it sheds no load, so everyone waits longer, and it
takes 1.5 s from the time allowed for the commit. It was removed. A connection that closes before its
handshake carried no request, so repeating it keeps `refused` true. The wait itself remains: an operator
cannot tell a revocation from a read before the handshake, so only more handshake capacity shortens it.
[operator-processes.md](operator-processes.md) continues from here, and `benchmarks.cluster.operator_load` has replaced that script.

Reconnecting hid the fault only from our own clients. With the history test's connections unlimited again, on 2 shared cores,
a revocation had its connection closed and no operator answered it. The HTTPS port now differs in three ways, measured only together:

- A connection waits for up to 10 s, in a queue of 4,096.
- One whose client has gone gets no handshake, which sheds the backlog after a pause.
- A source may have 1,024 unfinished handshakes if their ClientHellos have arrived. At 128, one slow client blocked its neighbours.

In the 90 s after the last operator was killed, 1,114 revocation attempts had failed to connect before, and 28 did afterwards (one
run each; both include the restart of a wiped operator). That second run never ended, for a reason in the recorder: its loop lagged by
8 to 17 s, so its own 13 s timeout dropped every new connection before it could be reused. Its timeout now leaves out its own lag,
while the checker's 10 s still includes it.

## Rate limits as built

Each operator limits these classes separately, and answers HTTP 429 beyond them. A request from a
key that is not enrolled, or beyond 10 a second of one kind from one key (after a burst of 100), is
*surplus*.

| Class | Requests a second |
|---|---|
| Revocations | 2,000 |
| Surplus revocations | 10 |
| Grants, with job cancellations | 200 |
| Reads | 2,500 per HTTP process |
| Surplus reads from enrolled keys | 1,000 per HTTP process |
| Records of more than 16 jobs, one at a time | 500 per HTTP process |
| Other surplus requests, including such records | 50 per HTTP process |

Anyone can create a key, so a ledger takes about 100,000 revocations from keys that are not enrolled.
After that they get `unknown_resident`; enrolled residents are unaffected.
