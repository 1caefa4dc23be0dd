# Capacity on separate hosts

## Problem

At 200,000/s with skewed banks, p99 was 2.6 s. The slowest requests waited at entry replicas that lagged by seconds, although the
median host used only 4.1 of its 6 cores.

## Where the time went

From 48,000/s to 200,000/s, the core thread grew only from 0.48 to 0.62 cores, and the link threads stayed at 0.65. The host's tunnel
took 1.2 cores at either rate. So most of the time went to blocks, batches and wake-ups, whose number the interval sets. Threads batch
more as the load rises, which hid the load from the controller that stretches the interval by the median utilisation. Slow hosts had no such slack.

## Changes

| Change | Evidence |
|---|---|
| Above 100,000/s the interval grows with the square of the load, to 37 ms at 200,000/s and at most 47 ms | At 200,000/s a replica uses 2.1 to 2.4 cores instead of 2.7, and its verifiers 0.57 instead of 0.84. Other hosts, and other changes between. |
| That load is a peak that decays by an eighth in each epoch | The executed rate fell in a stall, which had halved the interval just then. Not measured by itself. |
| A replica that is 200 ms behind f + 1 peers redirects its terminals and takes no forwards | Not measured by itself |
| Under high load the client port redirects from half its limit | With the full limit, the three largest banks' hosts dropped 1,700 to 2,700 packets a second at 200,000/s. With half, p99 from terminal to port was 39 ms instead of 219. Other hosts. |
| `foldhash` for request fingerprints | The index for retries was 7% of the core thread. The gain was not isolated. |
| Snapshots and history reads run at niceness 5 | While both ran in an overload, the core thread waited for a CPU 41% of the time, and otherwise 23%. The gain was not isolated. |

## Results

31 untuned six-core virtual machines and 12 or 16 for the load, 8,900-byte packets, an emulated round trip of 20 ms, the default policy, and
the workload of `saturation.toml` in steps of 4 to 8 s. Each row is one run, and every history check passed. The last two share their machines.

| Code | p50 / p99 at 200,000/s, ms | Next step | Saved/s | p99, ms |
|---|---|---|---|---|
| Changes 1 and 3 | 344 / 619 | 250,000/s | 214,488 | 2,212 |
| Also 5 and 6; the policy tried `sbft` during the step | 684 / 1,417 | 230,000/s | 214,512 | 1,483 |
| All (69760d1) | 465 / 877 | 230,000/s | 210,024 | 1,253 |
| The same with `accepts_datagrams` | 406 / 684 | 230,000/s | 212,111 | 1,073 |

## Why not 300,000/s

Two threads are full near 230,000/s. The tunnel's one thread uses 0.75 cores on the median host and 0.9 to 1.0 on the busiest, which drop
packets. The core thread is runnable 75% of the time on the median host and always on the slowest. It spends 2.4 µs on a request, with a flat profile:
16% is the first touch of memory, and no other function exceeds 7%.

## The recurring spikes

They are the snapshots. In 40 s at 150,000/s (a45576a), the snapshot thread ran in seconds 9, 24 to 25 and 39 to 40, at 0.3 to 0.7 cores. Those seconds had
a p99 of 496 to 569 ms, and the others after the onset 395 to 498. A snapshot holds the duplicate table, so it grows with the load. All replicas write it at
the same height, so no quorum hides it.

## Steps and failures

Machines of the same kind, with a round trip of 50 ms.

| | a314851, 0ece6be | Second row above | 69760d1 |
|---|---|---|---|
| From 5/s to 110,000/s: p99, ms | 3,686 | 758 | 664 |
| Ten replicas killed at 150,000/s, over 8 s | p99 3.3 s, with datagrams | 1.6% refused | **20% refused** |

With ten down, each block needs every remaining host. Their terminals add 13,000 handshakes, and each host holds 62% of the batches instead of 42%.
In the last run, blocks stopped in the seconds in which the largest bank's port got 18,000 to 27,000 messages with a limit of 8,000, and its tunnel was full.
The probable cause is that redirected terminals sent their hedges home when the cluster slowed down. On virtual time, 100 such terminals sent 245 copies in 2 s. Now
such a hedge takes the whole budget, which left 110, and a terminal returns with one request first. A lane's slow start also no longer waits for
the slowest host. **None of these three was measured on the hosts.**

## Tried and dropped

| Option | Result |
|---|---|
| A standby's redirect sends the terminal home | Standbys could then keep a home port at twice its limit |
| Building `curve25519-dalek` without overflow checks, with one code generation unit or with LTO | 9.0 to 9.5 µs a signature at best in each variant, which is within the noise |
