# Checking a history that is spread over hosts

**Problem.** A run has up to 72 million requests. A request record is 88 bytes and a log entry about 95, so the history is
gigabytes on 40 hosts, and each host may hand over only 1 MB. The check must still tie every receipt to every replica's log.

**Options.** Only the third was built; the figures of the first two are arithmetic.

| Option | Size | Verdict |
|---|---|---|
| Send the records to one machine | 6 GB for 20 minutes | Too large |
| Each side sums a hash of every (position, request, outcome), and the sums are compared | 32 bytes | The sums differ as soon as one executed request goes unanswered, which overload does by the million. A mismatch would not say where. |
| The terminal checks its Merkle path, and hosts compare one header prefix for each height | Grows with blocks, not requests | Chosen |

Real-time order needs only two numbers for each height: the last send time and the first answer time of its receipts. A violation
is a send that is later than an answer at the same or a greater height. One pass finds it, on one host or merged.

**Wrong guess.** I expected at most 200 blocks a second. Four replicas at a 20 ms round trip make 300. So the summary has no fixed
precision: it halves the prefixes and doubles the height groups until it fits. Short prefixes still find a fork, because headers
are chained and a fork differs at every later height.

**Measured** with `examples/checker_benchmark.rs` (synthetic history on tmpfs, one exporter, four record files, six hashing threads,
on a 32-core machine that was busy with other work):

| Requests | Blocks | Check | Host summary | Prefix bits | Heights in a group |
|---|---|---|---|---|---|
| 9.0 million in 60 s | 6,000 | 5.7 s | 144 KB | 64 | 1 |
| 20.4 million in 20 minutes | 240,000 | 14.2 s, 500 MB of memory | 590 KB | 8 | 8 |

The largest part of the check's profile is the ledger model, which is serial and misses the cache on terminals and accounts.
Merkle roots, decoding and the request records run in parallel beside or after it. Sharding the model would make it less obviously
right, so it stays as it is.

**Who exports entries.** Entries make a block file 5.5 times larger in the smoke scenario, and cost 6 MB/s at 60,000 requests a
second. Headers commit to them, so one complete log is enough. Two replicas export, one more if a fault targets the leader, and two
more on several hosts, where gaps in one log cannot be filled from another. If no complete log remains, the check fails as incomplete.

**Unexplored.** The model knows no administrative operations, because the workload has none.
