# Names, address families and backoff

## Problem

A peer's name was looked up once, at start. If that failed, the replica logged "cannot dial" every 150 ms for good. Only the lower
index dialed, from its listening socket, so a member on IPv4 never reached one on IPv6.

## Options for a restarted peer, once dialing backs off

| Option | Verdict |
|---|---|
| A short maximum interval | Is no backoff. |
| The restarted peer sends a hint that resets the dialer's backoff | Not built: a new unauthenticated packet, and the link still fails where only the higher index can dial. |
| Both dial, and each takes the handshake that finishes last | Not built: in TLS 1.3 the client finishes first, so two crossing handshakes leave the ends on different connections. |
| Both dial, and the lower index selects | Chosen. |

The higher index takes a handshake that it dialed only when HANDSHAKE_DONE arrives, which the lower one sends only for the handshake
that it selected. It dials only while it has no link at all, so a stall cannot replace a link from both ends. TCP already dialed both
ways; there an accepted connection resets the backoff.

The interval is a sixteenth of the outage, from 150 ms to 2 s. Doubling would reach its cap within a partition of a few seconds,
whose end no restart announces.

## Lookups

`getaddrinfo` can block for many seconds, so each lookup has a thread of its own, and one bank's broken DNS delays nobody else. Only a
dial starts one: a working link is authenticated by its key, and its address does not matter. With names that began to resolve 5 s
after start, four replicas were ready 0.3 s later (one run; up to 1 s more is possible), and before never.

## Families

Binding `[::]` in place of `0.0.0.0` would expose a port that the operator did not configure, and does nothing for a specific address.
Each thread instead binds a second socket on first use, which dials and accepts no handshake.

## A TCP link is up or down as a whole

Each of a peer's three connections was dialed alone. After the peer's restart, the first new one reported the link as connected while a
stale one still dropped messages. The restart test failed in 15 of 600 runs on a busy machine. With one dialer for all three, the
unchanged test passed 1,500 of 1,500, and the replica resends its state once for each reconnection instead of three times.

## The detailed rules at bcc580e8

[The manual](../docs/links.md) has the outline. These are the constants and special cases, for 31 members.

A host name is resolved again while its link is down, and its addresses are tried in turn. A failed lookup keeps the last ones.

| Case | What it needs |
|---|---|
| A name with an IPv6 address | `wulan init` listens on `[::]`, which accepts both families. A replica warns at its start if its advertised address misses `peer_listen_address` or `client_listen_address`. |
| An IPv4 and an IPv6 member | One of the two hosts needs a route in the other's family, and with `tcp` both do. It dials from an ephemeral port. |
| A new name or port | `wulan admin set-addresses` |
