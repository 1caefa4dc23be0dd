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

## Eighteen failing seeds

| Seeds at 6ad88cc | Cause | Change |
|---|---|---|
| Six with open submissions, such as 66859 at n = 4 | A livelock of the check. Every probe was answered, but a distant replica still lacked its block, and the check sent the next probe at once because a replica was idle. | It waits for the block without probing. |
| Twelve with one slow bank, such as 23794 at n = 4 | The home replica redirected, and a faulty standby added 300 to 500 ms. That was within a baseline that earlier faults had raised, and which the standby's own samples kept up. | The terminal replaces a standby that was late between two timely receipts of the home replica. |
| One of those, 2177 with `--adversary` | Both other replicas were still avoided, so the replacement was the same replica. | The terminal then ignores the redirect. |

Lowering the baseline to the home replica's latency was not built: a second faulty standby raises it again by declining the hedge. Two more
faults appeared on the way. Requests with a fixed replica renewed a redirect, which suppressed the tests of the home replica. And a terminal
returned to a failed standby after 30 s.

Variants of these plans, with other seeds, delays, port rates and faulty members, failed 13 times in 300 before, and never in 2,500 afterwards.

## Terminals added load when the cluster slowed down

Three runs of `close-outage.toml` on 31 machines at 6ad88cc:

| | Steady 150,000/s | The step | The kill |
|---|---|---|---|
| Packets a second from a load machine, in the first 2 s | 10,000 | 13,000 to 20,000 | 13,000 to 21,000 |
| Growth of a survivor's peak of open files in the phase | | 860 to 1,490 | 1,140 to 1,780 |
| Mean send lag in the worst second, ms | 1 | 41 to 43 | 94 to 96 |

Each row is from two of the runs. The connections spread evenly. But in the step about every terminal opened a third one, probably
because a redirected terminal hedges to a new replica, which then declined. Each decline raised the baseline by only 40%, so more hedges followed.

| 100 terminals on virtual time, with a backlog of up to 1.3 s | Copies | Of those, accepted |
|---|---|---|
| Before | 500 | 0 |
| A decline empties the retry budget | 301 | 96 |
| A decline counts as a reported delay (chosen) | 100 | 0 |

Terminals now connect to two standbys in advance, which costs each replica 1,300 idle connections. A hedge opens no connection, and a lost
standby is replaced only if it is needed and the entry replica reports no delay.

The send lag was no single hot spot. A load process at n = 4 spent 34% of its time in the kernel, about 9% each on signing and on verification, and 5% on
hashing. On the machines a request cost 143 µs, so each of two threads used 0.67 cores, and had no room for handshakes or a backlog's receipts. There are now four.

One run at f40dc25, on other machines and with the replicas' changes too: the step's send lag was 3.4 ms at p99 instead of 138 to 229, and a survivor's open files grew by
360 to 580. The load machines sent 225,000 packets a second in its first 2 s instead of 265,000, against 164,000 later, so about three copies of each terminal
remain. The threads cost CPU: 20 cores instead of 12 at 60,000/s.

In the simulator at n = 13, most remaining hedges are accepted. Declining them under a high load unless they are twice as old as the port's latency
cut them only from 1,039 to 968, and was dropped.

With ten killed, the slowest machines limited that run, and other banks' terminals ignored their redirects. A standby's redirect now
moves a terminal to its second standby, if that is connected. In the simulator at n = 13 and 112,000/s with four killed, three seeds had a p99 of 582, 619 and 578 ms
instead of 598, 709 and 647. It has not been measured on machines.

## Backpressure before refusal

After the kill, one `Busy` ended a request with 29 s of validity left, and refused up to 16 more unsent, although the backlog drained within 8 s. The terminal
now defers them. Deferring without a limit would give every request of a sustained overload the latency of its validity, so beyond 24 requests or 8 s it sheds load as before.
On virtual time, 4 s in which every replica refuses everything now fail no request, and the replicas see at most one message for each request and one for each terminal.

## A slow host

A shortened `slow-host.toml` in the simulator at n = 31, with `standard-frames.toml`, 800 terminals and a rate scale of 0.02. One run each, at 62f1558.
The normal p99 is 229 to 230 ms. No change was needed.

| p99, ms: its bank / other banks | 50% of its CPU | 15% |
|---|---|---|
| Replica 3 | 247 / 240 | 313 / 257 |
| Replica 0 | 287 / 228 | 350 / 249 |

The simulator stops only the core thread of a slow host, so this shows nothing about saturated verifiers or network threads.

## Not solved

While the home replica is down, a faulty standby that answers just within an inflated baseline, at most 1 s, keeps a terminal's latency there.

## Near standbys

A redirected terminal used a standby at any distance. It could find near ones by measuring handshakes, but on equal links every terminal would then try several in vain.
So the home replica names its near peers in a notice, and only if some are far. A list needs f + 1 members, and the terminal takes only the first.

`conditions/hub.toml` with 40,000 terminals, simulated with `standard-frames.toml` and `fixed:zyzzyva:coded` for 3 s:

| p99; the worst bank's, ms | Any standby | Near standbys |
|---|---|---|
| 100,000/s, two seeds | 338, 354; 492, 498 | 311, 369; 377, 426 |
| 150,000/s, one seed | 729; 844 | **868; 1,004** |

Near saturation it loses, probably because forwards prefer the same hosts. A terminal does not change its standbys with the load, since that costs handshakes at the worst time.
