# Failover in the client, and floods at the server

## A paused operator gives no error

A dead operator refuses the connection at once, but a paused or partitioned one accepts it and stays
silent. An operator may need 8 s to answer a write, and a revocation must be answered in 10 s, so
trying operators in turn with a timeout each cannot work. The client therefore hedges: after 0.4 s
without an answer it also asks the next operator. That is safe because every request is idempotent.
It then stays with the operator that answered, so a pause costs one delay per connection, and a
random first choice spreads the load.

Hedging changes the meaning of `refused`. One operator's refusal says nothing about an attempt that
is still in a paused operator's socket. A write is reported as `refused` only if every attempt was
refused or failed before it was sent, and otherwise as `unconfirmed`.

## Floods

Handlers share the event loop with consensus. Each class of request has its own rate and concurrency
limit. A rejection is delayed by 0.25 s, since a client that retries in a loop would otherwise cost
as much as one that is served. With 256 connections reading, the operator served about 3,500 reads a
second, and revocations took 22 to 37 ms at the 99th percentile. Four runs at a higher machine load
gave 26 to 88 ms.

Parsing a model takes 4.5 ms for `metro` and 220 ms for the largest permitted model. It runs on one
thread that rests twice as long as it works. A flood of the largest model leaves the median
revocation unchanged, but the 99th percentile is about one parse long.

| Setting | 99th percentile, ms |
|---|---|
| Default GIL switch interval (5 ms) | 351, 361, 371, 330 |
| 0.1 ms while parsing | 271, 325, 270 |

The guess was that the loop lost 5 ms after each system call, and that a short interval would remove
nearly all of the delay. It removed a fifth, on an overloaded machine, so the process-wide setting
was not kept. A worker process would remove the rest, at the price of another process per operator
to supervise. It was not built: the delay needs a researcher's credential, which can be revoked, and
is far below the 10 s deadline.
