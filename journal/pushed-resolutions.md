# Pushed resolutions

On hosts, 12,000 of 45,000 payments a second with acceptance were saved, and the cluster never recovered. With 7 replicas and 9,000 terminals on 8 busy cores, the same collapse began between 6,000 and 12,000 a second.
At 6,000, a payment took 7.5 packets and 220 µs of the load threads, while a plain one takes 2 packets between its terminal and its replica.

## Causes

| Cause | Whose | Change |
|---|---|---|
| Each payment has a signed query on TCP, which a replica verifies. | The SDK's and the replica's | The replica pushes the final receipt. |
| Each watch asks two or three replicas a second, and a backlog has more watches. | The SDK's | One comparison a second for the whole client |
| Load threads were planned by the rate of payments, although each has two receipts. | The lab's | Planned by receipts |
| The payee reads its reservations from a feed, which lagged by the whole latency. | Not separated from the CPU shortage | None |

## Design

The replica remembers which connections got the receipt of a reservation, and sends them that of its resolution. It may forget them at any time, so a result still depends on no connection, which was the reason for
[choosing a query](two-phase-payments.md). The terminal opts in by ALPN, because an unexpected receipt could break another implementation.

A push uses the TCP connection. Its full entry and a certificate of 11 signatures exceed one datagram, so datagrams would save no packet and could be lost. A detached terminal still sends a query.

A faulty replica can withhold pushes, and a timeout cannot tell that from a backlog. Two fallbacks were rejected on paper:

- A watch after a fixed or adaptive delay starts for every payment once the backlog exceeds that delay, which is the old storm.
- Distrusting a replica as soon as another answers first hits correct replicas that lag by milliseconds.

So the client asks the next replica once a second about all overdue results together, and distrusts its own only if a push is still missing a second after that answer.

## Measurements

One run each, with 4 replicas and 3,000 terminals on 3 cores that were fully used, a round trip of 50 ms and feeds followed. The build with pushes has debug assertions and other changes too.

| Offered a second | Build | Saved a second | p50 and p99, ms | Packets for each payment | Load threads, µs for each payment |
|---|---|---|---|---|---|
| 6,000 | 0.6.0 | 4,984 | 909, 3,473 | 5.3 | 121 |
| 6,000 | Pushes | 5,593 | 619, 1,655 | 4.4 | 103 |
| 12,000 | 0.6.0 | 3,787 | 12,911, 27,787 | | |
| 12,000 | Pushes | 4,052 | 14,942, 21,234 | | |

So pushes lower the cost, and an overload still lowers the goodput. With a retention of 10 s, such overloads fail the lab's check for readable remittances, in 0.6.0 too, and with 120 s they pass:
a reservation's remittance is pruned before the feed reaches its resolution.

## What remains

- The payee still long-polls its feed, with one page in flight at the tip. Reservations could be pushed to a subscribed connection in the same way, without their remittances.
- A resolution's row carries its remittance a second time, from an earlier block.
- Watches of reservations that no connection pushes still grow with the backlog.
- The simulator's terminals use queries, so only unit tests and real processes cover pushes.
