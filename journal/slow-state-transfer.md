# State transfer over slow links

## Problem

With each peer's egress limited to 10 Mbit/s, a 9 MB snapshot never arrived. A 4 MiB chunk needs over
3 s there, a request timed out after 1 to 2 s, and the late response was dropped. Peers also delete a
snapshot after two intervals, so a large one could not arrive at any timeout.

## Options

| Option | Verdict |
|---|---|
| Longer timeouts | Each silent peer then costs that long, and some link is always slower |
| Whole chunks, accepting late responses | No sign of progress for a whole chunk, so a slow peer looks like a dead one, and hedging repeats megabytes |
| Pieces of one chunk from several peers | An invalid digest has no culprit |
| Pieces sized by each peer's last response, one peer for each chunk | Chosen, with late responses accepted. Batches use the same budget |
| Always move to the newest snapshot, and reuse equal chunks | Balances change in every snapshot, so it never ends if they take over two intervals |
| Leases, and reuse when a move is unavoidable | Chosen. A lease counts commits, not time, so the simulator's disk shares the code |

## What went wrong on the way

- The first piece had 128 KiB, and lease responses queued behind it as bulk data. At 2 KB/s in the
  simulator the fetch saw neither for 6 s, and restarted forever. The first piece now has 16 KiB, and
  lease responses are control messages.
- A lease was first granted for any snapshot directory. Two replicas that fetch the same height would
  have confirmed it to each other, so only committed snapshots count.

## Result

Four replicas on one busy machine, a debug build, the link emulator at 10 Mbit/s for each peer, one run:
a wiped replica fetched a snapshot of 35 MB and voted after 15.6 s. The bytes alone take 9 s.

A faulty member can hold one snapshot on each peer's disk until that disk is full. Faulty peers that
trickle the last chunks can delay a fetch by about f²/2 seconds.
