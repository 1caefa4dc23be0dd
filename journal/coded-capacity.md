# The CPU cost of coded replication

**Problem.** On 31 six-core hosts, 21 survivors saved at most 196,000 requests a second, with 85% of their cores busy. Nobody had profiled the coded path.

## Profile

`perf record -e cpu-clock -g` of `wulan lab run` at 9d5b2bc, with 31 replicas and 10,000/s on an oversubscribed 32-core machine with AVX-512 IFMA.
It has no instruction counter, and the run was overloaded, so only the shares count.

| Thread | Largest parts |
|---|---|
| Verifiers | The library's batch equation 87%, of which decompressing keys is 8 points. Admission's trees 6%. Parsing the batch again 4%. |
| Links | Kernel 26%. Decoding batches 18%, of which shard proofs are 6 points. quinn with its encryption about 21%. Encoding parity 5%. |
| Core | Signatures of headers and votes 19%. Execution 13%. Merkle tree 5%. Acks 5%. First touch of memory 5%. |

So shard proofs are cheap, and only signatures and packets are large enough to matter.

| Group size | 4 | 8 | 16 | 64 | 256 | 1,024 | 4,096 |
|---|---|---|---|---|---|---|---|
| µs a signature with IFMA, best run | 17.6 | 9.1 | 6.8 | 5.2 | 5.0 | 3.9 | 3.4 |

The hosts took 7.7 µs at 150,000/s, so larger groups could save less than fewer verifications.

## Changes

| Change | Own gain | Cost |
|---|---|---|
| [f + 3 members and the leader verify](../docs/lanes.md#verifiers) while CPU time is scarce | 12 to 13 verifications besides the owner's, not 30, on virtual time | There p99 rose from 120 to 130 ms at most. Certification takes one more delay. Faulty verifiers add about a round trip. |
| A lagging verifier drops batches that have f + 1 acks | Not isolated | |
| [Pauses](waits.md#pauses-on-a-saturated-machine) follow the same condition, and start at 1 ms instead of 0 | Not isolated. The core and link threads did not become cheaper. | |
| [Less parity, fuller packets, fewer short ones](erasure-coding.md#rare-loss) | 7%, 3% and 4% of the packets, on virtual time | Small messages wait up to 8 ms, not 5 |
| A batch's forms share its parsed requests | 31 copies at the owner. Not isolated. | |
| The Merkle tree hashes in groups, without copies of each level | 110 to 105 ns an entry, which is near the noise | |

A lane's verifiers are fixed, and do not rotate by position: an ack waits for its parent's, so a new verifier would first wait for the old ones.

## Roofline at 150,000/s

The burst of `close-outage.toml` with 1,450-byte packets, on the mean host. One run each of 9d5b2bc and f40dc25 on the same machines, with other work between the commits.
Packets are from the link simulation, without the terminals' 5,000. Ceilings are linear extrapolations, which count fixed costs as if they grew.

| Resource | Before | After | Ceiling before; after, requests/s |
|---|---|---|---|
| **Packets each way, of 79,000/s** | 52,200 | 44,900 | **207,000; 237,000** |
| Core thread, cores | 0.49 | 0.48 | 310,000; the same |
| Verifiers, 3 threads | 1.14 | 0.68 | 390,000; 660,000 |
| Links, 2 threads | 0.81 | 0.82 | 370,000; the same |
| Replica, cores | 3.00 | 2.51 | |
| Its peak memory, MB | 1,560 | 1,334 | |
| Mean wait for a vote, ms | 35 | 69 | |
| p50 / p99, ms | 418 / 1,712 | 408 / 1,622 | |

A request costs a host 0.30 packets and 406 bytes on its links, of which its shard record has 310. Even those alone would fill the packets at 305,000/s.
The saved CPU time hardly shortened the burst's tail: the limit is the tunnel of the hosts that lose CPU time. No run measured the capacity itself.
At 60,000/s nothing changed, and the verifiers use 0.8 cores there, because they wait for no group.

## One machine

32 virtual cores without AVX-512, the workload of `steady.toml` in steps of 6 s, logs on tmpfs, three runs each. The first two rows alternated.

| Code | p99 at 42,000/s, ms | Saved/s of 54,000 |
|---|---|---|
| 9d5b2bc | 3,047; 8,094; refusals | 26,071; 29,693; 26,964 |
| These changes and the congestion interval | 1,155; 643; 758 | 40,090; 36,586; 39,076 |
| With lane credit and the new estimator, on another machine | 901; 1,065; 737 | |

At 48,000/s the last row had 1,294, 1,827 and 889 ms. **70,000/s is missed.** It allows 457 µs for each request. At 42,000/s one takes 730: signatures 273,
links 148, the load generator 110, core threads 96, client ports 44 and others 59. Free signatures would only just meet it.

| The last row's machine | Measured | Target |
|---|---|---|
| p50 at 600/s and 5 ms, on tmpfs | 28.5, 27.9, 27.0 ms | 30 |
| The same with 31 logs on one virtual disk, one run | **48.6 ms** | |
| Idle, one run with thin LTO: cores; 30 s of writes as a year | 0.06; 63 GB | 0.2; 200 |
| Disk for each transfer and replica, after 463,000 at up to 30,000/s | 570 bytes, of which the log has 479 and snapshots 41 | 650 |

## Tried and dropped

| Option | Result |
|---|---|
| Thin LTO | 7 replicas at 60,000/s took 47.9, 46.9 and 48.0 µs a request each, against 47.9, 47.7 and 47.5 |
| Fat LTO, one code generation unit, or no overflow checks for the signature library | Within the noise |
| Inlining the record parser | Listing a batch's signatures fell from 165 to 130 ns a request, and decoding stayed at 640 |

## Not tried

- An index in place of the terminal's key would save 29 of a record's 310 bytes, but a batch would no longer decode by itself.
- Reading a stored batch decodes the locations of all batches of its block. After a stall with very large blocks, that was most of the job threads' time.
