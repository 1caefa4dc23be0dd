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
