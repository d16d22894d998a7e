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

`python benchmarks/link_costs.py`, 128 links, three runs on a shared AMD EPYC machine. Per link, for
the server: a handshake takes 3.8 to 5.6 ms of CPU time, an 11 KB query with its 600-byte answer 34 to
41 us, and memory is 64 to 68 KiB. All links of a server share one receive buffer.

## Expiry on open connections

TLS checks a certificate's validity period only during the handshake. The first tests of expiry showed that new
connections were rejected in both directions, but that an open link stayed open, and a keep-alive HTTPS connection was
still served. The guide's claim that a revoked node keeps its link only until its certificate expires was thus false.
A link now closes on a timer, and each authenticated request compares the expiry with the clock.
