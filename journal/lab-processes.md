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

## The checker and its host summaries

The details behind [the manual](../docs/lab.md#the-check).

| Violation | Meaning |
|---|---|
| `Fork` | Two replicas, a replica before and after a restart, or a receipt and a replica have different headers at one height |
| `LostRequest` | A saved request is not at its receipt's position, or a correct replica ends below a receipt's height |
| `DoubleExecution` | A request id executed twice |
| `RealTimeOrder` | A request was sent after a receipt of the same or a later block had arrived |
| `WrongOutcome` | A separate, simple ledger model gives another result than the log, or than a terminal saw |
| `MoneyNotConserved` | A block's net positions differ from the model's, which sum to zero |
| `WrongProtocol`, `InvalidBlock` | A block contradicts its epoch's decision, its predecessor's slot, or its own header |
| `InvalidReceipt` | The client accepted a receipt whose Merkle path does not prove its request |
| `IncompleteHistory`, `RunFailure` | Too little was recorded to check everything; a process exited by itself |

Every replica exports its headers, and two to five also export entries, which the headers commit to. Replicas that lied are
left out. The model judges transfers and balance reads, and follows the operations that open, fund and freeze accounts
and enrol terminals, so the [independent check](../docs/independent-check.md) can run beside it.

Between hosts, each receipt is tied to the log in three steps. The load process checks its Merkle path against its header.
`lab report` compares that header with the replicas' headers. A host that exports entries checks them against the same
headers and replays them. Real-time order between hosts has a tolerance of 50 ms, and within a host only that of rounding to
milliseconds.

A host summary that would exceed 1 MB keeps fewer bits of each header digest, groups neighbouring heights for the real-time
check, and widens the buckets of each second's histogram. `check.header_prefix_bits` and `check.order_stride_blocks` say
how far. Each host's own check always has 64 bits and single heights.

Checking 20 million requests in 240,000 blocks takes 14 s and 500 MB with six threads of a busy 32-core machine, and yields a host
summary of 590 KB: `cargo run --release -p wulan-lab --example checker_benchmark -- 17000 1200 200`.

## Runs on several hosts, and the fields of a phase

- A replica stays up until it has certified a block whose ledger time is past the drain, which is above every recorded receipt,
  and until every honest peer has too. That takes about 2 s after the drain, and at most 60 s.
- Each host writes `host-I.summary.json.gz`, under 1 MB. `lab report` needs nothing else, and fails if a host is missing.
- The history is not synced. For a power-loss test, put `--history-directory` and the terminals on storage that keeps its writes.
  A resumed host reports CPU and memory only from its restart on.

| Field of a phase | Meaning |
|---|---|
| `offered` = `saved` + `refused` + `unanswered` | `saved` includes rejections for lack of funds. An expired request is refused. Deliberate retries are checked but not counted. |
| `saved_per_s` | Receipts that arrived during the phase |
| `p50_ms`, `p99_ms`, `p999_ms`, `worst_bank_p99_ms`, `bank_p99_ms` | Latency. `worst_correct_bank_p99_ms` leaves out the banks whose replica a fault hits. |
| `feed_lag_p99_ms` | Under `follows_feeds`, the worst bank's p99 from due to its verified row; `null` if a feed did not finish the phase. A remittance under 8 bytes counts from its signing. |
| `fault_impact` | In a phase with faults: `faulty_banks_p99_ms` of the banks whose replica was hit, and `other_banks_p99_ms` |
| `settled_p99_ms` | p99 without the first 5 s of the phase |
| `longest_gap_ms` | The longest time in which requests were waiting and none was saved |
| `protocol_switches`, `protocol_time_shares`, `view_changes` | `view_changes` is the median over the replicas |
| `replica_cpu_us_per_request` | One replica's CPU time, on average, divided by the receipts of the whole cluster |
| `replica_mean_cores`, `replica_max_cores`, `replica_thread_cores` | CPU use; the last is the mean by thread name |
| `replica_peak_rss_mb`, `replica_peak_disk_mb`, `replica_peak_open_files` | The highest of any replica, sampled every second |
| `replica_mean_disk_mb` | The mean of the replicas' highest disk use |
| `load_total_cores`, `load_peak_open_files`, `send_lag_p99_ms` | A send lag above a few milliseconds means that the load processes lack CPU |
| `refusal_reasons` | Counts by reason |
| `stages`, `traced_requests` | Where a sample of the saved requests spent its time, and the size of that sample |

Each element of `faults` has `voting_after_s`: the time from the end of an outage until the replica had caught up and voted again.
CPU, memory and file counts need Linux.
