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
