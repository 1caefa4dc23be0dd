# One selector and one retry budget

This replaces the rules of `client-hedging.md`.

## Problem

Fourteen rules decided which replica got a copy, with a budget, a search lease and four exemptions. The simulator sent no redirect and declined no
hedge, so no sweep ran the deployed protocol. A terminal that had left its home replica had no target for a hedge.

## Design

| Part | Rule |
|---|---|
| Entry | The first replica of the terminal's order that is neither avoided nor redirecting. The second is its standby, and is connected in advance. |
| Failover | A request that no working replica holds moves on. It is no duplicate, so it is free. |
| Copies | Hedges, searches and probes draw on one token bucket. |
| Fan-out | A function of the request's age, over the terminal's one order. That bounds handshakes without a lease. |
| Avoidance | One circuit breaker for each replica |
| Port | One `PortMonitor`, in the node and the simulator. It no longer depends on the round trip, which had redirected terminals at 60,000/s. |

A latency estimate for each replica was not built: at 1.5 requests a second, only the entry replica's is ever current. The three notices stay, since
released terminals use them.

## What failed

The simulator at n = 13 with `standard-frames.toml`, 400 terminals, `fixed:leaderless:partial` and a rate scale of 0.015. It offers 550,000/s for 8 s,
and its peak is about 1,470 simulated requests a second. Three seeds; the last two columns are sums of two.

| Version | Saved/s in the overload | p99 3 to 6 s after it, ms | Messages | Connections |
|---|---|---|---|---|
| The old rules | 1,471, 1,505, 1,450 | 180, 176, 166 | 93,505 | 1,966 |
| An additive-increase window instead of the throttle | 1,438, 1,472, 1,481 | 313, 428, 350 | 108,540 | 3,584 |
| The throttle, with the standby confirming the overload every 4 s | 1,368, 1,388, 1,408 | 177, 168, 171 | 101,879 | 3,848 |
| The throttle, confirmed every 10 to 20 s (chosen) | 1,390, 1,469, 1,489 | 177, 206, 317 | 94,868 | 3,109 |

A window refills each free slot at once, so the replicas' queues stay full and drain late. A standby that is asked often accepts some requests, and the
terminals drift away from home. The chosen version still opens more connections than the old rules.

Blaming a replica for each receipt that came one usual latency after a hedge moved terminals at a switch to a slower protocol. A request that goes to both
replicas at once now confirms the blame. The same request raises the latency baseline: without it, a jump of 200 ms caused 683 duplicates in 6,000 requests, and with it under 200.

The first sweep with false notices found that `hedge_declined` for a deferred request made the terminal panic, as it does in 0.2.0. It also found
that a standby which censors and reports a delay kept a redirected terminal: 11 of 18,750 seeds still failed the bound on a stable network
after the first fix. Mostly, an obsolete delay report of the home replica blocked every hedge, and a lost request counted against no replica.

## The port's rate under a high load

A shortened `close-outage.toml` in the simulator at n = 31, with `fixed:zyzzyva:coded` and a rate scale of 0.02. One run each.

| Requests a second at one port | Burst: p99, ms | Ten killed: p50 / p99, ms | The ten return: refused |
|---|---|---|---|
| 16,000 | 295 | 426 / 954 | 17% |
| 10,750 | 363 | 385 / 922 | 12% |
| 8,000 (chosen) | 324 | 346 / 733 | 13% |

## Not solved

A faulty standby that answers everything just within an inflated baseline, at most 1 s, keeps a redirected terminal's latency there.
