# 31 replicas and the load on one machine

## Problem

`scenarios/steady.toml` on 32 cores leaves 17 µs for each request and replica at 60,000/s, the load generator included.
At e180f42 the cluster did not hold 30,000/s.

```sh
wulan lab run scenarios/steady.toml --output-directory out --data-directory /dev/shm/x \
    --retention-bytes 500000000 --rate-scale 0.9
```

Policy and settings are the defaults: 1,450-byte packets and an emulated round trip of 20 ms. Logs are on tmpfs.

| Machine | Processor | Memory |
|---|---|---|
| Dedicated | 32 virtual cores, AMD EPYC family 25, **no AVX-512** | 72 GB were touched once before the runs |
| Development | 32 virtual cores, AMD EPYC family 26, AVX-512 IFMA; shared | Free pages go back to the host, so each first touch is a host page fault |

## Result

Dedicated machine, alternating, three runs each. The history check passed in every run. The default policy also changed
between the two commits, from `forest` to `learned`, so the difference is not due to this work alone.

| Offered/s | Commit | Saved/s | p99, ms | Replica µs for each request |
|---|---|---|---|---|
| 30,000 | e180f42 | 24,991, 28,429, 28,923 | 6,455, 4,162, 2,736 | 32 to 37 |
| 30,000 | 8e78070 | 30,034, 30,026, 30,046 | 289, 291, 285 | 25 |
| 48,000 | 8e78070 (one run) | 47,953 | 635 | 17 |
| 54,000 | 8e78070 | 53,213, 53,155, 53,459 | 836, 897, 668 | 15 to 16 |
| 60,000 | e180f42 | 27,038, 27,532, 29,557 | infinite | 31 to 34 |
| 60,000 | 8e78070 | 29,304, 34,111, 45,593 | infinite | 19 to 28 |

**54,000/s is the highest rate measured with p99 under 1 s: 10% short of 60,000.** Saved/s is below the offered rate there
because latency rises in the last seconds, probably from the snapshot at 30 s. At 54,000/s a replica uses 0.35 cores for
signatures, 0.23 for links, 0.11 for the core, 0.08 for terminals and 0.03 for the log. The load takes 4.5 cores, or 84 µs
a request.

Beyond capacity the throughput falls, and more requests are refused than at e180f42 (39,000 to 329,000, against 11,000 to
20,000), whose load threads fell 10 s behind instead. The profile then shows handshakes of failing-over terminals and more
verification for each saved request.

Development machine, with under one core of other work in one sample of each run:

| Offered/s | Commit | Saved/s | p99, ms | Replica µs for each request |
|---|---|---|---|---|
| 60,000 | e180f42 (one run) | 40,478 | 10,027 | 17 |
| 60,000 | 8e78070 | 45,642, 57,249, 58,742 | infinite, 4,325, 1,671 | 15.4, 12.2, 12.5 |
| 72,000 | 8e78070 (one run) | 47,199 | infinite | 16.5 |

In the two better runs that sample showed 11% and 19% idle time, and calm seconds had a p99 of 270 to 650 ms. The worst run
spent 44% in the kernel. Earlier profiles there had about a fifth of all time in first touches of memory, and the log takes 2 GB/s
of fresh tmpfs pages until the first snapshot allows pruning. A dedicated machine with IFMA was not available.

## Changes

No change was measured by itself end to end. The evidence is profiles, one microbenchmark, and the steps below.

| Change | Evidence |
|---|---|
| Without IFMA, verify with `curve25519-dalek`'s AVX2 code and cached keys | The main library's scalar code took 50% of all CPU time. See the next table. |
| Above 75% CPU, signatures wait up to 40 ms for a group, and threads up to 3 ms for more work | Same table. Groups grew from about 200 to 300 between 30,000 and 42,000/s. |
| Above 90% CPU, no spare verifiers, and the leader verifies only its share | 10 verifications of a request besides its owner's, not 12, in the mempool's test |
| One replica replaces a late verifier, then three, then all | Before: 51,000/s collapsed twice, with 27,000 signatures a second where 19,000 are needed. After: 54,000/s holds. Other commits lie between. |
| Above 80% CPU, the block and batch interval grows up to 90 ms, and twice as fast as it falls | The core thread uses less at 54,000/s (0.11 cores) than at 30,000/s (0.14) |
| SHA-256 of 16 requests or Merkle nodes at once | The network thread's hashing fell from 15% to 9% of its time. It needs AVX-512. |
| Sign with aws-lc | Without IFMA, signing in the load fell from about 3% of the machine to 1.5% |
| A load thread for each 2,000/s, not 5,000/s | No isolated effect shown: the send lag stayed above 1 s until the CPU had room |
| The allocator keeps freed memory for 10 s | No gain shown. I blamed purging for the page faults, but they stayed: they come from growth. It stays because the final runs include it. |

