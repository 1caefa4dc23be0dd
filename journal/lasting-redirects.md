# Moving load away from a dominant bank and a stalling disk

All figures are p99 in ms from single runs. Simulations have 31 members and `standard-frames.toml` with syncs of 1 ms, at a hundredth of the rate.

## Terminals that send rarely

A redirect lasted 2 to 4 s. With 400,000 terminals it ended before the next request, so the replica of a bank with 90% of the load kept all of it.
If a terminal's requests are over 1.5 s apart on average, a redirect now lasts for 24 of them.

| 20 ms | 40,000 terminals | 400,000, before | 400,000, now |
|---|---|---|---|
| 60,000/s, after 24 s of load | 264, after 6 s | 557 | 169 |
| Then 150,000/s | 375, after 12 s | 1,196 | 362 |
| 60,000/s, after 6 s of load | 264 | 1,188 | 1,065 |
| Then 150,000/s | 375 | 1,319 | 1,286 |

The last two rows are unchanged, because every terminal's *first* request goes to its home replica. That was the wrong guess: the redirects' duration is only half of the problem.

A count for all terminals, doubling with each redirect, would also thin out the requests that test a stalled replica. It was rejected, because a terminal with
1.5 requests a second must be home 5 s after a fault.

## A stalling disk

A member whose syncs block for 400 ms in every 2 s was never far enough behind to shed its load. It now adds a quarter of its longest recent wait for the log,
less a round trip and 30 ms, to the delay that it already reports for its links. The existing comparison with the median member does the rest, so no message changes,
and disks that are all slow move nobody. The stall does not count while most lanes queue, since the others then have no capacity for the load.

| | Healthy: cluster; its bank | Stalled |
|---|---|---|
| Four real replicas, 0.6.0 | Its bank: 145 | 350; 387 |
| Four real replicas, now, on a busier machine | 221; 224 | 232; 391 |
| Simulated, now | 191; 220 | 198; 264, and 276; 381 in the first 2 s |

The cluster no longer notices. The member's own bank is still worse off than if it were dead, which costs it 1.5 times: about one request in five tests the home replica, and its receipt waits for that disk.

## All conditions at once

`scenarios/bad-infrastructure.toml` refused nothing in the simulator. Its p99 was 885 against 758 in the healthy phase, which still has first requests, and the worst bank's 893 against 795.
Banks 1 to 5 had 1.3 to 1.7 times their healthy p99. That model of the buffer still sent to the links in a fixed order, so its burst limit could hardly fall. The scenario has not run on hosts.

## What remains

- **An entry replica before the first request.** The ledger knows each bank's number of terminals. A port could tell each new connection what share of them it keeps,
  and the terminal's key would decide. The port's own count of sessions cannot serve, since most are standbys of other banks.
- **Receipts from the peers' signatures** while the own log stalls, and a test of the home replica that carries no payment.
- **A host with half of its CPU time** is still found only with a bare quorum. The lanes' `queueing_delay_ms` already shows it.
- **Forwards at 200 ms.** A redirect costs a round trip and a forward half of one, so on equal links redirects cannot replace them.
