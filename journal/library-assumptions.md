# What the code assumed of its dependencies

A review of 6430b58 compared the code with what rustls, quinn, tokio, systemd and Prometheus really do. The CSV reader is in
`payment-files.md`, and the reference index in `payment-references.md`.

## Reordering

The emulator never reordered, so no run had shown its cost. One link in virtual time: 50 ms, 3 MB/s, reordered packets 10 ms late,
20 s after 5 s of warm-up.

| Reordered, lost | Before: estimated loss; MB sent; p99 ms | After |
|---|---|---|
| 0, 0 | 0; 65.3; 26 | The same |
| 0, 2% | 1.9%; 75.9; 31 | The same |
| 2%, 0 | 1.7%; 75.8; 31 | 0; 66.1; 37 |
| 25%, 0 | 21.6%; 100.5; 37 | 0; 65.4; 42 |
| 25%, 2% | 23.1%; 101.2; 88 | 2.1%; 72.9; 118 |

Two things mistook it for loss. The sender gave up on a packet after three later ones; it now learns a window from the packets that
it gave up on wrongly. And once parity was on, each packet that was restored before it arrived counted as lost, which kept parity on;
its arrival now cancels that count. The price is in the last column: needless parity had hidden the reordering delay, and covered
real loss generously. Bytes limit the burst, so they decided.

## quinn

| Assumption | Result |
|---|---|
| Polling every 10 to 30 ms is prompt enough | No change. In 12 s a loaded link sent at most one probe beyond those for the MTU, among 21,000 packets. An idle one at 5 ms sent at most 12 among 238, and quinn's round trip read 14 to 17 ms. Only quinn's probes use that value. |
| The MTU search starts at its midpoint, and a huge window disables the pacer | Internals, so the version is pinned |
| Stray packets get no answer | They got stateless resets. The generator now recognises its own ids. |

## The client port and HTTP

- **Handshakes** run on the port's workers, and 5,000 a second could occupy all three of a six-core host. The rate is now 1,000 for each
  worker. A separate runtime would have queued accepted handshakes until they timed out, where the listen queue keeps them for free.
- **A worker's pause** under saturation also delayed health checks. The operator port has its own thread. Delaying terminals' tasks is
  the purpose of the pause (`waits.md`).
- **The cache of decompressed keys** was shared, so unknown senders could clear it. Each thread has its own now, and the pools have their
  own threads. A member's lane can still fill it with new keys, which costs a quarter more time for each signature, without IFMA only.
- **The 257th connection** waited in the listen queue while a pool kept the others alive. Both HTTP ports now close the longest idle
  connection. Calls may take only seven eighths of the connections, so an idle one always exists.
- **An oversized batch** was parsed into two million strings first. Its commas are counted instead.

## systemd and Prometheus

The unit is `Type=notify`, so `systemctl start` fails with an invalid config. It still restarts without limit, on purpose: a volume or
an address may appear later. No systemd ran as process 1 for this; a test checks the notification, and `systemd-analyze verify` the unit.
The alert rules have unit tests for a restored replica and for a target that leaves discovery.
