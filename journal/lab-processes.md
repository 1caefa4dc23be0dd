# Running real processes

## Load generator

**Problem.** 40,000 connections exceed one process's file limit, and the generator shares a machine with the replicas.

A process holds at most 10,000 terminals, which leaves half of its files for failover. Each thread owns its terminals and its event
loop, and draws its own Poisson stream, so no request crosses threads. Records go to a writer that polls every 100 ms.

Measured with 40,000 terminals, 24,000 requests a second and 7 replicas, on an oversubscribed machine with the profiler attached:
1.95 cores, or 81 µs a request. The kernel takes 37% (TCP, and waking up for one request at a time), the client and tokio 16%,
signatures 15%, TLS 7%, and the lab's own code 3%. I had planned for 8,000 requests a second on a thread, which at that cost is
65% utilisation and queues. It is now 5,000. Send lag is reported for each phase, so a starved generator shows.

## Copies for `rollback`

| Option | Verdict |
|---|---|
| Pause the replica and copy everything | The pause grows with the disk, and is a fault of its own |
| Hard-link everything | My first plan, and wrong: storage writes into the active and the spare segment, updates two kinds of index file in place, and recycled pruned segments, so the "old" copy would have changed |
| Link what is never rewritten, copy the rest, and repeat for changed files during a short pause | Chosen. Storage now never recycles a segment that has a second link. |

At 5,000 requests a second with pruning, the second of the copy had a p99 of 84 ms, within the 54 to 95 ms of the other steady seconds. The restored
replica found its disk old, rejoined, and voted 2.2 s after its restart.

## Ending a run without a coordinator

A replica host cannot see when remote terminals are done. A fixed wait would have to cover the 35 s of a request's timeout in every
run. Instead a host waits 5 s, then until its replicas have no pending requests, and then until every peer that is not silent has
certified its height. If that ends too early, requests count as unanswered or a replica as behind, so the error is never a pass.

## Ports and orphans

Ports come from a block below the ephemeral range: with 40,000 outgoing connections, one of them could take the port of a crashed
replica. Children get `PR_SET_PDEATHSIG`, because no handler runs when the lab is killed, and a paused replica cannot notice a closed
pipe. That signal follows the spawning thread, not the process, so one thread spawns them all.

## The demo

The scenario was meant to force protocol switches. It does under `forest` (98 in a simulated minute at n = 4). Under `learned` it
does not: in the simulator `zyzzyva` with raced paths is within 2% of the best fixed protocol in every phase, and the learner
changes only the leader and the tips. The live view therefore shows those changes too.