Microseconds for each signature, three runs on the busy development machine
(`cargo run --release -p wulan-types --example signature_benchmark`):

| Group size | 16 | 64 | 256 | 1,024 |
|---|---|---|---|---|
| Main library with IFMA | 9.5-10.8 | 6.7-7.7 | 6.5-7.9 | 4.8-5.1 |
| AVX2 with cached keys | 20-23 | 19-22 | 15-19 | 13-16 |
| `ed25519-zebra`, AVX2 | 22-24 | 20-23 | 17-20 | 16-19 |

The AVX2 batch equation was at first our own. `commonware-cryptography`, already a dependency, has the same equation over keys that
are decompressed once, and replaced it. Three alternating runs on the busy machine showed no cost: ours took 25.5-26.1, 24.7-25.5,
20.0-21.3 and 17.2-17.9 for those group sizes, and the library's 26.2-27.3, 23.3-26.1, 15.0-20.8 and 12.3-17.4.

Steps on the dedicated machine, one run each:

| Step | 30,000/s | Higher rates |
|---|---|---|
| a6ce41c: hashing, allocator, load threads, group delay, intervals | 22,702 saved, p99 infinite | 45,000 to 75,000/s: 10,000 to 15,500 saved |
| 68cfd41: AVX2, aws-lc signing, no spares (12 s phase) | p99 293 ms | 36,000/s: 352 ms. 42,000/s with large packets: 379 ms. |
| 75e250a: the same design (12 s phase) | | 51,000 to 60,000/s: 23,000 to 33,000 saved |
| 8e78070: ranked fallback | p99 289 ms | 54,000/s: 836 ms |

The first step was tuned on the development machine, and gained nothing on the dedicated one. I should have read that
machine's processor flags first.

## Tried and not adopted

| Option | Result |
|---|---|
| `network.packet_bytes=65000` | Network thread 0.177 against 0.192 cores at 30,000/s, and 0.194 against 0.205 at 36,000/s. Segmentation offload already shares the system calls. |
| `network.max_coalescing_us=20000` | No CPU change at 30,000/s |
| Thin LTO with 4 code generation units | Measured only in overload: 28,000 against 26,500 and 31,600 against 23,400 saved/s, which is within the spread of such runs |

## Not tried

- Refusing a terminal before its signature is verified, and dropping queued verifications of batches that are vouched meanwhile.
  Both should soften the collapse.
- Reusing log segments before the first snapshot, and a shorter retention of executed batches, to touch less memory.
- The index for retries hashes every pending request on every replica: about 9% of the core thread.
- AES-GCM with 256-bit VAES. aws-lc uses its 128-bit code without AVX-512, for 3% of the machine.

## With partial replication and TCP terminals

The dedicated machine, with the workload of `steady.toml` in steps of 7 s. Other tenants took from 0.1 to 7% of the CPU time, and the
results follow that more than any change. So the table has the quietest of three runs, and in parentheses the others.

| Code | p99 at 42,000/s, ms | Saved/s of 54,000 offered |
|---|---|---|
| All 13 holders verify | 1,409 (2,998, 3,211) | 44,109 (40,270, 37,657) |
| Two spare holders wait for the others' acks; `foldhash` | 1,057 (1,417, refusals) | 44,850 (46,885, 38,762) |
| Another machine; also no leader that holds every lane | 1,131 (3,179, refusals) | 44,077 (40,078, 36,126) |
| The same with `accepts_datagrams` | 770 (refusals twice) | 43,007 (40,110, 38,278) |

Skipping spares lowered the verifiers' time for each saved request from 246-263 µs to 218-240 µs. Without a holding leader, the busiest replica uses 1.2 cores instead of 1.43.

| µs of a virtual core for each request, at 44,000/s | |
|---|---|
| Signatures: 11 holders, and the entry replica of a forward, at about 20 µs | 225 |
| Links: 10 packets, and hashing at their receivers | 130 |
| Load generator | 130 |
| 31 core threads | 90 |
| Client ports | 80 |
| Logs, snapshots and other jobs | 50 |
| Total | 705 |

**70,000/s allows 457 µs, and is missed.** Safety needs 11 verifications, which alone take half of that without AVX-512 IFMA, and
84% of the 267 µs that 120,000/s allows. Everything else would have to halve. Its profiles are flat: a third of the load's time and over
half of the client ports' is the kernel's TCP, and apart from signing no function has much over a tenth of its thread.
