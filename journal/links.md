# Identities and links

## Certificates

Residents open an operator's page in a browser, and browsers reject Ed25519 certificates, so all
certificates are ECDSA P-256. A key and its certificate share one file, which makes renewal one rename.

Internal links check the role and name in a certificate, not a host name: a relay can then move
without new credentials. HTTP clients can only check a host name, so only operators' certificates
carry one, and the fallback to the common name is disabled. Otherwise a relay that was named like an
operator's host would pass as that operator.

Issuing one credential takes 4.1 ms, of which 2.5 ms is CPU time; it makes eight fsync calls. The aim
was 1 ms. The calls stay, because a process that loses its key in a power cut cannot rejoin.

## Detecting a dead peer

Heartbeats in the transport would repeat those that each protocol above it already needs for paused
processes. The transport uses TCP keepalive and `TCP_USER_TIMEOUT` instead, which cost no Python time.
Measured by taking the loopback interface of a private network namespace down, two trials each:

| Link | Both ends closed after | Open again, once the interface was back for |
|---|---|---|
| Idle | 4.9 s, 4.9 s | 0.25 s, 0.25 s |
| With unacknowledged data | 5.7 s, 5.5 s | 0.05 s, 0.21 s |

Connecting times out after 2 s and the handshake after 10 s. One timeout for both would either leave a
node waiting on a dead machine or abort the handshakes queued at a busy relay.

In TLS 1.3 a client's handshake ends before the server has checked the client's certificate. Resetting
the backoff on a completed handshake would make a rejected node redial at the shortest interval for
ever, so only a link that lasted a second resets it.

## Costs

`python benchmarks/cluster/link_costs.py`, 128 links, three runs on a shared AMD EPYC machine. Per link, for
the server: a handshake takes 3.8 to 5.6 ms of CPU time, an 11 KB query with its 600-byte answer 34 to
41 us, and memory is 64 to 68 KiB. All links of a server share one receive buffer.

## Expiry on open connections

TLS checks a certificate's validity period only during the handshake. The first tests of expiry showed that new
connections were rejected in both directions, but that an open link stayed open, and a keep-alive HTTPS connection was
still served. The guide's claim that a revoked node keeps its link only until its certificate expires was thus false.
A link now closes on a timer, and each authenticated request compares the expiry with the clock.

## Floods of handshakes

**Problem.** The request limits apply after the handshake, which costs the server about 4 ms on the consensus loop and
costs a client nothing if it replays one recorded ClientHello. The event loop's own server performed every pending
handshake in one iteration, in arrival order. 256 looping connections raised the median revocation from 0.03 s to 1.4 s.

**Options.** A global rate limit was rejected on paper: it protects the loop, but a resident still waits behind the
whole backlog, 5 s at 200 a second against a connect timeout of 3 s. Threads for handshakes have the same queue. Before
the handshake only the source address tells clients apart, so the listener accepts at once, queues by source, and starts
one handshake per 5 ms in round-robin order. One start per loop iteration also bounds the loop's latency on a slow machine.
Silent connections would hold the slots for 10 s, hence the limit per source and the eviction of the oldest.

`python -m tests.cluster.handshake_flood`: 4,000 connections to one port of each of 3 operators, and each revocation on
a new connection. Three 10 s runs of each version, alternating, on 8 cores of a machine with a load average of 8 to 40.

| Flood | Before: failed | Median, s | Slowest, s | After: failed | Median, s | Slowest, s |
|---|---|---|---|---|---|---|
| None | 0 of 374 | 0.02 to 0.04 | 0.52 | 0 of 400 | 0.02 to 0.03 | 0.04 |
| HTTPS port | 7 of 9 | 3.8 to 4.0 | 4.8 | 0 of 230 | 0.05 to 0.12 | 0.53 |
| Peer port | 3 of 75 | 0.11 to 0.13 | 3.8 | 0 of 176 | 0.05 to 0.21 | 0.49 |
| HTTPS port, silent | 2 of 30 | 0.2 to 1.8 | 3.8 | 0 of 277 | 0.03 to 0.06 | 0.35 |
| HTTPS port, 100 addresses | 7 of 9 | 3.8 to 4.8 | 5.5 | 0 of 105 | 0.15 to 0.32 | 0.66 |
| HTTPS port, 4,000 addresses (one run) | 3 of 3 | 4.4 | 5.5 | 9 of 10 | 1.0 | 1.2 |
| HTTPS port, the resident's address (one run) | 3 of 3 | 3.8 | 5.8 | 3 of 3 | 3.8 | 3.8 |

No answer came later than 10 s before either: the client's connect timeout turned the delay into a failure. The last two
rows remain, since nothing before the handshake distinguishes the resident there. The cost is a ceiling of 200 new
connections a second per port, about what the CPU allowed anyway.

Completed connections that stay open could exhaust the file descriptors, so they are limited too. With a limit of 3,000
descriptors and 2,500 connections opened from one address, the operator held 1,378 descriptors, and another address's older
connection still worked.

## A busy operator's handshake queue

"One start per loop iteration" was a mistake. In a history on 19 machines, an operator was restarted and then paused for
8 s. It woke with about 450 of the recorder's connections queued and a log to catch up on, and completed only 20 to 45
handshakes a second. Revocations sent *after* it woke waited up to 11.3 s in that queue, while requests on open connections
took under 1 s. The floods had not shown this, because there the loop does nothing but handshakes.

Two changes, measured only together:

- A delayed timer starts one handshake per elapsed 10 ms, up to 16. Using the nominal 5 ms was rejected on paper: where a
  handshake costs more than that, each batch would make the next one larger.
- A connection is closed after 1.5 s in the queue, so that the queue and the command's 8 s timeout stay below 10 s. Serving
  the newest connection first was rejected on paper: it bounds no wait.

On the same machines the sequence was repeated twice. No attempt that started after the wake took over about 4 s.
The flood benchmark (three runs on 6 cores, not alternated with the earlier version) gave similar medians (up to 0.13 s from one
address) and no failure in the first five rows above. With 4,000 addresses 23 of 25 revocations still fail. From the resident's own
address 0 of 22 failed, after 1.3 to 1.4 s; that depends on winning a slot in the queue, and is not a guarantee.

## The limits on connections

A TLS handshake precedes the limits above and costs an operator 0.6 ms with X25519 or P-256, and about 4 ms with P-384.
Each port of an operator or relay
therefore queues new connections by source (an IPv4 address or an IPv6 /64) and serves the sources in turn.

| Per port | Limit | Beyond it |
|---|---|---|
| Handshakes started | 200 a second, or about 100 while the process is busy; on the HTTPS port, as many as its CPU time allows | Connections wait |
| Wait for a handshake | 1.5 s, or 10 s on the HTTPS port | The connection is closed |
| Waiting connections | 1,024, or 4,096 on the HTTPS port | The source with the most loses one |
| Unfinished handshakes of one source | 32, for 10 s each; on the HTTPS port, 1,024 if their clients have sent the first message | That source waits |
| Unfinished handshakes in all | 128, or 2,048 on the HTTPS port | The oldest is aborted |
| Open HTTPS connections | 8,192, or half the limit on file descriptors | The oldest of the sources with the most are closed |
