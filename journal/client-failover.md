# Client failover

## Problem

With ten replicas down, 1.9% of the requests of `recovery.toml` at `--rate-scale 0.25` expired or went unanswered, in almost
every second, while the median was 166 ms.

## Cause

A load process has 10,000 terminals, and 9,933 of the first one's belong to bank 0, whose replica crashes. The SDK allowed a
process 8,192 failover connections, and a terminal kept its connection for as long as it would carry the next request. The
other terminals failed locally at every replica, which by design counted against no replica. The simulator has no connections,
and no test had that many terminals.

Four replicas show it: `bank_zipf = 6`, 2,000 requests a second, a round trip of 30 ms, replica 0 crashed for 30 s. One run each, on a busy machine.

| Version | Terminals | p99 while down | Expired |
|---|---|---|---|
| 0.1.0 | 10,000 | 26,346 ms | 49 |
| 0.1.0 | 8,000 | 356 ms | 0 |
| Shared connections (debug build) | 10,000 | 664 ms | 0 |

In the first run p99 jumped in the ninth second, when by arithmetic the 8,192nd terminal sends its first request.

## Options

| Option | Verdict |
|---|---|
| A higher limit | Moves the failure to the limit on open files, which a paused home replica halves. Not built. |
| Evict the least recently used connection | A handshake for about every fifth request, and the same limit on open files. Not built. |
| One connection to each replica for the process, with replies routed by digest | Chosen. Its cost does not depend on the number of terminals, and a retry rarely needs a handshake. |

`client-retries.md` had rejected sharing because the lab should model separate machines. `connection_group` keeps that in part:
the lab groups 38 terminals at n = 31, so two of them share a connection on average. That is about the old number of connections.

With all changes on this page, three runs of `recovery.toml` at `--rate-scale 0.25` on a quiet 32-core machine, with data on
tmpfs and `--retention-bytes 1000000000`, saved all 2,706,541 requests each. p99 of phase `down` was 317, 277 and 264 ms.

## The other ways to starve

The old tests made fixed replicas faulty, so a terminal met one or two. The new ones make the first ten that it contacts
faulty. Worst latency on virtual time, with correct replicas answering in 25 ms:

| The first ten | Load | Before | After | Change |
|---|---|---|---|---|
| Answer `Busy` | 1 request; 1,000 of one terminal | All refused | 35 ms | `Busy` needs f + 1 replicas, like every refusal |
| Refuse after 950 ms | 1 request | 9.5 s | 3.3 s | A refusal does not restart the timer beyond 1 s |
| Are silent | 1 request | 8.1 s | 4.7 s | No back-off beyond 1 s before f + 1 replicas are tried |
| Are silent | 1,000 of one terminal | 11.0 s | 2.3 s | Budgeted retries go to different replicas |
| Answer in 1.9 s, and drop one in six | 1,000 a second | 19.1 s | Under 10 s | Being overtaken by 4 s is evidence, whatever the timeout |

The changes were measured together. A lookup also widened by only one replica in each round once ten were silent.

Three `Busy` answers used to end a request, to keep an overload from being multiplied. The replicas are still asked one after
another, so at most one accepts, and a process that has heard f + 1 needs only one more for 0.5 s. A process with a single
terminal now costs an overloaded cluster up to 11 refusals instead of 3. Asking the rest in parallel would be faster, but near
overload it would order up to nine copies.

## Not solved: moving by latency

A replica that answers everything in 3 s used to keep its terminals, since a late receipt cleared its suspicion and raised its
timeout. That is fixed where a retry reaches a correct replica before the late receipt arrives. It is not where the first ten
are all slow (the test for that failed, and now has three), or where a replica slows down gradually. Those terminals are served in up to 4 s.

Comparing replicas' estimates looked simple and is wrong: a retry of a request that has executed is answered in one round trip,
and a raced copy is answered as soon as the other lane commits it. A fair sample needs a request that goes to the alternative alone.

## Timers and example traces

Here the standbys are replicas 7 and 12, a round trip of 50 ms away, and a request usually takes 170 ms. The home replica falls behind,
recovers, and later crashes:

```text
 0.00 s  A -> home
 0.26 s  A -> 7               A is late, so a standby gets a copy: a hedge
 0.31 s  receipt from 7       the terminal moves to 7
 0.70 s  B -> home and 7      a probe, repeated every 2 to 3 s
 0.92 s  receipt from 7       it stays there
 1.40 s  C -> 7               220 ms; a hedge would go to 12
 9.00 s  K -> home and 7
 9.17 s  receipt from home    it returns
20.00 s  X -> home
20.05 s  connection closed
20.05 s  X -> 7               a failover, without a timeout or a handshake
20.27 s  receipt from 7
```

Had the whole cluster been slow at 0.26 s, replica 7 would have declined the hedge, and the terminal would send it no other for about 7 s.
A home replica that has [too many terminals](../docs/configuration.md#client_port) or knows that it lags does not wait for hedges. It adds a `redirect` notice
to a reply, and the terminal uses its standby for 2 to 4 s. A standby that redirects changes places with the other. One that proves much slower
than the home replica is replaced.

| Limit | Value |
|---|---|
| A request is late after | 1.4 times the usual latency plus 20 ms, half as long again at a standby, and at most 1 s |
| Hedges and probes | 5% of requests plus one in 2 s, with a burst of four |
| An unanswered request goes to further replicas | From 1.5 to 1.8 s, doubling their number in under a second; five times as slowly if its replica reports a delay |
| A correct replica is reached, if the first ten are dead, silent, refusing or forging | Within 5 s |
| The same, if they falsely report a delay | Within 24 s |
| A connection is closed | After 10 s of silence while it owes a reply, or 45 s without an ack of a TCP keepalive |

After `busy`, deferred requests leave 50 ms apart. `Client::claim_local_refusal` tells a Rust caller that it need not even sign a request.
On TCP a request and its receipt cost four packets, because a terminal sends too rarely for an ack to travel with data.
