# Where the time goes

At 24,000 requests a second, the typical request takes **218 ms in the best of three runs and 354 ms in the median one, against a limit of 20 ms**. A request takes 7.5 times the least CPU time.
Most of its latency passes in the stages that wait for other replicas, while 27 of the 32 cores are in use.

All 31 replicas and the load shared one otherwise idle virtual machine with 32 AMD EPYC cores without AVX-512 IFMA. **No separate machines were available for this table.**
40,000 terminals sent signed 1 KB transfers with references, open-loop, with skewed banks and accounts. Data was on tmpfs, pruning was on, the packet size was the default of 1,472 bytes, and the round trip of 20 ms was emulated.
These are the three runs of 573bb125 from [the cost of 0.6.0](cost-of-0.6.0.md), each with 15 s at 24,000 a second and 10 s at 32,000. Every history check passed.
The host had other tenants, and the cores waited for it for 3%, 2% and **16%** of the runs' time.

## The table

| | 24,000/s, run 1 | Run 2 | Run 3 | 32,000/s, run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|---|
| Saved a second | 24,189 | 24,059 | 22,583 | 28,486 | 29,611 | 24,129 |
| Refused | 0 | 0 | 385 | 0 | 0 | 43,015 |
| Time under `zyzzyva`; the rest is `hotstuff2` | 100% | 100% | 59% | 67% | 100% | 100% |
| **Requests, ms; the limit is 20** | | | | | | |
| Typical (p50) | 354 | 218 | 1,458 | 983 | 672 | 2,294 |
| Its ratio to the limit | 18 | 11 | 73 | 49 | 34 | 115 |
| Slowest 1% (p99) | 651 | 356 | 3,195 | 1,630 | 1,204 | infinite |
| **Each bank's p99, ms** | | | | | | |
| Half of the banks (the 16th) | 537 | 311 | 2,277 | 1,393 | 979 | 3,310 |
| 90% (the 28th) | 623 | 332 | 2,638 | 1,589 | 1,114 | 7,340 |
| The last | 713 | 387 | 4,162 | 1,720 | 1,278 | infinite |
| The long tail, from 90% to the last | 90 | 55 | 1,524 | 131 | 164 | infinite |
| The last three banks, the last first | 0, 10, 3 | 0, 1, 2 | 0, 1, 2 | 0, 23, 16 | 1, 0, 4 | 0, 1, 2, all infinite |
| **[Stages](../docs/lab.md#stages) and what they wait for, ms: mean / mean of the slowest 1%** | | | | | | |
| `send_lag`: the terminal's signature | 2 / 3 | 2 / 2 | 13 / 23 | 5 / 5 | 4 / 5 | 49 / 59 |
| `to_entry`: sending | 2 / 4 | 2 / 2 | 23 / 660 | 4 / 5 | 3 / 4 | 714 / 8,735 |
| `verification`: a group of signatures | 19 / 82 | 8 / 17 | 109 / 216 | 85 / 230 | 61 / 216 | 162 / 117 |
| `admission`: the core thread | 4 / 11 | 3 / 3 | 18 / 22 | 10 / 13 | 7 / 10 | 22 / 26 |
| `forward`: another lane's owner | 32 / 127 | 13 / 62 | 155 / 716 | 105 / 294 | 66 / 228 | 59 / 292 |
| `seal`: the next batch | 24 / 33 | 18 / 29 | 99 / 735 | 36 / 76 | 34 / 51 | 370 / 487 |
| `batch_sync`: the log | 10 / 14 | 5 / 13 | 33 / 67 | 21 / 41 | 17 / 28 | 52 / 39 |
| `to_leader`: sending | 35 / 49 | 25 / 35 | 61 / 194 | 45 / 76 | 49 / 33 | 109 / 37 |
| `proposal`: the leader's next cut | 90 / 175 | 42 / 72 | 310 / 601 | 218 / 236 | 206 / 157 | 486 / 82 |
| `to_voter`: sending | 32 / 37 | 25 / 29 | 46 / 103 | 31 / 37 | 43 / 22 | 79 / 15 |
| `vote`: the entry replica's vote | 34 / 58 | 23 / 33 | 273 / 118 | 171 / 318 | 69 / 301 | 229 / 551 |
| `commit`: other replicas' votes | 65 / 70 | 48 / 54 | 289 / 248 | 177 / 167 | 95 / 162 | 291 / 256 |
| `execution`: computing | 3 / 3 | 1 / 2 | 34 / 14 | 20 / 55 | 5 / 12 | 28 / 36 |
| `block_sync`: the log | 1 / 2 | 1 / 1 | 11 / 14 | 8 / 10 | 3 / 4 | 11 / 10 |
| `certificate`: other replicas' signatures | 7 / 9 | 4 / 6 | 27 / 14 | 20 / 73 | 10 / 12 | 24 / 27 |
| `reply`: the client port | 3 / 5 | 2 / 3 | 10 / 15 | 5 / 10 | 4 / 4 | 10 / 6 |
| `to_terminal`: sending, and 11 verifications | 7 / 15 | 4 / 9 | 29 / 92 | 15 / 41 | 11 / 17 | 48 / 30 |
| All stages | 370 / 698 | 225 / 372 | 1,540 / 3,853 | 975 / 1,685 | 687 / 1,265 | 2,743 / 10,806 |
| **Cores of all replicas, by thread** | | | | | | |
| Computing: signatures (`verify`) | 9.1 | 9.1 | 7.7 | 9.8 | 10.1 | 7.1 |
| Computing: ordering and execution (`core`) | 5.5 | 5.8 | 4.5 | 4.9 | 5.1 | 4.5 |
| Computing: jobs (`job`, `job-coding`, `job-long`) | 1.4 | 1.2 | 1.3 | 2.0 | 2.0 | 1.8 |
| Sending and receiving (`network`, `port`) | 6.4 | 6.4 | 5.8 | 6.7 | 6.6 | 6.0 |
| Disk (`wulan-log`, `wulan-seal`, `wulan-allocate`) | 1.4 | 1.2 | 1.2 | 1.4 | 1.4 | 1.2 |
| Other threads | 0.6 | 0.6 | 0.6 | 0.6 | 0.5 | 1.0 |
| **The rest of the 32 cores** | | | | | | |
| The load generator | 2.9 | 2.7 | 3.2 | 3.6 | 3.5 | 4.4 |
| Not attributed: idle, steal time or other processes | 4.7 | 5.0 | 7.7 | 3.0 | 2.8 | 6.0 |
| **Cores of one replica** | | | | | | |
| The median | 0.76 | 0.76 | 0.67 | 0.80 | 0.80 | 0.67 |
| The most (`replica_max_cores`), always replica 0 | 1.16 | 1.22 | 1.00 | 1.25 | 1.24 | 1.13 |
| **CPU time of all processes, µs a saved request; the limit is 150** | 1,130 | 1,120 | 1,070 | 1,020 | 990 | 1,080 |
| Its ratio to the limit | 7.5 | 7.5 | 7.2 | 6.8 | 6.6 | 7.2 |

The stages come from about 6,900 to 8,000 traced requests in each column, so the slowest 1% are about 80. Under `hotstuff2`, the leader's stages count as `vote`.

## How the limits are counted

Both are lower bounds, which no implementation reaches.

- **Latency.** A terminal is beside its bank's replica. A request is not final until other replicas have received it and answered, which takes one round trip, or 20 ms.
  Under `zyzzyva`, the hop through the leader makes that 30 ms. Four replicas with spare cores, under `leaderless`, had a p50 of [34 to 39 ms](cost-of-0.6.0.md#feeds) on this machine, except in the run with the most steal time.
- **CPU time.** At least 11 replicas must verify a request's signature, so that a correct one has. On this machine, `signature_benchmark` needed at best 13.6 µs for a signature, in groups of 2,048.
  That is 150 µs a request: 3.6 cores at 24,000 a second, or all 32 at about 210,000. It counts nothing for signing, hashing, sending, storing, executing or receipts.

## Why the last were last

**They had more work.** Bank 0 sends a quarter of all requests, and bank 1 an eighth. Replica 0 used 1.5 to 1.7 times the CPU time of the median replica, and bank 0 was last or second to last in every column.
No fault was injected, and no replica had a slower machine. The leader also has more work, but that did not always delay its bank: at 24,000 a second, it was second to last in run 1 (bank 10) and had the lowest p99 in run 2 (bank 15).

At 24,000 a second in runs 1 and 2, the slowest 1% of the requests lose most in `forward` and `proposal`, which are 55% and 54% of their difference from the mean.
At 32,000 a second in run 3, the slowest requests took 8.7 s before an entry replica had read them.

## What the traces cannot show

- A stage is elapsed time. It does not separate computing, waiting for a core, and waiting for a tick or a message. What a stage waits for in the table follows from its definition, and is not measured.
- Thread cores are CPU time over the whole phase, and not up to the time at which 90% had finished. The load is continuous, so no replica finishes, and each bank's p99 stands in for that time.
- A thread's name is only roughly its work: `network` also hashes, parses and encrypts. Time blocked on the disk is not recorded, and tmpfs has no disk latency.
- The summary does not split the stages by bank. So it does not show that the requests with a long `forward` are those of the large banks.
- Steal time is known only for a whole run, including its feed and gateway parts. It cannot be subtracted from a phase.
- Nothing here describes a real network, real disks, or replicas with cores of their own.

## What limits speed

**CPU time limits throughput.** At 32,000 offered a second, runs 1 and 2 used 29 of the 32 cores and saved under 30,000. No single part would give twice that: signatures take about a third of the time in use,
sending and receiving 23%, and the core threads 17%. At 24,000 a second, the verifier threads alone take 2.5 times the limit.

**Waiting for other replicas limits latency.** At 24,000 a second, the five stages from `to_leader` to `commit` are 69% and 72% of the mean in runs 1 and 2, or 256 and 163 ms. The emulated delay explains 30 to 40 ms of that.
The two syncs take 11 and 6 ms. A replica that lacks CPU time works in [ticks](../docs/architecture.md#the-tick) of up to 40 ms, which fits the size of these stages, but the traces do not record the tick.
The long tail between banks is small beside that: 55 to 164 ms in those runs.

Both figures are far from twice the limit. The next table needs separate machines, because here 31 replicas compete for the same cores.

## Repeating it

```sh
cargo build --release --bins --example signature_benchmark
sed -E '/rate_(10|20|28|36|42|50)000/d
  s/duration_s = 5, rate = \[2000, 10000\]/duration_s = 10, rate = [2000, 24000]/
  /rate_24000/s/= 6/= 15/
  /rate_32000/s/= 6/= 10/' scenarios/payment-steps.toml > /dev/shm/steps.toml
target/release/wulan lab run /dev/shm/steps.toml --retention-s 10 --output-directory /dev/shm/steps
target/release/examples/signature_benchmark    # the line `avx2`, or `ifma` if the processor has it
```

Each phase of `summary.json` has `stages`, `bank_p99_ms`, `replica_thread_cores` (multiplied by 31 above), `replica_max_cores` and `load_total_cores`.
Each replica's CPU time is in `observations.usage` of `host-0.summary.json.gz`.
