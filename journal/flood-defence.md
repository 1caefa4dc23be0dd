# Flooding members

## Problem

Two `flood` liars among seven real replicas took p99 from 97 ms to 1.5 s at 3,000 requests a second, and the mean replica, liars included, from
0.55 to 1.2 cores. The largest grew from 90 to 680 MB. Every limit held. But each was for one peer, and sized for a correct one in its worst
moment: 50 MB/s of history, 12 MB/s of fetches, half a lane of forwards, 150,000 messages a second. Ten liars get ten times that.

## Changes

| Change | Reason |
|---|---|
| A member that sends an invalid signature loses its link for 2 s, doubling to 16 s | It is proof of a fault, so ignoring the member costs no more than its crash. A closed link also stops its packets and our egress. |
| State transfer has one rate for all peers, and fetches three peers' worth | A peer is charged at the rate divided by the number of peers with a charge outstanding. An idle peer costs the others nothing. |
| An outline is charged 16 KB, not 4 | Decoding blocks, not bytes, used 0.4 core |
| Forwards that cannot execute are declined | Correct lanes broadcast them, so every replica stored the junk: about 200 MB in 8 s |
| A link delivers at most 8,000 messages a second | A correct peer sends under 3,000 |

Declining junk before verification had a side effect that I missed: no invalid signature was ever seen, so nobody was
suspended. One request of a peer's declined forwards is now verified every 10 ms.

The lab's flood would now test only the suspension, so `flood_valid` leaves out the invalid signatures and tests the quotas
alone. Three simultaneous runs on a busy 32-core machine, with 7 replicas, 3,000 requests a second and 30 ms round trips:

| Two replicas | Saved | p99 after 5 s | A correct replica |
|---|---|---|---|
| correct | all | 187 ms | 0.31 core, 105 MB |
| `flood` | all | 231 ms | 0.32 core, 135 MB |
| `flood_valid` | all | 313 ms | 0.59 core, 157 MB |

With 31 separate virtual machines at 60,000 a second, the `flood` phase of `liars` saved everything with a p99 of 344 ms and at
most 835 MB. `flood_valid` has not run at that size.

## Not done

- Suspending for mere excess. A correct peer's backlog after an outage looks the same, and a false suspension costs a quorum.
- Limiting a liar that ignores the link's acks. Its packets are dropped, but they have used the interface by then.
- A bank may fill its lane with valid requests. That is load, which [flow control](lane-flow-control.md) handles.
